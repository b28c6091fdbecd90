# Several devices on one identity

**Each reader has a random key in its state. The list of keys is rules in the mailbox, and an acknowledgement signs its place in one version of that list.**
The first reader lists itself, and any other stops until it is added. This replaced numbered devices, whose history is [below](#before-numbered-devices).

## The problem

A device was a number that its user typed, and the default was "the only one". On real processes a second device got none of three letters, and its drain exited with 0, in five ways: neither had a flag; one forgot its flag once;
both were `1/2`; it was a third of which the others were not told; and [AK3](bugs/AK3.md). The patches for renumbering had brought [AK4](bugs/AK4.md), and the guess at missed mail [CF7](bugs/CF7.md).

## The design

- **The list is a set of rules,** one stream each, as blocks are. So it is signed, receipted and handed over with no new state. Adding sends a rule, and removing discards one, so edits commute.
- **Its version is a hash of its places.** No place passes from one reader to another, so an acknowledgement stays true for ever, and none is void.
- **A complete acknowledgement still proves itself.** Joins, covers and handovers are unchanged.
- **A client asks a quorum for the list once,** before its first acknowledgement. After that, members refuse a `Read` or an acknowledgement under another list, and only then does it ask again. A steady reader pays 32 bytes in each acknowledgement, and no round.
- **Numbers only reserve places.** A list of numbers that was never edited has the version zero, and so the same bytes as before. What numbered devices had acknowledged still counts. A migration drops the notes that were void.

| Case | What happens |
|---|---|
| Two first readers race | Each writes its rule, and then lists again. At least one sees the other, and withdraws before it has read. If both do, the later finds the list empty, and tries again. |
| The device that reserved numbers is removed | The rule that closes its number reserves the others again. At first they went with it, and on real processes its replacement dropped three letters that waited for device 2. |
| A listed reader is given a higher count | It stops until the others are added. At first it ignored the flag, and dropped their mail with exit code 0. |
| The only device is removed while it runs | It stops. At first it [read on](bugs/AK5.md), since members took any reader under an empty list. |
| Two edits at once | Both hold. Two additions may make nine, and then readers stop until one is removed. |
| A member hides or invents a device | A listing needs more than a third for, and a quorum against. |
| A restored backup | It saves no list that it would sign under, so it cannot drop a newer device's mail. |
| A copied directory | It is the same device. Members count what a device has acknowledged, so each copy is told what the other took, and `recv --drain` fails once. |
| A gateway that only sends | It is not listed, or mail would be kept for it for ever. |
| No room for the rule | After 10 s a first reader goes on as if it were listed, and keeps offering the rule. |
| No quorum | A reader that was listed reads at once, and a new one after 3 s. It holds its acknowledgements, and a drain ends as incomplete. |

## What is left

A reader that was running when a device was added signed under the old list until a member told it. If its member lagged or lied, that acknowledgement was complete, and repair spread the release.
The list said only when the danger was over: a device is *joining* until one that was listed has fetched the list.
[A later design](device-cursors.md) has the reader ask a quorum before each drop, keeps first readers apart without room, and adds the cursors that are rejected below.

At first a reader acknowledged nothing until its rule had a receipt. But then no first reader could empty a full disk, and after an upgrade every reader is a first one.
A reserve for such rules would have to pass the entrance, the voters, the inbox and repair. So the reader goes on unlisted, which at first did not keep two first readers apart.

At first every reading waited 27 s for the list, and a drain then had only 3 s of its patience left. A forwarder that spoilt listings for half a minute thereby made it yield unchecked letters out of order, which
`TestLiarsChangeNothingThatAClientReports` caught. Only acknowledgements and a drain's success need the list, so now only those wait.

## Options that lost

All by argument.

- **A second reader adds itself.** One that has lost its state would leave a device behind for which mail is kept until the mailbox is full, and nobody would be told.
- **One stream whose messages are the versions.** Its outbox would order the edits, but two at once are a fork, which closes the stream.
- **A whole list in each rule, with a counter.** An editor that has not seen a concurrent version supersedes it. Tombstones cure that, and grow for ever.
- **Members refuse an old list in repair too.** A release under an old list may be from before the change, and nothing orders two streams. It would also reach into joins and covers.
- **No rule for an only device, whose acknowledgements would name it.** That saves a message, but two first readers would each take mail before they saw the other.
- **A cursor for each device in the section's state.** It would end the notes that can be lost, and is a new thing to join, cover and prove.
- **Devices sign with their keys.** Each has the identity's key, which can discard anything, so that would add bytes and no safety.
- **A token that each start replaces, or a key that is tied to the machine,** to stop a copy before it reads. The first costs a message at each start. Both stop a restored backup, and the second a container or a move.
- **One well-known key for all readers with no state.** They would restart with no step, and take each other's mail in silence. They say `Sole` instead.

## Before: numbered devices

Each device was told that it was, say, the second of three, and signed that in its acknowledgements. Mail was dropped only on the word of all three.

### The problem

The first acknowledgement dropped a message for everyone. With one seed on two devices, both online, one got 50 of 50 messages and the other 45. We then made the loser say so, but only that sender's next message could tell it.

### Options

Only the last was built. The others were rejected by argument.

- **Devices register with the section, and nodes hold a plain acknowledgement back until all have given one.** An acknowledgement proves itself wherever it goes, so one hostile member that is given it can have the mail dropped.
  And a device would miss whatever was acknowledged before it first came online.
- **Devices tell each other by mail how far they have come,** and the last one acknowledges. Nodes would not change, but every client would need about 150 lines, and each acknowledgement would cost a message's two rounds.
- **A key and a mailbox for each device.** Every sender would have to know the list, and send each message several times.
- **A cursor for each device in the section's state.** That is a new thing to join, cover and prove in every handover.
- **The count is in the acknowledgement.** A single device's is only a note beside the inbox. The member that has one from each combines them, and to everything else that is an acknowledgement like any other.

The last changes nothing in the handover but the encoding of an acknowledgement, and a client adds two numbers. No node is trusted, and mail waits for a device that has never been online.
A note may be lost, as when members are replaced. The device is then served that mail again, and clients already answer that with another acknowledgement.

### The price

- The user gives the count, and must give it to every device. One that is left at the default drops mail for all, as before, but the others are now told ([K5](bugs/K5.md)).
- A lost device has mail kept until the others are told.
- A device downloads again, once, what the others have yet to read whenever it meets a member that lacks its note.

### What we nearly got wrong

- A reader tells members how far it has come, so that they skip that mail. A device that is always on would thus never have been served it again, and lost notes would never have been made good.
- A forwarder could have changed the device in a request, so that an honest member skipped mail and signed that there was no more. The device is now in the signed transcript.

Someone who wrote none of it read the code for a way to have one device acknowledge for another, by combining, replaying or renumbering acknowledgements, and found none.

`TestMailIsKeptUntilEveryDeviceHasAcknowledgedIt` has a hostile member, handovers and restarts. `several devices` in `TestLive` and the TypeScript client's live test run on real processes.
