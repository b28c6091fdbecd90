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

`collapse.json` offers 360 messages a second for 20 s to 200 nodes on two cores. The first version had delivered 257 of 8,097 after 160 s. Now all arrive, the slowest in 9.2 s.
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

A member whose own machine has time to spare does not believe a leader that says to wait. After a timeout it serves the call itself, through a window of its own and an eighth of the breaker's limit.
A busy member believes the leader, but for one call in 20 s. So a leader that lies costs a second, and an honest one's window holds when it matters.

Only certified mail counts against the breaker. Otherwise anyone could open it for any destination, with a stream that can never be certified.

## The turns at the entrance

Turns by IP address stop a crowd of identities, but the leader knows a forwarded call's address only on the member's word. Turns by member stop a member that makes up addresses,
but then a crowd that calls all 25 gets 25 shares. We worked through three ways to weigh the two together, and each starved the honest under one attack or the other.
So admissions alternate between the two orders, and either attack alone leaves half of them fair.

## What we got wrong

- **The lag fell by a sixteenth in each turn.** An idle member takes three turns a second, so it took 21 s to notice that an overload had ended. It now also falls with time.
- **Members checked each certificate that was published for their turns.** Under overload those are lists, and most are never used. They are now checked on use.
- **The turns began as soon when the section was busy as when it was calm.** They tripled the offers just when those cost most. A member now leaves work to another for four batches' waits longer.
- **One credit for all wide packets** could be used up by polls of a dead section. Sections that do not answer now share a credit of their own.
