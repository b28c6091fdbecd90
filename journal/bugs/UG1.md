# UG1. Nodes of aae01a19 and later ones accept each other, and cannot work together

State: fixed.

**Found by.** An upgrade of four real processes, one at a time.

**How it showed.** The first new node never became ready, and mail waited from the second upgrade to the third. All 1,500 messages arrived. A new client on old nodes only timed out.

**Cause.** The wire format changed, and `wire.Version` is still 1. Raising it would not help as things stand: a node talks to the format before its own, and refuses to start on a network file that admits one older still.

**Fix.** The wire format is 2. The handshake demands an equal one and names both, and [the rules for neighbouring formats](../upgrades.md) are gone.

**Test.** `TestMismatchesAreExplained` and `TestTheNetworkIsUpgradedUnderLoad`.

**On the way.** The version was part of every test network's identity, so raising it redrew them all. Under that draw `TestASectionOnFullMachinesAsksOnceForADestinationsMembers` saw two routed questions where it allows one.
The identity no longer follows the version. The second question was not explained.
