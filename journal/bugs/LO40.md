# LO40. `network stamps` lets a former anchor go that alone holds a network's first stamps

State: fixed.

**Found by.** An independent test of the fixes of stamps, on real processes, in 2 of 2 runs.

**How it showed.** A network's first stamps were made after the draft that replaced its only anchor, which was down at the publishing. `network stamps` exited with 0, and that anchor was retired. After the overlap those receipts could not be verified.

**Cause.** `coverage.awaitsClosed` waits only if the draft names some log. This is what is left of [HG25](HG25.md).

**Fix.** The new anchors wait for closed logs whatever the draft seals. After a draft without logs, a former anchor closes even an empty log. After any other it does not, since an empty log is then a lost one, and must not count.

**Test.** `TestFormerAnchorsAreAwaitedThoughTheDraftSealsNoLog`, in `internal/protocol/stamp`, and `TestOpenBugs/LO40`, which runs [its script](../../internal/livetest/openbugs/scripts/lo40.py).

**Cost.** After `--abandon-stamps`, `network stamps` exits with 7 until the overlap ends.
