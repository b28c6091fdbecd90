# K46. Some of the checks excuse more than the promises do

State: open.

**How it showed.** By reading. On real processes any outage in a section on a message's way restarts its 30 s, even if that section kept its quorum. The simulator may bring a dismissed attacker back honest. Forgers and forkers have not been run on paths of 12 sections. The survivors' scenarios never demand the section's proof.

**Cause.** The runner records which sections a fault struck, and not whether enough of their members were left.

**Fix.** None was tried. For the first, it would have to count all the faults and attackers that a section has at each moment.

**Test.** `TestAFaultThatLeavesAQuorumExcusesNoMessage`, in `internal/lab/workload`, is expected to fail. It shows the first gap. The other three have no test.

**Cost.** None.

**Known issue.** The runs on real processes would not notice mail that is late only while a few nodes on its way are down, and three rarer cases are not checked as strictly as they are promised. No fix has been tried.
