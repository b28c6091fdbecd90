# Admission by ticket

**Decision.** A place costs an IPv4 address, and not CPU. The anchors dial an address back for four hours, and then three of four sign a claim to one of its four slots. Only then do they give their VRF outputs,
whose hash is the place. The seat ends with the ticket after a week, and until then an evicted node returns with it. Proof of work is gone. A network without these rules is open, and its nodes choose their own addresses.
[docs/security.md](../docs/security.md#tickets) has the assumptions, and [docs/peer-protocol.md](../docs/peer-protocol.md#tickets) the formats. This holds.

## The problem

A review ran unmodified nodes that only chose where to land. They filled both halves of a section until it split, and followed their victim down. One machine had a quorum of any chosen section in two minutes.
Among 8,000 sections the hashing for that costs about $0.25 (calculated). No difficulty helps, since whatever a volunteer's laptop can do once, a rented machine does thousands of times.

## The options

We tried each in a Monte Carlo model before writing any of it: 16 addresses against a chosen section among 100, for 20 seeds.

| | It falls |
|---|---|
| A ticket is checked only on joining | Never in four weeks, but in all 20 within a year (median 113 days). The attacker never leaves, and so gathers seats. |
| A new ticket keeps the old place | In all 20 (141 days) |
| The cuckoo rule: each join moves another node | In all 20 (82 days) |
| The seat ends with the ticket, which admits once | In all 20, within a day, if the attacker can have 60 honest members evicted each hour. They cannot return, so merges gather its scattered nodes. |
| **The seat ends with the ticket, which readmits** | In none |

And for the draw, with one hostile anchor of four, and one address with four slots:

| | Places that it can see |
|---|---|
| Each anchor has its own VRF, and any three outputs count | 20 |
| Each anchor counts to four by itself | 6 |
| The outputs come with the signatures | 8 |
| **Numbered slots, outputs only for a certified claim, and each anchor holds three keys of four** | 4 |

A threshold VRF would need no dealer, but it needs a protocol for generating keys among anchors who otherwise never talk. The VRF is `ecvrf` from curve25519-voi, which was a dependency already. It predates RFC 9381, so a test holds it to an example from that.
A ticket has 595 bytes. An anchor takes 0.6 ms to draw one, and a member 1.2 ms to check it, on a busy machine.

## What building it changed

- **The VRF keys travel in the network file,** sealed to each anchor's signing key. Files to copy would have been one more step to get wrong at each change of anchors. Either way the dealer sees them.
- **A node is displaced by a ticket that was issued after its own expired,** and not by any newcomer after that time. Tickets readmit, so during an outage of the anchors one attacker could have gone out and in until only 20 were left.
  It also makes the rule a function of the proposal and the census alone.
- **Section keys still name no revision.** We had expected that they must, for members to agree on a ticket. But a ticket is checked as a birth time is: by each member, and only in a new proposal.
- **Every member checks every ticket,** though over a third vouch for each join already. Otherwise a blocking third could invent the rest of a quorum.
- **A ticket fixes only the first 32 bits of an address.** A notice of leaving names the address, and was safe from replay because no place recurred. The node now draws the rest for each admission, so the notice did not change.
- **An address earns credit, and a ticket spends it.** The model had slot n wait for n + 1 periods of unbroken answering, so a household's second node, started a day later, would have waited eight hours.
- **A leaver rests for 15 minutes, and an evicted node does not.** Without any rest one ticket drives handovers for a week. With a rest for both, a flood of one minute would keep an honest member out for fifteen.
- **The transport drops its oldest probe, and not the newest.** Otherwise one host with endpoints that never answer would have stopped every anchor from dialling back.
- **Local networks are open.** Tickets with no wait would have cost each join two more round trips, and a living majority of anchors, for no protection. So the workloads do not exercise tickets, and the tests below do.

## The price

From the first model, for 8,000 sections. A 64th of the network was run, with a 64th of the addresses, for 40 seeds.

| The attacker | Gets a third of its chosen section |
|---|---|
| 12,000, 15,000, 18,000 or 25,000 addresses, for a week | In 3, 13, 18 and 27 |
| 12,000, and 60 evictions an hour | In 13 |
| 6,000 or 8,000, for a year | In 9 and 32 |
| 4,000 at a time, each rented for four hours | In 37, after a median of four days. That is about $1,900, at a guess of half a cent for an address and an hour. |

At full size, 2,000 addresses got a third of some section about three times a year. Forbidding nodes to move hardly helped, since only the addresses that win need be kept. Honest nodes pay with 4% more joins.

## What was run

| | Result |
|---|---|
| A year, hour by hour, among over 110 sections. The attacker has 16 addresses and one anchor, its tickets are real, and it never leaves. 20 seeds without evictions and 20 with 60 an hour (`go test ./internal/protocol/ticket -seeds 20`) | It got all 3,328 tickets that it could, and never held over 19% of its chosen section. |
| The same, if seats outlast tickets | A third in all 20, after 69 to 211 days. |
| Whole nodes in the simulator, with real sizes, limits and churn, and about 20 evictions an hour. `silence` was ten minutes, to save CPU (`-run AgainstAChosen -days 3 -attack-bits 4`) | With 2 addresses among 16 sections, at most 7% in three days. With 4 among 32, at most 5% in the 33 hours for which it ran. **With 16 among 128 it was stopped after four simulated hours,** before the first ticket, since those had taken 30 minutes of CPU and 7 GB. |
| Seeds 1 to 60 of the campaign, patched so that the network had tickets, lasting ten minutes or an hour | 57 passed. Three with `batch` at ten minutes never came to rest, since nodes were still displacing each other. |
| 21 joins on an open network, simulated | The median took 1.0 s, against 1.1 s with a proof of work of 2 bits. |
| `in-flight.json`, `grow.json` and `reshape.json` | They passed in the simulator, and on real processes. A first run of the last two, side by side on a machine with ten times more work than cores, delivered everything but was late by minutes. |
| Six kinds of hostile anchor; anchors that lose power as they sign; returns after evictions, a lost disk and leaving; a captured section's merge; a hostile third; seats that end under load and faults (`internal/lab/sim/admission_test.go`) | All pass. |
| Four anchors, of which two and then one are down, and a volunteer, as real processes (`cmd/lanternet/testdata/ticket.txtar`) | It is told why it waits and for how long, and is seated. A second node at its address is refused. |

## Wrong guesses

- **That a test which passes shows anything.** Three of the first 15 planted bugs survived at first. In one the hostile third never happened to lead, in one the power cut kept the writes that were not synced, and in one the node had drawn a new address for another reason.
- **That the simulator could run days of 100 sections.** We did not find out which part of its fourth hour took most of the time.

## What is left

- Whoever deals the keys can keep them, and nobody can tell.
- An anchor that lost its disk forgot which slots were taken, until [BA11](bugs/BA11.md). What is left is [DK7](bugs/DK7.md).
- A node that knocks at only some members causes a needless renewal every two minutes, or every `batch`/2, for as long as its ticket lasts. A proof of work bought that for four minutes.
- Two nodes at one address can split the anchors over a slot. That wastes the slot, and four hours.
- A newcomer whose section has stopped, or keeps it out, has no other place for a week, unless it starts again with a new key and another slot.
- One for one is counted by admission, and not by ticket. A node that leaves or is evicted, and returns, displaces another each time, of those whose tickets had expired before its own was issued, down to `min_seats`.
- If one honest anchor has spent a slot that the others have not, a hostile one can steer the applicant to that slot and then not sign. That too wastes the slot, and four hours.

The last two come from a reading by someone who wrote none of it, and have no test. That reading found no way to forge a place, to hold two with one ticket, or to draw again.
