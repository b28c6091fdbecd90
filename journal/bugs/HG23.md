# HG23. Refused confirmations keep `recv --drain` from sending any others

State: open.

**Found by.** An independent test of hostile strangers, on real processes, in 4 of 4 runs.

**How it showed.** 1,500 identities blocked Bob, and asked him for confirmations. His later drains acknowledged Alice's letters, and her `send --confirm` timed out. Her confirmation stayed saved.

**Cause.** This is from reading the code. `sendConfirmations` returns at the first that is refused, and the queue of [HG4](HG4.md) has given the new one no turn by then.

**Fix.** None has been tried. One idea: wait for this run's confirmations first, and go on past a refusal.

**Test.** `TestOpenBugs/HG23` is expected to fail. `make open-bugs ONLY=HG23` runs [its script](../../internal/livetest/openbugs/scripts/hg23.py).
