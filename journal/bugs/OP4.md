# OP4. A node with a new key and its old store knocked with the old key's ticket

State: fixed.

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** A node lost `node.key` and kept `store/`. It made a new key, and was not admitted. `status` showed a ticket, and blamed the endpoint.

**Cause.** It did not check whose ticket its store had, so it would have applied only when that expired, up to a week later.

**Fix.** It drops a ticket or claim that is for another key.

**Test.** `TestANodeWithANewKeyDoesNotShowTheOldKeysTicket`. In the tester's run it now joins.

**Cost.** None.
