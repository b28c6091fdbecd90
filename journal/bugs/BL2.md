# BL2. A stranger with a hundred hosts can keep new clients from starting

State: open. It came with the fix of [K9](K9.md), and is what is left of [BL1](BL1.md).

**How it showed.** A hundred hosts used up the anchors' time for strangers, and sixteen sent challenges to the anchors' APIs. No anchor then got an answer for a new client.

**Cause.** Each new client needs signatures of its own, where a checkpoint serves all. The node that asks for them gets one host's share of each anchor's time, which is then a few challenges a second, for all its clients together.

**Fix.** A limit on the challenges that a node has with the anchors was tried, and holds only against a few hosts. A node could put all that wait under one Merkle root, as Roughtime does, so that its need does not grow with its clients.
That was not yet tried. It changes the answer's format in both clients, and the anchors would then confirm the node's clock and not each client's, which doubles the error that is allowed.

**Test.** `TestManyHostsChallengesKeepNoNewClientFromStarting`, which is expected to fail.

**Known issue.** While a stranger with about a hundred hosts floods the anchors, a client with no state cannot start, unless it is given a node that is not flooded. Clients that have run before are not affected, and nothing is lost.
