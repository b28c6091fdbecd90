# US1. A restored client can wait for good for parts that its section holds and never delivers

State: open.

**Found by.** The simulator: seed 3082 of `--users` at 5d232406, one of about 300.

**How it showed.** A client was put back to a backup while it sent a file of 26 parts, in a section of seven under a siege. Ten minutes after the healing it still said "too few members agree that the earlier mail to this recipient is delivered".

**Cause.** Traced at b13efc70. The inbox ended at part 16. Every outbox held parts 17 to 19, and 17 was a guess that another client's mail had refuted. Its sender was then put back to a backup, and offered parts 13 to 17.
The round for 17 was refused as `OUTRANKED`. The client took that for a refusal of 13, so it never got the receipt for 16. Its own 17 was no guess, so it could not have made the lift either.

**Fix.** In part. Since dad706ab a refused guess goes alone, which gets it that receipt, and a file's parts are all guesses, which the copy can lift.
A script then found a second way to wait. The original had made a lift, and the copy did not learn of it from the receipts by which it passes parts. So it went on guessing, and those guesses [waited for the recipient to read](../../docs/limits.md#sending-and-reading). It now stops guessing at such a receipt. Of 120 drawn cases 12 had waited, and none does.

**What is left.** Both cases should end once the recipient has read the sender's other mail.

- A burst that is signed just before the copy could hear of the lift. It showed once in 200 cases of an earlier script.
- A copy whose part is no guess, as in TypeScript's restored streams, while the outbox holds the original's refuted guess. This is by reading.

The seed now draws another run. Scripts that stop the section's quorum around the outranking did not reach its state, even before dad706ab. So nothing shows that the wait for good is gone, and it is not known why the recipient's reading did not end it.

**Test.** `TestARestoredFileGoesOn` in `internal/lab/sim` has the second way. `-file-seeds 120` adds the drawn cases. Of 400, two waited for the recipient to read, and then ended.
`TestARestoredFileDoesNotWaitForItsReader` tries the timings around those, and is expected to fail. The wait for good has no test.

**Known issue.** A client that is put back to a backup in the middle of a file can wait for good, if its section holds later parts that it never delivers. The file stays saved, and later mail to that recipient waits behind it.
