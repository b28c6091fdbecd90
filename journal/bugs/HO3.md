# HO3. A stranger's long acknowledgement makes an outage permanent

State: fixed.

**Found by.** An independent test of what the system trusts, on real processes.

**How it showed.** A stranger acknowledged its own mail for eight devices, of which seven named the number 2^64−1. All nodes then lost power until their key had expired. No rescue revived the section, though every member was back with its disk.

**Cause.** A value in the Merkle tree could have 1,024 bytes when it was read, and any size when it was written. That inbox's record had 1,013, and 1,046 at a member that had marked it as unverified. Nobody could read that member's tree, so no closing state was agreed.

**Fix.** The limit covers the largest record, so the stores that hold one can be read again. To write a larger value panics. Growing each field of each type to its limit showed two more containers that were smaller than their contents:

| Container | Held | Needed | Now |
|---|---|---|---|
| A frame, for the changes of a tree | 8 MiB | 9 MB | The changes are bounded by bytes too. Beyond that, the receiver fetches the tree. |
| A ballot, for a proposal | 512 KiB | 2.1 MB, to merge two sections that are full of reserves | It holds that. A leader ignores a reserve's Ready that has a member's evidence. |

**Test.** `TestATreeOfTheLargestRecordsCanBeReadAndSent`, `TestTheLargestProposalFitsABallot`, `TestTheLargestQuestionAndWordFitTheirMessages`, `TestEachMessageDecodesAtItsLargest` and `TestWhatIsStoredOrServedDecodesAtItsLargest`.

**Cost.** A client of one's own must take the larger limits in a `TreePath`. A hostile member's ballot can be four times as large.
