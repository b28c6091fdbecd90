# The peer protocol with all its tuning, at f46d6817

This is the specification as it stood before [it was shortened](specifications.md). It has thresholds and rare cases that are now only in the code's comments.
It is not kept up to date, and it uses the words and the file names of that commit. [docs/peer-protocol.md](../docs/peer-protocol.md) says what is true now.

*T* is the timeout, and *B* what a batch waits under load. [Section 8](#8-timers) defines both.

## 2. Transport

A pair of nodes shares one TCP connection with TLS 1.3, in which each proves its node key, and names its network and wire version. It is made when
either first has something to say. A **frame** is a four-byte big-endian length, and then messages one after another: each is a `uint` for its kind, and its
canonical encoding. The transport says who sent a frame, so only what must convince a third party is signed.
Each write begins with a timestamp: four bytes with bit 31 set, and the milliseconds of the sender's steady clock.

A section can list any key at any endpoint, where a middleman could pass the handshake on and then swallow what the two say. So the dialler's TLS server name is the first 16 bytes of the SHA-256 of the endpoint that it dialled, in hex.
The listener breaks off at once unless that is where it says it listens, or where its own section lists it. Seeds and anchors are dialled with no name, since an operator has given those.

A node keeps connections to 192 nodes of its own section and its neighbours, and to 96 strangers. Beyond that it says goodbye on those that have been idle longest, if for 2 s.
A goodbye has bit 30 set in its length, and four bytes that count the frames received. The peer closes if it has sent just so many, so no frame is lost. Nothing uses UDP.

Delivery is best effort, and any frame may come twice. A node works in **turns**: it takes what has arrived, and then sends each peer one frame. A message leaves in one of three ways.

- Most leave at the end of the turn.
- A vote of any kind, a `Ready` and a `Report` leave only once all that the node has written is on disk.
- An **unhurried** message waits up to 2 s + *T* for another frame to that peer to ride in.

## 3. A message

Here the client calls a member that does not lead, and one section lies between the sender's and the recipient's.

```mermaid
sequenceDiagram
    participant C as Client
    box The sender's section
        participant M as Member
        participant V as Voters
        participant S as Leader
    end
    participant R as Leader of a section between
    box The recipient's section
        participant D as Leader
        participant W as Voters
    end
    C->>M: Send
    M->>S: Forward
    par The outbox's round
        S->>V: Propose
        V->>S: Vote, after the sync
    and The relay
        S->>R: Packet (Parcel)
        R->>D: Packet (Parcel)
        D->>S: Greeting
    end
    S->>M: Accepted
    M->>C: certified
    S->>D: Certified
    D->>W: Propose
    W->>D: Vote, after the sync
    D->>S: Receipt
    S->>M: Delivered
    M->>C: delivered
    S-->>V: Release, unhurried
```

1. The member checks the client's signatures, and forwards the messages to its leader. There they wait for [room](#5-flow-control), and then enter the outbox.
2. The leader proposes the outbox's new position. Each voter writes the messages to disk and signs. With a quorum they are **certified**. They are **accepted** with their receipt, or by [a second round](#accepting-without-a-receipt) if that is late.
3. While that round runs, the messages are relayed in a parcel, from the leader of each section to that of the neighbour nearest to the recipient's address.
4. Anyone can send a parcel, so the destination only caches it. It **greets** the source directly, and the source answers with the outbox's certificate.
   If the cache has no room, it asks for the messages too. For 20 s after that, or after an eviction, it takes a certificate in place of a parcel that it does not hold. So junk costs at most one more greeting.
5. The destination proves the source's key, checks the certificate, and runs a round for the inbox. It sends the receipt straight to the source.
6. The source proves the destination's key, checks the receipt, and passes it on. `Release` lets the other members drop the messages.

No step trusts the one before it: each checks the certificate or the receipt for itself. Only the outbox must remember anything. Everything else may forget, and [a retry](#4-a-retry) makes up for it.

| Message | From, to | Says |
|---|---|---|
| `Forward` | member, its leader | A client's messages, a hash of its IP address, and which key of the destination the member trusts. It says if the member times it, and the leader then returns it at once if it follows a gap. As a [trial](#leaders) it goes to the other members. |
| `Deferred` | leader, member | Why they are not accepted yet: `Slow` rounds, a `Full` window, `Blocked` by the circuit breaker, too `Crowded` to keep them, or `Returned` for the member to judge. |
| `Accepted` | coordinator, members | An outbox's attestation, `kept` or not: for the member's client, or for the member's turn at a retry. |
| `Delivered` | leader, member | The receipt, with the proof that the member lacks. |
| `Parcel` | source, destination, in a `Packet` | Whom to greet, with that node's dated signature on its endpoint, a random token, the stream, the last number, the newest key of the destination that the source holds, and whether the mail is accepted. Unless it is an offer, also the messages. |
| `Greeting` | destination, source | The token, the number above which it wants the messages too, and the newest key of the source that it holds. At most four are answered for a parcel, and four more of the member that it was offered to. |
| `Certified` | source, destination | The certificate, up to 8 links since that key if it is live, up to 768 KiB of messages that were asked for, and how long the inbox's round may wait for others to share it. |
| `Receipt` | destination, source | The inbox's certificate, up to 8 links since the parcel's key if that is live, whether the destination is busy or hot, and the path. |
| `AskMarks`, `TellMarks` | member, all members, and back | A *poll*: up to 256 of its clients' questions, and a word for each under one signature. That leaves only after a sync if any question has acknowledgements. A poll is repeated at each timeout to those who have not answered, until a quorum has. At most four lack one at once, and on full machines a section's leave about 0.6 s apart, however many members poll, so that load makes them larger and not more. |
| `Inquiry` | source, destination, in a `Packet` | Whom to answer, signed likewise, a token, a stream and the signed header of one of its messages: how much [room](#room) has this sender? |
| `Room` | destination, source | So many bytes, for an inquiry. For a parcel's token it says that it was turned away: with no bytes for lack of room, and with some because [the throttle](#copying-before-the-seal) takes no more at once. The source then also offers that node pieces of 128 KiB, one after another. |
| `Release` | member, members | A receipt, a recipient's acknowledgement, or new links of a destination's key, ahead of the receipt that needs them. |

### A send

A send is some messages for which a client waits, at this node or at the member that forwarded them (send.go).

```mermaid
stateDiagram-v2
    [*] --> forwarded: another member leads
    [*] --> held: likewise, but there is no credit
    held --> forwarded: its turn comes, and there is credit
    [*] --> queued: this node leads, or was given a Forward
    forwarded --> accepted: Accepted
    forwarded --> forwarded: no answer in T, and the leader has changed, once only
    forwarded --> queued: this member overrules its leader, or Returned
    queued --> taken: its turn comes, and there is room
    queued --> inquiring: its recipient may be short of room
    inquiring --> queued: Room
    queued --> early: an earlier message is missing
    early --> taken: that comes
    early --> [*]: refused as a gap after T/2
    taken --> accepted: its round is won
    taken --> queued: a handover rolls its outbox back
    accepted --> [*]: the receipt
```

In any state a receipt, a refusal or a hang-up ends it. Messages that have reached an outbox or the leader go on without it. A second copy of a message
joins the first, or gets the stored answer. `Explain` reports these states, and those of the errand below.

### A round

Rounds need no consensus, because a sender orders its own messages: it is enough that no honest member signs two for one number. Any member may coordinate.

| Message | Says |
|---|---|
| `Propose` | Up to 256 positions to sign under one key, with the messages and evidence that make them true, who is to vote, and the voters' [tokens](#votes-that-only-liars-hold). |
| `Vote` | A signature of the whole batch, a masked share of the joint one, the points of its masks in an earlier session that the coordinator names as spoilt, commitments for later rounds, how long the proposal waited for the voter's CPU, and how busy its machine is. |
| `Padded` | The sender's secret pad for this member, and its epoch, which go into the masks of their shares. It may ask for the other's in return. A member asks when a key begins and each beat until it has them all, and again with each probe. |
| `Won` | The round's certificate, while [the throttle](#copying-before-the-seal) is on. |
| `Decline` | The items that the member cannot sign for: it is `Behind` or `Ahead`, holds a `Rival`, which it shows, is fetching a key that is `Unproved`, is [`Throttled`](#copying-before-the-seal) for now, has the outbox [`Doubted`](#an-outbox-in-doubt), has the sender's other streams otherwise and so wants them left `Unsettled`, or finds the item `Unfit`. With no item, the round names a token that it has retired. |
| `Fenced` | The sender's token under a key. It goes to all members when it changes, and to a coordinator that names another. |

```mermaid
stateDiagram-v2
    [*] --> batching: a request
    batching --> proposed: its slack is used up
    proposed --> widened: the usual time passes
    widened --> stalled: T passes, and nobody has objected
    stalled --> stalled: repeated at each T
    proposed --> [*]: a quorum
    widened --> [*]: a quorum
    stalled --> [*]: a quorum
    proposed --> batching: too many decline, or the key changes
    widened --> batching: likewise
    stalled --> batching: likewise
```

A coordinator asks the fastest quorum and two spares, and the rest only if those are late. Members that do not vote are still sent an inbox's messages, for their readers.
A spare signs in place of a member that is late with an earlier share. While [CPU is scarce](#5-flow-control), a round that a straggler has cost its joint signature goes once more with the next batch, since every member of the far sections would have to check a list.
One that is `Behind` is sent what it lacks, once for each repeat. Over 32 KiB of an outbox go in pieces, one for each answer, and no such run or piece goes again while it may be on its way.
A coordinator that stands in for another, or asks the rest, sends so long a run only to those who say that they are behind. Under the throttle nothing is withheld or divided.
If too many decline, each item that was objected to is proposed alone, apart from new mail, and fails alone.
A member that objects because of a rival or a later receipt shows that, which closes or releases the coordinator's outbox and ends the round at once. Either way the rest are proposed again in two halves, so no item is held up more than eight times.
A round that only lacks its quorum is never given up, and while one is stalled the coordinator starts no other for mail. So an outage costs one repeat in each *T*, however much mail waits.

### Leaders

There is no election, and safety never depends on a leader. Each member measures its round trips, and the four best announce a **score**, as does any whose announced score has become too good. It is the mean cube of those to the members and, with three quarters of that weight, to the leaders of up to three
neighbours with lower prefixes. Those **landmarks**, which the leader names, draw all leaders to one part of the world. A former leader stays a landmark while its successor is about as far away. Each member follows the one
with the best score, and the lowest seat among equals, of those that have confirmed a packet and have not failed it. It keeps the second best ready as a deputy, and leads itself only once all before it are mute.
A peer that is heard at work on mail has 30 s to confirm.
A leader whose machine is at least 45% busy, and even without it 12 points busier than its median voter's, soon says that it is **burdened**. For half an hour its score then counts three steps worse. The chance grows with the excess, so leaders leave a machine one by one.

```mermaid
stateDiagram-v2
    [*] --> untried
    untried --> working: it confirms a packet
    untried --> mute: no Confirm in T
    working --> mute: no Confirm in time, or its connection breaks
    mute --> working: it confirms a packet
    working --> barred: it has failed this member, or over a third
    barred --> working: 1 minute, doubling up to 8
```

A liar can claim the best score, but leads only for as long as it does the work (conduct.go). A member bars a leader at once whose send it has had to serve itself, in two cases: the member is calm, and the leader has neither answered nor had anything accepted
for it meanwhile; or the member is [loaded](#5-flow-control), and the send has had no turn for 16 s. Lesser failings are **faults**, of which it takes three, each within a minute of the last, and each for work that was given 2*T* after that. So a burst or an outage is one fault at most, and a handover none.

| A fault | Counts only if |
|---|---|
| The member has had to serve a small send. | It is not loaded. |
| A small send is accepted later than *T*/2, the round trip to the leader and that to most members. | Likewise, and two more have been late than prompt. |
| The receipt for what the leader coordinates is fetched by another member. Every voter sees that. | It is so for several destinations and for most, and the leader has got no receipt from those in 10 s. |
| The member has had to record an offer that it passed on. | It is so for several sources and for most, the leader has recorded nothing of those in 10 s, and nothing at all meanwhile. |

Clients may call only a few members. So one that has found a fault gives the others a small send that is not accepted in 0.4*T*, at most once in 2*T*. Each passes this **trial** to its own leader, and judges by what it sees.

A member or neighbour that sends a receipt with a false certificate is a **forger** for 8 minutes (forger.go). It is no leader, helper or hop, and while the peak is beyond 5 ms its proposals, receipts, acceptances and requests for signatures are lost unread. Its votes count.

A member that bars a leader says so with `Barred`. The word of others counts as one fault at most, until over a third have given it within two minutes. Then all bar that leader, and it gives way itself.
A leader also **resigns**, with the same message, if its turns have waited over 1 s for 3 s while its median voter was not busy, unless a bar is in force.
A bar is twice as long as the last. A second leader's, while the first is in force, makes all last 8 minutes. Meanwhile scores are ignored, and the members follow a **lot** that the section's key draws, so a third cannot take turns.

### A hot section

One member's core, line and connections carry only so much. So the leader enlists the nearest members as a **crew** (crew.go): one more for each 1,000 messages a second that the section records or, beyond 96 source sections in a second, one for each 16 of those.
It names the crew in its `Confirm`. The last relay gives each parcel to the **helper** for its **lane**, a number that the source chooses. So the leader sees only its share, and each source needs one connection.
A helper greets its sources, runs rounds of its own, and says `hot` in its receipts. The leader passes on the parcels that still come to it. While it records mail, any member records an offer at once.
The crew shrinks once it is twice too large, but not around a handover.

A coordinator judges loss at a hot destination by order (lanes.go). While a receipt has come within *T* (4*T* if the destination is busy), and none for a parcel that left 0.25 s later, a parcel is not overdue until 4*T*.
Its first offer goes to the helper that is answering. Any offer that was needed makes the source draw another lane.

### Relays

| Message | Says |
|---|---|
| `Packet` | One message for whichever section holds an address. An empty one is only there to be confirmed. |
| `Answer` | A message that retraces a packet's path. |
| `Confirm` | A packet has reached a seated member, whom that member follows, and its crew. A hop is asked for one at most once in *T*. |
| `Barred` | The sender has passed over this leader of their section, who may be itself. |
| `Ping`, `Pong` | A nonce for measuring a round trip, the sender's score, whether it is burdened, and the landmarks that it goes by. A `Pong` that answers nothing announces a change of those. |

A question goes to the neighbour that is closest to its address. A parcel may go to any that leaves as many bits to correct, and takes the one whose hop has the shortest round trip, in steps of 20 ms. Its lane decides among equals.

Relays keep nothing on disk, and promise nothing. While a hop that works owes a `Confirm`, a relay holds on to what it gives that hop, up to 1 MiB in all. If the hop goes mute instead, each of those packets
that is under 3 s old makes a **detour**: it is routed once more, and never a third time. A relay that does not know a neighbour's leader sends to two of its members, and learns the leader from their `Confirm`.
A member of a neighbour that answers an offer with its receipt becomes the hop there, so one that confirms and drops is left too. Once four of them are mute it goes round that neighbour, if there is another way. A member of the destination passes a parcel to its own leader, and holds on to it in the same way.

## 4. A retry

A source has one kind of retry, and it does not depend on the relays that lost the parcel: the source **offers** it straight to one member of the destination.
Here a relay has dropped the parcel, and the destination's leader ignores it too.

```mermaid
sequenceDiagram
    box The sender's section
        participant V as Members
        participant S as Coordinator
    end
    participant R as Relay
    box The recipient's section
        participant X as A member
        participant D as Its leader
    end
    S-xR: Packet (Parcel)
    Note over S: T after the certificate: overdue
    S-->>V: Accepted, for their turns
    opt It knows no member there
        S->>X: Ask for the census, through relays
        X->>S: Tell
    end
    S->>X: Packet (offer)
    X-xD: Packet (offer)
    Note over X: 1.5 T
    X->>S: Greeting
    S->>X: Certified, with the messages
    Note over X,D: X coordinates the inbox's round
    X->>S: Receipt
    S->>V: Release, at once
```

An offer carries no messages: the member asks for them in its greeting. If the source's key has changed, the outbox is first certified again.

The coordinator offers what is overdue at most once in *T*, each time to a member that it has not yet tried, as far as [its budget](#budgets) allows (retransmit.go).
It takes the destinations in turn. One that has given no receipt since its last offer gets a single offer in *T*, or in 3*T* from a loaded leader.
A destination answers a first attempt before any offer, so a receipt for an offer shows that the offer was needed. All else that is overdue there then follows.

In case the coordinator is dead or hostile, the other members take **turns** by the clock, in seat order and two in each *T* (turns.go). A turn is for up to 256 outboxes that have had no receipt for 3 s + 2*T*,
and up to 48 of them are first certified again if they lack a certificate under the present key. Unless the member is lagging, it offers them to the members that **face** it: those beside its seat, if both sections stood in rows of the same length. After a lap it adds one more by the clock.
Some offers need no leave. An outbox's *kind* is its destination, and the member that brought it.

| Outboxes | With time to spare | Otherwise |
|---|---|---|
| [Accepted](#accepting-without-a-receipt) | All that the member has not offered since its last receipt from there, and one of each kind | If lagging: one of each kind, up to 8 |
| Only certified | One of each kind | If loaded: none, and for a minute they are left to a leader that is at work |

Nothing that another member says puts a turn off, and nor does a receipt for only a part of what was awaited. A member that has forwarded a send may also make one offer of its own, 2*T* + 4*B* after the certificate.

A node that does not know a destination's members **searches** for them, once for all its mail (search.go). Meanwhile one offer in *T* goes by the relays, and the rest follow if that is greeted.
The coordinator's search goes through [every width](#6-keys-of-other-sections) twice. Another member asks once in its turn, and then again for one destination, or up to ten that have accepted mail: at width 11 if it seeks only one, at 6 if up to four, and else at 6 for one and 3 for the rest. If a question of width 6 finds the members, it asks so for the rest.
A relay answers a narrow question itself if the destination is its neighbour and seems cut off, so most searches end though an outage lasts.

An **errand** is one node's part in getting an outbox its receipt (errand.go). It is made from the disk again after a restart.

```mermaid
stateDiagram-v2
    [*] --> watched: it holds messages without a receipt
    watched --> watched: an offer in a turn
    watched --> carried: it takes a send
    carried --> overdue: no receipt in T, or the greeter's connection breaks
    overdue --> overdue: an offer, with leave
    overdue --> carried: a receipt for all that was awaited
    carried --> watched: its round fails, or the node loses its seat
    overdue --> watched: likewise
    watched --> [*]: a receipt for all
    carried --> [*]: a receipt for all
    overdue --> [*]: a receipt for all
```

### Accepting without a receipt

The first certificate is only in its coordinator's memory, and a second may never be had: the sender may sign a rival, the voters may have no room, or the section may lose its quorum. So a node whose client has had no receipt
by the first offer runs a second round (kept.go). Its `Propose` brings the certificate, which each voter checks and stores, and the claim is `kept`. Only that tells the client **accepted**. Like a takeover, it shares no round with new mail. It is put off, by 8 s + 4*B* at most, while other receipts from that destination have come within *T* + 4*B*. A member leaves it for 12 s + 4*B* to a leader that is at work.
Under load it is put off for a minute, since every member carries accepted mail, and that would make more mail late.

- The outbox's record gains a **certified mark**, between its release and its head. A closing state must cover it, like a receipt. Beyond the key's root it is copied only with a certificate under that key.
- A branch that misses the mark is dead. A forked outbox keeps its messages up to the mark, and members go on signing for those.
- After a handover the first turn has it certified again, up to the mark and no further, and all the members store the new certificate. One that stops short of the mark will not do for a turn.
- A member that can run no round still offers such mail in its turn, with the stored certificate, for as long as the key of that counts. That is so when it has restarted and not caught up, when the section has no quorum (even if it waits for a round of its own for that outbox), when voters refuse, and under [the throttle](#copying-before-the-seal).
  An outbox of over 768 KiB then goes by the relays, one in a turn.

### An outbox in doubt

A receipt under an expired key cannot be told from a forged one. So after an outage a section may lack a true receipt, or hold a false one, and then only the destination knows which message has a number (doubt.go, the model).

- A member that is catching up puts an outbox **in doubt** if it passes over such a receipt, Under an expired key it also scans the trees of the members that it could do without. A closing state must keep its reports' doubts.
- A closing state has a doubt in place of such a receipt from a third or fewer. If messages are held behind the receipt it has both, and the earlier messages go to the inbox from their sender's call.
- In doubt, members sign only **provisional** claims beyond the certified mark, and none that is `kept`. A coordinator that is not in doubt falls back to such a claim if its round fails for that reason.
- An inbox records provisional mail that follows its own, and answers a rival with the receipt for its head. Such mail replaces no other in a sync, and in a closing state only as expired evidence would. Readers get it with the inbox's witnesses.
- A receipt for less than the inbox's root has must say `full`. Any other is **final**, since it covers all that an expired key has signed for. A final receipt ends the doubt.

A doubt needs no evidence, so a hostile member's report can raise one. The stream is then not called accepted until its next receipt, and is delivered as before.

### Stranded mail

Once a section's last key has expired, each member with accepted mail sends its stored certificate to a neighbour in its turn, in a `Recertify` (stranded.go). The neighbour is the section at the sender's address with one bit changed.
Its members sign a provisional claim, and store nothing. Each first checks that it knows no live key of the source, and that the certificate is under the last key or the one before. The member offers the mail with the new certificate, which a destination takes unless it knows a live key of the source.
So the mail rests on its sender's signature and on two live keys. The expired one can only make the neighbour refuse.

The member may be unable to prove any live key. After a receipt that it cannot check, it leaves that outbox alone for ten minutes.

### A stream that its destination has lost

If a destination's disks have all gone back, a stream's next mail follows a gap that its source cannot fill (lost.go).

1. A member that has met the same gap for 90 s sends a `Recertify`. The source signs that the first missing message has had its receipt, unless that outbox is in doubt.
2. A member that is shown this, and whose inbox ends just before that message, signs a claim that gives the stream up. A section that was founded again signs none while its lost members may hand mail in.
3. The claim answers the next offer. It empties the outbox as a rival's receipt would, and goes to the sender. But a disk with the lost mail may return. So for a day a member takes the claim only if the sender is calling it, or the breaker is open.

### How long it takes

**Why this is within 30 s**, with a third of both sections hostile and *T* at 1 s (calculated). Over a third of the members are honest and hold what was accepted. Their turns begin after 5 s,
and a lap of 30 seats takes 15. Between them they face over a third of the destination, so within that lap an offer reaches an honest member. A wide question for it leaves within 2.5 s of the turn, unless the member seeks over ten destinations, and it may wait 1.5 s for its leader. That leaves 6 s for the answer, proving both keys and the rounds.
None of those offers and rounds needs leave, and neither the section's word nor a hot destination changes the waits, so junk cannot use up what accepted mail needs. After an outage the 5 s have passed already, and pay for one probe ahead of the rest.
The way of the mail is thus bounded. [Questions about keys](#6-keys-of-other-sections) still go to members that are drawn by lot, and all of it stretches with *T* on machines that have no CPU to spare.

## 5. Flow control

What is accepted is never dropped, so every limit applies before that, at the coordinator's **entrance**. A call that must wait is kept there, and its client is told to wait.

- **Utilization** is how busy a machine's CPUs have been in the last 2 s, or the node's disk if that was busier. Work of low priority counts only for a node of low priority, and macOS reports only the disk. It sets the **target** for a receipt, and a message waits for a batch only while it would still meet that.
  Up to 20% at the median voter, the target is three round trips to most members. From 35% CPU is *scarce*, and it is five, up to 680 ms. From 45% to 70% it grows to seven, up to 1 s. A first attempt then also has [longer](#8-timers) before it is repeated. No wait in the sum for the 30 s goes by utilization.
- **The lag** is the greater of how long this node's turns wait for a CPU, and how long its proposals wait at the median voter. A hostile third can neither raise nor hide it, and neither distance nor an outage raises it.
  On a machine that is 85% busy, packets also queue before they reach a socket. There a fellow's frame has waited as much longer as it was slower than that connection's fastest, which a hostile fellow can feign.
  Up to 5 ms a section is *calm*, and beyond 60 ms *busy*. A batch waits 20 times the lag beyond 5 ms, up to 2.3 s, so that load buys larger rounds.
  Batches, and waits for the keys of other sections, go by the *steady* lag, which counts only what two turns in a row have waited.
- **The peak** is what a member allows for in others, since on a full machine a leader waits far longer than a follower that mostly sleeps. It starts from the highest lag of late, which halves in 5 s.
  What that has beyond 5 ms counts three times, up to 120 ms, and the peak is never below the lag. *T* goes by the peak.
- A member is **lagging** while its peak is beyond 30 ms. It is **loaded** then, and also while it holds the word of over a third that they are lagging, since a member on a calm machine feels nothing. On a machine that is 70% busy that word makes it lag too, though it does not sign for that. One that lags only from a pause, a single wait of over 10 s or one of over 0.5 s that a second of calm turns has followed, does not give that word.
- **The window** bounds the mail of errands that are *carried*. It counts messages, and one more for each 8 KiB. It starts at 48, and stays between 36 and 8,192.
  While the section is busy, four receipts that took over 10 s narrow it by one. Otherwise, if it has lately kept a call waiting, four widen it by one, or each does if the section is calm.
- **The circuit breaker** bounds the mail that is *overdue*, or on its way to a section that has said that it is busy. It counts as the window does. For a prefix of *d* bits it opens at 128/√2<sup>*d*</sup>, and at an eighth of that in a member that does not lead.
  Further mail for that prefix waits at the entrance, and other mail passes it.
- **The queue** admits in turn the IP address, and the forwarding member, whose last admission is longest ago, and counts each admission by its weight. So neither a crowd of identities nor a member that makes up addresses takes more than its share.
  A member's turn is for its oldest send. An address that joins goes ahead of those that have had one of the last 32 turns.
- **Credit** keeps the backlog with the members, since a leader that had every waiting call, and every copy of one, would have no CPU left for mail. A member has at most 512 sends at its leader that are not yet accepted.
  When one meets silence, or is told to wait while the member is loaded, the limit falls to one less than the member has there, but not below 2. So a backlog at the leader shrinks, and one send still goes on for each two that leave.
  The limit rises by one for each that need not wait. The rest are *held*, and go on in turns by IP address, ahead of any new call.
  A send behind an open breaker uses no credit, but further sends for its destination are held, and likewise one goes on for each two that leave.

A member that is told to wait does not take that on trust, and **overrules** its leader by serving the call itself, as far as its budget, window and breaker allow. It does so after *T*, unless it is loaded.
It then cannot tell how full the leader is, but it knows that the queue gives every member turns. So it serves only a send that has been its oldest at the leader for 16 s, or as long behind an open breaker.
It treats a leader that says nothing in the same way, and asks it for a `Confirm` meanwhile. It holds again the sends for which its leader is too `Crowded`, and those that it had queued while it led.

### Budgets

**A section's work is bounded by the work that it has finished, and a fixed rate of probes.** Late and lost look alike, so whatever is done a second time, or in another member's place, needs leave from a budget (budget.go).
A budget gives probes by the clock. All further leave is earned by a retry that was needed and has succeeded.

| Budget | A probe in | Loaded | Saved up | Earned by |
|---|---|---|---|---|
| A leader's offers | *T*/2 | 2*T* | 16 | A receipt for an offer: what its errand has spent and 3 more, or all that is overdue there |
| Another member's offers for its clients | *T* | 16*T* | 1 | Likewise. Under load, only if the destination lacked the messages. |
| Further offers in a turn | 6*T* | 48*T* | 2 | Such a receipt: 4 |
| Rounds in the leader's place | 3*T* | 48*T* | 1 | A round whose median voter was calm: 2. Nothing under load, but one for a leader that is barred. |
| A coordinator's searches for members that are known already | 30*T* | 120*T* | 2 | Finding others: 2. Nothing while lagging. |
| Wide packets, at 5, 8 and 13 for the three widths | *T* | 60*T* | 52 | An answer, or a turn's question for accepted mail: its price. Nothing while lagging. |

The last three save up nothing while they earn nothing. A member that is offered mail stands in for its leader under the budget for rounds, unless the mail is accepted.

Load changes these things too:

- Sends that wait at a former leader are held again, and go to the new one against a credit of at most 12, which rises as usual. Unused credit falls to that too when the load begins.
- A member leaves a question that another has put in a poll to that one for *T*, and spaces its polls and their repeats. It passes over an `AskMarks` that has waited on its machine for *T*.
- Every `Release` is unhurried, the landmarks stay as they are, and repair in the background waits.
- A lagging member gives a question about a distant section 1.5*T*, and widens any question only at its fourth attempt. It has [a scout](#scouts) fetch a long chain and a first census, and asks for a census again only after a minute.
- Each step of a handover has 2*B* longer, and its leader repeats its questions *B*/2 later. Those of the first round after the seal have 4*B* more, and only its end has the members ask each other for their reports.
  Each later round has *B* more than the last, up to 4*B*. While the key is sealed a member has little to do, so it goes by the highest *B* since then, and by less as its lag falls below 5 ms.
- Members do [no copying](#copying-before-the-seal) among themselves before the seal, unless they differ by over 6 MiB.

### Room

Each member keeps accounts of its disk, and the coordinator of an inbox's round sets `full` and `crowded` in the claim by its own. Voters do not check those, since they only raise a doubt.
While the latest receipt for a sender and recipient says `full`, or the latest from their section says `crowded`, a member sends an `Inquiry` before it takes more for them, each time to a member drawn by lot.
It takes as many messages as the answer has room for, and refuses the rest. api.md has the shares.

Shares and blocks never hold up accepted mail. Only a member whose inboxes take 4.75 GiB of the default 8, or whose disk is full, turns a parcel away, with `Room`. At 5 GiB it also takes none in a proposal or a sync in the background.
The source goes on offering it, but no longer counts it against the circuit breaker.

### Closing streams

A box is *finished* if its stream is dated, and it holds neither mail nor hearsay. It is *old* 60 epochs after its date.

1. A member whose outboxes take five sixths of their open room, or whose inboxes do, sends the others `Short` every 10 s. That names the epoch before which old, finished boxes must go. The section goes by the latest epoch that over a third name. `Short` also says whether the member refuses mail, and goes once more when that ends.
2. Each member marks those outboxes as *due*. Any new message takes the mark off.
3. For those inboxes, one member, drawn by the key's ID, has a round sign the list for each source, and relays it as `AskClose`. The source's members mark those outboxes too.
4. For streams that the source's root and the root before both lack, its drawn member has a round sign that they are closed, and relays that as `Closed`. Such an inbox is due once that key has expired, since all the stream's certificates have by then.
5. A closing state has a mark only if over a third of the members report it. The next root is that state without the due boxes, and its *horizon* record moves past their epochs. It adds their inboxes' messages to each recipient's tally, if that recipient has a box with no date, or 64 boxes.

An outbox that is dated before the horizon, and that the root lacks, is never written again. Both halves of a split keep the horizon, and a merge takes the later one.
Nothing is retried under the same key. A section has one such round open at a time, and removes at most 65,536 boxes at a handover.

## 6. Keys of other sections

Links are pulled. A node that meets a key that it cannot prove says what it has, and is sent the difference. protocol.md has the rules for what it then accepts.

| Message | Says |
|---|---|
| `Hello` | The sender's own key and revision of the network file, whether it serves, who does not answer it, and digests of the moves that it holds. It is the heartbeat too. Whoever is behind asks. |
| `Ask`, `Tell` | A request for the newest key at an address, with what the asker knows, directly or in a `Packet`; and a page of proof, with the census and its members' moves if that was wanted. |
| `AskVouch`, `VouchVote`, `Vouched` | A member gathers its section's signature for a neighbour's key, and hands it round. Relays string such vouches into a **trail**. |
| `AskSecond` | In a `Packet`, a request for a section's vouch for its neighbour, by a node that needs a second trail. The answer is a `Vouched`, and relays add the rest. A `Tell` gives a fellow member both trails. |
| `VouchPlan`, `VouchShare` | A second exchange, which makes that signature joint. |
| `AskEntries`, `AskListed`, `Listed` | A member gathers a certificate for entries of the section's table of keys, asks how some keys follow from the table, or is told. |
| `AskAnchor`, `AnchorVote` | A request for an anchor's signature of a checkpoint, for a key or for a bundle of clients' challenges about their clocks, and the signature. A node has one bundle with the anchors at a time for each of five bands of times, which end at a third, nine tenths and all of `skew` from its own. |
| `AskHistory`, `History` | The steps that led to a key, newest first. |
| `Forked` | Evidence that a key has certified two successors. |
| `Branch` | In a `Packet`, 32 links of a branch that steps over a key which the sender holds without its chain. That key's section holds the chain, so it makes the evidence, and spreads it. They are sent four times, by more ways each time. |
| `Revised` | Revisions of the network file. A rival goes, after the real one, to each peer whose `Hello` names the same latest revision and other rivals. |

An `Ask` that gets no answer is repeated to 3, 6 and then 11 members at each hop, and from 6 on its answers must be signed. Only questions are widened in this way, never mail, and only within [a budget](#budgets).
Sections that have left every width unanswered share a second one, which saves up half as much.
A relay passes on such a packet from a single bearer 64 times at once, and twice a second, counting one more for each 16 KiB. The bearer's own have a credit apart. Beyond that it waits for a copy from a second node, as real ones have past their first hop.
A question that a node routes for a client ends when that client hangs up.

### Stamps

protocol.md says what a stamp proves, and internal/protocol/stamp makes them.

| Message | Says |
|---|---|
| `AskStamp`, `Stamped` | The root of a batch, from a member to its leader or from there to one anchor; and its stamp. Each sends 256 batches at once, and then one a second. A member that has no good answer in 3.5 s asks the anchors itself. Each anchor has 2.5 s before the next is asked. |
| `AskCosign`, `Cosigned` | An anchor has all anchors sign the root of its own batch, with their times. |
| `LogStamp`, `StampLogged` | It then has each append the stamp's ID to its own log, and answers once a threshold have synced. An anchor logs only stamps that its latest revision backs. |
| `AskLogged`, `Logged` | An anchor that starts reads the others' stamps from just before its own last one, since its disk may be old or empty. |
| `AskLogPage`, `LogPage` | An anchor copies every log that a revision has sealed or its owner has closed, from the present anchors and those last removed. A log is a tree of pages of 255 entries, each with the range of its stamps' times. |
| `ClosedLog`, `AskClosedLogs` | On hearing of a change of the anchors, each old one has the new ones stamp the head of its log, and hands that round. It is the `restamp` of the stamps that were made after the revision's drafting. |
| `AskSeal`, `Seal` | A node asks all anchors for a client's seal or restamp, and takes the one that lasts longest. |

An anchor asks again every 5 s for whatever it lacks.

### Scouts

A [lagging](#5-flow-control) member does not route its own question about a distant section whose key has expired, nor its first for such a section's census (scout.go).
It sends a brief `Ask`, with leave to forward it, to the **scout**: the first member in an order that is drawn from their own key and that section's prefix.
The scout fetches the chain once, and asks a quorum and one more, in the same order, to sign for the table. Those fetch the chain from it and walk it. It asks three more each time that it must ask again. The others are answered once the table has the key, and walk nothing.

A scout is trusted with nothing. After 4.5*T*, or an answer that brings no live key, a member turns to the next in that order, and routes the question itself when its own turn has come, or it is not busy.

## 7. A handover

A key is replaced about once an hour, and sooner for joins, departures, a split or a merge. Its members agree on the successor, and on the **closing state** with which that starts.
This is the only use of consensus. The leader here is that of the agreement's round, which follows from the key, and has nothing to do with the leader for mail.

```mermaid
sequenceDiagram
    participant L as Leader of the round
    participant M as Members
    participant N as Reserves and new members
    L->>M: Prepare (snapshot)
    L->>N: Prepare (snapshot)
    Note over M,N: They copy the snapshot, and mail goes on
    M->>L: Level (started)
    L->>M: Prepare (final snapshot)
    Note over L,M: Throttled
    M->>M: Level (near), each to all unless it is loaded
    M->>L: Ready
    N->>L: Ready
    L->>M: Close (a quorum's Readies)
    Note over L,M: Sealed: no more mail is signed
    M->>L: Report (frozen state)
    L->>M: Preview, Ballot (successor and closing state)
    M->>L: Ballot (prevote), once the state is on disk
    L->>M: Ballot (a quorum's prevotes)
    M->>L: Ballot (precommit)
    L->>M: Ballot (a quorum's precommits)
    M->>L: LinkVote
    L->>M: Linked
    M->>N: Hello (new key)
    N->>M: Ask for the link, Fetch the closing state
    Note over L,N: Each serves once it holds that state
```

1. **Copy.** Members and reserves copy the leader's snapshot while mail goes on, and then [take little new mail](#copying-before-the-seal) until they hold nearly the same.
2. **Seal.** A member that sees a quorum's `Ready`s stops signing mail under the key, for good, and reports what it holds. Mail waits from here on.
3. **Agree.** The leader proposes the successor, and the union of a quorum's reports as the closing state. A member prevotes once it holds that state, and has found that it covers its own report, or else those of a quorum.
   Evidence under a key that has expired destroys nothing by itself: each box must then satisfy the reports of all but a third (scales.go). The leader may need every honest member's report to find such a state.
   What such evidence adds is marked as in doubt, unless over a third of the members witness it (quarantine.go).
   If the leader fails, the key stays sealed, and the next asks for `Ready`s and reports at once. Each member then has all the others seal. The leaders of the next rounds, ten of 25, also copy their reports, unless they lag.
4. **Link.** A quorum signs what was decided. Each member of the new key serves once it holds the closing state.

The closing state covers the reports of a quorum, and every certificate under the old key has an honest signer among those, so no accepted mail is lost. The link names the state by its Merkle root,
so a new member fetches it from anyone and checks only hashes. Meanwhile clients are told to wait. Rounds that were open start again under the new key, and mail that was never accepted may be rolled back into the queue.

| Message | Says |
|---|---|
| `Join` | A newcomer's signed request for a place among the reserves, with its address and its [ticket](#tickets). A node of a section that has asked to merge sends one to the sibling, naming the pledge, when it hears of the acceptance or is asked for a `Ready`. Members there pass those on to the leader of the absorption. |
| `Leave` | A node's signed notice that it gives up its place. |
| `Prepare` | A snapshot to copy, and whether it is the final one. |
| `Level` | How near the member's state is to the others'. It is unsigned, and can only put off a `Ready`. |
| `Ready` | The node could take a seat, whether it holds the section's ancestry, and where to list it if it has moved. A member's is also its request to close the key, and says who is silent, who is asking to join, and the time. The successor is born at most 10 s after a time that over a third of those have reached. |
| `Close` | A quorum's `Ready`s, on which a member seals the key, and whether the sender wants its `Report`. |
| `Report` | The member has sealed, and this tree covers all that it has signed for. It comes with its changes from the snapshot, and with their messages and evidence if those are under 48 KiB. |
| `Preview` | The closing state that the leader is about to propose, described in the same way. If it is `Large`, members send `Close` to each other and fetch the reports, to spare the leader's line. |
| `Ballot` | The sender's whole status in the agreement, so the latest makes up for any that were lost. It also says whether the sender is unsure of its disk. |
| `SlowDisk` | Goes ahead of a `Ballot` if the sender's syncs take over 0.1 s, and says how much longer it asks to be waited for. |
| `LinkVote` | A signature of the statement that was decided. |
| `Linked` | The finished link: for the members, for one that is still voting, or for the sibling in a merge. |
| `Half` | The sender holds the half of a merge from some key or, in answer, wants it. A repeat is only this, so it brings no link to a node that has it. |
| `Compact` | A joint certificate for a link that went round with a list of signatures. |
| `RollCall`, `Present` | A request for a signature that promises nothing, and the answer. Each member asks one whose `Ready` the last handover lacked, and reports it as silent after ten minutes without an answer. It also reports one that answers, but whose `Ready` has been lacking for a `lifetime`, under over a third of the members as first leaders. Only handovers before which it had been called count. |

### Copying before the seal

Whatever only some members hold at the seal is copied while mail waits. So a member keeps back its `Ready` until all who answer are level (`internal/protocol/precopy`).
Amounts are **weights**: a message's payload, 512 bytes for each message or mark, and 2,560 for each record with new messages or a fork.

```mermaid
stateDiagram-v2
    [*] --> started: it has copied a snapshot, or over a third have started
    started --> throttled: a quorum has started
    started --> open: no quorum within T of telling all
    started --> open: it is loaded, and differs by little
    throttled --> open: all are near the same final snapshot, or it is after 4 T
    throttled --> copying: one is not, or the seal is late
    throttled --> open: the same, but it is loaded and differs by little
    copying --> open: all hold all offers, or the deadline
    open --> copying: the seal is late, and it stays open
    open --> [*]: the seal
```

- **A member that starts** tells only the leader, and throttles itself when the final snapshot comes. Without a quorum's `Level`s that ends 4*T* after the start.
  It tells all once it has compared that snapshot, or *T* has passed, or over a third have told it. A loaded member with a light difference does so only in the last case.
- **The throttle** lets in 768 KiB from all comers, and 4 KiB a second from each member. It ends with the key, or 8*T* after the seal, and is lifted while no quorum answers. It covers proposals, parcels, syncs and takeovers. A takeover has only the member's own share, unless it could never fit that. A member is **near** if it holds the whole snapshot, and what it has beyond that fits those 768 KiB.
- **The seal is late** after 4*T*, or after 12*T* for a member that is near and has used at most half of those 768 KiB. One member that copies makes all calm ones copy.
- **Certified mail is given back**, at up to 2 MiB a second, when its coordinator shows the certificate with `Won`. It does so once 96 KiB have come, and opens no round while 256 KiB are under way.
- **While copying**, each member offers its tree. The others store it aside, six at a time, and join it to their ledgers once a quorum has stored the same root. After 4*T* the throttle gives back whatever a quorum has stored.
  While the deadline is over 8*T* away, it also lets in 192 KiB in each *T*.
- **The deadline** is 8*T*, and a second for each MiB that has come since the key's root or that offers bring, but never more than `renewal`, or half of the life that the key had left. The agreement's round waits meanwhile. Once a sibling has yielded its mail waits too, so all the multiples of *T* here are then a quarter as long.

A member that over a third have roll-called does not keep back its `Ready`. The journal has the reasons and the measurements.

Only the reserves that the next key is likely to seat are sent the snapshot and the `Preview`, or all of them for a split. The others are asked for a `Ready` on the present root.
Of a full section's reserves, only the first copies mail in the background, and only the first two fetch each new root. The rest are **distant**: once they have caught up after their start, they take only the table of keys from a root, nothing from a sibling, and a page of history in 10 s. That ends when they are sent a snapshot, or the section could split (reserve.go).

### A node under one key

```mermaid
stateDiagram-v2
    [*] --> adopting: a new key, or a restart
    adopting --> catchingUp: it holds the root that the link names
    catchingUp --> serving: at once, or after a restart once no quorum can hide from it
    serving --> requested: it sends a Ready
    requested --> sealed: Close, or a decision
    serving --> sealed: Close, or a decision
    sealed --> [*]: the link
```

A node signs mail only while *serving* or *requested*. So one that comes back with an old or empty disk catches up first. A reserve gets no further than *serving*, and signs no mail (term.go).

### Old and empty disks

A node that has restarted is **unsure** until it has caught up, and says so in its `Contents` (doubt.go). A member copies the rest of a quorum, and a reserve over a third.
Each goes on until those that it has not copied, those that are unsure, itself included, and a hostile third are fewer than a quorum. The last two count together for at most a minority, unless more than that know that they have forgotten.
One that has caught up, but cannot rule out that the key has a successor, stays unsure and signs no mail until it has caught up under the next.
So whatever a quorum has signed reaches it from an honest member that remembers. A first start is no exception, since a directory may be a copy. Under a key under which the sender had to catch up, `Contents` also names the members that its operator has given up since the asker began to wait, and nobody waits for one that over a third name. If a member shows, by a quorum's precommits or the link, that the key's successor is decided, the node may have signed under that one too, and does the same again under it.
No timer ends the wait, and only the operator can. After 10 s, and with over a third copied, it confirms mail to readers, in rounds that sign a statement of their own and so make no receipt.

A restarted node is also **unchecked** until it knows that its key is the section's latest, and until then it takes no part in a handover (neighbours.go). Over a third of the members that it caught up with may say in `Contents` that they are not.
Otherwise it sends an `Ask` about its own address to one neighbour after another, until a quorum of one knows no later key, or its time is up.

No copying gives a member back a vote that a coordinator keeps, a lock or a seal. So it tries to find out whether it has **forgotten** any (marks.go), and then keeps out of the key (forget.go).

| Message | Says |
|---|---|
| `Marked` | A **mark**: a time, the sender's run, and a tag that only the sender can make. It is on the sender's disk before it leaves. Every promise to a fellow has one, and so has every probe, and a member that seals sends one to all. A fellow shows the last in its `Contents`, and sends it back when one of another run comes. |
| `Renew` | A member has forgotten what it signed under this key, and asks for the next, with its signature. Each fellow grants it that four times in a row, and then once in each quarter of a `renewal`, and passes the request on, so that all count it. |
| `Bequest` | An evicted member offers its mail to the members of a later key, or one of those has all the unread mail in it, but for the inboxes that it lists as `Left`. |
| `Recertify`, `Recertified` | Asks a source, in a `Packet`, to sign again for a position that it holds or has delivered, or for as much of a forked stream as is certain; and that certificate. With `Doubt` it goes to every member, and asks only for a denial. Sent to a destination, it asks for a new receipt for the head, if that has reached the position. If the head is hearsay, the receipt is for as much as is witnessed or acknowledged. |
| `Disowned` | One member's word on what its outbox has in that position's place. If a quorum have a rival, the asker drops that much of an inbox's hearsay, once it has a live certificate for the rest. If a quorum cannot sign for mail that was offered, the asker leaves that. |
| `Resend` | Up to 64 messages that a node has witnessed and their source has forgotten, for one of the source's members. It takes them as it would a client's, on their sender's signatures, and answers nothing. |

1. A node has forgotten if it is shown a mark that is later than its disk's, however late, or is listed at an address that its disk does not have, or is alone under a key that it has left behind, as a file beside its store shows (alone.go). It records that, signs no mail, serves no reader, and catches up.
2. The key is the newest if a quorum that remembers, or else all the others, know no successor, or if the successor is decided with a `Ready` that the node has made in this run. It asks for one, and serves under any later key.
3. It gives its `Ready` like any member. It seals and reports only once it has copied all the others after they stopped signing mail.
4. They have then told it their rounds. It votes for no value until two rounds after the latest, and until all have left that one, and then takes the latest polka as its lock (wary.go, and the model).
   In those two rounds it votes for nothing at once, and nobody waits for a polka in a round that over a third have refused.

The last two matter only if the others are too few to close the key by themselves.

A root can still lack mail with a receipt, if a hostile third and a disk that was not found out have made it. So a member that was evicted with mail takes no new place until a quorum of each section that has taken its section's place has all its unread mail (bequest.go).
They check its evidence as in any repair, and for that may list a key in their table again that it has passed, if that key is live. If it has expired, they ask the mail's source to certify it again (reclaim.go). They take accepted mail in its outboxes too, on its senders' signatures.
A member that goes to one half of a split offers the other half its mail in the same way, before it drops that. One that keeps its seat sets aside what the new key does not admit, or what the root has only a rival of as hearsay, and asks the source itself (orphans.go).
One that has become a reserve offers its mail to its own section. Each key that a node sat under counts, until its heirs have the mail.
A member that has seen its key's closing state offers only the boxes that this lacks, and so usually nothing (estate.go). After a restart it offers all.

A quorum of a source may be unable to certify such mail again, because the stream is forked or they no longer know the hash. The heirs then take what can be certified, and name the inbox in their answer.
Once a quorum of them name the same ones, the node sets those aside for good, says so in its log, and goes on. A salvage at that node reads them.
About once a minute it asks the source about what it has set aside, and about mail that it has witnessed and its section has only as hearsay.
If the source has an earlier position of that chain, and is not forked, the node hands it the messages that follow (resend.go), and they are delivered anew. A node that has left their section forgets them once it has their receipt.

A node that no section lists at its address goes to the section of any member that probes it, if that member's key gives it a seat. One that has been admitted elsewhere meanwhile does so only after twice `silence`, when the old section has failed to evict it.
If it has a seat there it first gives notice, and waits up to six times `silence` to be released.
It does not wait for its mail to be taken, since the heirs may need it for their quorum. It offers that from its new seat, and drops it only once they have it.
The key may have expired, if the node has come to trust it, as by a checkpoint. The node then asks the network for a later one, and goes only if `silence` has brought none. It leaves no seat under an expired key for another such.
Meanwhile it answers `Compare` for the old section's key from where it is, with an empty tree, as one that has forgotten and is **away**, unless its disk has had another place before. Members that have forgotten then need no ballots from it.

### Votes that only liars hold

A member may have forgotten a vote without finding out, if no honest member has had a mark since. So after any restart it makes sure that no such vote can matter (the models).

**Mail** has a fence (fence.go). Each member has a **token** under each key: zero at first, and eight random bytes after a restart. A round's digest names all of them, and a member signs only a round that names its own.
Before it answers the `Compare` of a member that has restarted, it draws a new token and retires the last. So a round from before gets no more votes from anyone that the member has copied, and catching up finds every round that can still have a quorum.
The former token counts for one more *T*, or 4*T* after the asker's third restart under that key, and the answer waits for that. A member that has had no round for 20*T* answers at once.
A coordinator whose round would have its quorum with those that have new tokens makes it again: at once the first two times if it cannot do without them, and else after *T*, doubling up to 15*T*.

**Seals and ballots** come only after a quorum has asked to close the key, and `Contents` says whether the sender has. A member that has restarted has **qualms** until all the others but four, of 25, have said that they have not, and are in the first round (qualms.go). Those four and any minority are fewer than a quorum. It takes that many because a member that is sure may have forgotten a request.
Meanwhile it is unsure, signs no mail and serves no reader. It seals and reports like any member. In the agreement it does as one that has forgotten, but may leave out some of the others, both for their rounds and for their locks: four, or as many as are fewer than a quorum together with itself, the unsure and a hostile third. That is the rule for catching up. It holds because a member that is sure has forgotten no lock, and no round but the first two, so the member goes by the second at least.
If its qualms outlast a tick, it asks for a new key with `Renew`. Before it gives its `Ready` it probes the others, and it gives none while it cannot spare those that are silent. So it completes no quorum for a seal under which it could not vote, and the rest go on serving readers.

### The agreement

It is Tendermint's algorithm at a single height (`internal/protocol/agreement`).

```mermaid
stateDiagram-v2
    [*] --> waiting: a handover is due
    waiting --> prevote: a valid proposal, or the timeout
    prevote --> precommit: a quorum's prevotes lock the value, or the timeout
    precommit --> decided: a quorum's precommits
    precommit --> waiting: the timeout, and the next leader
```

At first members tell only the leader, whose certificates tell the rest. One that has to repeat a vote, or leaves the first round, tells everyone. No timeout runs until a quorum has reached the step that it limits.

Under load each wait is longer by a multiple of the slack, [*S*](#8-timers). While mail waits, a member goes by the highest that it has had since, unless its machine is idle.

| Round | Mail goes on, or *S* is over 2.2 s | Otherwise |
|---|---|---|
| The first, or that of the seal | 3*S* | *S* |
| After *f* failures | (1 + min(*f*, 4)/2) *S* | Nothing |
| For each leader beyond a third of the roster | *S*/2 more | *S*/2 more |

Every vote waits for a sync. So each timeout is longer by four times what a sync takes beyond 0.1 s, and by 40 s at most. A member goes by its own disk, less *S*, or by what over a third have said in `SlowDisk` if that is more. Those that are absent, or two rounds behind, count as having said the most.

### A merge

Each step is a handover. Only the section that asked ever waits with its key sealed.

```mermaid
sequenceDiagram
    participant A as The section that is short
    participant B as Its sibling
    A->>B: Ask, and goes on serving
    B->>A: Accept, and goes on serving
    A->>B: Yield, and stops
    Note over B: It copies the yielded state, and signs Absorb
```

### Joining and leaving

```mermaid
stateDiagram-v2
    [*] --> applying
    applying --> seeking: a ticket, or at once on an open network
    seeking --> knocking: a live key from an anchor or a seed
    knocking --> reserve: a link admits it
    reserve --> member: a link seats it
    member --> leaving: it sends Leave
    reserve --> leaving: likewise
    leaving --> [*]: it has handed over
    member --> knocking: a link evicts or displaces it, and it has a ticket
    member --> applying: likewise, and it has none
    reserve --> knocking: as a member
    reserve --> applying: as a member
```

A key is **confirmed** once over a third of its members, each caught up, have named it in a `Hello`. A restarted node gives up its address only under a confirmed key that lacks it.
A leaver that may have a seat of which its disk knows nothing has left only once every section has confirmed such a key (search.go).

Each node probes one of its fellows with a `Hello` at each beat. Whoever gets no answer tells the members, and each then probes for itself, so a report of silence is never hearsay.
security.md says what an eviction takes.

### Tickets

A revision's `admission` is empty on an open network, and is otherwise Rules. The notation is that of protocol.md, and the code is in `internal/protocol/ticket` and `internal/protocol/admission`.

    Rules  = slots uint≤64, dial_back uint, lifetime uint, keys PublicKey*≤4, shares (bytes≤256)*≤32
    Claim  = revision Hash, node PublicKey, 4 bytes of IPv4 address, slot uint≤63, issued time, expires time
    Ticket = Claim, Certificate, proofs (80 bytes)*≤4

Durations are in nanoseconds. There is a share for each anchor, and as many keys, up to four. With k keys, the share of anchor i has the seeds of all but key i mod k, unless that is the only one.
It is sealed to the X25519 form of the anchor's `signer`, by HPKE in base mode with HKDF-SHA256, AES-128-GCM and the info `lanternet/1/share`.

A ticket is **good** while its revision is in force and `expires` has not come, if `threshold` of that revision's anchors have signed `digest("ticket", Claim)`, and it has a proof for each key with that digest
as the input, by ECVRF-EDWARDS25519-SHA512-ELL2. It gives its node any address that has the first 32 bits of `digest("place", the outputs in order)`.

| Message | Says |
|---|---|
| `Apply` | To each anchor, every `dial_back`/48: an IPv4 address and port at which to dial the sender back, and its claim if it has made one. |
| `Dialled` | Empty at once, and again if the sender's key answered there: how long the address has yet to wait for each slot, and the last claim that the anchor has signed for that node. |
| `Draw`, `Drawn` | A certified claim, and the proofs that the anchor can make for it. |
| `Keep`, `Kept` | Between anchors: a certified claim, and that the receiver has it on disk, and no other for that slot. An anchor gives its proofs only once `threshold` have said so, itself included. |
| `AskTickets`, `Tickets` | Between anchors: the certified claims that one keeps, a page at a time. A page counts only once the asker has the revisions that it names, or the sender's latest. |

An anchor that has started issues nothing until it has copied those from the others: from all of them, or from so many that the rest, itself and one more are under `threshold` (register.go).
If none that it has copied is sure itself, `threshold` of them will do, itself included, and it goes on asking the rest. It dials back and gives credit meanwhile.

Each anchor credits an address with the time between two answers, unless that is over three intervals, up to `dial_back` in all. It signs a claim under its latest revision, for a node that has just answered, if the credit is full,
the slot is free, `expires` is `lifetime` after `issued`, and `issued` is at most `skew` ahead and `dial_back` + `skew` behind. That takes the credit, and the slot for `lifetime` + `skew`, both on disk first.
An applicant makes its claim once `threshold` anchors say that one slot has no wait, and drops it when it is too old to be signed.

A member prevotes for a new proposal only if each newcomer, and each node that an absorption brings, has a ticket for its key and address that was good when the section's key was born. On an open network none is needed.
A founder shows none while the first revision is in force, for one ticket `lifetime` from `founded`, if its address starts as its founding address does. That time counts as its `expires`.
The census lists each with its ticket's `expires`. Each newcomer with a ticket displaces the first node in the census whose `expires` is not after that ticket's `issued`, for as long as over `min_seats` stay.

### Moving

A node that finds itself listed where it is not signs a move, and keeps its place (`internal/protocol/directory`).

| Message | Says |
|---|---|
| `Moved` | Some moves. If it names the sender's section, it is answered with the other moves that the receiver holds for that section and its neighbours. |

1. The mover sends its move to the nodes of its section and of the neighbours, the anchors and its seeds. It repeats that for each section until a quorum there has answered. Nobody passes it on.
2. If an answer shows that another node has moved too, the mover sends its move there. So nodes that move at once find each other through any one that has not.
3. A `Hello` has one digest of the moves in the sender's section, and one of those in its neighbours. A node that holds others starts an exchange, which reaches whoever was away or has an old disk.
4. A move's number is the time in milliseconds, or one more than the last. A node that is shown a winning move of its own that is untrue signs a higher one.
5. The mover's `Ready` names its new contact, so the next handover lists it there, and everyone drops the move. A move does not bring a handover forward.

Distant sections and clients get the members' moves with the census, which they ask for again when an endpoint fails. While nobody moves, all this costs two bytes in a `Hello`, and one in a `Tell` and a `Ready`.

### Rescues

    Terms = Key, absent Seats, issued time, next Statement?
    Entry = Terms, Checkpoint

An order has one Entry for each stopped section. Its checkpoint is for the Ref with the empty prefix, generation 0 and the ID `digest("rescue", Terms)`. It covers its key, and any that `next` makes. The operators draft it from members' reports, which are signed as `digest("survey", nonce, report)`.

1. A node that takes an Entry trusts its key, unless it holds a live one there. A member keeps it, and passes it to a fellow every 2 s as `Ordered`.
2. Unless `next` is a refounding, the member stops waiting for the absent. If the key was live at `issued`, that holds only for a member that has run since then.
3. Once a covered key has expired, a member sends the anchors a `Petition` with the refounding, or with the link that it has decided on. It does so at a random moment within `silence`, and that window doubles with each try.
4. An anchor signs the checkpoint if it knows no other successor, `next` names no other, and it has signed for no other under an order that still counts. A successor that `next` does not name must be that of an interim key, or of one that had expired at `issued`.
5. The member sends the link and the checkpoint to the section, its neighbours and the anchors, as `Linked`.

A refounding is *early* if `issued` is before the key's expiry plus twice `skew`, or a quarter of `lifetime` if that is less. A member petitions for it only after that time, and only if it knows of no successor. An anchor signs once a quorum of the survivors have.

A refounding makes an interim key, which has expired already. Its members keep their state, go on judging evidence under the key before it, and close it by an ordinary handover. Steps 3 to 5 then run again.

### Planned restarts

A member that is to stop sends `Stopping` each second, and the others answer whether they are staying, recovering from a restart, queued or going. One that has said nothing for 2 s is silent, unless it said within 5 s that it was going.
The member goes at once if at most four of 25 are silent, or over a third are. Otherwise it waits twice `silence` for their eviction. Then it goes once the silent, the restarting, the queued in lower seats and itself are at most a third.

### Copying state

A section's state is a Merkle tree, and there is one way to copy it: for handovers, merges, restarts and repair in the background.

| Message | Says |
|---|---|
| `Compare`, `Contents` | A request for a peer's present tree, with how long the asker has waited, and whether it has restarted; its root, and [what the peer's word is worth](#old-and-empty-disks). |
| `Fetch`, `Fetched` | A request for nodes of a tree, messages, evidence and keys, and as much of that as fits. |

A tree that a link names is checked by its hashes alone, and comes from whichever of eight sources first sends its top node. In any other, whatever is new since the key's root needs evidence, so a liar can at worst fail to be copied.
A node without a seat that copies several members finishes one copy first, unless that source is silent for 3 s or takes 30 s.

While a node is loaded, work that no mail waits for gives way:

| Work | Waits |
|---|---|
| A reserve's copy of a root, until it is sent a snapshot; a copy of a sibling that has not yielded; a copy of a `Bequest` | 2*T* for each MiB, up to a minute in all |
| A page of history | 2*T* at a reserve, and as always *T*/2 at a member. A late one is asked for again after 4*T*. |
| A sweep of old versions, unless they outweigh the state or the disk is full | 25 minutes more |
| A handover for joins, or for one eviction | Up to twice `silence`, by the key, if `batch` is less |

## 8. Timers

*B* is what a batch waits for the lag: nothing while calm, and at most 2.3 s. *T* is 1 s + 2*B*, plus six times the lag beyond 120 ms, both taken at the [peak](#5-flow-control). So it is 1 s while calm, 3.2 s where busy begins, and 5.6 s at 120 ms.
*S* is *T* − 1 s while a node is loaded, and otherwise nothing. Names in `code` are the network's parameters, with their defaults. Retries also wait for [their budgets](#budgets). Clients' timers are in api.md.

| Part | What waits | For | Then |
|---|---|---|---|
| Delivery | A member, for its leader to have a send accepted | *T* | It tells the client to wait. It forwards the send again if its leader has changed, and otherwise serves it itself, unless [it defers](#5-flow-control) or a handover is under way. While CPU is scarce it first gives the leader up to 2 s. |
| | A member that defers to its leader | 16 s | It serves one send itself. |
| | A send, for the one before it | *T*/2 | It is refused as a gap. Halfway, the destination is asked for the receipt of what it follows. |
| | A coordinator, for the receipt | *T*, and up to 2 s more while CPU is scarce; then *T*, repeated; at first up to 4*T* from a hot section | An offer. |
| | A member, for the receipt of a send that it forwarded | 2*T* + 4*B*, and up to 4 s more while CPU is scarce | One offer. |
| | A member, for its turn | *T*/2 for each seat | It offers what has waited 3 s + 2*T* + 4*B*. |
| | A member that is offered a parcel, for its leader | 1.5*T* + 4*B* | It greets the source itself. |
| | An errand, on a census that may be stale | 4*T*, or 1 minute if it was greeted; at most once in 15 s, or in a turn | It asks for the census again. |
| | A cached parcel or receipt | 20 s | It is forgotten. |
| | A destination's word that it is busy | 10 s | It is forgotten. |
| | A leader, to choose its crew again; a relay, to hear of that; for a helper's `Confirm` | 1 s; 15 s; 4*T* | The relay goes back to the leader. |
| | A send, for the answer to an inquiry | *T* | It is refused as `OVERLOADED`. |
| | That answer | 2 s | The next send inquires again. |
| Rounds | A request, for others to share its round | What the target leaves, and *B* | It is proposed. |
| | A coordinator, for the fastest quorum | A quarter more than that usually takes, and in a small round at most *T* − 0.75 s beyond the best | It asks the rest. |
| | A coordinator with a quorum, for the joint signature | 15 ms, and more in a large or slow round, or if CPU is scarce | It uses a list, or tries once more. |
| | A coordinator, for a quorum | *T*, repeated | It asks again. After five repeats it gives up a round that was objected to, or is for a reader. |
| | A slow member, to be asked again | 30 s, or 1 minute if it spoilt a vote | |
| | A nonce, for its share | 10 minutes | It is wiped. |
| Leaders | A node, for a `Confirm` | *T* at first. Later *T* − 0.75 s and twice what the last took, if that is less. | The peer is mute, and what it was given meanwhile makes a detour. |
| | A mute peer, or a round trip, to be tried again | 15 s | |
| | A leader that has failed a member | 1 minute, doubling up to 8 | It may lead again. |
| Relays | A relay, for the answer to a packet | 20 s | It forgets the way back. |
| | A relay, for its section to vouch for a new key | 1 s | It passes the packet on without. |
| Keys | An `Ask`, for its `Tell` | 1.5*T* | It is asked again, of more nodes. |
| | A message, for a key or a handover | 15*T* | It is dropped. |
| | A member, for the one before it to gather a vouch | 1.5 s at first, and then 0.5 s; while loaded, 1.5*T* and *T*/2 | It gathers it. |
| Membership | A key | `renewal`, 1 hour | A handover. |
| | A dead node, before it is a reason for a handover | By the key, up to 4 × `silence` × (*spare* − 1 − *lost*). *Spare* members may be silent [in a restart](#planned-restarts), and *lost*, at least 1, cannot sign. Of 25 seats that is 4 minutes for one, 2 for two, and nothing for three. | It is one. Any earlier handover evicts it too. |
| | A join or one eviction, for others to share its handover | From half of `batch` to all of it, 10 minutes. Two mere renewals in a row do not start that again. | A handover. |
| | A node, between probes | `silence`/6, 5 s | It probes the next fellow. |
| | A member, for an answer to its probes | `silence`, 30 s, and *S*, or 13*S* if the connection holds | It reports the node as silent. |
| | A handover's leader, for `Ready`s and `Report`s | 0.4 s + *S*, doubling up to 4*T* | It asks again. It goes on 0.4 s after it has a quorum. |
| | A leaver, for its release; a former member, for its heirs | *T*, doubling up to 10 s | It repeats its `Leave` or `Bequest`. |
| | A member, for the `Level` of one that has sent none; that has stopped sending them | *T*/2; 4*T* | It goes on without. |
| | A member that holds a quorum's heavy reports, for lighter ones | *T*/2 | It stops copying them. |
| | A member, for a proposal | 2 s, and 3 s more until the key is sealed or the sibling has yielded. After many rounds the 2 s grow to 5. | It prevotes for nothing. |
| | A member, for prevotes; for precommits | An eighth; a quarter of those 2 s | The next step; the next round. |
| | A member, for an answer to its `Ballot` | 0.5 s, doubling up to 4 | It repeats it. |
| | A member, for the link | 1 s + *S*/2, and then every 2 s + *S* | It sends its `LinkVote` to all. |
| | A handover that changed nothing | 2 s, doubling up to 2 minutes | The next is tried. |
| Moves | A mover, for answers, or before it signs another | `silence`/6, 5 s | It announces its move. |
| Repair | A copy, for its source | *T*, and up to 7 s more | It asks again, or asks another. |
| | A member, between comparisons in the background | 1 minute; up to 4 while from 65 to 3,071 boxes have changed since its last tree; 5 s if it finds itself behind | It compares with a fellow. |
| Transport | An unhurried message, for a frame | 3 s | It goes alone. |
| | A dial; a handshake; an acknowledgement by TCP | 4 s; 15 s; 10 s | The peer is reported lost. |
| | A dial that has failed | 50 ms, doubling up to 1 s | It is repeated if there is more to send. |
