# ST2. A member served a message twice in one call after a handover had rolled its inbox back

State: fixed. Seed 8077.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** The simulator's seed 8077 failed. Both clients dropped the repeat.

**Cause.** The inbox had been acknowledged and was old, so the member took the rollback for its being forgotten, and did not end the call.

**Fix.** Nothing is forgotten any more ([RW1](RW1.md)), so every inbox that shrinks ends its readers' calls.

**Test.** `TestAReadEndsWhenAHandoverRollsBackMailThatItHasAcknowledged`, in `internal/protocol/core`.

**Cost.** None.

**Attacked.** Only read, and no attack was run. Every inbox whose head goes down ends its readers' calls.
