# EG1. Any panic in the protocol ends the process, and so whoever finds one can end a section

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** HA1, ED2 and ED3 each turned one small oversight into the death of every member.

**Cause.** Nothing stood between a panic in the state machine and the process.

**Fix.** The turn is void: the store undoes its writes, and nothing of it is sent. The driver makes a new machine from the store, as after a crash, and ends the open calls. The sender is shut out: a stranger or a client with its whole address for ten minutes, a member or a neighbour for one, and at first only for what it relays. After a panic for which nobody is to blame, each input has a turn of its own for ten minutes, so that the next is traced. If such panics go on, the node drops the moves and the other sections' censuses, which it can ask for again, and waits up to 10 s between tries. The simulator and the lab's processes still die of a panic, so that none goes unseen.

**Test.** `TestASectionOutlivesAFrameOnWhichAllItsMembersPanic`, `TestAFrameThatCausesAPanicNeitherEndsTheNodeNorLeavesATrace`, `TestWhoeverCausesAPanicIsShutOutForAWhile`, `TestAPoisonedRecordDoesNotKeepANodeDown`, `TestAWarySectionDropsOnlyWhatItCanAskForAgain` and `TestAnAbandonedTurnLeavesNoTrace`.

**Cost.** The store notes what each turn overwrites. An honest member whose frame meets a bug goes unheard for a minute.

**Attacked.** By review. No nonce is stored, a voided turn's promises have not left, those of earlier turns still wait for the sync, and the old machine's marks are on the disk that the new one reads, so they do not make it think that it has forgotten. The new machine is unsure of its disk like any other, so a frame on which all members panic has the section wait for 21 of 25, as a power cut does.
