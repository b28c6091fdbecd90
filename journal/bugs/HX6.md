# HX6. A blocked sender can still write in a stream of unlocks, and each such message stalls a device for a second

State: fixed.

**Found by.** An independent test of devices, on real processes.

**How it showed.** 300 messages of 80 random bytes had receipts despite a block. A TypeScript device's drain had not ended after 30 s, and the command's exited with 6.

**Cause.** Blocks spared unlocks without a bound. Each unknown lock cost a fetching of the lists, and those are a second apart.

**Fix.** A blocked sender's unlocks may take four times the room of its unread letters, and none without such a letter. In both clients one fetching settles all unlocks that came before it, and other mail goes on meanwhile.

**Cost.** If a blocked sender's letter is discarded before its unlock comes, that sender may wait as for a full mailbox.

**Test.** `TestABlockedSenderUnlocksOnlyWhatWaits` and `TestOneFetchingSettlesAllUnlocksForUnknownLocks`.
