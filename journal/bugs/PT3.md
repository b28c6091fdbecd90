# PT3. A backlog drains slowly if a section's new leader is on a machine with no CPU to spare

State: open.

**How it showed.** In one of 24 runs of the simulator's overload 12, which differed only in which nodes went, 324 messages had not drained in 50 s. The others took 15 to 35 s. It failed alike with the second round of acceptance switched off.

**Cause.** As far as it is known: the crash moved the lead of two sections to hosts that had just enough CPU for followers, and those stayed at 85% of it. Leaders are chosen by their round trips, and one that is slow but at work keeps its place.

**Fix.** None yet.

**Test.** `TestTheNetworkDrainsWhoeverLeadsAfterAnOverload`, in `make campaign`, since it fails only now and then. It passes whether or not the bug shows, and logs the ways in which it does: two of 60 before the fix of [BD5](BD5.md), and one after. In that one a leader's turns waited 3 to 4 s for a CPU, for 20 s, and it kept its place.

**Cost.** None.

**Tries that failed.** Turns of only 8 outboxes on loaded machines; retries a third as often there; a least window of 24; and a window that widens twice as fast. With each, that run still failed. Capping the time after which a round asks the other members changed nothing either.

**Known issue.** After an overload, a section whose leader is on a small machine can take a minute or more to work off its backlog. No mail is lost. Four fixes were tried and failed.
