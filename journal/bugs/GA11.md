# GA11. One of two gateways answered a GET or a DELETE from its old journal, and a message was never sent

State: fixed. It was left by BI5, and the first fix of [GA3](GA3.md) made it likelier.

**Found by.** A tester who was attacking the gateway's fixes, on real processes, three times in three.

**How it showed.** One caller used two healthy gateways in turn. A DELETE gave 204 and deleted nothing, so the key's next use passed for a repeat. A GET gave an earlier use's receipt, or 404 or 410 for a delivered key.

**Cause.** Only a POST had the log read again. A GET or a DELETE went by the first reading since the start.

**Fix.** Every call about a key that is not pending waits for a new reading.

**Test.** `TestApplications/either_gateway_answers_for_a_key`, in `internal/livetest`.

**Cost.** Such a GET, and one for a receipt file, now takes a drain, which calls at the same time share. While the gateway's section has no quorum it gets no answer, even for a key that was delivered long ago.
