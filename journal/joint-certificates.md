# Joint certificates

**Decision.** A quorum's signatures are summed into one Schnorr multisignature, with the list as a fallback. That saved about 30% of the CPU and a quarter of the bytes in small networks.
This holds. Links still use MuSig2, while attestations and vouches have moved to [a scheme that is cheaper for strangers](strangers-certificates.md), [whose standing is discussed here](summed-signatures.md).

## The problem

A certificate began as [a list of 17 signatures](certificates.md). We expected packets and syncs to cost more than
checking it. A profile of 100 nodes at 25 messages a second, on 8 quiet cores, put 31% of the nodes' CPU in checking
lists. They were also 1.1 KB of every message and receipt, and nine tenths of every link, which is kept for good.

## Three kinds of certificate

17 signers of 25, in microseconds, on one core of a busy AMD EPYC. Each figure is the median of five runs that took
turns, and the best and worst runs were up to a half away. The standard library checked one signature in 54.
The code is `quorum/rivals_test.go` at commit 0667367, and the next commit removes it.

| | Ed25519 list | BLS multisignature (blst) | **MuSig2** |
|---|---|---|---|
| Bytes | 1,091 | 51 | 69 |
| A member signs | 13 | 176 | 72, and 13 for the fallback |
| The coordinator combines and checks | 380 | 1,842 | 286 |
| Check, having met these signers | 357 | 1,372 | 42 |
| Check, for the first time | 460 | 2,174 | 314 |
| Find one bad share | 1,112 | 9,890 | 2,244 |
| Signers are fixed | afterwards | afterwards | beforehand |

BLS is the simplest to use, since any quorum's shares will do. But some 50 nodes check a certificate for each message, at
four times a list's cost, and it needs cgo and a second key. It was not put into the node.

The other two ran on real processes: 200 nodes in 8 sections on three sites, 50 messages a second, side by side on
8 cores each, three times. Both ask the fastest quorum first. These runs came before the review's fixes.

| | Lists | **MuSig2, with lists to fall back on** |
|---|---|---|
| CPU for a message, ms | 73, 71, 69 | 50, 54, 49 |
| p99, ms | 528, 523, 517 | 517, 589, 512 |
| KB for a message | 179, 180, 172 | 134, 146, 128 |
| p99 after a quarter of the busiest section is killed | 1,091, 1,267, 533 | 1,147, 1,442, 512 |
| p99 with a third silent, in the first 10 s | 3,427 to 4,181 | 4,265 each time |
| The same, in the next 10 s | 2,672, 2,808, 2,726 | 2,753, 3,393, 2,952 |

From 74% to 90% of rounds were joint. So MuSig2 saves about 30% of the CPU and a quarter of the bytes, and is a little
slower under faults. On the 100 nodes above, it and asking the quorum first together took a message from 66.7 ms to 43.7
and from 228 KB to 154, with p99 going from 481 ms to 478 and 93% of rounds joint (one run each).

**These small networks flatter it.** Their nodes meet the same few sets of signers again and again. Among 8,000 sections
most certificates are a stranger's, where the table shows a gain of 1.5 times, not 8. The saving in bytes does not shrink.

### Why MuSig2

It has two steps, but the first needs no message, so commitments ride on earlier votes and a round is still one round trip.
Every vote has a plain signature too, so a missing share costs no second trip.

The rival was SpeedyMuSig, which adds keys plainly and asks each for a proof of possession. It was passed over on the
recollection that each signer must process every signer's commitments, and that its proof does not cover adding them up
first. We could not get its paper, but a public comparison of the two agrees: signers hash the whole list, and check it for repeats. But
FROST3 does add up commitments, and has a proof with keys that come with proofs of possession. So such a multisignature
is probably sound. We found none published, and did not want to be its authors.
[At scale we changed our minds](strangers-certificates.md), for attestations and vouches.

## The review

It was done by someone who had not written the code. The paper could not be had, so the reference was its authors'
specification, BIP 327, less what belongs to Bitcoin's keys. The formulas agree with it, leaving out its optional
coefficient of 1. The fixes below, and the signing of links, are the reviewer's own, and nobody else has reviewed them.

