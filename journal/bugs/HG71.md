# HG71. While a recipient's section is down, TypeScript gets only its first letter accepted

State: fixed.

**Found by.** An independent test of [the checks of ranks](../rank-checks.md), on real processes, in 2 of 2 runs.

**How it showed.** One client sent two letters a second apart. The second was not accepted in 60 s, and so did not arrive once the client had left.

**Cause.** The outbox had ranks checked only between two batches, and a batch ends only with a receipt. Go checks whenever a message is unchecked.

**Fix.** While a batch awaits its receipt, later messages are checked, and ask for another rank if they fail. The next call takes them along.

**Test.** "a message leaves while the one before lacks its receipt" in `order.test.ts`, alone and beside a faster clock.

**Cost.** A timer for each batch under way. It keeps a stream whose receipts are prompt from asking twice.
