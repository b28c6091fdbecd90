# HG11. Accepted mail stays in an expired section that renewed its key while it was cut off

State: open.

**Found by.** An independent test of order and streams, on real processes, in 3 of 3 runs.

**How it showed.** The source accepted a message and renewed its key during a cut, and then lost power. Two of four members returned after that key had expired. The message had not arrived 100 s later. A rescue freed it.

**Cause.** This is from reading the code. The stored certificate is replaced by one under the new key, of which no neighbour has heard. `Atlas.Stranded` takes only keys that the neighbour knows.

**Fix.** None has been tried. One idea: send the links to that key with the request to certify the mail again.

**Test.** `TestOpenBugs/HG11` is expected to fail. `make open-bugs ONLY=HG11` runs [its script](../../internal/livetest/openbugs/scripts/hg11.py).
