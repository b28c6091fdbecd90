# OP6. After a revision that shortened tickets and ended the old ones, their holders got no new ones

State: fixed.

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** After `revise --overlap 0s --ticket-lifetime 48h`, an evicted node did not come back.

**Cause.** An anchor signs for the last claim that a node has paid for, and took that to be the one that expires last. That was the void one.

**Fix.** It is the one that was issued last (`Paid` in `ticket/account.go`).

**Test.** `TestANodeGetsTheTicketThatItPaidForLast`. In the tester's run the node now comes back.

**Cost.** None.

**Attacked.** A tester tried it again on real processes, briefly, and it held.
