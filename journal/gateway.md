# The gateway, receipt files and honest health

Three decisions, all of which hold, though the journal now has [a copy in the network](gateway-keys.md):

1. **The gateway keeps its own journal beside the client's state, and keeps the two in step by order alone.** The client gained one hook for it.
2. **A sender derives the randomness of its encryption**, so that a receipt file can show a third party what a message held.
3. **A node is ready only while it hears a quorum**, and everything that reports health counts the members.

The figures are from a machine that was busy with other work, so the times are noisy.

## The gateway

**The problem.** We tried Lanternet as newcomers would. A relay from HTTP took 70 lines of Go, but had no honest answer to a timeout: a signed
message cannot be taken back, and a caller who posts again makes a second one. Other languages had nothing at all.

An idempotency key mends that only if the record of the key and the signed message survive a crash together. There are two gaps: between
saving the key and the client's saving the message, and between the client's forgetting a delivered message and our saving its receipt.

| Option | |
|---|---|
| The client as it was, with `Sent` and `Pending` to tell what it had saved | Closes the first gap, but in the second the receipt is gone. Not built. |
| Keys inside the client's own store | One transaction, and one sync fewer. But the client would keep keys and receipts for applications that want neither. Not built. |
| The key in the payload, for the recipient to drop repeats | Every recipient would have to do so. Not built. |
| **A journal beside the client, told of each outcome before the client forgets the message** | Chosen. |

For each recipient the journal's queue and the client's are then in the same order, so a restart needs only to count. In case that
reasoning is ever wrong, the gateway checks each receipt against the content before it gives it out, and otherwise says "outcome unknown".

**How we know.** The test has eight callers post through one gateway to another's webhook, which fails one call in a hundred, on 28 real nodes.
It kills each gateway 20 times. Of 977 messages each arrived once, in order, and with the ID in its receipt; the webhook saw 8 repeats. With two
members of each section killed at every turn as well, so did all 1,336. We then broke the gateway five ways, one run each:

| Broken so that | Posted | Arrived |
|---|---|---|
| the client forgets a message before the journal has its outcome | 717 | 825 |
| a restart sends all that is pending again | 767 | 973 |
| an outcome that is told twice counts twice | 1,430 | 1,424 |
| a letter is acknowledged before the webhook has it | 1,271 | 1,260 |
| a restart sends nothing that the client lacks | | the test hung |

So the second gap is not theoretical: with the hook on its wrong side, 20 kills made 108 duplicates.

**What it costs.** Each message waits for a sync of the journal, one at a time. On a section of nine, one caller got a receipt in 14 ms (median), and
32 callers sent 316 messages a second, at a median of 89 ms. We have not tried sharing syncs among callers. The journal's file was 8 MiB after 3,501
messages, and only grows until the caller deletes keys: a key that expired by itself would send a late retry twice.

**What it cannot know.** A copy of the directory that is restored has forgotten the later keys. If the stream's next number has been used, the
network says so, and the outcome is "unknown". If the copy had no stream to that recipient yet, a repeated key makes a second message.
That has since been mended: the gateway writes its keys ahead to the network ([K11](bugs/K11.md)), which costs more time than is given above.

## Receipt files

**The problem.** `verify` printed a hash and an address, and could not say whether *this file* had reached *this identity*. The hash covers the
ciphertext, which was random and which nobody kept.

| Option | |
|---|---|
| Only unencrypted messages can be shown | Fifty volunteers would read every message that mattered. |
| Put a salted hash of the content beside the ciphertext | Shows what the sender claimed. It could have encrypted something else, or to another key. |
| Keep each message's random seed | Sound, but the seed must be saved with the message, and is lost with it. |
| **Derive the seed from the sender's key, the message's place and the content** | Chosen. Nothing is stored. |

The verifier encrypts the file again from the seed and arrives at the receipt's hash, so it also learns that the recipient's key opens the message.
Go's own HPKE takes no seed, so we encrypt with CIRCL and still decrypt with Go's, and each message checks one against the other.

The price: whoever steals a sender's key can now confirm a guess of what it sent. We put the content into the seed so that it cannot simply decrypt.
And a receipt still convinces a stranger only until its key expires, within six hours. Longer needs a timestamp from outside, which we have not built.

## Health

**The problem.** With 4 of 9 members stopped, `status`, `doctor` and `/readyz` all said that all was well, and the sender's error blamed a healthy node.
Without traffic the first alert would have come after more than an hour.

A node already probes its section, so it now reports those whose answers are overdue, at no cost in traffic. We did not count broken connections, which are
quicker to show but also happen between healthy nodes. A sender does not take a node's word: once its wait has ended it pings both sections itself.
`doctor` dials the addresses in the census, since a member that has moved still dials out, and looks well to the others.

With two of nine killed and two paused, `status` said "5 of 9 up, 7 needed" after 13 s. The alert fired after 93 s, of which 60 are its own wait, in a central
Prometheus that an agent fed. (When that agent was killed, the alert for a silent machine took 302 s.) A node cannot tell a dead section from being cut off, so it names both. A member that answers but is still catching up counts as up.

## Wrong guesses

- We logged the count on every beat, and assumed that every node has a section. A newcomer has none. Our tests joined within one beat, and missed it.
- The map first called mail "waiting" after 2 s, and did so in a healthy network: news of a receipt may take 3 s to reach the other members. We noticed
  only because the browser test passed in 1.5 s. It is now 5 s.
