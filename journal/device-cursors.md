# What each device has read, and when it may say so

**An inbox's record has a cursor for each device. A listed reader asks a quorum about its list before each batch of acknowledgements.**
[The design of the list](devices.md) had rejected both as too costly. All options below were weighed by argument.

## The problem

One device's acknowledgement was a note that members could lose, and that an edit of the list voided. Flushed mail then came back to a backup of that device ([WA6](bugs/WA6.md)), and its count of missed mail fell ([WA15](bugs/WA15.md)).
And a reader heard of a new device only from the one member that it called ([KN3](bugs/KN3.md)).

## Cursors

A cursor is a device's acknowledgement with the places of its list. The list's version is their hash, so the cursor proves which place has signed, with no change to what is signed. Of two cursors for a place the further wins.
A closing state must cover them, as it does a release. Only their numbers count, so joins need no bodies.

The notes stay, for combining the acknowledgements of one list. Members still serve a device the mail for which they lack its note. That prompts a new acknowledgement, while the cursor keeps the mail from the application.

| Option | Why it lost |
|---|---|
| Put the notes themselves in the record. | Versions have no order. When old ones fill the record, no rule of joining keeps the present one, and the mail is never dropped. |
| One entry for each place, for both jobs. | The same: at equal numbers, nothing says which list is newer. |
| Have an acknowledgement sign its device's key. | It changes every client and every stored acknowledgement, to save 56 bytes. |
| Drop the cursors of removed devices. | A join would depend on each member's list, so a state that one member proposes might not cover another's report. The record keeps the 16 furthest instead. |

A first draft only changed the members' answers. But a backup has an old list, under which they cannot find its place, and one lagging member would still serve it. So a word now says whether its member takes the device, and a reader counts only those that do.

## The check of the list

The reader notes what is acknowledged, asks a quorum whether its list is theirs, and then signs only that much. An addition that returned before the question has a receipt, so an honest member of that quorum refuses.
An addition that returns later came after the mail was done with.

| Option | Why it lost |
|---|---|
| `AddDevice` waits until another device has heard of it. | It never returns while that device is off, or lost. |
| A lease: readers check once in a while, and `AddDevice` waits as long. | Safety would rest on clocks, and a paused reader signs after its lease. |
| Members refuse an old list in repair. | Nothing orders a release against a rule in another stream. |

## First readers in a full section

A first reader must be able to empty a disk that has no room for its rule. The same question grants it the mailbox, and a member grants that to one version at a time.
Its first release then names that version in the section's state, and so outlasts the grant. If two readers split the members, both let their grants lapse, and claim again at random times ([HG64](bugs/HG64.md)).

To acknowledge nothing until the rule is recorded would keep full disks full. A reserve for rules can be used up by strangers, unless every unread inbox pays for one in advance, which about triples the room that a short message takes.
