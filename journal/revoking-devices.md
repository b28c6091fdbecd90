# Revoking a device

**Decision.** The identity's key stays offline. It grants each device a key, and signs lists of those keys, which its section keeps as rules. Whatever a device does needs a quorum that knows of no removal. Mail is encrypted as before, and its sender unlocks it for the present devices once it has the receipt.

The formats are in [protocol.md](../docs/protocol.md#devices-with-their-own-keys) and [api.md](../docs/api.md#unlocks). There are [two models](../model/README.md#revoking-a-device), and `lanternet-lab sim --devices`.

## The problem

Each [device](devices.md) had the identity's own key. After `devices --remove`, a laptop still read, discarded, sent as the firm, and listed itself again. The only cure was a new address for every partner.

## What is promised

Once `devices --remove` has returned, through handovers, and while liars and restored disks are a minority of which the liars are at most a third of the section:

- Nothing that the device signs from then on is certified: no message, rule or discard.
- No honest member serves it mail.
- It cannot decrypt what is recorded from then on.
- Accepted mail, to the identity or from the device, stays readable. Old receipts stay valid.

And what is not:

- **A machine that ever had the identity's key cannot be shut out.** That key is never checked against a list, which is also why other identities are unchanged.
- A hostile member can hand over earlier mail, and what the device sent before may still arrive.
- A member that lacks the list still tells the device who has written, and how much. Only mail waits for a round.
- A rescue or a restore of most of a section can lose the list ([AD3](bugs/AD3.md)). The next list removes all that it lacks, since its number is the time.
- A sender that never fetches its receipt leaves a locked letter. That holds up its later mail, and makes drains incomplete, until the identity's key unlocks it or a device discards it. Any stranger can do this.
- A device has no dead list, so a job that keeps failing holds up its group ([TH1](bugs/TH1.md)).
- A confirmation needs no quorum. A removed device cannot send one, but one that it hands over in another way verifies.
- Each device is a sender of its own for ranks, so two devices' mail has no order.
- What a removed device has put in an outbox stays there, uncertified, as a refuted guess does.

## The rules

**Lists.** A list is a rule, so its receipt shows that a quorum holds it, and catching up, roots, splits and merges already carry it. Any list that is not older than a grant, and lacks that device, removes it. So a further list never brings a device back, and no member chooses between rivals. The owner drops only the lists that its new one has taken in.

**Sending.** A stream's name has the grant, so a reader or a verifier needs no list. A voter checks its lists at every vote, and signs for a removed device only up to the outbox's certified mark, which needs evidence. A root may hold a removed device's messages, which excuses nothing.

**Acknowledging.** A device's ack moves its cursor, and drops nothing. Mail goes on a certificate, whose voters check the lists. Otherwise one member that lacks the list would drop mail, and the next root would follow it.

**Reading.** A third of the members may be honest and lack the list. So a member serves a device each page after a round that began once the mail had come. A device cannot salvage, since that has no quorum.

**Encryption.** Devices cannot have the identity's decryption key, because it is the scalar that signs. Each list has a lock, whose secret it wraps for its devices, with those of the 15 locks before. Voters put the latest lock in each receipt. The sender then sends the randomness of its encryption to that lock, in a stream of its own, which has its own room in a full mailbox.

A letter and its unlock leave the mailbox separately, so a device that is added can find a letter whose unlock has gone. Seed 19 of the simulator did. So `--grant` always unlocks all that waits.

## Costs

Other identities keep their bytes: three seeds of the simulator had the same trace before and after. An idle identity and its stream take 547 bytes of a client's memory, and took under 512.

The commands, with 50 nodes on four cores, in three runs each by turns:

| | To an identity's own key | To a device |
|---|---|---|
| Send one message | 54 to 103 ms | 147 to 221 ms |
| Send 5,000 | 1.8 to 2.4 s | 2.0 to 2.6 s |
| Read those | 1.0 to 2.4 s | 1.5 to 2.1 s |
| Send 32 MiB | 6.2 to 8.8 s | 6.9 to 7.4 s |
| Read that | 0.9 to 1.2 s | 1.2 s |

The file took 22 to 25 s at first, since its own unlocks counted as other mail, for which it slows down.

## Options

| Option | Verdict |
|---|---|
| The list as a record of its own, with a round, and a freeze for rivals | Modelled, and sound. A rule needs no new record, copying or call. |
| Roots leave out a removed device's messages | Modelled, and sound. It would change the handover. The certified mark does the same. |
| Senders save the list that a receipt names, and encrypt to it | Modelled. It saves the unlock, but a removed device reads each partner's next letter, and payloads, openings and the gateway's repeats would all change. |
| Senders fetch the list first | Every first message gains a round trip. |
| The address says that there is a list | An identity could not change over and keep its address. |
| The destination refuses an old key | The mail may be accepted already. |
| One order for all of an identity's devices | A removed device could use up the ranks, or hold the others up with a message that is never certified. |
| An unlock has the result of X25519 | A sender could choose one under which its ciphertext has a second plaintext. Only the recipient's own key may give that. |

## What the search found

Both models hold. These simpler rules do not:

| The simpler rule | Counter-example | Moves |
|---|---|---|
| A poll confirms the list | A member answers, is restored, and catches up before the others have the list. The liars still count its answer. | 13 |
| Check a message when it is taken | A member copies it from a liar, and signs. | 9 |
| Whatever is in a root counts as certified | A liar reports a new message. | 6 |
| A root drops all that a removed device has signed | Accepted mail is lost. | 9 |
| A member drops mail on a signature, or serves by its own list | It was outside the list's quorum. | 8 |
| One check as a read opens | The read outlasts the removal. | 7 |
| The latest list alone counts, or replaces all others | A rival has the removed device. | 6 or 7 |
| Receipts name the latest lock whatever its devices, or senders take any signed lock | That rival's lock is the removed device's too. | 7 to 9 |

The section's model has seven seats, three keys, one removal and one act. A handover and a catching up are each one move. The lists' model takes the cryptography as ideal. Neither has a split, a merge, a refounding or ranks.
