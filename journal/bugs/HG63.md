# HG63. After a failed lookup at its start, a node took a public network for a private one

State: fixed.

**Found by.** A review of what [the surroundings](../surroundings.md) admit. It was listed as a part of [KN14](KN14.md).

**How it showed.** By reading. Until its next start, such a node would dial the private addresses that strangers named ([TS4](TS4.md)).

**Cause.** The node decided once. If no anchor could be looked up, a given endpoint meant a private network.

**Fix.** Each dial of a private address is judged until the network has been seen to be private. While no anchor can be looked up, the node goes by its own endpoint.

**Test.** `TestAFailedLookupDecidesNothingForGood`, with a stand-in for the lookups.

**Cost.** In a public network, each refused dial looks up the anchors' names.
