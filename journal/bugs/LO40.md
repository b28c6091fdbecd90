# LO40. `network stamps` lets a former anchor go that alone holds a network's first stamps

State: open.

**Found by.** An independent test of the fixes of stamps, on real processes, in 2 of 2 runs.

**How it showed.** A network's first stamps were made after the draft that replaced its only anchor, which was down at the publishing. `network stamps` exited with 0, and that anchor was retired. After the overlap those receipts could not be verified.

**Cause.** This is from reading the code. `coverage.awaitsClosed` waits only if the draft names some log. This is what is left of [HG25](HG25.md).

**Fix.** None has been tried. One idea: drop that condition, and let an anchor close an empty log.

**Test.** `TestOpenBugs/LO40` is expected to fail. `make open-bugs ONLY=LO40` runs [its script](../../internal/livetest/openbugs/scripts/lo40.py).
