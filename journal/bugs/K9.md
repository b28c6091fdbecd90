# K9. A new client whose clock an attacker set back could be shown a replayed checkpoint

State: fixed. [TU1](TU1.md) is what remains.

**Found by.** The review of 273faac, among what that build's documents and tests already admitted.

**How it showed.** A new client with a clock that was a month slow took a key that had expired a month before.

**Cause.** A client that has not seen the present cannot tell a replay from it, since both show it the same bytes. To check only the checkpoint would not do: set back to the founding, it believes the first key with none.

**Fix.** In both clients, one that starts with nothing but the network file takes no key until the anchors have signed a fresh challenge, to say that its clock is right.

**Test.** `TestAReplayedCheckpointConvincesNoClientWhoseClockIsSetBack`, and in TypeScript "a new client takes no key until the anchors have confirmed its clock".

**Cost.** A client's first start takes one more exchange, through a node to the anchors, each of whom makes a signature. It fails while they are down, where a checkpoint that a node had kept used to serve for some hours, and with a clock that is over `skew` out.
A challenge was charged as 23 ms of a node's time, and with that only 7 of 400 clients from one host could start (`TestClientsThatShareATransportShareItsConnections`). It is now 0.6 ms.

**Attacked.** 10,000 new clients on as many hosts all get their answers within a minute, in the machines alone. `verify` works with no network, and a client with state sends while the only anchor is frozen. Floods worked: [BL1](BL1.md) and [BL2](BL2.md). So did [BL6](BL6.md).
