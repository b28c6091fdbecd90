# WA56. A gateway gives the receipt of a key that another copy has deleted

State: open.

**Found by.** Restoring a test's former demand, for [KN15](KN15.md).

**How it showed.** Of two gateways with one identity, one answered a DELETE with 204. The other then answered a GET of that key with 200 and its receipt, where 404 is due. The receipt is true, and nothing is sent twice.

**Cause.** A gateway answers for a delivered key from its own state. It learns of the deletion only at its next reading of the key log.

**Fix.** None is kept. Reading the log before every answer for a delivered key, in `lookUp`, cures it, and 24 other tests of real gateways passed with that.
But by reading, a gateway that is cut off would then give no receipt or receipt file at all, though it may hold the only copy. That is worse than the bug. A bounded wait for the reading has not been tried.

**Test.** `TestApplications/either_gateway_answers_for_a_key` has an expected failure.
