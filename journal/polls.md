# Order without a poll for each message

**Decision, to which [a check of each rank](rank-checks.md) has since been added.** A message's rank is its client's clock, kept above a floor that a quorum gives once for each client. The outbox's certificate says whether the sender has other streams. A follower asks once which streams are new. [api.md](../docs/api.md#order) has the rules.

## The problem

A quorum's poll preceded each message that found its stream idle, and each reader's first letter of a stream. That was over half of all frames. Two clients that both went on sending were [still read out of order](bugs/OR1.md).

## Options

`TestOrder`, in `model`, searches each, and prints the trace. There a has its receipt before another client sends b.

| Option | Verdict |
|---|---|
| The client guesses the count of streams. Voters decline a wrong guess, and the client then polls and signs again. | Fails in 13 moves. The guess stays signed, and a liar serves it to the reader. |
| That, and the certificate covers the rank | Stuck in 9. A liar keeps a's receipt from the members, and they copy b from it. After a handover each message keeps the other from being certified. |
| That, and a member signs for what it has copied | Fails in 11. The guess is certified. |
| The client takes the count once, as it opens | Fails in 12, for a client that opened before a was sent. A check by the voters is the first three rows again. |
| **The clock, above a floor that is asked for once** | Chosen. It holds in 257,984 states with clocks that agree, and for clients that follow each other in 235,584 with a slow one. |

The guesses fail for one reason. Once both messages have been copied, the source holds the same whichever came first, and only the destination knows which has a receipt.
To settle that takes a quorum of the destination saying what it lacks, a mark for the corrected rank in both boxes, and a way to drop a guess whose client has gone. That is a view change across two sections, and it was not built.
Otherwise something in the messages themselves must tell them apart, and without a round before them that can only be a clock.

## What each part is for

| Part | Without it |
|---|---|
| The floor, and an outbox's `Top` that bears its sender's signature | A restart with the clock set back is read too early. With no signature, one liar could raise the floor beyond reach at a handover. |
| `awaited` | A new client overtakes mail that is accepted and slow. |
| A claim's `others` | A reader must drain before every letter, since its member may have left an earlier one out. |
| The same sum in a word | Old mail has only witnesses, so a drain would hold back even a sender's only stream. |
| `untouched` | A reader asks about every new stream. A count of acknowledgements would not do, since a member that lags can have the same count of other ones. |
| `unread` | A source that has closed a stream certifies the next as alone, while the old one is unread. |
| `OUTRANKED` | A clock that is a minute slow breaks order with no liar at all. |

## What it gains and costs

`steady.json` in the simulator, with 200 nodes and no churn, from 10 s to 40 s:

| For a message | Before | After |
|---|---|---|
| Frames | 115.3 | 53.3 |
| Signature checks | 149 | 135 |
| Calls | 5.7 | 4.25 |

The two sides were not measured apart. In windows with no handover the p99 is 483 to 502 ms. The stand-in at six machines has 49 to 58 frames in its quiet stretch.

**Opening is not free.** At the full size of `steady.json` the start takes 325,594 frames, and 120,462 without the opening questions. That is 6.8 more for each of its 30,000 messages, and `TestTheWorkForAMessage` bounds it.
A client that only reads asks for its history too, since `Connect` cannot know.

**A cold `send` gains nothing,** because its message waits for the one question. These are medians of 21, by turns, in two runs, beside 25 processes on four cores of a busy machine:

| ms | Before | After |
|---|---|---|
| To a new recipient | 59, 54 | 64, 60 |
| To the one just written to | 124, 110 | 126, 117 |

Two sends of the first run after the change took over a second. That was not explained, and did not recur.

**Three things are weaker.**

- A new stream used to follow all mail that was accepted, even with no receipt yet. If its client was open before that, it now does so only because a member or its leader refuses it, which a liar need not. The simulator's people no longer demand it.
- Between clients that are open at once, the polls kept some cases in order whatever the clocks. Now all cases hold if the clocks agree, or if two members are honest. A slow clock together with a liar breaks them.
- An idle sender used to learn of a rollback before any node saw its next message. Now that message ends as "may have arrived". The rollback is reported as before, and later messages go on.
  At first each stream paid that, and in `restore-all-four` a gateway gave up 15 messages that it had held for its key log. Now one stream's rollback has all others ask first.

## Wrong guesses

- That every member holds an outbox's messages. A third hear only the receipt, so each of their records lacked its `Top` until repair copied it. It now goes with the receipt, for five batched checks.
- That a refused message is the first of its client's queue. One behind an accepted message was refused for ever. Seeds 897 and 6947 showed that as soon as drawn seeds had clients that rank.
- That a clock behind the floor should run on from there. Each client then kept a lead of its own for good, and two whose clocks agreed were read out of order.
- That a voter gives the same answer to a repeated round. A later stream made it object, and a section without a quorum opened more rounds.
- That the size of a payload follows the position. With a rank between them, a full message was refused as too large.

## What is left

A message can bear two ranks, if a copy of its client or a refusal has had it signed again. The steps of 1, 3 and 5 keep a later message above both.
They can still tie if an original ranks a message after its running copy has, while a third client sends. Liars in both sections could then swap the two.
