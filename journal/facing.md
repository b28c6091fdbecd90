# Fewer wide questions for a slow destination

**Decision.** A standby asks its leader for the census. It puts off its wide question while all the members that face it have taken its offer, and no fellow has faced another key.
One that puts it off names its key to the section. [The protocol](../docs/peer-protocol.md#4-a-retry) has the rules, and [the model](../model/facing_test.go) has been searched in full.

## The problem

The stand-in [once failed on 100 machines](the-climb.md#100-machines-with-the-new-healing-and-no-polls), when a dozen destinations fell 5 s behind. Every standby of every source then asked wide for their censuses.
[The first cure](healing-by-destination.md#a-slow-destination-after-the-healing) let any addressee's answer spare that question, and broke P4.

The simulator shows the storm if a quarter of its machines keep a quarter of their CPU, from just before the healing. With a fifth it hardly does: a destination is slow only once it has no quorum on fast machines.
Nearly all the wide questions are of width three, from a member that has just found its first census and has had no receipt 2*T* later. Only about 1 in 20 is of the widest, but each of those costs as much as thirteen.

## The options

| Option | Verdict |
|---|---|
| The `kept` round names the destination's key. | Not built. A holder that has restarted, or has voted in two such rounds, faces another key than the rest. And a leader that has yet to search knows only an old key. |
| The destination's quorum signs over the standby's nonce that its key is current. | [Built](healing-proved-census.patch), and sound in its model. It gains nothing: see below. |
| A third and one of the destination sign that. | The model finds late mail. The liars need only one honest member that has missed a handover. |
| A neighbour signs it. | Not built. Just after a healing all of its members may have missed a handover. If they ping first, the silent are just those that have left. |
| Ask three random members of the census directly. | Not built. It is no weaker than width three, but puts three handshakes on the slow destination. |
| **The holders compare the keys that they face.** | Chosen. It needs nothing of the destination but one frame from each addressee. |

**Our wrong guess was that a round without a disk would outrun the mail.** A destination is slow because its quorum is, so the proof comes no sooner than the receipt.
And it must be asked for before the turn, so most proofs are for mail that arrives meanwhile.

25 machines, with 30% starved, from 10 s to 20 s after the healing. Each figure is one run.

| | Before | Proofs, asked for 3*T* ahead | Proofs, 1*T* ahead |
|---|---|---|---|
| Wide questions | 473 | 238 | 366 |
| Probes for proofs | 0 | 1,376 | 601 |
| Frames a second | 24,300 | 25,100 | 25,000 |
| Cores | 11.3 | 11.5 | 11.5 |

In a longer run 448 messages were late before, and 518 with proofs.

## Why P4 holds

If the honest holders face one live key, they face over a third of it, so one has an honest partner. That partner records the mail, or is silent, or withdraws. In the last two cases its holder asks wide, as it always did, and finds a later key.
If two face different keys, whichever relies on its partners names its key. The other answers with its own, and both ask wide. So does every other holder, since it differs from one of them.

A member names its key when it would have asked wide, so a difference adds one round trip within the section to the 30 s. A partner that has gone adds a second wide question, which comes out of the 6 s that are left.
A liar in the source can name any key, and one at the destination can stay silent. Either brings back the old cost, and no more.

| Planted flaw | What the search finds |
|---|---|
| Nobody names a key. | The first attack on the first cure: each holder faces the liar under another key. |
| Any partner's answer will do. | The second: the liar answers beside a member that has gone. |
| Only those that put off their question name a key. | One holder has asked wide and faces the liar, and the other never hears of that. |
| A partner that has lost its seat does not say so. | It took the offer before it heard of its eviction. |
| The key need not be live. | Those that have left it answer for it. |
| A holder does not offer to the census that it finds. | The mail stays. |

## Results

The stand-in on 50 simulated `vm2`, with a cut from 2 s to 15 s, and 26% of the machines starved from 14 s. Each figure is one run.

| A second | 20 s to 30 s, before | Built | 30 s to 36 s, before | Built |
|---|---|---|---|---|
| Frames of wide questions, and of all routed answers | 7,926 | 3,494 | 12,225 | 7,984 |
| Ends of handshakes | 3,843 | 2,448 | 4,762 | 4,483 |
| All frames | 52,100 | 46,900 | 62,100 | 59,500 |
| Cores | 26.5 | 23.7 | 27.6 | 27.3 |
| Receipts | 595 | 578 | 484 | 516 |

That is less than the first cure gave. A holder mostly faces two members, so with 30% of them starved only half of the holders hear from both in time. With a tenth it would be four fifths (calculated).
And destinations without a fast quorum stay slow whatever their sources do, so no run of this kind has ended sooner.

A first form named the key after every offer that was taken, whether or not a question had been put off. That was 3,204 times in 10 s, to spare about 700 wide questions. On 25 machines, where paths are short, it cost more than it saved: 14.0 and 19.0 cores, against 13.7 and 16.5.

It adds the messages `Taken` and `Faced`, and a timer for each offer in a turn. None of the old ones can go, since any liar can bring the wide question back.
