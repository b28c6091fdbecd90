# HG18. `--seed` reunited a network whose nodes had all moved only after minutes

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes, in 7 of 8 runs.

**How it showed.** Ten nodes got new addresses, and nine started with the tenth as `--seed`. They took from 71 s to over 150 s to be ready. If the seed kept its address they took 2 s.

**Cause.** `Directory.announce` lists the seed's key at its old endpoint first, and `Port.add` keeps the first endpoint for a key.

**Fix.** While a node announces its own move, it dials a seed where the operator has said, unless it holds the seed's signed move. At other times the census wins, since a setting can be old.

**Test.** `TestOpenBugs/HG18`.

**Cost.** None.
