# EV1. A `send` with state was refused while the anchors were off and its section served

State: fixed.

**Found by.** `reboots` and `reboots-ticketed` at e37dad4e, while the hypervisor withheld 30 to 60% of the cores.

**How it showed.** `send` exited with 6 for about 20 s, 40 and 47 times. The gateway and a running client were served. Earlier runs, at 42650112 and 7cbe8adb, had no such refusal.

[On separate machines](../separate-machines.md), and in that run's rehearsal, one `send --timeout 5s` with state exited with 6 while the machines were parted in halves.
Both times it was on the side that three of the four anchors were not on. Its section had no quorum then, so that may be another case. But about half of its members could be reached, and it said that no node answered.

**Cause.** There were two, both only in Go. A receipt brings the section's new key without its census, and `send` may exit before it has fetched that. The next run dropped the saved census, since it was not the newest key's, and so knew only the anchors.
To stop only the anchors did not show that, because it takes a change of members. And `Connect` asked one silent node after another, for 0.4 to 1.6 s each.

**Fix.** A saved census is taken under the newest key that has it, so a client starts as it had stopped. `Connect` pings the members that it knows before it asks any for a proof, and not afterwards.

**Test.** `TestAClientWhoseCensusIsOlderThanItsKeyNeedsNoAnchor`, which gave the same refusal, and `TestAClientWithStateFindsAMemberBehindSilentOnes`. `make everyday ONLY=reboots` has not been run again.

**Cost.** If every saved member is silent, the anchors are asked up to 3 s later.
