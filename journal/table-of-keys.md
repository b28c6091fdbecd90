# The table of keys, and who walks a chain

**Decision.** A section agrees on the keys that it trusts, as records in the state that each of its links names. A chain is walked once, by the members who
sign the certificate that puts its end in the table. Members who missed that, newcomers and clients take the key from the table. Evidence in a closing state is
judged by the table alone. Inheritance is gone. The code is `internal/protocol/table`, `trust/table.go` and `trust/refresh.go`, and [security.md](security-analysis.md#the-table-of-keys) says what is trusted. This holds.

## The problem, and how we knew

Reviewers of the first version showed three faults, which have one cause: what a section trusted was each member's private affair.

| Fault | What it cost (quoted) | The test that now guards it |
|---|---|---|
| A key that over a third of the members reported replaced any other. | Nine of 25 made all 16 honest members take a made-up key. With one expired quorum, so did 150 of 175 nodes elsewhere. | `TestNineOf25ReplaceNoOtherSectionsKey`, `TestNineSeatsAndAnOldQuorumTakeNoSection` |
| Whether evidence counted depended on what its judge had accepted, and on its clock. | One stored receipt could stop every handover. A sync took a receipt forged 39 minutes after its key had expired. | `internal/protocol/table`, `TestASyncTakesNoReceiptUnderAnExpiredKey` |
| Every stale member and client walked every chain. | With half of 400 nodes stale, p99 was 6 s, and 18 s with an old-key fork on offer. | `TestAfterThreeWeeksASectionWalksAChainOnceWithNoAnchor`, `stale-storm.json` |

## Who walks

| Option | For | Against |
|---|---|---|
| Everybody, for itself | It trusts nobody. | In a model of three weeks, members checked 6.6 times as many links as with a table, and clients 87 times (quoted). A handover needs every member to reach every key. |
| Inherit on a third's word, but as a second-class key | It is a small change. | Nine members still mislead their own section, and evidence still has no common judge. |
| The leader walks, and the others believe it | One walk. | One member plants keys. |
| A member signs if its own head is as new | Few walks. | A third planted false keys in 39 of 39 schedules of the model (quoted). |
| **Each signer walks from the table's key** | A quorum has checked every link, once. | A stale section's first mail waits for about 20 walks side by side, and a certificate. |

## How often to certify

At the target a quarter of all messages bring a new key. A certificate is a list of 17 signatures, which costs a section about 10 ms (calculated), so one for each key would add 2.5 ms to a message, and a round trip to its wait.
So a key counts as evidence if it is **within 8 links of a live entry**, and entries are renewed 64 at a time, when they are 4 hours old or more than 4 links behind.
That is about 40 certificates an hour for 8,000 sections (calculated). Ordinary mail never waits for one.

The price is that a member must find those links before it stores an attestation. For a key that is three links on, in a table of 4,096, that took 50 to 90 µs on a loaded machine
(`BenchmarkAdmitAKeyThreeLinksOn`). It is remembered for 10 s, which covers small networks. At the target nearly every message would pay it at some 50 members, or about 3 ms (calculated). A mark on disk would spare two thirds of that, and is not built.

Certificates use the collector of vouches, without its second exchange: only the section and its clients check them, so a joint signature would cost more than it saves.

## A stale section's first mail

These are `stale-sections.json` in the simulator, with a core for each of 400 nodes. Every section is 400 links behind every distant one.

| | p99 in the first 10 s | The slowest |
|---|---|---|
| One page of 128 links for each question | 1,759 ms | 3,078 ms |
| **Up to eight pages in one answer** | 859 ms | 1,494 ms |
| The same, and the sender's section starts to walk as soon as it takes the mail | 859 ms | 1,494 ms |

The last was built in "Send a long chain in one answer, and walk to a recipient's key while its mail is on the way", and removed, since it gained nothing.

After the first 10 s, p99 was between 502 and 549 ms. Nodes took in 970,000 links, which is 400 for each member and distant section, and clients none.
The simulator's prices were fitted again after these three runs. At the new ones the choice has 988 ms in the first 10 s, and 583 over the whole run. With the second message path those are 949 and 555 ms.

**With 1,200 nodes on 32 cores it fails.** At 300 messages a second, with half the sections stale, only 556 of the first 5,998 messages had been delivered after 20 s, and we stopped the run there. With the second message path it was 1,820.
Some 16 sections each have all their members walk some 27 chains at once, which is at least 10 s of every core (calculated), and overload does not end by itself. We did not find out how much of it is repeated work.
Asking only a quorum and two spares to sign would save about a quarter. Full machines now ask only a quorum and one more ([CO4](bugs/CO4.md)).

On real processes, 120 nodes in four stale sections had a p99 of 2.0 s in the first 10 s and 1.1 to 1.2 s afterwards, on a machine with three times more work than cores. At the full size, on a host that was short of CPU, [both workloads missed their aims, and with 1,200 nodes both collapsed](performance-at-626e01b6.md#catching-up). On a quiet host `stale-storm.json` had a p99 of 711 ms with 400 nodes, and the rest were not run again.

A node takes no turn at renewing entries until it has run for one cycle of turns, which is about 12 minutes. Mail comes first after an outage. Without that rule these sections would also have caught up before the workload began, and the run would have shown nothing.

## An old-key fork on offer

In `stale-storm.json` two nodes hold the quorum of a key 400 links back. Stale nodes take their section's table when they start, so p99 is 538 ms over the whole run, and 740 in its first 10 s.
With 1,200 nodes on 32 cores and three times the rate, those figures are 755 and 1,577 ms. With the second message path, the whole run has 670 ms with 400 nodes and 818 with 1,200.

| | Links that honest nodes took in |
|---|---|
| Without the fork | 1,837 |
| With it, checking whatever is offered | 272,495 |
| **With it, checking no branch that starts behind a live key**, but for the link that shows the fork | 1,860 |

The fork is reported either way, by the nodes that hold the real link. A node that holds only a later key no longer reports a rival that nothing confirms. The bytes still arrive: 42 MB of proofs, against 2.7.

## What failed, and wrong guesses

- **That a walk need only find the parents.** A made-up key with no origins has all its parents, since it has none. Honest nodes that came from a captured section, through a merge and a split, certified that section's false key.
  A walk now checks that each link makes its key (`TestASectionTakesNoKeyFromTheSiblingThatItAbsorbs`).
- **That a background sync was safe if it refused expired keys.** The old quorum signs one renewal, and the new key is both live and within 8 links. Now the keys on the way must be live too, unless a trail has confirmed the branch.
- **That any entry as new as a key on the way shows a rival.** A certificate that omits a sibling would then have kept that sibling out for good. The test is the verifier's: the link must step over the entry.
- **That the sender's section would hold the receipt up by a second walk.** See the last row above.
- **That a formed network could start with one certificate in each section.** Every node would delete a record for each section at its first handover. Roots name each section's last key but one instead, so all fresh sections share one tree.

## What is left

- Handovers trust a key for longer than its lifetime: see assumption 1 in [security.md](../docs/security.md#the-assumptions).
- A signer checks the links from the table's key, but does not ask again for a trail to a key that it has already accepted.
- Walked links are stored until the archive is next pruned, and provers encode each page afresh.
- A voter that lacks links asks its coordinator for them. They ride in the proposal only when they were news to the coordinator too.

## Healing an anchor

At first an anchor took no checkpoint in place of an expired rival, so that it would sign only for what it had checked. But then nothing healed one that had been misled, and if checkpoints needed it, nobody else either.
It now takes one as any node does. That adds no trust, since enough anchors to make a false checkpoint have no need of one more.

If the anchors that are left are too few, `lanternet checkpoint` signs the section's present key and gives it to that section, from which all who were misled then fetch it. We first gave it to the misled anchor.
That failed, because a checkpoint only names its key, and an anchor whose false branch has outrun the real one never gets the real key's links.

Letting a checkpoint depose a *live* false key would also stop its holders from renewing it at an anchor for ever. But a checkpoint that the anchor had signed while it was misled could then be replayed to undo the cure.
