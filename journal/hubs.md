# One hub for a section

**Decision.** A section's clients all chose one central member, its hub, so that their messages shared rounds.
**Replaced** by [leaders](leaders.md), which members choose among themselves. Hubs and `--linger` are gone, and clients call their nearest member.

## The problem

Fifty nodes at the target's load needed a whole core, and the stand-in for the target failed on two. Two thirds of a message's frames, and all its syncs, belonged to rounds, and a round costs
the same however many messages share it. Each region's clients [gathered at one member](throughput.md), so a section's 15 requests a second were split three ways, and a linger of 150 ms caught few.

We had [calculated one coordinator for a section, and turned it down](quorum-first.md#one-coordinator-for-a-whole-section), because some machines would hold several. That compared the fullest machine with
the mean, and should have compared it with the fullest machine before, which held as much.

## The options

| | |
|---|---|
| Members hand their requests to a hub | Not built. The way there is paid at both ends, which makes p99 over 1 s, and each request costs two more frames (calculated). |
| Everyone goes to the first seat | Not built. It is in any region, so a message may cross the world four times. |
| Each client minimises its own wait | Not built. Which region has the quickest quorum differs from section to section, so two in five would keep a second coordinator (calculated). |
| **Clients minimise the worst case** | A member that has coordinated knows its round trip to nine in ten of its section, its *reach*, and says so when pinged. A client takes the least round trip plus three reaches. |

Only the client had to change. Relays keep to their own region and take the first near seat, so a parcel that starts at a hub goes from hub to hub. Where no region is
central nothing changes, and p99 is no worse. Any member can claim a short reach, so a client looks beyond its nearest member only if that one says that it lingers. Without `--linger` there are no hubs.

These are the stand-in's quiet stretch on 25 machines, one run each. The machines differed by more than the builds, and the later builds also have [fewer heartbeats](heartbeats.md) and [cheaper certificates](strangers-certificates.md). So go by the counts.

| Build | Cores | Requests in a round | Frames a message | p99 ms | CPU ms | |
|---|---|---|---|---|---|---|
| Before (24797bc) | 3 | | about 67 | 843 | 38 | passed |
| Hubs | 1 | 2.0 | 56 | 1,100 to 1,600 | 22 to 27 | collapsed at 130 s, with no fault |
| And patience | 1 | 3.2 | 34 | 1,963 | 29 | collapsed in the waves |
| The same, nearly (f8d99b0) | 2 | 3.6 | 31 | 843 | 17 | passed |

## Scatter

The first hubs did much less than we expected, and a log of who coordinated what showed why: sections had up to ten coordinators. On a machine that is 70% busy a process
often stalls for 60 ms, and everything was built to suspect a node by then. Relays passed it over, and never came back, since a node that is given nothing cannot show that it is well. Clients asked four members
about a late message, and left the hub for a minute. Each stray parcel is then a round of its own, which makes the machines busier.

- **Where nodes linger they wait longer** before they suspect another (`Env.Slack`), and so do their clients. A hub gets the first resend itself, and takes a longer backlog before it refuses.
- **Relays pardon** a hop after 10 s, and twice as long each time, and now and then measure the seats ahead of the one that they use (`relay/gather.go`).
- Review then found that the slack was paid at every hop and attempt, and that black holes broke P4 in 3 seeds of 15. Only the first of each gets it now, and 30 of 30 pass.

**The price** is paid only with `--linger`. Silent members cost about twice the time. One member sees all of its section's traffic, and a liar can win that place and delay each message by 3 s.

## Stale clients

With that done, 1% of messages on paths of 3 to 7 sections took 1.0 to 1.4 s. Their clients held an expired key of the destination, and fetched its 400 links only when the receipt had come.
An expired key cannot sign a receipt, so the fetch now starts with the message. On 300 machines those paths had a p99 of 794 to 851 ms.

## Wrong guesses

- **That a busy hub should shed its senders.** The first reach included the member's lag. But a hub's work falls as its rounds grow, and what it sheds comes back to its machine as other members' rounds.
- That relays and clients already agreed on the first near seat. A relay kept whichever node had served it first, so even on an idle machine two sections of four had two coordinators. Taking that
  preference away for all nodes made silent members cost 3.2 times a healthy wait, and failed their test, so it is gone only where nodes linger.
- That fewer frames would be enough for one core. With half the frames, checks and copies are most of the cost, and no one part is over a seventh.

## Left

**Full machines still collapse.** One core carries the quiet stretch at 71 to 77% busy. Once a wave fills it, waits pass the clients' patience, 100 coordinators become 500 within 10 s, and nothing is delivered from then on.
A lower rate would hardly help, since a hub's rounds are nearly as many at half the load. [50,000 nodes](scale-runs.md#how-50000-nodes-fell) went the same way when their evictions began.

We had expected the partition's heal to be what tipped that run, since it was the peak on 300 machines, and so did nothing more about evictions. And shortly before it we took links out of releases, for the sake of P5,
having tried that only on 2,270 nodes with no loss of machines. None of these has been tried:

- **Let the question and its answer ride** on the votes and proposals that a hub exchanges anyway. A new key would then cost a section no frames, and P5 would stay exact.
- **Spread evictions over minutes**, and by how many keys are changing elsewhere, which every hub can see. Sections with three dead members still hurry all at once.
- **Chase nothing under heavy lag.** In the collapse there were 29 million chases, for 2.5 million detours that could only add to the queues.
- **A simulator in which computing takes time.** Every collapse so far was found on real machines, at minutes and core-hours for each guess.
