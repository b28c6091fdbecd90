# HG37. A running reader never salvages if the member that it reads from survives

State: open.

**Found by.** An independent test of the gateway, on real processes, in 2 of 2 runs.

**How it showed.** Three of four nodes were killed while a gateway with `--salvage` was behind. Its webhook had nothing for three minutes. A new `recv --salvage` had the mail after 30 s.

**Cause.** This is from reading the code. The follower turns to a salvage only when its member fails. That member asks for witnesses of new mail for ever, and never ends the call.

**Fix.** None has been tried. One idea: have the follower drain when too few of its audits are answered.

**Test.** `TestOpenBugs/HG37` is expected to fail. `make open-bugs ONLY=HG37` runs [its script](../../internal/livetest/openbugs/scripts/hg37.py).
