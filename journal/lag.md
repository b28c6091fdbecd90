# Telling busy from broken

**Decision.** Every retry and timeout went by how late the median member's answers were, so that a busy network was not taken for a broken one.
**Replaced** by [flow control](flow-control.md). The lag is still the signal, but it is now how long work waits for a CPU, and sets the window, the batches and one timeout. Lingering, lanes and narrow retries are gone.

## The problem

Fifty nodes keep about one core busy at the target's load, yet on machines with two cores the network never kept up. We took it for a
cold start that was too dear. It was a collapse: once the cores filled, for whatever reason, delivery fell to nearly nothing and stayed there,
even after the load had stopped. [The throttle](overload.md) was meant to prevent that, but it waits for a round to take a second, and only a
node that is coordinating a round can notice.

We looked at it on 25 machines of one core, with 1,250 nodes, counting the frames that one machine received by their kind. Each row is one run, and
the machines differed from run to run by up to twice. One core does not carry the full rate, so these runs show what overload does.

| Build | At half the rate | 30 s into the full rate: delivered of 12.5 a second | What had grown |
|---|---|---|---|
| Before | did not get that far | 0 | 225 connections a node. Clients could not connect. |
| Only nodes in line explore; clients share what they know | 30% busy | 0.6 | Wide packets, 16 to 236 a second. Handshakes, 130 a second. |
| The gauge below, with narrow retries | 35 to 72% | 2 | Refused clients went from member to member: 65 calls a second for 12 messages. |
| Fewer refusals | 35% | 0.3 | Wide packets again. The gauge took anything over 5 s late for an outage, and read zero. |
| That mended; one wide retry in 20 s for each node | 47% | 0.6 | Wide packets again. One of width 11 is 200 frames, and a machine has 50 nodes. |

So every answer to silence had to know whether the network was broken or merely busy: retries, takeovers, measuring new relays, telling
everyone of a late receipt, evictions, the agreement's timeouts, and the client's inquiries.

## The signal

| Option | |
|---|---|
| A node's own slow rounds | What we had. Members that are about to take over have none. |
| How late its timers fire, or the machine's load | Not built. A node that sleeps is woken promptly even on a full machine, and the queues were in the tunnels. |
| The coordinator says that it is busy | Not built. One hostile member could then hold off every takeover. |
| Ping some members before acting | Not built: 14 frames each time, just when there are too many. |
| **The median member's lateness** | Votes are timed anyway, and heartbeats got a timestamp. Each is compared with that member's best, so clocks need not agree. Heartbeats have since become [probes](heartbeats.md), timed there and back. |

It costs no packet, every node has it, and a third of the members can neither raise it nor hide it (`internal/protocol/load`). On a machine
that was 40% busy it read 1 to 4 ms. Within seconds of the cores filling it read 40 to 150 ms, and later seconds.

## What goes by it

- **Batching.** Up to 3 ms of lag a request never waits. From there it lingers steeply longer, to 150 ms at 12 ms of lag and 250 at most, and from 50 ms a coordinator
  has one round at a time. So an idle network pays nothing, and a busy one gets cheaper. `--linger` sets a floor, for machines that hold many nodes.
- **Retries and takeovers** stay narrow and few. [overload.md](overload.md) has what was added for the entrance.
- **Handovers that can wait** do so for up to 20 s, a different time for each key. The agreement's timeouts and repeats grow too.
- **A second try at a joint signature**, below.

## Lists made it worse again

On two cores the stand-in was calm until a wave of joins, which took 73 handovers in 50 s. CPU for a message went from 31 to 85 ms and
did not come back down. The frames were about as many as before. A profile showed 30% of the nodes' CPU checking *lists* of signatures:
on busy machines some chosen signer is always late, so only 57% of the run's rounds ended joint, and a list cost each of 57 verifiers about seven times as much.
It is the trap that [quorum-first.md](quorum-first.md) had already described once.

From 10 ms of lag, a round that would end with a list now asks again, of those who have just voted. That costs a round trip and no sync, and the list is
still there if it fails. A member that straggles twice is put behind the others. Our first version did that after one straggle, and verifiers then spent 13% of their
time working out new joint keys.

## What review found

**Links that jitter read as congestion, for as long as they jitter.** Retries then never widened, and a narrow one seldom gets past a black hole. No simulated run
could show it, since bad weather counts as an outage and stops P4's clock. Here 3 of every 10 members are black holes, a path has 7 sections, and nothing is busy.
Each cell covers eight messages sent together, twice in each of four seeds, with and without resends. A run was cut off at 100 s.

| Frames are late by up to | The last of a batch, before | After |
|---|---|---|
| 1 ms | 5 to 12 s | 4 to 13 s |
| 80 ms | 8 to 44 s | 12 to 21 s |
| 160 ms | 26 s to over 100 | 10 to 30 s |
| 300 ms | 24 s to over 100 | 20 to 33 s |

Now a parcel with no receipt for 8 s may go at the guarded width: one for each node in 10 s, or in 30 s beyond 200 ms of lag, and none beyond 1 s. If it is answered within 3 s,
the ones before were lost and not queued, and others like it may follow for 15 s. That it does not bring back the collapse on full machines of one core has not been shown.

- The first version counted an attempt even if the relay then kept it narrow, which costs a round of everyone and a smaller parcel for nothing. `make overload` failed with it,
  at 30.6 s and with 142 retries, against 12.9 s and 25 for the build before. The present one passed, at 29.0 s and with 13 retries, so they were not the whole cause.
- Keeping the probe for a fifth attempt starved the search for keys that a node makes for a client, which has only four.
- Our first measurement waited for receipts at senders that never ask twice, and so overstated the stall.

These were read, and not tried:

