# Nodes that move

**Decision.** A node that is not where its census lists it signs a numbered *move* against that listing, and tells all who dial it. The highest wins. The next handover lists the node anew, on the word of its own `Ready`, and the move lapses.
Nobody dials a move to test it: its owner outbids any that is untrue. A node with a private address asks its router for a port by UPnP, and otherwise refuses to start on a public network. This holds.

## The problem

An endpoint was written into the census at admission, for good. A member whose address changed could still dial out, so it was not evicted, but no client could reach it, and two such members could not reach each other.
A section in which all were running could so lose its quorum, and then could not agree on a change of census either. A node behind a router also announced its private address without a word, and waited for ever to be admitted.

## The options

| | For | Against |
|---|---|---|
| A handover for each move | No new message. | It needs the quorum that the moves have taken away, and any member could cause one at will. |
| Signed records only, as Ethereum's node records are | It needs no agreement. | No key commits to them, so whoever passes a census on can keep them back. In time every listing of a lasting section would be dead, and each census would carry about 230 bytes more for each member (calculated). |
| Records, with their numbers in the census | A leader could list anyone anew. | A node that joins again starts from zero, so a leader could list it at any former address. It also changes the network's identity. |
| **Records against one listing, folded in by the node's `Ready`** | A `Ready` is signed under the closing key, so it is fresh. Records need no expiry, and can be kept back for an hour at most. | A node that returns to an earlier listing revives its old records, and has to outbid them. |

**"The highest that answers."** The plan was to dial each record before using it, or to fall back on the listing. That is 350 more handshakes for a move at the target's size (calculated), or a second retry in every node.
But the owner hears of a wrong record from the next heartbeat, and knows the truth. So nodes just take the highest. Only clients, which the owner cannot reach, drop a record that has failed them.

**The number** is the time in milliseconds, so an old disk needs no help unless the clock has gone back too, or the node is again where it is listed.

**The router.** `github.com/huin/goupnp` does UPnP, which most home routers speak. NAT-PMP and PCP are not tried.

## What was run

| In the simulator: four sections of 25, and four messages a second | Until all find the movers | Slowest acceptance |
|---|---|---|
| Each member in turn: killed, cut from power, or running | under 2 s | 0.4 s |
| A whole section at once | under 1 s | 0.4 s |
| The same, and every announcement is lost | under 5 s after healing | 6 s |
| All nodes but the anchor, while switched off | under 30 s | 1.5 s |

No seat was lost. In five minutes before the first move, and five after the last, no frame was about moves.

`TestEveryMemberMovesUnderLoad` runs 14 processes. It gives each member of a section of seven another IP address in turn, and then all at once, and the key stays the same. All 577 messages were read once and in order, and the slowest receipt took 1.3 s.
A client that had slept through it, and one that used a forwarder, both went on.

## What failed

- **One announcement was not enough.** Heartbeats repair a lost one, but with a whole section moved that held mail for 20 to 27 s, which is too near to 30. Repeating it until someone answered passed on one seed, and failed on nine of twelve: where only the anchor had heard, neighbours took over 30 s, and on one seed a member was evicted. It is now repeated to each section until a quorum there has answered, and all twelve pass.
- **We twice deleted a rule too soon.** A mover tells another mover of itself on learning where that is. The planted bug that removed this survived, so we took it out, and other scenarios or seeds then failed. It now has a scenario of its own.
- **A client at first asked an anchor only at its upkeep,** every 45 s. On one seed of twelve, a drain past a member that kept moves back did not end in time. It now asks as soon as most members have failed it.
- **The test of distant sections passed without the feature**, twice. Frames go by key over any open connection, and movers had made some to their seeds, and for late greetings.
- **A test network listed APIs that its nodes were never told of.** All 400 announced a move at once, as they should have.
- **One move could spoil every proof that a merging section gave its clients.** Those list the sibling's APIs as text, and protobuf refuses a whole response for one that is not UTF-8. Such an API is now left out (`TestAMembersAPICannotSpoilAProof`).
  The same review read, and did not run, the rest: a `Ready` cannot relist another key, the answers to a flood of `Moved` are bounded and charged, and a stream of moves causes at most one dial in a turn.

## What is left

- A fake router on loopback is the only one that has been tried, and it is named by its URL. The search by multicast is the library's, and has not been run.
- A seated node is not dialled back at its new address.
- No test changes what a name stands for, after which the node applies for its next ticket from the new address.
- Until the next handover, [moves can be kept back](security-analysis.md#nodes-that-move) from clients and distant sections.
- A client whose whole section has moved at once needs an anchor, or a node that it was given. With the only anchor off for 30 s, a message took 33 s to be accepted.
- Seeded campaigns do not move nodes; only the scenarios above do.
