# CW1. A node routes a question for each client of a crowd

State: fixed.

**Found by.** A profile of 1,150 nodes with 92,000 clients, in the collapse of [CO4](CO4.md).

**How it showed.** The nodes' time went to routed questions for keys, and to relaying their answers.

**Cause.** Every client checked its section's key each 45 s, by a race that turned to the seeds and anchors once three members had taken 1.6 s. So a slow section sent all its clients to nodes that must route the question.
Those routed it once for each client. A question that waited in the node's inbox or for the table was also served after its client had hung up.

**Fix.** The routine check asks one member, and races only if that fails. All who put the same question to a node share the one that it routes. On full machines one member fetches a trail for its section. Questions whose clients have gone are dropped. [The journal](../crowd.md) has the figures.

**Test.** `TestCrowd` in `internal/protocol/core`, `TestUpkeep` in `internal/protocol/clientcore`, and `TestAQuestionWhoseClientHasGoneIsNotServed` in `internal/daemon/node`.

**Cost.** An idle client whose member has gone silent learns of a new key 8 s later. On full machines a hostile delegate holds a trail back for 3 s.
