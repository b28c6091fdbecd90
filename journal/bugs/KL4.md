# KL4. A gateway that ran in short spells could fill a small mailbox with deletions, and then stopped for good

State: fixed. It came with the fix of [SR2](SR2.md).

**Found by.** A tester who was attacking KL1, on real processes: once in two runs, and twice in two with one more line of logging.

**How it showed.** Nodes had mailboxes of 1 MiB. A gateway with 1,200 keys was started, used and deleted a few more, and was stopped, some 44 times. It then said that it could not write its keys, and answered no call. Nor did one with no state.

**Cause.** That the mailbox has a limit is known only in memory. So the first rewrite after each start kept up to 32,768 deletions, and a short run ended before the second. In the end no rewrite had room for its next page.

**Fix.** The log does not grow until it has its reserve, or has let go of all that it can. If a rewrite was refused, leaves the reserve short, and has kept more deletions than fit, a second follows before any call is settled.
A run that is killed between the two has added nothing. A log with under 64 KiB of slack is written anew after each write.

**Test.** The log now has terms, so the tests of the old mechanism went. `TestRoom/RestartsLeaveFewStreams` and `TestABacklogIsSentAndRecordedHoweverOftenItsGatewayRestarts` demand the outcome.
On real processes the old code stalled again in its 57th run, and the new went through 60 and then knew all 1,200 keys.

**Cost.** A start with a nearly full mailbox may write the log anew twice before it answers, which took 8 s with 1 MiB. A mailbox that the old code has filled for good is not freed.

**Tries that failed.** One was dropped on paper. To keep only as many deletions as the mailbox is known to hold would have cut the 32,768 to a few hundred for every small log, whatever its room.
