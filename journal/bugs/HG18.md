# HG18. `--seed` reunites a network whose nodes have all moved only after minutes

State: open.

**Found by.** An independent test of the operator's tools, on real processes, in 7 of 8 runs.

**How it showed.** Ten nodes got new addresses, and nine started with the tenth as `--seed`. They took from 71 s to over 150 s to be ready. If the seed kept its address they took 2 s.

**Cause.** This is from reading the code. `Directory.announce` lists the seed's key at its old endpoint first, and `Port.add` keeps the first endpoint for a key.

**Fix.** None has been tried. One idea: prefer the given endpoint until a signed move is known.

**Test.** `TestOpenBugs/HG18` is expected to fail. `make open-bugs ONLY=HG18` runs [its script](../../internal/livetest/openbugs/scripts/hg18.py).
