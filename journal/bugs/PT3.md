# PT3. A backlog drains slowly if a section's new leader is on a machine with no CPU to spare

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** In one of 24 runs of the simulator's overload 12, which differed only in which nodes went, 324 messages had not drained in 50 s. The others took 15 to 35 s. It failed alike with the second round of acceptance switched off.

**Cause.** As far as it is known: the crash moved the lead of two sections to hosts that had just enough CPU for followers, and those stayed at 85% of it. Leaders are chosen by their round trips, and one that is slow but at work keeps its place.

**Fix.** A leader resigns if its turns have waited over 1 s for 3 s while its median voter was not busy, and its members go to the deputy. Nobody resigns while a bar is in force, so on a shared machine the lead does not go round.
Members that are not loaded leave a late leader [by themselves](K42.md).

**Test.** `TestALeaderWithNoCPUToSpareGivesWayToAMemberThatHasSome`. `TestTheNetworkDrainsWhoeverLeadsAfterAnOverload`, in `make campaign`, now fails if any way does. All 60 pass, in 17 to 47 s of the 50 allowed.
One or two of 60 failed before, so that alone proves little, and the margin is still small in a few ways.

**Cost.** A needless change of leader, at most once a minute, where all members share one full machine.

**Tries that failed.** Turns of only 8 outboxes on loaded machines; retries a third as often there; a least window of 24; and a window that widens twice as fast. With each, that run still failed. Capping the time after which a round asks the other members changed nothing either.
