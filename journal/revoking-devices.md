# Revoking a device

**State.** A design, with [two models](../model/README.md#revoking-a-device). Nothing of it is built. What is marked *argued* is in neither model.

**Decision.** The identity's key stays offline, and signs a numbered list of device keys. The identity's section certifies the list in a round. Whatever a device does then needs a quorum that knows no later list. Receipts tell senders the list's encryption key.

## The problem

Each [device](devices.md) has the identity's own key. After `devices --remove`, a laptop still read, discarded, sent as the firm, and listed itself again. The only cure is a new address for every partner.

## What is promised

Once `devices --remove` has returned, through handovers, and while liars and restored disks are a minority of which the liars are at most a third of the section:

- Nothing that the device signs from then on is certified: no message, rule or discard.
- No honest member serves it a call that it makes from then on, or mail that comes from then on.
- It cannot decrypt what a sender writes once it has a receipt for a message that it sent to this identity after the removal.
- Accepted mail, to the identity or from the device, stays readable. Old receipts stay valid.

And what is not:

- **A hostile member can hand over ciphertext.** The device decrypts all that was written to a list that had it. That includes what each partner writes before that receipt.
- Mail from a sender that knew no list, and never fetches its receipt, can be read only after [the identity's key has unlocked it](#5-encryption).
- What the device sent *before* may still arrive. It cannot be told from accepted mail.
- **A machine that ever had the identity's key cannot be shut out.** That key's messages, passes and acks are never checked against a list. That is also why today's identities are unchanged.

## The rules

### 1. The list

    DeviceList = identity PublicKey, number uint≤65535, salt byte[16], encrypt byte[32], Listed*≤8, Signature
    Listed     = signs PublicKey, place byte[8], name text≤64, wrapped byte[112], grant Signature
    ListRef    = number uint, Hash                    zeros if frozen

The identity signs `digest("device-list", all but the Signature)`, and each `grant` is its signature of `digest("device", signs)`. A device draws its own key. A removed key is never listed again.

- Its ListRef is one record of the section's tree, at the identity's address, with the list as evidence. It is copied in catching up, and a root must cover it. A higher number wins.
- **Two lists with one number freeze the identity:** the record keeps both as evidence, and allows no device until a higher number comes. To pick one would let a rival bring the removed device back.
- A list is **certified** by a round, as a claim with its ListRef. A member signs only for the record that it holds. The round's fence voids a vote that a restore has forgotten, which a poll would not.
- `devices` has the section's list certified, signs the next from that one, saves it, and returns once that is certified in turn. After a freeze the owner names the devices anew.
- The record is never dropped, and is charged at its largest size from the start. So a full mailbox or window, which the device could cause, cannot block a removal. Every device offers its latest list to a member that lacks it, which also mends a refounding (argued).

### 2. Sending, and rules

A device signs its own streams. The stream's name has the device's key and grant, so no other device continues it, and a reader checks the sender without any list. A rule is a message, and follows the same path.

**A voter checks its list at every vote,** as it checks [a guess](guesses.md), and not when it stores. It signs for a device that its list lacks only up to a position that is in its key's root, or has a certificate under this very key.

**A root is checked likewise, by its own list.** An unlisted device's message enters only if the last root had it, or with a certificate under the closing key. A report is covered without the rest. Otherwise a liar reports a new message, and the next key signs it as old mail. Accepted mail passes, because a quorum has kept its certificate.

Ranks need three more lines (argued):

- A lift is checked as a message is. No accepted message needs one.
- What an unlisted device has sent without a certificate is not `pending`, or it would hold up the other devices for good.
- A client counts an unlisted device's Top only up to its own clock plus `skew`, or one signature would use up the ranks.

Mail that is handed back with only a removed device's signature is set aside, and not sent anew.

### 3. Acknowledging

A device's ack moves its own cursor at once, and drops nothing. **Mail is dropped only on a certificate** of the complete ack, whose voters and roots check the list as for a message. Otherwise one member that lacks the list drops the mail, and the next root follows it. These claims ride in the inbox's rounds, and no reader waits for them.

The list's places replace the DeviceRules, which such an identity ignores. A reader allows a gap only on its own signature, or a quorum's `acknowledged`, since a liar can show a removed device's complete ack (argued).

### 4. Reading

A third of the members may be honest and lack the list. So a member answers a device's pass only after **a poll that began after the call came, and after the mail came,** in which a quorum knew no later list. Sealed and recovering members do not answer. The question rides in `AskMarks`, and costs one round trip within the section.

A receipt that names the member's list proves as much for its own message, so new mail needs no poll (argued). A device cannot salvage, since that has no quorum. Salvage may show a removed device's message, and must label it.

### 5. Encryption

    s(65536) = HMAC(identity's seed, "lanternet/1/devices")       s(n) = SHA-256(s(n+1))
    e(n)     = DeriveKeyPair(HMAC(s(n+1), the list's salt))       `encrypt` is its public half

List n wraps e(n) and s(n) for each device, by HPKE. A device can so compute the key of every earlier list, and of no later one or rival. One ciphertext serves all devices, and a device that is added reads all that waits. The ciphertext's header names the number and salt.

An inbox's claim carries the recipient's ListRef if there is one, and the list travels beside the receipt. **A sender takes only the list that a receipt names, and never a lower number.** It saves that list. It asks nothing beforehand, so nobody's mail gains a round trip.

A sender that knows no list, or a frozen one, encrypts to the identity's key, as today. **Devices cannot be given that decryption key, because it is the scalar that signs.** So when the receipt names a list, the sender adds an **unlock**: the earlier messages' HPKE seeds, encrypted to that list. Readers hold the stream until it comes. If the sender never returns, or is an older release, the mail waits and is shown as locked, and any run of `devices` with the identity's key unlocks it.

| Option for a first message | Verdict |
|---|---|
| Senders fetch the list first | Every first message gains a round trip. |
| The address says that there is a list | An identity could not change over and keep its address. |
| The destination refuses an old key | The mail may be accepted already. |
| Devices share the identity's X25519 key | Any device could sign a list. |
| **Unlock afterwards** | Chosen. A first message is read one receipt later. |

## Formats

An identity without a list keeps every byte, so stored mail and receipts need no migration.

| What | Change |
|---|---|
| Nonce | A third kind, with the nonce, the device's key and its grant. A sequel of such a stream has both. |
| Claim | An inbox's may end in a ListRef. Two new kinds: a list, and a complete ack. |
| Pass, Marks, Ack | A form with the device's key. A Word says whether a later list is held. |
| Payload | `"LNT" 0x02`, with the list's number and salt. An unlock is a letter of its own type. |
| The tree, and the disk's version | The list's record, and certificates as evidence for an unlisted device's messages and acks. |
| The API | A call that gives a list and returns its certificate; the list in `delivered`; the reason `REMOVED`. |
| Clients' stores, and the gateway's | The device's key, the own list, each partner's list, and unlocks that are owed. |
| Receipt files | A new version, for the new Nonce, Claim and payload. No list is checked, so a receipt outlasts a removal. |

Released clients cannot decode the new Nonce or Claim. They must upgrade before a partner of theirs takes up a list, and the changelog must say so.

## The order in which to build it

1. The types and the key schedule in `mail`, with vectors, in Go and TypeScript.
2. The record, its round and its freeze, through catching up, splits and merges. Nothing checks it yet.
3. Devices' streams: the check at each vote, then in roots and copies, then ranks. The simulator gets a removed device that works with the liars.
4. Certified acks, and the poll before a read.
5. The ListRef in receipts, senders' lists, and unlocks.
6. `devices`, the gateway and the manual. No command may make a list before this step, since each earlier one leaves a way in.

## What the search found

Both models hold. These simpler rules do not:

| The simpler rule | Counter-example | Moves |
|---|---|---|
| A poll confirms the list | A member answers, is restored, and catches up before the others have the list. The liars still count its answer. | 10 |
| Check a message when it is taken | A member copies it from a liar, and signs. | 9 |
| A root takes whatever a device has signed | A liar reports a new message. | 6 |
| A root drops all that a removed device has signed | Accepted mail is lost. | 9 |
| Any certificate excuses it | An earlier key's secrets have leaked. | 6 |
| A member drops mail on a signature, or serves by its own list | It was outside the list's quorum. | 8 |
| One poll as a read opens | The read outlasts the removal. | 7 |
| A section picks one of two rival lists | The rival has the removed device. | 8 |
| A list follows any signed list | It follows that rival. | 9 |
| A key for each number | The rival gives the removed device the same key. | 9 |
| Senders take any signed list | A liar shows them the rival. | 10 |

The section's model has seven seats, three keys, one removal and one act. A handover and a catching up are each one move, and [the handover's model](../model/README.md#handover) does not have the new check. The lists' model takes the cryptography as ideal. Neither has a split, a merge, a refounding, ranks or a destination, and no cost is measured.
