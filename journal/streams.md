# Streams that end

**Decision.** Every stream has a closing time, and a section forgets a stream once nothing can bring it back. A destination keeps no marks: it
forgets on the word of the source's key, and refuses old certificates for old streams. Members forget while they serve, and not in a handover. The rules are in
[peer-protocol.md](../docs/peer-protocol.md#streams-that-end), and a client's part in [api.md](../docs/api.md#closing).

## The problem

A head stayed in both sections for good, since it is what tells a repeat from a new message. At the target's rate a section sees 15,000 new streams
an hour in each direction, so a node's disk grew by 5 to 58 GB a year (calculated), and every newcomer had to copy it all.

Dates alone cannot solve that. After a long partition an inbox that has forgotten by date is offered a message, and cannot tell whether it was recorded and its receipt lost, or never recorded. Only the source knows.

## The options

A model, searched in full, had compared four before anything was built. The fifth came from trying to build the fourth.

| | How the destination learns that it may forget | Result |
|---|---|---|
| 1 | By date | Duplicates or drops mail after a partition. |
| 2 | A closing certificate for each stream | Duplicates in three ways, and costs a further round for half of all messages. |
| 3 | A Merkle proof of absence for each stream | Safe, but leaves 3.5 million heads in a section. |
| 4 | Each link names, by a hash, the prefixes that it still owes. The inbox keeps a low-water mark for each source in its root, and answers "ended" below it. | Safe in 446,000 states; 78,000 to 107,000 heads (calculated). |
| 5 | The same list, in the key itself. The source stops certifying, and the destination takes no old stream under an old key. | Chosen. |

The fourth needs a third kind of record, 6,000 of them in each section, with rules of their own for splits and merges; a way to fetch the lists; and a new certificate. Its marks are there
because the model's certificates never expire. Real ones name a key, which has a birth. So the fifth replaces all marks by one comparison with the birth of the section's own key, which never falls,
not even in a merge. The lists are nearly always empty, and cost one byte in a link that is written whole and none in a short one.

It also fails differently. With marks, a captured source or a false key in a table makes the destination *refuse* mail that it never had, which loses it. Without, the worst is that mail
is recorded twice, and a reader with its cursors skips that. The price is that a captured source can do so to its own senders, which marks prevented.

The other choices:

- **Forgetting while serving.** The plan was to delete from the closing state. That puts a walk of the whole root, 3 µs a record or 0.4 s, and 7,000 deletions into the pause. But what is void
  under a key follows from that key's *own* root. So members delete it at leisure, and the handover only has to not miss it. That keeps each head for one more term.
- **The sender's mark is an acknowledgement** of a stream to itself. It needed no new call, record or signature. Without a mark, absence would be ambiguous: a client restored from a backup would sign
  again what had been delivered and forgotten. Members do not pass marks on by message, since a hostile one could then fill the others' reports with them.
- **Where a stream ended is the word of more than a third**, and not a certificate. Clients already counted refusals so. It takes a call to each member, and only when messages are pending at a closing time. At first they were asked one after another, and in seed 14 of the campaign those who stall stretched that past P4's 30 s.
- **A stream says how many messages came before it**, and not where the last one ended. One number gives applications a count that runs on, lets a reader order streams, and lets a ciphertext
  keep its meaning when it is signed again, which matters because a sender cannot decrypt its own.
- **A reader without cursors drains a quorum** before it takes a later stream. Keeping the last acknowledgement of each series would spare that, but is a head for good again.

## Measured

In the simulator an hour lasts 20 s unless it says otherwise, since every time in the rules is a multiple of a key's. Sections have 5 to 7 members.

| Test | Result |
|---|---|
| Steady traffic for 90 days: 109,160 messages, 4,535 handovers (`-run StayFlat -ending-days 90`) | No trend in the daily peaks: 78 to 108 boxes, 548 to 794 KiB on disk apart from the chain, 91 to 133 KiB in memory. |
| The same with hours of real length (`-real-hours`), stopped after 67 days for lack of time | No trend: 69 to 95 boxes, 91 to 136 KiB on disk, 62 to 81 KiB in memory. |
| The rules alone, on real trees, for 8 days at 15,000 streams an hour each way, with 1% of senders vanishing (`go test ./internal/ending -run Heads -long`) | At most 132,984 heads, and 132,129 with churn. |
| Replays under every key, from a member of the source, after partitions of 0 and 4 hours; a member of the destination that never forgets | Nothing is recorded again. |
| A member that alone holds a message at the closing time; disks from before a stream was forgotten | The message is signed again and read once. Nothing comes back. |
| A merge of the source, and of the destination, while mail is owed | All is delivered once, and forgotten afterwards. |
| A partition of three weeks, with a receipt lost at the cut | Likewise. Two messages that were written after the closing time are signed again. |
| One dead section of four, for a day | Its prefix is the only debt, and no node holds over 16 boxes. |
| A sender that is away for six days, with 10 messages in doubt | It learns that 6 were delivered, and signs 4 again. After eight days it is told that nobody knows, and signs nothing. |
| A sender that is never idle, across a closing time | Every message has a receipt. The longest wait to be accepted is 0.24 s, with three members to ask. |
| 14 real processes, keys that live for a minute, and the Go client | A sender that restarts for each message, a killed node, an absence, and a reader without state: 10 messages in order. The nodes then hold at most 2 boxes. |

A message's path has no further round trip, signature or sync. A stream's name is 7 bytes longer, and so is a key. `make mutants ONLY=streams:` plants 23 bugs.

## What failed, and wrong guesses

- **Streams of an hour gave 162,000 to 169,000 heads**, against a limit of 150,000. The model's estimate had left out the term for which a head waits in the root, and the time in which receipts are still signed. They now last half an hour.
- **The first walk looked up the table for each record**, which was nine tenths of its work. It now reads the table once.
- **Memory was not flat**, though streams had nothing to do with it. Two caches of the verifier's grew by 6 KiB a day, up to their limits of 200 KB each. They are now emptied whenever the archive is pruned.
- **We expected the check of old certificates to be what stops a replay.** A planted bug survived every attack in the simulator, because the table admits no key that is older than its own entry. It matters only after a merge,
  when the absorbing side's table may be older than the one by which its sibling forgot. That case is tested at one node, and not in a whole network.
- **Two more planted bugs survived at first.** A hostile member's tree was copied too seldom to meet the moment of forgetting, and a stream was already settled when the test tried to add to it.

## Attacked by someone who wrote none of it

- **Where a stream ended was a member's bare word in a direct call.** Only a forwarded call was signed. So anyone on a client's path, answering for all the members, could have a message taken for delivered that no node had seen, or have an accepted one signed again.
  Members now sign it in every call, which costs nothing on a message's ordinary path (`TestNobodyOnThePathCanSayThatAStreamHasEnded`). To believe it only after the closing time would not do, since the attacker can hold the calls until then.
- **A discard could be made to sign the identity's mark.** [The entry on floods](floods.md#attacked-by-someone-who-wrote-none-of-it) has that.
- **Nothing was found in the rules of forgetting**, which were read against replays under each key, debts across splits and merges, marks that go void or come from a fast clock, reports that omit or revive a record, and late answers about an earlier stream. That was argument, with no new runs.
- **Two clients that send as one identity mark each other's streams.** A device that has been away for over an hour is then told `FORGOTTEN`, and gives up what it had pending.
  If devices that share an identity sent no marks, their streams would stay for a week, and each 1% of such streams costs 25,000 heads. So that stays.

## What is left

- A client sends no mark as it exits, since that would have to cover streams that are still open. A program that never runs again leaves its last hour's streams for a week.
- A reader keeps a cursor for every stream for good. One for each series would lose mail from two copies of one sender's directory.
- A sender that is away from before its receipt until about an hour after the closing time gets only its own section's word.

## A letter out of order

Two seeds later showed a reader handing out message 3 of a series after message 4. It had started with no cursors, and a complete drain had shown that 3 was acknowledged. Then a member that had yet to hear of that
acknowledgement served 3. Within one stream the cursor refuses such a letter, but this one was of an earlier stream, which had none. Both clients now refuse any letter at or below the highest serial number that they have handed out.
