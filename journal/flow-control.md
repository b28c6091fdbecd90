# Flow control: one signal, one window, one retry

**Decision.** The leader admits calls in turns through one window, which the lag narrows. Mail without a receipt after a timeout leaves the window, and counts against a circuit breaker
for its prefix. A call that must wait is kept, and its client is told so. This holds today. It replaced all that [overload.md](overload.md) and [lag.md](lag.md) describe.

## The problem

At four times its capacity the first version delivered about a tenth of it, and stayed there when the load had gone. Five loops sustained that.

| Loop | What ends it now |
|---|---|
| A client that was kept waiting went to another member, which became another coordinator. | Members [forward to one leader](leaders.md), and a client that is told to wait holds back its other messages. |
| Each retry was new work from end to end. | A second copy joins the first, or gets the stored vote or receipt. A retry is one small frame. |
| Scattered rounds and late signers turned joint signatures into lists, which cost seven times as much to check. | Rounds stay at the leader, and wait longer for their signers as the lag grows. |
| Admission forgot old mail, so the worse the backlog, the emptier the section looked. | Overdue mail counts against the breaker until its receipt comes. |
| Lookups of keys had fixed timeouts, and went wider at each. | Their timeouts grow with the lag, and wide packets are paid for by answers. |

`collapse.json` offers 360 messages a second for 20 s to 200 nodes on two cores. The first version had delivered 257 of 8,097 after 160 s. Now all arrive.
[docs/performance.md](../docs/performance.md) has goodput against the load offered.

## What a client believes

An honest member that is slow and a hostile one that says "wait" look the same. Each further call costs a full section a handshake, and each wait gives a liar that much time.

| Option | Result |
|---|---|
| Believe one member for 5, 10 and then 20 s, much as the model did | Three liars in a row cost 35 s on an idle network, which breaks P4. |
| Keep only the last three calls open, and call two more members each second | With a lag of seconds a client hung up before any answer came. One seed of 48 stayed collapsed, with half the CPU spent on calls. |
| **Keep more than a third of the members' calls open. On silence add two after 0.45, 1, 2 and 4 s. When told to wait add two after 4, 7, 7 and 7 s, and one each 20 s once over a third have said so.** | All 48 seeds drain, and an honest member is reached within 25 s. |
| A quorum's signed word that the section is busy | Not built. It would let a client believe the first answer, but it is a new signed format, and could be replayed for as long as clocks may differ. |

## What a member believes

A member whose machine is not busy does not believe a leader that says to wait. After a timeout it serves the call itself, through a window of its own and an eighth of the breaker's limit.
Busy members believe the leader, but take turns to serve one call in 5 s. So on calm machines a leader that lies costs a second, and an honest one's window holds when it matters.

Only certified mail counts against the breaker. Otherwise anyone could open it for any destination, with a stream that can never be certified.

## The turns at the entrance

Turns by IP address stop a crowd of identities, but the leader knows a forwarded call's address only on the member's word. Turns by member stop a member that makes up addresses,
but then a crowd that calls all 25 gets 25 shares. We worked through three ways to weigh the two together, and each starved the honest under one attack or the other.
So admissions alternate between the two orders, and either attack alone leaves half of them fair.

## The collapse that the simulator did not show

With all of the above, every overload in the simulator drained, and so did the burst of `collapse.json` on real processes. But a flat 500 messages a second, on two cores that carry about 300, still took real processes down
within a minute. Counters showed why. The simulator runs a host's turns in order of arrival, so all its nodes wait alike. Linux runs a process that mostly sleeps at once, and gives a busy one only its share.
So followers read a lag of a few milliseconds on full cores, took their leaders for liars, and ran rounds of their own. The coordinators of seven sections grew to 170.

Each row is one to three runs, and gives the messages delivered in a second once the overload was 40 s old. Machines differed by up to a third.

| Change | Goodput |
|---|---|
| Count single waits in the lag, and not only those in a row | 20 |
| And let only members that have been calm for 10 s overrule, or none at all | 10 to 25 |
| And tell clients `full` whatever the reason, which halved their calls | 30 to 60 |
| And time everything that concerns a leader by three times the recent peak | 60 to 85 |
| And let no busy member overrule | 185 |
| In place of that, let members that are not calm take turns | 140 to 290 |
| The same, but take turns only while the leader is seen to serve calls | 40 to 60 |
| The same, with single waits counted only in the peak | 60 to 150, and 35 at 3,000 offered |
| The same, with single waits counted everywhere (444d46f) | 85 to 305, but junk from a third raised an idle network's p99 from 0.6 to 1.1 s |
| The same, with single waits counted everywhere but in the length of batches (8588be5) | 95 to 280 |
| **The same, but members overrule freely until their peak is busy** (3fa6a5d) | 55 to 90 |

The floor of one call in 20 s for each member had looked harmless. Over 200 members it is ten rounds a second, and a scattered round's list of signatures is checked by every member of each destination.
We also guessed that the leaders' scores had failed to converge, and that a check of arrival times hid the lag. Switching each off changed nothing. Letting clients wait longer before a second call gained too little to keep.

The last row gives up half of what was won. An independent test showed that at 8588be5 one leader which falsely said "full" held new mail for over 30 s, in five runs of six, on machines that were merely loaded.
That lets one member all but stop a section in ordinary conditions, while the loss of goodput needs a lasting overload, and ends with it. So we took the loss.

**This is not finished.** Both faults have one cause: a follower guesses its leader's load from its own. It needs evidence that a leader cannot make up, such as the rate at which the section certifies mail.
There are also three readings of the lag now, where the design has one.
The cure was found on real processes, so only unit tests guard it. The simulator should schedule a host's nodes as Linux does, and should then show this collapse at 26a0d9c.

## What we got wrong

- **The lag fell by a sixteenth in each turn.** An idle member takes three turns a second, so it took 21 s to notice that an overload had ended. It now also falls with time.
- **Members checked each certificate that was published for their turns.** Under overload those are lists, and most are never used. They are now checked on use.
- **The turns began as soon when the section was busy as when it was calm.** They tripled the offers just when those cost most. A member now leaves work to another for four batches' waits longer.
- **One credit for all wide packets** could be used up by polls of a dead section. Sections that do not answer now share a credit of their own.
