# Links from live keys need no trail

**Undone** by [HO2](bugs/HO2.md): a distant link needs a trail again. Links still ride with the mail.

**Decision.** Every verifier takes a link from a live key on its certificate, whatever the section. Links ride in the certificate and in the receipt.
Trails remain for branches from expired or forked keys. This replaces most of [how links travel](proofs.md).

## The problem

Nearly every member comes to need nearly every link, so this is the one cost that grows in proportion to the network. After a loss of 4%, most sections
hand over, and for minutes each message brings two new keys. Each key came with a trail: every relay added a vouch of 1.2 KB, in both directions, and
each member checked and stored one. A client needed the whole trail, so its member often routed a question of its own.

## The options

| | | |
|---|---|---|
| Members follow, but relays still gather trails for leaders and clients | An earlier prototype | It keeps both mechanisms, and no defence, since a member that follows is misled all the same. |
| **Everybody follows** | Built | One rule. It removed `Outcome`, trails on packets, each member's notes of what every section had been told, the proposals that spread those notes, abridged trails, and starting a trail at a distant key. |
| Sign links under the plain sum, as attestations are | Not built | A check would cost a fifth. But every stored chain has MuSig2's, so each verifier would need both for good, and a rogue key could then forge links. |
| Only some members check | Not built | P1 asks each receiver for a chain. |

In the simulator, with 4,000 nodes, 250 left within 6 s. These are 580 messages that were sent once the handovers were over. Each figure is one run.

| For a message | With known keys | With new keys, before | After |
|---|---|---|---|
| CPU, idling included | 62.9 ms | 85.0 ms | 74.6 ms |
| Bytes between nodes | 79 KB | 158 KB | 88 KB |
| Bytes of proof | 0 | 85 KB | 17 KB |

## What it gives up

A quorum of a key that is superseded, but live, can now lead a verifier that holds that key onto a false branch for good. Before, it could
show that verifier false receipts until the key expired, and needed a second captured section to do more. The first assumption excludes both.
[The odds](long-range-attacks.md) are 3 in 100,000 for a key that began with 8 hostile members of 25, if every leaver turns hostile.

The simulator's forkers take, among others, the very last key that has expired. They misled nobody in 80 fresh seeds, nor in the tests of captured sections.
The lab's workloads could leak a live key, and now leak the last that has expired.

## What failed

- **A prover cannot always know that links will do.** The receiver may know of a fork, or its clock may be ahead. Its second question names the key as a tip, and so gets the trail. That also serves clients which do not follow.
- **A member that holds a key without its chain cannot tell whether its client needs a trail** until it has fetched the history. At first it then answered without one, so a relay that cut trails made clients fail.
- **Two tests of captured sections passed for no reason.** Their attackers had put trails on parcels, and the first new way of handing them over was dropped unread. Only the tests that demand that somebody *is* misled showed it.
- **A member that had just been seated became the leader, and handed everybody a link that only it had lacked.** That failed the simulator's check of P5. It now passes on no link that is older than its seat, so fellows that lack one must ask.