- **Only an outage of over 25 s was ignored**, until the gauge went by [round trips](heartbeats.md). What TCP delivers after a shorter one reads as up to 10 s of lag until the next heartbeat, and a clock that steps forward does for a minute or two.
  The simulator's partitions drop frames, so it never meets the first. In that time retries, takeovers and a handover's repeats are all slower.
- **A third can move the median** to about the 70th percentile of the honest members, though never past them.
- **A dead coordinator's backlog** is taken over at about three streams a second while the lag lasts (calculated), unless its senders resend.
- **The second try at a joint signature** cannot get two shares from one nonce. It spends fresh offers, a member removes a nonce before using it, and `Share` zeroes it.

## One fault, a hundred handovers

When 4 machines of 100 were lost, seven sections in ten had a dead member, and 30 s later all of them evicted it at once. The lag was calm until then, so
nothing put it off. The machines filled, and 90 s later still had not caught up. A section of 25 to 30 can spare a member or two, so each key now waits
its own time for those, from 30 s to 2 minutes. With more gone, or any other reason for a handover, it does not wait. [scale-runs.md](scale-runs.md) has the runs.

## A new coordinator hid the lag

It had no best times to compare with, so its first votes read as not late at all, and replaced what the heartbeats had said. It then acted as if all were calm, just when scattered work
had made it a coordinator. To skip the first vote is not enough, since that becomes the best, and the second reads as prompt. Now a first vote is taken to be as late as the section is, though
never as quicker than a probe. `TestANewCoordinatorsVotesDoNotHideTheLag` reads 0 for 1 s without that.

## A partition's surge

On real machines a partition filled the cores with retries and takeovers. The simulator shows it too: `sim measure --nodes 1250 --linger 150ms --kinds --cut 20s`, one run each.
These are the frames of the worst 5 s, against the same build's quiet rate of 21,003 or 15,691 a second. The later build has other changes too, to rounds, handovers and relays' patience.

| | Before | After | Aim |
|---|---|---|---|
| A sixteenth cut off for 20 s | 4.7 times | 1.35 | 1.25 |
| The 5 s after it heals | 5.8 | 1.67 | 1.25 |
| An eighth for 30 s | 5.3 | 1.49 | 1.25 |
| The 5 s after it heals | 7.9 | 2.5 | 1.25 |
| 4% go dark (`--lost 0.04`): the evictions' handovers | 1.68 | 1.44 | 1.25 |
| Handshakes a second when the sixteenth heals | 3,865 | 768 | |

**The aim is missed.** Every message still had its receipt within 4 s of the heal. The loss itself causes no surge, before or after: it is the handovers that do.

Senders go from member to member, and members take over in turn. Each ran a round, met its neighbours, and tried every width, to learn what the first knew already.

- **A coordinator says that an errand is stuck, and hands round its certificate** (`delivery/stuck.go`). Resends and takeovers then need no round.
- **A lane closes on a region**: the largest from which no receipt has come since the errand stuck. A lane for each section would be no use in a large network, where a node has one errand for each.
  The members take turns to send one wide scout, 1.5 s apart, in an order that the key shuffles. A report puts off no work for good, since it is what starts the turns.
- **Relays go round a section** of which three members in a row have failed (`relay/outage.go`). With only the first two changes the peak was still 2.3 times, and 5 at the heal,
  and most retries were for healthy sections whose path led through the dark ones.
- **A node that is not in line meets its neighbours only after eight packets**, and wide packets draw the same nodes for a minute. The second took a quarter off the handshakes among 640 nodes.

What is left is mostly rounds. A sender that has gone from member to member no longer shares them with others, and the backlog needs its own at the heal. A client that did not
bench the members it had passed, if there were several, failed the test in which members keep receipts to themselves, and was dropped.

**It cost some slack.** Sixteen streams crossed up to 8 sections of 13, with 4 of each hostile, in 40 seeds. These are seconds until the last receipt: median, ninth decile and worst.

| | Before | After |
|---|---|---|
| Black holes, from cold | 12.4, 12.7, 12.9 | 13.3, 16.3, 22.4 |
| Black holes, after a partition of 30 s | 4.9, 5.9, 8.0 | 6.0, 7.8, 11.5 |
| Silent, from cold | 13.7, 21.3, 29.0 | 14.6, 21.9, 31.0 |
| Silent, after the partition | 8.1, 15.3, 19.1 | 7.8, 15.3, 19.0 |

Over 55 seeds, one run with silent members missed the deadline after the change, and none before. Its application picks members at random, and took 29.6 s to find one that was not silent,
so the message had only just been accepted. Drawing each wide packet's nodes afresh did not give the slack back.

We also took wide questions about keys for part of the surge, until we saw that the simulated applications asked any node of the network about their own section, which the client never does.
In a measurement they now ask their own members. Both columns of the first table were measured so, but for the loss.

## Wrong guesses

- That the cold start was the trouble. With no clients, 1,250 nodes on 25 cores were idle 30 s after they started.
- That a single wide retry now and then would be harmless. It is the sum over a machine's nodes that counts.
- That frames would show where the CPU went. They showed the first three loops and hid the fourth.
- That the slow rise in CPU through every long run, from 28 ms a message to 49 in two minutes, was the store filling. It was lists again. A nonce is named by one byte, and
  an offer that was never spent was still there when its name came round, 256 offers later. The member then made a wrong share, and was barred for it. No nonce was
  used twice, and no short benchmark lasted long enough to show it.

## Left

- Congestion is still read three ways. A slow round also means that there is no quorum, which the median is built not to show, and relays need the worst of their own next hops,
  which are in other sections. To make them one would change what happens on full machines, and the simulator cannot show that.