| Looked at | Found |
|---|---|
| Rogue keys | Each coefficient hashes the whole list and the key. Sound. |
| Many sessions at once, and a lying coordinator | `b` hashes the joint key, both sums and the digest. The proof allows for both. With two nonces it needs the algebraic group model. |
| One nonce, two shares: by repeated or parked proposals, names that come round, restarts, old disks, twins | No way found. A nonce is wiped before use, is never encoded, and comes from the system and not from the node's seeded generator. **A copy of a running process's memory would do it**, until shares came to be masked ([K13](bugs/K13.md)). |
| Weak randomness | **Fixed.** A nonce was the system's random bytes alone, so anyone who could guess them had the key from one share. Plain Ed25519 never ran that risk. The secret is now hashed in. |
| One key for shares, plain signatures and TLS | The challenge has no tag, and hashes 96 bytes that include the joint key. The other hashes are tagged and longer, and so is what TLS signs. No attack found, but **no published proof covers the three uses together**. |
| Points of small order, or spelled oddly | A secret never multiplies a stranger's point. Keys are hashed as spelled and verified with the cofactor. The proof is for a group of prime order, so this is our argument and not the paper's. The document did not say that a key's small part stays in the sum, where clients could have differed. It does now, and three implementations agree on such vectors. |
| Timing | Secrets meet only constant-time scalar arithmetic and multiplication of the base point. Read, not measured. |
| Memory and indexes | Ten nonces for each fellow member (since [raised to 69](throughput.md)), five offers from each. The decoder checks a plan's length. A vote's seat was looked up in the present roster and used in the round's; we found no way to make them differ, and removed the possibility. |
| A voter that spoils its share | **Fixed.** One wrong share made a coordinator give up joint signatures for a minute. No share, no offer or an offer of no point did as much, and the spoiler stayed among the chosen because it was fast. With one spoiler in four, 0 or 1 of 40 rounds were joint in 12 of 15 cases. Now shares are checked when their sum is wrong (since [BJ7](bugs/BJ7.md), in the next round), and the culprit is passed over for a minute. In all 15, at most 4 rounds are lists. |
| A voter that signs wrongly | **Fixed.** It counted as fast, so a few could cost every round a hedge. And since a wrong vote is forgotten, sending it again and again put off a lost proposal's repeat for as long as the sender liked. |
| A voter that plays with time | Repeating an old vote made a silent member look alive: **fixed**. One that is fast now and then, and late otherwise, stays among the chosen: **not fixed**. It costs a round a tenth more time and its joint signature, and three of them can cost it a hedge. Passing over the late would punish honest members just when a section is overloaded. |

`TestNoCommitmentGetsTwoShares` plays a hostile coordinator against whole nodes. It fails if nonces are kept after use, or are
drawn from the node's generator. Its first version missed the second, because its twins drifted apart before they drew.

## Links

A receiver that is 400 links behind should catch up for 80 KB and the CPU of 500 signature checks.

The first idea was to add an exchange after each handover, with members taking turns to gather shares. But a handover
already has the two steps. Commitments ride on the statements of readiness, the leader adds them up in its proposal,
and shares ride on the votes for the link, which everyone sends to everyone. The link is still made of the first quorum of
plain votes, so nobody waits for a chosen signer. The last share comes a moment later, the joint certificate replaces the
list in the archive, and it is passed to those who may have fetched the list meanwhile.

A member gives a share only for the statement that it decided, in the message that carries its plain signature of
it. So a joint link blames nobody whom a list would not. The pause of a handover was 2.9 round trips before and 2.2 after,
as the worst of three in the simulator, which is chance: no message was added to it. A signer does about 0.4 ms more
work before its vote leaves (calculated).

There is no second try. If a chosen signer crashes or cheats, that link stays a list. Of the copies of links that nodes held
at the end of simulated runs, these were lists:

| | Lists | Of |
|---|---|---|
| Joining and leaving, 30 seeds | 3 | 21,194 |
| Splitting and merging, 30 seeds | 25 | 45,288 |
| Full-size sections, all members but the anchor replaced | 2 | 4,884 |
| All faults and attackers, 400 seeds | 14,911 (3.8%) | 388,092 |

None of those attackers aims at this. One that withheld its share could keep a list on every link for which it is chosen.

