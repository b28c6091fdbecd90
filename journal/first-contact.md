# First contact, and what the anchors and a client's own section are trusted for

**Decision.** A proof may give a key without its chain, as a *base*. A new client or node starts at the anchors' checkpoint, and so trusts the anchors alone.
A client takes distant keys from its own section's table, and so trusts that section's quorum for every key. A newcomer copies its section's ancestry in
the background, and leavers wait for it. Anchors follow every section and sign only for what they have checked. Keys are ordered by birth, so that a false
one can be replaced once it has expired. A client with no state now also has the anchors confirm its clock ([K9](bugs/K9.md)), and the times below are from before that.

## The problem

A section's ancestry grows by about 68 links a day, and everyone walked all of it. These figures are quoted from a review of bfa52d6.

| Network's age | Links | A new client's first receipt (simulated, CPU free) | A newcomer's CPU before it could be seated |
|---|---|---|---|
| new | 1 | 2.2 s | |
| 53 days | 3,600 | 13 s | 1.8 s |
| 7 months | 14,400 | 48 s, and 2.4 MB | 19 s |
| 14 months | 28,800 | | 132 s |

Each client also repeated its section's walk to every section that it wrote to. And a verifier that had once been misled stayed so, since a fake can outrun the real generations.

## The result

`BenchmarkFirstContact` runs a quarter of steady.json on 100 real processes, with its round trips. One after another, clients that know only the network file each send
one message to a random address. The time runs from opening the client to its verified receipt. The bytes are all that it is sent, of which proofs are only a part.
The target was 1.5 s, 30 KB of proof, and 1 s of CPU.

    go test ./internal/lab/bench -run '^$' -bench FirstContact -benchtime 1x -links 25000

| Links | Clients | First receipt: median, worst | Within 1.5 s | Bytes: median, most | A newcomer's CPU until it is a member |
|---|---|---|---|---|---|
| 1 | 45 | 1.00 s, 3.58 s | 40 | 12 KB, 31 KB | 0.18 to 0.28 s, for seven |
| 25,000 | 46 | 1.03 s, 2.57 s | 43 | 14 KB, 30 KB | 0.63 s, for one |
| 25,000, again | 40 | 1.16 s, 3.21 s | 36 | 13 KB, 33 KB | 0.53 to 1.39 s, for six |

Age no longer matters to a client. **The median meets the target, and the worst case misses it.** The machine was shared, with three times as much work as it has cores, so the times are noisy.
Eight nodes join in half a minute, which is what steady.json has in an hour, and three of the four late receipts in the last run came at their handovers.
A newcomer *needs* about a quarter of a second. The rest is the ancestry, which it copies while it waits for a seat, at about 45 ms a second. So one that waited half a minute had used over a second.

With 25 seats, a start takes 1,078 bytes, and its census 2,488. A base takes 2,721 bytes with its path in a table of 8,192 sections, and 2,080 with a certificate for it alone.

### Two questions at once

A new client asked the anchors about its clock, and only then for its section. It now asks both together, and holds the proof back until the clock is confirmed. A wrong clock wastes one page.

In the simulator, 61 new clients each sent one message across eight sections, with delays of up to 110 ms:

| First receipt | p10 | Median | p90 | Worst |
|---|---|---|---|---|
| In turn | 0.82 s | 1.01 s | 1.23 s | 1.52 s |
| Together | 0.70 s | 0.85 s | 1.03 s | 1.35 s |

What is left is the connection to an anchor, that anchor's question to the section, the connection to a member, and the message. This was not timed on real processes.

## The options

### A start

| Option | Verdict |
|---|---|
| Walk from the first key | A deceit takes the anchors *and* an old quorum. But the first key's quorum is one person, so that second lock is weak, and it costs the table above. It remained for receipt files until [TR11](bugs/TR11.md), and remains for `Config.Walk`, and for any node that an old key lists. |
| Skip links | About three times cheaper in a model, and they opened a way to forge a split. Not built. |
| Have each section fetch a checkpoint for every key | It would spare some clients one round trip to the anchors, and cost every section that exchange at every handover. Not built. |
| **Ask the anchors when somebody needs it** | Chosen. A member serves its checkpoint again, with the links since, until that key is overdue for renewal. |

