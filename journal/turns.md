# A client that lasts, and one-offs

**Decision, [since replaced](polls.md).** Any message may carry a rank. A client asks for one whenever a message finds its stream idle, and readers treat each such flight as they treated a new stream.

## The problem

A gateway and `send` took turns as one identity, each after the other's receipt. Messages 1 to 6 were read as 1, 3, 5, 2, 4, 6: the gateway's stream had the lowest rank for good.

## Options

The first guess was that the one-off's rank could place it among the gateway's messages, at no cost. But ranks count streams, and counting messages fails in three ways.

- A live reader whose member leaves out 2, or merely lacks it, and serves 3, sees exactly what it would see if 2 did not exist. So 3 must carry the news, or somebody must ask a quorum.
- A drain could yield nothing until it was complete, since any stream might have to be cut by one that it has yet to meet.
- Members agree on a set of streams, but hardly on a count of messages while any client is busy. And sums of lagging members are not lower bounds of each other.

| Option | Verdict |
|---|---|
| Ranks count messages | Not built, for those reasons. It also needs a migration of every node's store. |
| A live reader asks a quorum before each letter | Not built. It needs all of the above, and a poll besides. |
| The gateway moves to a new stream when it finds another | Not built. The message is saved before the question, so a backup from between the two would send it in the old stream too. |
| **The message gets a rank where it is** | Chosen. A rank is no part of the position, so a copy can only differ in the rank, as it could before. |

A flight carries a rank only if the count of other streams has changed, so a client that is alone costs its reader no drain.
A member's word leaves out the asker's own stream, and caps its head at the number asked about. Otherwise words would differ while the last receipt spreads, and a poll beside a silent member would wait for its timeout.

## What it costs

A message that finds an old stream idle pays the poll that a new stream's first message pays. A busy stream pays nothing.

| | Before | After |
|---|---|---|
| Frames for a message, in `steady.json` with 200 simulated nodes | 102.3 | 115.3 |
| Calls for a message, likewise | 5.4 | 5.7 |
| A loop of send and wait, beside 25 processes on the same two cores of a busy machine, two runs | 20 and 20 ms | 26 and 42 ms |

Over real distances that loop pays a round trip to its member, and one from there to a quorum. `Config.Unordered` leaves the poll out, and a gateway's key log sets it.

The poll first made a failover slower: a question waited 1 s for a silent member, where a message waits 0.3 s. A flight's question now waits as a message does, and goes next to the same two members.

The first build also ended drains early, which the simulator's people found in two of its seeds. A drain took any flight that it met in its second pass for new mail, but flights can hide behind one that was dropped for its size, or that has the same rank.

## What is left: two clients that both go on

[OR1](bugs/OR1.md) has two cases. A busy stream asks nothing. And when two old streams alternate, no count of streams changes.

- The second needs a count of *flights*: members count, for each pair, the messages with a rank that have had a receipt. Nothing else changes, but the count must be stored and repaired.
- The first needs a check on every message, which only the outbox's voters can make without a round. A quorum that has stored the other client's message shares an honest member with any that signs this one.

The encoding already allows that. The client puts the rank that it assumes on any message, and a voter declines a message whose rank is below its own count. The client then asks as it does today, and signs the message again with a higher rank.
Readers would park only where a stream's rank changes. Two things need care. The guess stays signed, so a claim must cover the rank, or a liar serves the guess. And a member that has stored the guess must replace it, though the position is the same.
