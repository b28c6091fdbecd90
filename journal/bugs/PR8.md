# PR8. Under attack and after outages, some receipts come later than 30 s, and three did not come before the run ended

State: fixed. Also K38 and K40.

**Found by.** The review of 273faac.

**How it showed.** `make audit` failed twice on three cores, with 14 and 28 of 5,354 messages late, and once in three runs on four. In one run three accepted messages had no receipt after 33 s on idle cores.
That run kept no logs and has not recurred, so it is not certain which of these causes was theirs.

**Cause.** An offer went to a member picked by the clock and the sender's key, so nine honest holders could reach as few as four members in a lap, all of them hostile.
A member that dropped every parcel kept the lead ([K42](K42.md)) and stayed its neighbours' hop, so all mail for its section needed an offer and a further 1.5 timeouts. Those stretch to 20 s under the load that follows a healing.
And accepted mail could be locked out after a handover ([LA4](LA4.md)).

**Fix.** In its turn a member offers to those who face its seat, so any third of the seats reaches a third of the destination in one lap. A coordinator tries no member twice before it has tried all.
A neighbour's member that answers an offer becomes the hop. What is late because the cores are full is [LA3](LA3.md).

**Test.** `TestTheTurnsOfAnyNineHoldersReachOverAThirdOfTheDestinationInOneLap`, `TestALeaderThatRecordsNothingIsLeftHereAndNextDoor`, and `make audit`. On four cores that passed 9 runs of 9 with the nodes' disks in memory, the last three on the finished code, and then one of one on a real disk.
One run on an earlier build left 1,465 messages without receipts, because every section's handover took minutes. The disk was then nearly full, and soon afterwards its syncs took 0.5 s. That was not confirmed as the cause. Syncs of 2 s did stop handovers, which is [SG1](SG1.md). But with 0.5 s a simulated handover takes 7 s, and the simulated audit was only 256 messages behind when it was stopped, at 149 s.
The simulator slows only the syncs, and a crowded disk also blocks a turn's reads and writes. That counts as lag, so the run may have been a case of [RC1](RC1.md).

**Cost.** A turn sends up to three small packets for an outbox, where it sent one. The healthy path has no turns.
