# PA5. A backlog of outboxes, stuffed in or left by restarts, holds accepted mail for over 30 s

State: fixed. Also OU5.

**Found by.** The review of 273faac.

**How it showed.** With 6,000 stuffed streams, 15 of 20 accepted messages had not arrived after 30 s. After restarts in a partition, mail took up to 33 s on idle cores.

**Cause.** A turn certified only 48 outboxes, however fast their receipts came. And the next turn was fixed by the timeout of the moment, which a restart or a pause inflates.

**Fix.** Each receipt for an outbox that a member offered in its turn earns another offer, unless the section is busy. Half of each turn is for accepted mail, which needs no round. The timer of the turn is set anew once the timeout has shrunk by a third.

**Test.** `TestAcceptedMailIsNotBuriedByItsCoordinatorsStuffing`, `TestAcceptedMailGoesAheadOfWhatIsMerelyHeld`, `TestABacklogLeavesWithinTheDeadlineAfterARestart` and `TestATurnIsNotPutOffByALagThatHasPassed`.

**Cost.** A backlog takes more CPU at once. It goes as fast as the CPU allows, which is no bound in seconds.

**Attacked.** The random runs of [BD1](BD1.md) restarted members that held accepted mail, but had only three streams. The sharing of a turn among many was only read.
