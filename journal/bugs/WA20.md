# WA20. `rescue --dry-run` calls a section healthy that waits for members whose stores are gone

State: open.

**Found by.** An independent test of the operator's tools, on real processes, in 2 of 2 runs.

**How it showed.** Three of four hosts lost `store/` at once, and ran again. No message got a receipt, yet the dry run exited with 0, and `rescue` signed nothing.

**Cause.** This is from reading the code. `Survey.cause` reports a waiting section only if some member is absent. Here all answer.

**Fix.** None has been tried. One idea: report any section in which under a quorum serve, and let the order excuse members that say they have forgotten.

**Test.** `TestOpenBugs/WA20` is expected to fail. `make open-bugs ONLY=WA20` runs [its script](../../internal/livetest/openbugs/scripts/wa20.py).
