# HG121. The simulator blames the protocol when an anchor falls behind its own twin

State: open.

**Found by.** A campaign of the simulator, at seed 702195.

**How it showed.** "anchor n1 is still at key */6, though nothing was wrong", at 325 s. The only fault is a twin of that anchor, from 17 s on.

**Cause.** Twins share a key and an endpoint. The original saw its fellows go one by one, and from 53 s on counted only itself as up, while the twin took part in every handover. The original's key expired. The twin and the six honest members all reached key 16.

A twin counts as hostile, and nothing that it holds is meant to be checked. But `operator.lapses` passes over a hostile anchor only if it has the order to be silent, as in seed 400083. So the check demands a live key of a process that its twin has displaced. Why the original did not catch up over connections of its own was not traced.

**Known issue.** The simulator can report a failure of liveness when an anchor is run twice and one copy falls behind. No honest node is behind.

**Test.** `TestTheSeedInWhichAnAnchorFellBehindItsTwin`, which is expected to fail. It replays the seed, so a change to the protocol can hide the bug from it.

**Tries.** None. The check could ask that one of an anchor's copies has a live key. That changes a checker, so it needs an independent review.
