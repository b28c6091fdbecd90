# HG1. Two of four anchors that were off for a night never come back, and no new client or node can start

State: open.

**Found by.** An independent test of the operator's tools, on real processes, in 2 of 2 runs.

**How it showed.** Two anchors were off for longer than a key lives. Both then waited for a checkpoint. `rescue` on those two asked for a third signature, and on the sound anchors it signed nothing and exited with 0. Losing both stores does the same.

**Cause.** This is from reading the code. A checkpoint takes three anchors, and `Anchor.AskAnchor` signs only for a key that it trusts. `Survey.cause` looks at the heads of one anchor alone.

**Fix.** None has been tried. One idea: have the survey ask every anchor, and have a sound anchor sign a draft for a key that it holds live.

**Test.** `TestOpenBugs/HG1` is expected to fail. `make open-bugs ONLY=HG1` runs [its script](../../internal/livetest/openbugs/scripts/hg1.py).
