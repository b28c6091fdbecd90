# HO12. An upgrade at the end of a handover forked the key

State: fixed.

**Found by.** An independent test of the operator's tools.

**How it showed.** A network of aae01a19 was stopped while only the collector had assembled a link, and was upgraded as the changelog says. The other members signed a second link from the same key, with another roster. Nobody reported a fork, and `send` exited with 8. 4 of 4 runs, with a leaver of four, and with a newcomer who displaced a founder.

**Cause.** A store keeps the decided proposal, and the statement is worked out from it at each start. That rule had changed twice: the root section gained a floor, and founders gained tickets.

**Fix.** A proposal states its rule, and the earlier rules are kept. One that states none was stored by a release. The migration from disk format 2 notes that this was aae01a19. No member prevotes for a new proposal under an earlier rule, so a hostile leader cannot make use of one.

Storing the signed statement would not have helped, since the old stores lack it. Marking only the stores' present key would have divided members that were stopped under different keys.

**Test.** `TestAStoredDecisionKeepsItsOutcome`, in `internal/protocol/successor`.

**Cost.** None. A member that loses its disk during that upgrade signs the other statement, which then has no quorum.
