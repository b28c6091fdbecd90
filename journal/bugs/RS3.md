# RS3. One member could keep a section from closing any stream

State: fixed.

**Found by.** A review of closing, in the simulator.

**How it showed.** One member of four reported all outboxes as in doubt. The section closed none of them.

**Cause.** Only an outbox that was in no doubt counted as finished. A doubt needs no evidence, and ends only with a receipt, which a finished stream never gets.

**Fix.** An outbox in doubt may end too. A doubt guards further messages, and a closed stream takes none.

**Test.** `TestOneMembersDoubtsKeepNoStreamOpen`.

**Cost.** None.
