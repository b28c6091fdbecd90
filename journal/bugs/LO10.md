# LO10. A TypeScript store from a backup of a running client never sent to a recipient again

State: fixed.

**Found by.** An independent test of backups, on real processes.

**How it showed.** `tar` copied the store while receipts came. After the restore a new `send` was saved, and then neither resolved nor rejected. Four stores in eight.

**Cause.** Records of messages were deleted between the copy of the stream's record and their own. The outbox took what was left for consecutive, so members refused its batch, or it refused their recount.

**Fix.** The outbox sends each run of consecutive messages in turn, from the place that the run's first message names. It does not drop what lies before a gap: a backup that lists a large directory slowly can also lack a record that has no receipt.

**Test.** "a backup that lacks delivered messages sends the rest", and the two sweeps of slow backups, in `clients/typescript/test/saved.test.ts`.

**Cost.** None.
