# HG23. Refused confirmations keep `recv --drain` from sending any others

State: fixed.

**Found by.** An independent test of hostile strangers, on real processes, in 4 of 4 runs.

**How it showed.** 1,500 identities blocked Bob, and asked him for confirmations. His later drains acknowledged Alice's letters, and her `send --confirm` timed out. Her confirmation stayed saved.

**Cause.** `sendConfirmations` returned at the first that was refused, and the queue of [HG4](HG4.md) had given the new one no turn by then.

**Fix.** That queue is mended, and `recv` waits for each confirmation, whatever becomes of the others.

**Test.** `TestOpenBugs/HG23`.

**Cost.** None.
