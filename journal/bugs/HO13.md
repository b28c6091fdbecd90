# HO13. Members on rival keys of one generation report no fork, and no tool revives their section

State: open.

**Found by.** An independent test of the operator's tools, on real processes, in 2 of 2 runs.

**How it showed.** Four of five hosts were restored from backups, and made a new key. The fifth returned with its intact disk before their next renewal. The section stopped, and nobody reported a fork. `rescue --dry-run` exited with 0, and later orders and checkpoints did nothing.

**Cause.** This is from reading the code. The survey takes a key as provable only if its generation is above the anchor's, so it drops the rival. Nodes seem to compare links only when shown a later generation.

**Fix.** None has been tried. One idea: fetch the link behind any other key of the same generation, and call such a section disputed.

**Test.** `TestOpenBugs/HO13` is expected to fail. `make open-bugs ONLY=HO13` runs [its script](../../internal/livetest/openbugs/scripts/ho13.py).
