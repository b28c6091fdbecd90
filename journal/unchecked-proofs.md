# Proofs that nobody had checked

**Decision.** An honest node stores and serves as proof only what it has checked itself. Links come from its archive alone, and trails,
vouches and checkpoints are kept only as `chain.Checked`, which no other package can fill. The keys of an address form one line:
a branch that steps over an accepted key is refused and reported, and a rival freezes nothing. The two commands that speak for
the anchors claim no more than they know. This holds.

## The problem

An audit of bfa52d6 forged no signature. It found six places where something was believed *around* the signatures, after 10,000
simulator seeds had passed. It showed five with running code. The figures in this table are quoted from it.

| Hole | What it took | What it did | Test |
|---|---|---|---|
| A stranger's trail was stored and served | One frame of 1,800 bytes to each member | No receipt could be verified through any of 25 members, for up to 58 minutes | `TestAStrangersTrailDoesNotStopReceipts`, in memory and on 28 processes |
| A relay's links were passed on | One hostile node of 400 | 100 of 100 proofs from honest members were invalid | `TestOneRelayCannotKeepASectionsClientsFromAChain` |
| A branch stepped over live keys | One section's vouch, and the expired keys of the first split | 254 of 255 verifiers each lost 128 of 256 keys, and reported nothing. With the first key instead, a quarter of all addresses froze for good. | `TestOneFalseVouchAndAnOldQuorumDeposeNoKey`, `TestOneFalseVouchAndTheFounderFreezeNoSection` |
| `checkpoint` signed what former members said | Nine old URLs | The anchor signed for a fake that its own node never reported | `TestNothingIsSignedOnTheWordOfFormerMembers` |
| `verify` passed a receipt under an expired key | The founder's old secret | Exit code 0, and "The anchors confirm the key" with no checkpoint | `TestVerifyFailsOnAReceiptThatAnExpiredKeyCouldHaveForged` |
| The Go client did not keep its clock | A clock that is set back | Expired keys counted again | `TestAClockSetBackAcrossARestartRevivesNoExpiredKey` |

Each of these tests fails on bfa52d6. Looking for the rest of the class found five more, whose tests fail there too:

- A node checked a trail only as far as its neighbour's vouch, and served the vouch after that as well.
- A coordinator put a parcel's links and trail into its proposal if *any* of them was news, orphans and unsigned copies included.
- A relay could remove the trail from an answer. The node passed on the rest, and the client was never convinced.
- A confirmed fake that was *older* than the head counted for the grace after the head's birth.
- A false branch could be shown before the real key came, and be made so long that the pool dropped its first links.

## Why the tests missed them

- **The stranger's trail.** The simulator already failed a run in which an honest node gave a client an invalid proof. But its forgers sent
  false proofs whole, and those were refused whole. This attack is two *true* things in the wrong order. `Add` answers "what may I now trust?",
  and skips whatever it does not need. The atlas read "not invalid" as "all checked", and nothing in the types said otherwise.
- **The relay's links.** A comment said that only the asker could check them, and that was taken as the end of the matter. It needs a relay that spoils an
  honest answer, a client that is behind, and a node without the chain, all at once. The check was there, and no attacker brought those together.
- **Stepping over.** The verifier in the vectors holds every link, so every false branch met a rival link. Real verifiers hold
  almost none. The random test that had old quorums never gave them a live vouch, as that is outside the assumptions, and so we never measured how far one failure spreads.
- **The freeze** was not missed. It was designed, and three tests and a vector demanded it. We had asked what is safe for the forked section, and not who can choose that section.
- **`checkpoint`.** Its test had at most a third of a roster lying. The command is for rosters that have expired, where all may lie. The simulated operator trusts every honest node and asks no other.
- **`verify`.** It printed a warning, and no test looked at the exit code for an expired key. The first key is accepted without any proof, so "accepted" did not imply a checkpoint.
- **The clock.** The rule was in the documents, and the vectors hand `now` to the verifier, so they cannot see where a client gets it.

## The options

### Trails

| Option | Verdict |
|---|---|
| Check when serving, by removing one shortcut | It closes the first attack. The junk is still stored, goes to fellow members, and the end of a longer trail is still unchecked. |
| Check the whole trail in `Add` | A stale tail must not make a good proof invalid, and every voter would pay for vouches that it does not need. |
| **Keep the sound part** | Chosen. The node that stores a trail checks it to the last good vouch by a key that it trusts. Good vouches are remembered, so serving costs only hashes. |

### Links that the node does not hold

| Option | Verdict |
|---|---|
| Let the client ask for a wide attempt | Honest members still give invalid proofs, so a client could no longer blame anyone for one. |
| Check the page forwards, from the asker's key | The node has only that key's ID, so the answer would have to bring the key. An old quorum can still feed it valid pages for ever, since only the last page meets the trusted key. Every client's page is checked afresh. |
| **Read the chain backwards into the archive** | Chosen. Each step is fixed by a hash in a trusted key. `Backfill` already did this, and the code that passed links on is gone. The work is done once for all of a node's clients. |

