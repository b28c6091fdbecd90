# EG5. A captured section could have its neighbours dial other honest sections through a middleman

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** It seated the key of an honest node and listed it at an endpoint of its own, and the neighbour's members dialled that.

**Cause.** An endpoint in a census is the section's word, and not the node's, and one connection serves all that two nodes say to each other. Nothing in the handshake showed that it had been passed on.

**Fix.** The dialler names the endpoint that it dialled in its first TLS message, and the listener breaks off, before it has signed anything, unless that is where it says it listens or where its own section lists it. So the node itself confirms every endpoint, whoever gave it, and no listing needs a signature.
A false listing is now as harmless as a dead one: it is still dialled, as [K19](K19.md) says. Seeds and anchors are exempt, since an operator may know them by another name.

**Test.** `TestACapturedSectionCannotSayWhereAnotherNeighboursMemberListens`, in `internal/daemon/node`, with two daemons and a middleman.

**Cost.** The handshake has 41 bytes more. A node that has changed its endpoint no longer answers other nodes at the old one once its section has listed it anew, even if that still leads to it.

**Attacked.** `TestEveryMemberMovesUnderLoad` passed 12 times of 12 on a busy machine. Routers and DNS names were only read, and no way round was seen.
