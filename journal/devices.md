# Several devices on one identity

**Each device is told that it is, say, the second of three, and signs that in its acknowledgements. Mail is dropped only on the word of all three.** This holds.

## The problem

The first acknowledgement dropped a message for everyone. With one seed on two devices, both online, one got 50 of 50 messages and the other 45. We then made the loser say so, but only that sender's next message could tell it.

## Options

Only the last was built. The others were rejected by argument.

- **Devices register with the section, and nodes hold a plain acknowledgement back until all have given one.** An acknowledgement proves itself wherever it goes, so one hostile member that is given it can have the mail dropped.
  And a device would miss whatever was acknowledged before it first came online.
- **Devices tell each other by mail how far they have come,** and the last one acknowledges. Nodes would not change, but every client would need about 150 lines, and each acknowledgement would cost a message's two rounds.
- **A key and a mailbox for each device.** Every sender would have to know the list, and send each message several times.
- **A cursor for each device in the section's state.** That is a new thing to join, cover and prove in every handover.
- **The count is in the acknowledgement.** A single device's is only a note beside the inbox. The member that has one from each combines them, and to everything else that is an acknowledgement like any other.

The last changes nothing in the handover but the encoding of an acknowledgement, and a client adds two numbers. No node is trusted, and mail waits for a device that has never been online.
A note may be lost, as when members are replaced. The device is then served that mail again, and clients already answer that with another acknowledgement.

## The price

- The user gives the count, and must give it to every device. One that is left at the default drops mail for all, as before, but the others are now told ([K5](bugs/K5.md)).
- A lost device has mail kept until the others are told.
- A device downloads again, once, what the others have yet to read whenever it meets a member that lacks its note.

## What we nearly got wrong

- A reader tells members how far it has come, so that they skip that mail. A device that is always on would thus never have been served it again, and lost notes would never have been made good.
- A forwarder could have changed the device in a request, so that an honest member skipped mail and signed that there was no more. The device is now in the signed transcript.

Someone who wrote none of it read the code for a way to have one device acknowledge for another, by combining, replaying or renumbering acknowledgements, and found none.

`TestMailIsKeptUntilEveryDeviceHasAcknowledgedIt` has a hostile member, handovers and restarts. `several devices` in `TestLive` and the TypeScript client's live test run on real processes.
