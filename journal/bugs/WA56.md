# WA56. A gateway that is cut off or busy can give the receipt of a key that another copy has deleted

State: fixed.

**Found by.** Restoring a test's former demand, for [KN15](KN15.md).

**How it showed.** Of two gateways with one identity, one answered a DELETE with 204. The other then answered a GET of that key with 200 and its receipt, where 404 is due. The receipt is true, and nothing is sent twice.

**Cause.** A gateway answered for a delivered key from its own state. It learned of the deletion only at its next reading of the key log.

**Fix.** In part. Every GET and POST about a delivered key first waits for a reading of the log, which cures the case above. The wait ends after 5 s, and nobody waits again until that reading has ended.
A DELETE does not wait, so it may answer 204 for a key that is deleted already.

What is left is a gateway whose reading takes longer. That once took no fault: a copy that had lost its term paused for up to 12 s, and read nothing meanwhile. Two copies with about eight new keys a second gave 9 such answers in about 350 deletions.
A copy now reads during that pause (`TestACopyThatHasLostItsTermStillReadsItsLog`). That run has not been repeated. A reading still waits behind a write, or a step of cleaning.

A gateway that is cut off sees the same whether or not another copy has deleted the key, so it must answer both cases alike. Waiting without a bound cured that too, and 24 other tests of real gateways passed with it.
But a gateway that is cut off would then give no receipt or receipt file at all, though it may hold the only copy. That is worse than the bug.

**Test.** `TestApplications/either_gateway_answers_for_a_key` demands the 404 of real gateways, and `TestNoCallGivesTheReceiptOfAKeyThatAnotherCopyHasDeleted` of each call. `TestAGatewayThatIsCutOffGivesAReceiptUntilItHearsOfTheDeletion` shows the limit.

**Cost.** Such a call takes a round trip to a quorum, and waits behind a write of the log. Calls at once, and a batch's keys, share a reading. The first calls of an outage take 5 s.

**Since then.** Such an answer says `unchecked` ([WX27](WX27.md)).