### Distant keys

| Option | Verdict |
|---|---|
| The client walks, with a trail | 619 links in `TestANewClientWalksNoChain`, where the base needs at most 8. |
| The root alone | It changes only at a handover. Until then each client of a stale section repeats the walk: 619 links again, with that mutant. |
| The anchors, for every section | It puts them on the path of messages. |
| **The root, or a later certificate** | Chosen. A client's question waits for its section's walk. If its key there has expired, the entry alone answers it, with no trail and no relaying. |

Only the client's *own* section counts, under a key that counts. In a model, any live key's root let one captured section plant 15 false keys at a distant client.

### Who holds the ancestry

Before, no reserve could be seated without it, so every member had it. Now somebody else must see to it.

| Option | Verdict |
|---|---|
| Nobody: copying takes minutes, and churn is 2% an hour | It is lost when a section's members all leave together, as the mutant of `TestLeaversStayUntilTheAncestryHasBeenCopied` shows. It cannot be replaced. |
| A member asks for no handover until it has it | A section that had lost it could never renew its key, and would die for want of data that mail does not need. |
| **A leaver that has it stays until a quorum says that it does** | Chosen. Usually the old members are a quorum, and it costs nothing. A section still copies its sibling's ancestry before it accepts a merge. |

Pages come half a second apart, so a year takes about 100 s. Finding the next gap used to read the whole chain again for each page, and now goes on from where it stopped.

### Replacing a rival

The model replaces a rival once it has expired. We ask a little more: the new key must have been *born* after that. It can delay healing by one renewal, and in return
the rule needs no clock, so a restarted verifier and every member of a section decide alike. The model also demands the real chain. A node that has pruned it would have to walk from
the first key, so here a checkpoint suffices, and the replacement is reported. In `TestFalseKeysAreReplacedOnceTheyHaveExpired`, 20 nodes stay misled without the rule, and none with it.
Healing the verifiers is not enough: with the table's false entry left in place, 8 streams stay without a receipt.

## What failed, and wrong guesses

- **We guessed that a client needs only its own key.** It also needs the sibling's when they merge, and a client that started at a checkpoint has nothing of the sibling but the first key.
  Its own half of the merge names the sibling's pledge by hash, so that key is a third kind of base, and takes no new trust. For the same reason the half now stands in for a trail.
- **A start at a checkpoint from before a merge** brought the other side's whole chain with it. The base's own ancestors were among those links, and the verifier
  accepted them twice and reported a fork of the first key. Two simulator seeds found it. Any node could have caused that report on purpose, so the verifier was mended as well as the prover.
- **A base can hide what the asker holds.** A client that had said nothing about the sibling's prefix was sent links that it had. One seed in 500 found it.
- **Ordering by birth everywhere is wrong.** A false branch's siblings are born now, and would depose live keys. Links are still judged by generation, and only a key that comes without them by birth.
- **A node without a place verifies as a client does**, and so would have believed the table of whichever section it visited. Nothing but reading found that. A node now takes no base but a start.
- **The first test of a client's walk could hardly fail.** It counted the links in the client's archive, which is pruned right after a walk: 11, where 619 had come.
- **One seed failed and was not mended.** A section was revived after an outage while an old quorum flooded it with false links. A member accepted the real key, whose
  link the flood had pushed out of its pool, and the simulator took that for a key without a chain. Later changes gave that seed another course.
- **A change of timing showed a fault elsewhere.** A client moved to a slightly nearer member that had yet to learn which relays were silent, which cost one message 3.1 s. It now stays while members are silent.
- **We mended the wrong thing.** In two seeds a reserve that never said it was ready kept a section from splitting. We changed a rule, the seeds passed, and a direct test then showed that the rule
  has no part in splits. It is taken back. To seat such a reserve takes a quorum and two more, which seven seats cannot hold. With the real sizes the section splits, and the small ones remain so.
