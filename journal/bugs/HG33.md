# HG33. A node that applies while an anchor waits after a restart can be kept out for a week

State: open.

**Found by.** An independent test of the operator's tools, on real processes, in 2 of 2 runs.

**How it showed.** One anchor was down and another had restarted, while a newcomer applied. With all anchors back, it was told that its address holds all the tickets that one may. It had never had one.

**Cause.** This is from reading the code. `Issuer.Reached` offers a slot even while that anchor will not sign. The two others spend the slot on a claim that is never certified, and the applicant goes on to the next.

**Fix.** None has been tried. One idea: offer no slot while not serving, and let a node replace its own uncertified claim.

**Test.** `TestOpenBugs/HG33` is expected to fail. `make open-bugs ONLY=HG33` runs [its script](../../internal/livetest/openbugs/scripts/hg33.py).
