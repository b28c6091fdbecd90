# Every message has its own guess

**Decision.** A message that follows another without a receipt leaves at once too, with [a guess](guesses.md) of its own. If the first guess is refused, the client asks one question, and signs each of its guesses again. [protocol.md](../docs/protocol.md#guesses-and-lifts) and [api.md](../docs/api.md#order) have the rules.

## The problem

Only an idle stream guessed. The 2 to 4% of messages that followed another still polled, which took two more round trips and set p99. Under a hot load, polls were over half of all frames.

## Options

| Option | Verdict |
|---|---|
| A follower inherits its predecessor's rank | Another client with a faster clock can have a receipt between the two. The model finds that in 5 moves. To allow it would give up the order after a receipt. |
| Voters refuse other streams while one is busy | A liar keeps the receipt back, so the client is busy and its section is not. And a client that dies would block the rest. |
| A follower waits for its predecessor's receipt | Slower than the poll. |
| A lift covers all guesses below its rank | A slow clock's later guesses are below it too. |
| A lift counts the guesses that it covers, in its rank's low bits | The earlier sketch. It limits a stream to 250 guesses, and a count names no hash: a clone's lift would cover the rivals of its own followers. That is [GU7](bugs/GU7.md) again. |
| The lift is signed for the last covered message | It names the hashes, but no box can take it before it holds them all. |
| Each follower is signed with the lift's own rank | A liar shows only the second such signature of a copy's. That displaces the lift on which the first message counts. |
| **Each guess is signed again, as confirmed or as raised** | Chosen. A signature names its message, so there is no count and no limit. Claims keep their one lift. |

A confirmed guess is just a rank that a quorum has checked, as before guesses. It replaces the lift that raised nothing, which closes GU7. A member's false refusal then no longer ends a stream's guesses.

## What each part is for

| Part | Without it |
|---|---|
| A second mark for followers | An idle stream's guess shows that all before it have receipts, so voters skip those. Mail that is handed back needs that. |
| Guesses never fall | Voters would have to read every body. As it is, they compare one number, and read bodies only beside a higher rank. |
| A raised guess passes only with its lift | A liar has the first guess delivered as it stood, hides the lift, and serves the follower's guess. |
| A reader lifts all later letters too | The lifted letter may have been read as it stood. |
| The lift is saved last | A crash would leave a guess behind a lift. |
| A coordinator helps a voter that refuses, as it does one that is behind | The voter holds the first signature, and never sees the second. |
| A coordinator stops before a refuted guess, and a client sends the first alone | A later guess keeps earlier mail from its receipt. |
| The claim that all is read names the outbox's head | Each abandoned follower would need a turn of its own. |
| A stalled stream polls | Mail that is saved during an outage could not move after a rollback ([WA79](bugs/WA79.md)). |

## What it removes

It removes the poll for followers, the lift that raised nothing, and the rule by which an unseen guess stood for the mail behind it ([GU5](bugs/GU5.md)). It adds two marks and one number in an outbox's entry, and no message or timer.

The poll stays for held messages, for a stream that has a lift or has stalled, and for a first message after an earlier stream.

Held messages could guess, but should not. A gateway's copies repeat each other's letters while both run. Each repeat is a lift, behind which the original's guesses would wait. And a repeat behind a lift can take an odd rank, which voters do not check, only because a liar has no guess to serve in its place ([GU8](bugs/GU8.md)). A gateway's poll overlaps its key log, so it costs only CPU.

## What it gains

`lanternet-lab sim` ran `steady.json` for 100 s, with 400 nodes and its churn:

| | p50 (ms) | p99 (ms) | p99 of the worst 10 s | Frames for a message |
|---|---|---|---|---|
| Before | 450 | 726 | 968 | 50.1 |
| After | 446 | 497 | 968 | 47.9 |

Ten seconds without a handover have a p99 of 492 ms, so handovers set what is left. Proposals and votes are 36 of the frames.

`speed-hot.json` then had a p99 of 697 ms in the simulator, with a core for each node, and polls were not among its seven commonest frames. The old build was not run there.

## What it costs

- A stream has one lift. So if a live copy has lifted, a later guess of the original's that is refused can get none. It waits until its recipient has read the sender's other mail. A woken snapshot can meet that too.
- Followers that are shown in the first second of an outage are in doubt if a rollback ends it. They could move before.
- Followers that are handed back after a rollback of both sections wait for the reader, as a stream's last guess did.
- A lift signs and saves all the stream's guesses again.

## Seeds

With each person's second device a minute ahead and its third 200 ms (`device.lead`, set for the run), `--turmoil` passed 810001 to 810120, and 69 of 830001 to 830070. Seed 830053 missed P4 at a435dbaa: certified mail waited about 22 s for a split to be decided, and no rank was refused. Why that took so long was not traced. `--users` passed 820001 to 820040.

## Mistakes

- The first model let a client announce without limit, and ran to 216 million states before a rank overflowed.
- A guess behind a lift was first refused at the door, so no outbox held it, and nothing ever cleared it. Seed 810009 of `--turmoil` found that, once the devices' clocks were made to differ.
- No test of the simulator had clients with different clocks. `clocks_test.go` now has, with members that serve the lowest rank that they have seen.
