# SY2. Members that have only their keys never find their seats once the section's key has expired

State: fixed.

**Found by.** A tester of the core, on real processes.

**How it showed.** Over a third of a section lost their disks, so its key expired. They came back with their keys and stayed `seeking`, and `checkpoint` found no renewal to sign. After an outage of the whole network, three such nodes of 22 kept two sections expired. It was the same for old stores from another address, and for nodes that another section had admitted meanwhile.

**Cause.** A node went back only to a live key, and none could be made without it. One that had been elsewhere for two lifetimes did not go at all. And `checkpoint` gave a section's present key only to nodes in that section or a neighbour.

**Fix.** A node goes back to an expired key too, if it trusts that key and knows no later one. Since the key may be an old one that was stolen, it first asks the network for a successor, for the time of `silence`. It leaves no seat under an expired key for another such, so a host is revived before it gives up a stray. `checkpoint` hands a key to all its members that are elsewhere.

**Test.** `TestWipedMembersGoBackToAKeyThatHasExpired` and `TestAnExpiredKeyThatHasASuccessorCallsNobodyAway`, in `internal/protocol/core`, and `TestAMemberThatHasStrayedIsGivenItsSectionsKey`, in `internal/checkpoint`.

**Cost.** The operators may run `checkpoint` twice, over 30 s apart. By reading, the thief of an old key that lists a wiped node can send it on a detour, if it has an old checkpoint too and the node cannot learn that section's present key within 30 s. The node signs no mail there, and is free once it has that key.

**Attacked.** In a tester's 22 outages members went back to their seats, but see [LD20](LD20.md) and [LD21](LD21.md).
