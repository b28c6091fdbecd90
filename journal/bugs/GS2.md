# GS2. A gateway's 202 became 422 or 404 without a warning

State: fixed.

**Found by.** A reading of the manual, which admitted it.

**How it showed.** A copy that has not read of a key's use saves a post under it, and answers 202.

**Cause.** A 202 needs only the gateway's disk.

**Fix.** None is possible while a gateway takes messages when it is cut off. It then sees the same whether or not another copy has used the key, so it must answer both cases alike. Answering only once the log has granted the key would cure it, and would end sending during outages.

**Test.** `TestA202ForAUsedKeyBecomesARefusalAndSendsNothing`, in `internal/gateway`.

**Limit.** A restored gateway, or a second copy, can answer 202 for a key that was deleted or used for other content, and later 404 or 422. It sends nothing under that key.

**Since then.** A gateway that can reach its log reads it first, and any other such 202 says `unchecked` ([WX25](WX25.md)).
