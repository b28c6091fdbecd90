# SD2. Over a dozen hostile leaders in a row make the mail of a merge late

State: open.

**Found by.** The simulator, in seed 413452 at 8b3ee76. What is left was found by a script.

**How it showed.** An accepted message had not arrived 30 s after the last fault. Meanwhile its section had asked to merge, yielded, been absorbed and split again. Nine seconds after the split, six of its 23 members were still catching up.

**Cause.** Two of the six were honest. They had been sent the new census, and had dropped it, since an answer without it had ended their fetch.

The pauses of a merge also add up. The asker's mail waits from the seal of its yield to the absorption, and each hostile leader in either agreement costs 2.2 s. A third of one section fits in the 30 s, but a third of each does not.

**Fix.** In part. 83e436b7 takes a census that comes late. With only those three lines, the seed passes at aae01a19, and all are ready 2 s after the split. A hostile leader also [no longer puts off the absorption](SD4.md) by a whole handover.

The timeout of 2 s was not shortened, since an honest leader needs over half of it at 150 ms of latency. Nor can the sibling use up its hostile leaders during the yield, because its first honest leader would then have nothing to absorb.

**Test.** `TestHostileLeadersOfBothHalvesOfAMergeMakeNoMailLate` is expected to fail. `TestANewMemberTakesItsCensusThoughAnAnswerWithoutItComesFirst` has the first cause.

**Known issue.** Each hostile leader of a handover holds up its section's mail for 2.2 s. If over a dozen lead in a row across the two halves of a merge, or fewer just after a slow restart, mail takes over 30 s. Nothing is lost.