### At first the target was missed

`go test ./chain -run '^$' -bench CatchUp -cpu 1`, three runs. Every link changes the signers, which is the worst case.

| 400 links of 25 seats | KB | Checks |
|---|---|---|
| Target | 80 | 500 |
| Lists, and a trail of 13 vouches | 506 | 2,741 to 2,797 |
| Joint, and a trail of 13 | **97** | **1,759 to 1,795** |
| Joint, and a trail of 4 | 79 | **1,521 to 1,719** |
| The same, without keeping signers' keys decoded | 79 | 2,423 to 2,493 |

The links take 71 KB. Each vouch adds 2 KB, half of it a roster and half a list, so the bytes are met up to four hops.
Signing vouches jointly would take a second exchange, and 13 of them would still come to 84 KB (calculated).

The CPU is missed by three and a half times. Each new set of signers costs a sum of 17 multiples, and the sums cannot be batched,
because each must be known before its challenge can be hashed. These ways round were measured in the same runs as the first
table, for the certificates alone. The bytes are a link's certificate, and its newcomer's key and proof.

| | Bytes a link | Checks for 400 |
|---|---|---|
| Lists | 1,123 | 2,151 |
| **MuSig2** | 101 | 1,272 |
| MuSig2, with the joint key sent along and a page checked at once | 133 | 312 |
| Plain sums, batched, with each newcomer's proof of possession | 165 | 311 |
| Plain sums, batched, trusting the section to have checked the proofs | 101 | 206 |
| BLS, batched, with proofs | 228 | 8,023 |
| BLS, batched, trusting the section | 180 | 4,193 |

The rest of a catch-up, which is hashing keys, keeping candidates and writing the archive, was 22% of a profile, or about 370
checks. So none of these would reach 500 as things stand, and all but one of the quicker ones break the 80 KB. That one is not
MuSig2, and lets an old quorum seat a rogue key and so put honest names on a fork. We kept the published scheme.

If the CPU comes to matter, the third row is the way: it leaves the signature as it is. Its 32 bytes could be won
back by leaving out of a proof each link's parent, which follows from the link before.

### The target is met, narrowly

We took that way. The benchmark now also has a prover make the pages, and counts decoding them. It ran on one core of a shared machine, whose speed varied by nearly half between runs.

| 400 links of 25 seats, and 13 vouches | KB | Checks |
|---|---|---|
| Before, on the day | 97.3 | 1,584 |
| Joint keys stated and a page checked at once; short links; joint vouches | 79.3 | 584 |
| Members' weights reduced once, and not for each link; buffers reserved | 79.3 | 489 to 558 |
| Only the last head written; the pool not rebuilt for each page | 79.3 | 484 to 510 |
| **A quicker search for seats, and one rebuild fewer** (seven runs) | **79.3** | **436 to 491** |
| The same, if any signer may leave and not just the oldest | 79.8 | 462 to 494 |
| The same, all as lists | 505 | 2,495 to 2,536 |

- **The check** is Bellare, Garay and Rabin's small exponents test, over two equations for each link: that the signature holds, and that the stated key is the signers' sum. Signing is unchanged. A batch cannot see
  a part of small order, so the rule for a single certificate allows one too, as ZIP-215 does, or a hostile quorum could make verifiers differ. Not decoding the stated key at all would have been quicker, but
  that is no longer MuSig2's equation.
- **The bytes.** Leaving out the parent only pays for the stated key, which would have left 84 KB (calculated). The rest came from writing births and sets of seats as differences, which makes a link 168 bytes,
  160 of them keys, hashes and the signature, and from leaving out empty pledges and the roster of a trail's last signer. A client gets that roster, so its 13 hops come to 80.2 KB (calculated).
- **Adding up a page's signatures** would save 32 bytes a link, but the receiver could then neither serve part of it nor show one link as evidence. It was not built.
- **What is left** is two thirds arithmetic: three points to decode and to multiply for each link, and 17 coefficients to hash. The archive was in memory, and a disk will cost more.

With chains out of its way, the cache of signers' keys was measured again. Its tables of multiples made a stranger's certificate of 20 signers cost 395 µs, where plain points cost 306. It now holds plain points.
