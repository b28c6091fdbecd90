# HG33. A node that applies while an anchor waits after a restart can be kept out for a week

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes, in 2 of 2 runs.

**How it showed.** One anchor was down and another had restarted, while a newcomer applied. With all anchors back, it was told that its address holds all the tickets that one may. It had never had one.

**Cause.** An anchor that signed a claim held its slot for a week, whether or not enough others signed. So any claim that too few signed cost a slot: when an anchor offered a slot while it was not serving, when one died between the steps, or when a revision came.

**Fix.** An anchor that is not serving offers no slot. And a node may replace its own claim at an anchor that does not keep that claim's certificate.
That anchor then never keeps the earlier claim. The signers of the later claim and the keepers of the earlier share an honest anchor, so only one of the two is drawn.

**Options that lost.** These were worked out on paper.

| Option | Why not |
|---|---|
| Replace a claim, and still keep the earlier one | A node could gather a certificate every four hours, and draw each as the one before expired. |
| Let a stale claim gather signatures | With a hostile anchor, staggered signatures give three tickets in two lifetimes. |
| Let any node at the address replace a claim | An anchor that had signed for the loser of a race would refuse to keep the winner's claim. |

**Test.** `TestAClaimThatTooFewSignCostsNoSlot`, `TestOfAClaimAndItsReplacementOnlyOneIsDrawn` and `TestOpenBugs/HG33`.

**Cost.** The replacement takes its four hours again. An anchor that loses its disk forgets what it has replaced. Beside a hostile anchor, a node could then draw its replaced claims one after another, though never two that are good at once.

**What remains.** Two nodes at one address that each get half of the signatures for a slot still hold that slot for a week.
