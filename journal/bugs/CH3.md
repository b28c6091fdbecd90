# CH3. A member with nothing but its key says that it has left, if no fellow can reach it

State: fixed. It was what was left of DK4 and CH2.

**Found by.** The simulator, with `--turmoil`.

**How it showed.** A member has lost all but its key, is started, and gets SIGTERM. No fellow reaches it for half of `silence`. It says that it has left, and its section goes on listing it until it is evicted.

**Cause.** It cannot tell itself from a new node, which has no seat to give up.

**Fix.** A key is marked as never seated when it is made. Without that mark, a leaver that has not found its seat has every section confirm that it is not listed. See [the journal](../seats.md#knowing-whether-a-node-has-a-seat).

**Test.** `TestAMemberWithOnlyItsKeyThatHearsNobodyDoesNotSayThatItHasLeft`, `TestANodeThatMayHaveASeatLeavesOnceEverySectionHasConfirmed` and `TestANewNodeThatIsToldToLeaveGoes`.

**Cost.** Such a node does not say that it has left while any section is out of its reach.
