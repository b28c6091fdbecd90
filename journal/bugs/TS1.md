# TS1. A node whose chain ended in half of a merge, or was pruned, was sent that chain again from its first link

State: fixed. It was part of K43.

**Found by.** The simulator's check of the fifth promise, once.

**How it showed.** Two sections merge and split again. A node inherits a later key of one, and then needs the other's, whose chain goes back through both. It was sent ten links that it held, and five if it had pruned its own chain.

**Cause.** A verifier names its heads, and the keys at which its chains end without a link. Half of a merge is a link but makes no key, so that end went unnamed. So did an end that pruning had left.

**Fix.** A key is a loose end until it has an accepted child, and its half of a merge is named with it (`loosen` and `Prune` in `chain`). The TypeScript client trusts no key without its chain, and so has no such ends.

**Test.** `TestAKeyThatWasPassedOverIsStillNamed`, and `TestNoLinkThatIsHeldIsSentAgain` on random histories.

**Cost.** A few more tips in a `Known`.

**Attacked.** A tester's run through a split and a merge passed, but counted no links.
