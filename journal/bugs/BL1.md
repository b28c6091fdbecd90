# BL1. One host's challenges kept every new client from starting

State: fixed. It came with the fix of [K9](K9.md). It left [BL2](BL2.md) and [TS2](TS2.md), whose fix has replaced this one.

**Found by.** Someone who was attacking other fixes.

**How it showed.** One host sent challenges to 32 nodes, no faster than each allows. None of the four anchors then got an answer for another host's new client.

**Cause.** A node passed each challenge on at once, and the anchors charge the node for it. Their time for strangers is shared among all who ask, so each flooded node had more than its share.
Its connections to the anchors were paused, and all that it asked of them queued behind the flood until it was too late. The anchors are strangers to each other too, and new clients start at them.

**Fix.** A node has at most 32 challenges with the anchors at once, and two for one host. The rest wait for up to 3 s, and the hosts take turns. So a flood goes no faster than the anchors answer.

**Test.** `TestOneHostsChallengesKeepNoNewClientFromStarting`.

**Cost.** A node starts two clients of one host, and 32 in all, in each round trip to the anchors. While those are down, it may take 6 s to say so, where it took 3.
