# BF4. A wiped member that has strayed stops one of its two sections, with every node up

State: fixed.

**Found by.** Someone who was attacking other fixes.

**How it showed.** In random runs of restores, wipes and cuts. A member that had only its key was seated in another section, and was called back. It went without a word, so that section's own wiped members waited for it for good. And one that was wiped again after it had strayed was never called back.

**Cause.** To the section that it left it was a dead member, and old disks beside one dead member wait (DX3). A node that had its address from the file did not count as one that might have strayed.

**Fix.** A member that is called back gives notice, and serves until it is released. Only if that cannot be, or takes three minutes, does it go at once. A node that has its address from the file can be called back too.

**Test.** `TestAStrayThatIsCalledBackDoesNotStopTheSectionThatSeatedIt` and `TestAStrayThatIsWipedAgainIsStillCalledBack`.

**Cost.** The section that calls waits for one handover of the other, or up to three minutes.
