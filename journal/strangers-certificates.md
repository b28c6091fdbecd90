# A stranger's certificate

**Decision.** Attestations and vouches are checked against the plain sum of their signers' keys, which takes 41 µs where MuSig2 took 254. Each newcomer proves that it holds its key.
**Partly replaced.** The certificates are as described, but `--linger` and the savings that went by it are gone: see [the new message path](message-path.md).

## The problem

Some 57 nodes check a far section's certificate for each message. [Joint certificates](joint-certificates.md) made that one signature
check, but only for a verifier that had met those signers before. On real machines with 1,250 to 5,000 nodes, checking attestations was 27% of the nodes' CPU (quoted),
and at 50,000 nodes nearly every certificate is a stranger's.

A network that fits on one machine hides this. So we made a build that never remembers a certificate's joint key. With 200 nodes at 50 messages a second
and a linger of 150 ms, it took a message from 28.6 ms of CPU to 42.1, and 32% of its profile was working out joint keys (one run each).

## The options

`go test ./quorum -run '^$' -bench Stranger`, for 21 signers, in one run on a shared machine.

| | µs | |
|---|---|---|
| MuSig2 | 254 | 21 square roots and 21 multiplications. |
| Coefficients of 128 bits | 200, calculated | Leaves the published scheme for little. |
| The plain sum of the keys | 111 | Needs proofs of possession. What is left is mostly the square roots. |
| The section's key holds the sum of all, and the absent are taken away | 70, calculated | Each link would have to work out that sum, and catching up has no time to spare. |
| **The plain sum, with the x coordinates sent along** | **41** | 672 bytes more, within a section only. |
| Only some members check a receipt | | Not built. The others need proof that they did, which is another certificate. |

The coordinator has to take the square roots anyway. It passes them on with its proposal or release, as a `quorum.Hint`, and a member only checks that each point is
on the curve and has the right sign. A false hint is ignored. None is sent for signers that the coordinator had met, so a small network pays no bytes.

### Why it is safe, and what is not proved

With plain sums, one member could choose a key that cancels the others. So a newcomer's knock carries a signature of its own key, which it could not make for
such a key, and every member checks that before it votes to admit. By induction, each key in a *genuine* roster has been checked by an honest member.

Attestations and vouches count only under a key that is known to be genuine, so they use the plain sum. **Links keep MuSig2.** They are checked before anyone knows
whether their signers' key is genuine, and an old quorum could seat a rogue key in a false child and put honest names on a fork of it. What is signed says which sum applies, and never the certificate.

We had turned this scheme down once, for want of a published proof, and we still have none. As we recall it, it is FROST3 with every signer needed and each key drawn by
its holder. We looked for the papers again and did not get them. The nonces, and so all that the review found about them, are unchanged. **Nobody but its author had reviewed the change when this was written.**
It also leans harder on the first assumption: a section that was once taken over could leave a rogue key behind, until that is evicted.

## Smaller things

- **One batch for a frame.** A proposal, the releases that ride with it and its senders' signatures come to about three checks, which were made apart. Together they took those checks
  from 8.8 s of a profile of 43 to 6.6 of 38 (one run each). Holding releases back for larger batches would add a timer for about 2% (calculated), so we did not.
- **News of our key no longer makes everyone vote.** All must *hear* when a far section is about to learn our key, and the code asked them all to vote as well. Among thousands of sections that
  is nearly every round for minutes after a handover. It was found by reading, and its gain is not measured.
- **Members that do not vote get no outbox's messages**, unless the section is congested. They had been getting them whenever a round also had an inbox.
- **One spare and not two**, from a linger of 50 ms, unless a member has lately gone missing.

### No spares was a mistake

It saved 7% of the frames, and on real processes p99 was unchanged, so it went in. But nothing had failed in those runs. These are 400 simulated nodes with a linger of 150 ms, in the
15 s after the same 4% go dark. Three more seeds had a p99 of 4.4 to 4.9 s in every build.

| Spares | p99 ms, in four seeds | Frames a message, when quiet (mean of seven seeds) |
|---|---|---|
| 2 | 786, 887, 786, 796 | 52.3 |
| **1** | 787, 881, 824, 796 | 51.1 |
| 0 | 1,158, 1,346, 1,138, 1,006 | 48.8 |

Our first comparison made it look four times worse than that. Each build had drawn different nodes to lose.

## The result

Real processes, on the load above for 40 s, on 7 cores of a machine that others kept busy. The builds took turns, and differ only by what this file describes.
The change to vouches was left out, since no key changes in such a run. "Strangers" is a build that does a stranger's work for every certificate. All runs passed.

| | CPU ms a message | p99 ms | Frames | KB |
|---|---|---|---|---|
| Before | 32.0, 37.2, 27.5 | 810, 834, 794 | 62.9, 64.5, 64.8 | 145, 146, 146 |
| After | 31.7, 34.0, 21.7 | 802, 818, 818 | 60.4, 64.1, 62.7 | 138, 140, 138 |
| Strangers, before | 54.1, 33.1, 36.1 | 834, 818, 794 | 66.6, 62.2, 61.4 | 145, 145, 145 |
| **Strangers, after** | 38.5, 28.4, 26.5 | 826, 794, 810 | 63.7, 61.5, 62.0 | 167, 167, 165 |

So a large network should save about a quarter of its nodes' CPU, for 15% more bytes. A small one saves about a tenth, which is within this machine's noise. The frames have hardly moved.
Earlier, on a quieter machine and with no spares, the four rows were 24.9 to 27.2, 23.1 to 24.9, 37.3 to 39.5 and 24.2 to 26.0 ms, in three runs each.

## What is left

The profile is now flat. System calls are about a quarter, checking signatures 13%, making votes 8% and allocating 9%.

- Inboxes could skip the senders' signatures if a position's hash covered them: about 3% (calculated).
- Hashing payloads is about 1%, so there was nothing to gain by doing it once.
- Fewer frames need fewer rounds, and so [one coordinator for a section](quorum-first.md#one-coordinator-for-a-whole-section). By our calculation that still makes the fullest machines fuller.
- A stranger's link still costs MuSig2's price, and a stranger's vouch has no hint.
