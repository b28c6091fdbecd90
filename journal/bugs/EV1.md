# EV1. A `send` with state was refused while the anchors were off and its section served

State: open.

**Found by.** `reboots` and `reboots-ticketed` at e37dad4e, while the hypervisor withheld 30 to 60% of the cores.

**How it showed.** `send` exited with 6 for about 20 s, 40 and 47 times. The gateway and a running client were served. Earlier runs, at 42650112 and 7cbe8adb, had no such refusal.

**Cause.** Not found. The last node that it tried was an anchor. Stopping only the four anchors does not show it, in 68 sends.

**A lead.** [On separate machines](../separate-machines.md), and in that run's rehearsal, one `send --timeout 5s` with state exited with 6 while the machines were parted in halves.
Both times it was on the side that three of the four anchors were not on. Its section had no quorum then, so that may be another case. But about half of its members could be reached, and it said that no node answered.

**Fix.** None has been tried.

**Test.** `make everyday ONLY=reboots` has met it. Its judge allows a refusal, so look in the record.

**Known issue.** During rolling reboots a `send` that has state can be refused while all anchors are off, though its section is serving. It says so, and nothing is lost.
