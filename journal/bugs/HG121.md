# HG121. The simulator blames the protocol when an anchor falls behind its own twin

State: fixed.

**Found by.** A campaign of the simulator, at seed 702195.

**How it showed.** "anchor n1 is still at key */6, though nothing was wrong", at 325 s. The only fault is a twin of that anchor, from 17 s on.

**Cause.** Twins share a key and an endpoint. The original saw its fellows go one by one, and from 53 s on counted only itself as up, while the twin took part in every handover. The original's key expired. The twin and the six honest members all reached key 16.

A twin counts as hostile, and nothing that it holds is meant to be checked. But `operator.lapses` passes over a hostile anchor only if it has the order to be silent, as in seed 400083. So the check demands a live key of a process that its twin has displaced. Why the original did not catch up over connections of its own was not traced.

**Fix.** `operator.lapses` passes over an anchor whose twin runs and has a live key of every section that it follows. If both copies are behind, or the twin is down, the anchor is blamed as before. Nothing changes for an anchor without a twin.

**Test.** `TestOneCopyOfATwinnedAnchorMustHaveLiveKeys`. It cuts off the original for a key's lifetime, and then the twin too. It replaced a replay of the seed, from which a change to the protocol had hidden the bug.

**Cost.** A fault that leaves only the original of a twinned anchor behind is no longer reported.
