# Section size, reserves and admission

**Decision.** A section has 20 to 30 members, all of whom sign, and further nodes wait as reserves. A new roster follows from signed evidence by a fixed rule, so no leader chooses it.
This holds, but [tickets](tickets.md) have replaced the proof of work.

## The problem

Sections must stay large enough that a hostile third is unlikely, and small enough that a round is cheap, while
strangers come and go and try to choose where they land.

## Size and reserves

All of 20 to 30 members sign. By calculation, an attacker with 5% of all nodes holds over a third of 0.015 of 8,000
sections of 25, against 30 sections if 7 elders signed. Thirty nodes cannot split into two twenties, so further nodes
wait as **reserves**. We measured 13 to 21% of nodes waiting, in networks of 100 and 400 with random addresses.

Reserves are sent no proposals. Sending them would add that share to the cost of every message. They sync when the
key changes and about once a minute, which is enough for the last sync before a seat to be short.

Most sections therefore sit near 30, not 25: 28.7 members on average at 400 nodes. Each round costs that much more
than the first measurements assumed, which is one reason for [asking a quorum first](quorum-first.md).

## A proposal is evidence, not a roster

A proposal holds joins, leaves and signed statements of readiness. The new census follows from them by a fixed rule,
so a leader can withhold evidence but cannot choose who sits. Seats go in order, and only as many are filled as leave
a quorum of the new roster ready, because a link cannot be undone. A reserve that is not ready is seated only with
two to spare.

**Reports of silence ride in the statement of readiness.** We first meant to broadcast them as they arose. Then
reports from two different partitions could add up to a quorum against a node that was never unreachable by a
quorum. Gathered fresh by the leader they cannot, and they cost no traffic of their own. A member counts silence only
while it hears a quorum itself, so after a three-way split nobody is evicted at the moment of healing.

## Reserves that never say that they are ready

**A quorum may evict a reserve that answers probes but gives no Ready.** Seats go in order, and only with a quorum ready, so a few such reserves at the head of
the queue kept a section from splitting or from filling its seats, for good (seeds 187, 6331 and 8945). The section then renewed its key in vain every two minutes.

| Option | |
|---|---|
| Split without the two to spare | It would have let those three seeds split, into halves with no slack at all. Three silent reserves of seven would still block. |
| Pass over a reserve whose Ready the proposal lacks | A hostile leader leaves out the honest ones, and so chooses who sits. |
| Send it to the back of the queue on a quorum's word | It pays nothing, and still counts among the nodes that keep a section from merging. |
| **Each member asks for the Ready itself, and reports silence as usual** | Chosen. No message or signed byte is new, and nothing is sent until a handover has lacked a Ready that it wanted. |

That alone would be easy to get round, by answering every member but the leader. So a member passes on the Ready that it was given. Under an honest leader a reserve is then
either seated, or reported by every honest member, and those are a quorum. A reserve that says that it is still catching up gets the ten minutes that a member gets.

An attacker can still win time by answering only under keys whose first leader is its friend. It gains a delay, since it must find such a key every ten minutes, and keys that achieve nothing last two.

## Admission

[Tickets](tickets.md) have since replaced this.

An address is a hash of the solution to a proof of work over the node's key and a recent section key, so each try at
a place costs a whole proof, and none can be stockpiled for long. Each member dials the newcomer back before it will
propose it. A link admits at most eight ([at first four](cheap-handovers.md)), to the back of the reserves.

We did not build ageing and relocation, by which MaidSafe made it slow to gather in one section. So an attacker who
can afford about 8,000 proofs for each node that it wants in a chosen section can gather there, at the pace at which
seats fall free. That was [HA12](bugs/HA12.md).

## What went wrong

- **Any frame counted as a sign of life.** A node that had joined again next door kept its old seat alive by relaying.
  The simulator found it.
- **Each member judged for itself whether a newcomer's work was recent.** The work may be over any section's key, and a member
  that came later inherits only the newest. It took the key for retired, and voted against the whole proposal. With four such
  members in ten, each round failed in 4 s until one of them led, while the sibling waited sealed (seed 9937). Members now list the keys
  that they find recent in their statements of readiness, and a newcomer needs the word of more than a third.
- **A wish that cannot be met** (seating a dead reserve, say) ends in a renewal, and the new key has the same wish.
  We saw that coming, and each such renewal doubles the wait before the next, up to two minutes. The wish to commit or
  to merge is spared that, since others wait for it.

A review read the newer rules and found no flaw. A third cannot pass off old work, since that takes more than a third. A notice that forces a merge costs its signer the seat.
A member that serves readers without a quorum signs only for inboxes that it holds, and stops at any link.
