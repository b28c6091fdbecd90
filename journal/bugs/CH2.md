# CH2. A wiped member that could hear nobody said that it had left, though it had its seat

State: fixed. It is part of what was left of DK4, and CH3 is the rest.

**Found by.** The simulator, with `--turmoil`, in two seeds of 545.

**How it showed.** Three of seven lost their disks while they were leaving and the others were out of reach. They said that they had left, and exited. Their section then had no quorum.

**Cause.** A wiped leaver looked for its seat only for half of `silence`, even if its `address` file said where it had been listed.

**Fix.** One that knows its place goes only once it has had an answer from there, as a newcomer does that has knocked (`Depart`).

**Test.** `TestAWipedMemberThatHearsNobodyDoesNotSayThatItHasLeft`.

**Cost.** Such a node does not obey SIGTERM while it is cut off. SIGINT stops it at once.

**Attacked.** A tester attacked it on real processes, and it held for a cut of 28 s. A stale node's answer let it go too, which was [OP3](OP3.md).
