# K46. Some of the checks excused more than the promises do

State: fixed.

**Found by.** The review of 273faac, among what that build's documents and tests already admitted.

**How it showed.** On real processes the death of one node on a message's way stopped its 30 s, though the section kept its quorum. Forgers and forkers had been run on paths of 7 sections, and other attackers on 13.

**Cause.** The runner recorded which sections a fault struck, and not whether enough of their members were left.

**Fix.** At each fault and departure it counts the members that are dead, paused, cut off or hostile. An outage excuses a section from when those are a third. `make campaign` runs all attackers on the same long path.

Two more points were raised, and are no excuses. The simulator makes an attacker honest only where a section would otherwise have no honest quorum, which no promise covers ([K24](K24.md)). And survivors without a quorum cannot sign, so their scenarios demand the section's proof only once it is back.

**Test.** `TestAFaultThatLeavesAQuorumExcusesNoMessage` and `TestFaultsExcuseMailFromWhenTheyCostAQuorum`, in `internal/lab/workload`.

**Cost.** The two long cases passed on 13 sections, and add about an hour of CPU and over 20 GB of memory to `make campaign`. An outage that strikes an anchor, or a node whose section the lab cannot see, still counts for every message.

**Attacked.** In 81 random plans of overlapping faults, no stoppage lay outside the outages that excused mail before.
