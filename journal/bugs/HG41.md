# HG41. A rescue from an older backup stops half-way if most members have no store

State: open.

**Found by.** An independent test of the operator's tools, on real processes, in 2 of 2 runs.

**How it showed.** A section of five lost its stores, and one member had a backup from before the last handover. The first order made the interim key, whose successor never came. Later orders did nothing.

**Cause.** This is from reading the code. Members with empty stores may hide a quorum (`doubtful.hideQuorum`), also under the interim key. An order that refounds excuses nobody.

**Fix.** None has been tried. One idea: do not wait for such members under an interim key, which has signed no mail.

**Test.** `TestOpenBugs/HG41` is expected to fail. `make open-bugs ONLY=HG41` runs [its script](../../internal/livetest/openbugs/scripts/hg41.py).
