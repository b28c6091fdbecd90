# BL2. A stranger with a hundred hosts could keep new clients from starting

State: fixed. It came with the fix of [K9](K9.md), and was left by [BL1](BL1.md).

**Found by.** Someone who was attacking other fixes.

**How it showed.** A hundred hosts used up the anchors' time for strangers, and sixteen sent challenges to the anchors' APIs. No anchor then got an answer for a new client.

**Cause.** Each new client needed signatures of its own, where a checkpoint serves all. The node that asked for them got one host's share of each anchor's time, which was then a few challenges a second, for all its clients together.

**Fix.** A node puts all the challenges that wait under one Merkle root, as Roughtime does, and has one such bundle with the anchors at a time. So its need does not grow with its clients.
The bundle names its earliest and latest times, and the anchors check both. So they still confirm each client's own clock, and the error that is allowed has not grown. [TS2](TS2.md) says how wrong times are kept apart.

**Test.** `TestManyHostsChallengesKeepNoNewClientFromStarting` and `TestAnchorsConfirmOnlyAClockThatIsRight`, in `internal/protocol/core`, and for both clients the vectors' scenario "a clock is confirmed in a bundle".

**Cost.** What the anchors sign for a challenge has changed, as have `AskAnchor` and the answer of `Prove`. A client may wait for one more round trip to the anchors. The auditor and the outsider's verifier make no challenges, and have not changed.

**Tries that failed.** A limit on the challenges that a node has with the anchors held only against a few hosts.

**Attacked.** A tester attacked it on real processes, and it held: all 46 new clients started beside 128 flooding hosts.

**Test checked.** It has the same siege as when it was expected to fail, two more besides, and now verifies the answer. It fails if challenges are passed on at once.
