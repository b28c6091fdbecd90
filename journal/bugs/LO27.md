# LO27. After `checkpoint` has chosen a branch, a member on the other never comes over, and its mail never returns

State: open.

**Found by.** An independent test of the operator's tools, on real processes, in 2 of 2 runs.

**How it showed.** Four of five hosts were restored from backups, and forked the key. The fifth alone held a message with a receipt. `checkpoint` said "taken by 5 nodes", but the fifth stayed out, and drains exited with 0 without that message.

**Cause.** This is from reading the code. `Atlas.Contested` is false for a key that contains the node's own address, so only other sections take the anchors' word. The holder's offer would also be under a key that the others do not know.

**Fix.** None has been tried. One idea: let a node whose key has expired start at a checkpointed rival, and offer its mail under the last common key.

**Test.** `TestOpenBugs/LO27` is expected to fail. `make open-bugs ONLY=LO27` runs [its script](../../internal/livetest/openbugs/scripts/lo27.py).