It costs a further round trip to the far section for each 128 links, the first time, and a step carries its whole key. A stranger could make a node fetch every
chain, so it prunes after 32,768 such links, and a longer chain cannot be served this way. With 8 of every 25 relays spoiling links in both directions,
100 of 100 proofs are good at 2, 4 and 6 hops. The first two were not built.

### One line

The trial fix compared each link with the heads as it came, in eight lines, and called it invalid. That reported nothing, left the freeze, and could be passed by sending the
links before the real key. So the comparison is made again when a branch is accepted, and a candidate remembers the accepted keys from which it started. If its
oldest links have been dropped and a head has appeared among them, the chain is fetched again.

Freezing protected mail for a section that had really forked, at the price of letting one false vouch stop any section for good. Now the first branch wins at each verifier, and the other is reported.
**A verifier that was misled first stays misled.** A checkpoint might replace a rival that has expired. That is not built: a fake can outrun the real generations, so
the real key would never be asked for unless keys were ordered by birth, and anchors that do not follow every section can be misled themselves. [All three came later](first-contact.md).

A captured section can still plant a key where the victim's *newest* key has expired and the attacker has its quorum. Only keeping the whole table live will end that. It has since come to take two ([K48](bugs/K48.md)). The siblings on such a branch, though older than the real heads,
also count until the grace after those heads' births.

### The commands

`checkpoint` signs only what a node that the operator named reports, over a connection that nobody can answer in its stead, and shows the key first.
Our first guess was that this suffices. It does not: an expired quorum can lead the anchor's own node to agree on a fake. So the other members keep a veto, though they can propose nothing.
If the operator names only such a node and every honest member is out of reach, the fake is still signed. No program can tell.

`verify` could demand a checkpoint for the first key, but anyone can get one for a later key, which confirms all its ancestors. An old receipt and a fresh forgery are the same bytes.
So every receipt under an expired key exits with 9, genuine or not.

## What got round the fixes

Somebody who wrote none of them then attacked each with running code.

| Attack | What it did | Now |
|---|---|---|
| One relay takes the checkpoint off an answer. | No member could give a receipt file its proof: 0 of 100. The fix had made sure that what is passed on is good, and not that it is all there. | The node asks the anchors itself, which needs no relay: 100 of 100. |
| An expired quorum misleads an anchor whose old section has since split. | `checkpoint` signed the fake against 15 honest reports, because a veto needed over a third to report the *same* key. | Any later keys count together. |
| A client's clock is 1,000 hours fast for 30 s. | The client saved that time, and two days later still took every key for expired. This is the fault that nodes [were cured of](joins-and-clocks.md#the-clock), and the fix above brought it to the Go client. | [The anchors undo the jump](#a-clients-clock). |
| A relay marks an answer as a first page, and takes the trail off. | Each member's first answer had links and no trail. | Unchanged. The client's next question gets the trail. |

The rule of one line held. In 1,500 random histories, branches from expired keys, with splits and merges and a false vouch from any section, moved no live head of a
verifier that held the heads without their chains. The Go and TypeScript verifiers accepted the same keys in 61 random histories with rival branches. In 10 of those
they gave different reasons for a refusal, mostly "fork" against "missing". They agreed on all of 2,509 altered receipt files, and passed no false one.

## A client's clock

A client is mostly not running, so it cannot tell a jump from an absence as a node does. When its machine's clock is behind its own time and a key has expired, it sends the anchors a nonce, as in Roughtime,
and goes back only if they sign that the machine is right. In `TestAClientRecoversFromAClockThatWasFarAhead` a receipt comes within 3 s, where none came before.

| Option | Verdict |
|---|---|
| Keep refusing every key that it has seen expire | During the jump it saw the live keys expire, so it would wait up to an hour for their renewal. Not built. |
| Save only the newest key's birth | Smaller, but a clock that is set back would revive the last key with nobody's word for it. Not built. |
| Go back on a checkpoint for its own key | Built first, since it needs no new message. But a checkpoint bears no date, so whoever kept one, with the key's quorum, and could set the clock back was believed. And a jump of five to six hours expired other sections' keys but not the client's own, so it refused their receipts for up to an hour. |
| Watch the monotonic clock, as a node does | It helps only a client that runs throughout. |
| **Go back on the anchors' answer to a challenge** | Chosen. It closes both holes with fewer conditions. It costs a call, and needs the anchors up, where a node could have kept a checkpoint. |

In the first version the checkpoint's key at first did not have to have expired. But anyone can get a checkpoint and attach it unasked, so a client that was up to date could be taken back
as far as its key's birth, and another section's expired key then counted again, in both clients. `TestACheckpointForALiveKeyRevivesNoOther` has that attack.

A review found no way round the challenge. Of 1,000 from one host, each was charged 23 ms of that host's share. But shares are kept by each node, so a host that calls many nodes can have each of them dial the anchors, which see only honest nodes. That was not run. A node now asks for all its clients at once, and a challenge costs 0.6 ms ([BL2](bugs/BL2.md)).
By our reading, an answer that is passed off as a checkpoint can be stored, but names no key, and displaces only a checkpoint for the first key.
