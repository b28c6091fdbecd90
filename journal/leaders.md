# Who leads a section

**Decision.** Each member announces a score, and follows the best member that has not failed it. Clients know nothing of leaders: they call
their nearest member, which forwards the call. The score is the mean cube of the round trips to the section, with the leaders of up to three
lower neighbours counted at three quarters of the weight. This holds today. It replaced [hubs](hubs.md) and `--linger`. A leader is now also judged by its faults, and by the word of over a third ([K42](bugs/K42.md)).

## The problem

A round costs every voter two packets, a sync and a signature, whatever it carries. In the first version each region's clients had a coordinator of their own,
so a message took two whole rounds, and under overload the clients scattered over all 25 members. One central coordinator halves the rounds.
But the choice matters more than anything else on the path: a model gave a p99 of 900 ms with leaders in seat order, and 520 with central ones.

## Where the order lives

| Option | For | Against |
|---|---|---|
| In the section's key, as the design had it | Everyone agrees on it, clients and distant sections included. | It changes a signed format. A new network has no round trips to go by until its first handover. A dead or hostile leader stays first until the next, so it needs complaints, a quorum of them, and an early handover. |
| **Each member's own view, from announced scores** | No signatures and no agreement. Only a member's own experience counts against a leader. | Views can differ for a while, and anyone can claim the best score. |

We did not build the first. Safety never depends on the leader, so a view that is wrong costs one more round, and that seemed too little to buy agreement for.
A hostile member that claims the best score does lead. It keeps the lead only while it does the work: a member that gets a call delivered by itself, after the leader has left it
unanswered for a timeout, passes that leader over for a minute, and for twice as long each time.

## Who finds the leader

The design had each client call two members, the leader and one other. We let members forward instead.

- A client that is written from the API's documents, or is only `curl`, gets the same service as ours.
- A client that goes from member to member is the loop that sustained [the collapse](overload.md). Now each such call costs one more frame, and never a round.
- The body crosses the wide area once, and no client reconnects when the leader changes.

The price is the way to the nearest member and back. That is 10 ms on three sites. With the round trips of `world.json`, where a third of the clients have no member in their own region,
we calculated 37 ms at p99. Naming the leader to those clients alone would win that back, and is not built.

## The score

This is the p99 of the bare round trips, calculated over 60 random networks of 16 sections with the matrix of `world.json`. Each cell is the median network, and the worst tenth.

| Score | p99 (ms) |
|---|---|
| Mean cube, over the section | 738, 825 |
| Mean square, over the section | 712, 788 |
| Mean square, with three neighbours' members too | 673, 708 |
| Mean square, with all the neighbours' leaders at equal weight | 646, 682 |
| The same, with lower neighbours only | 639, 665 |
| Lower neighbours' leaders at half weight | 662, 705 |
| **Mean cube, with lower neighbours' leaders at three quarters** | 679, 720 |

Measuring three neighbours' members takes 75 handshakes for each candidate, and their leaders take three. Each leader already stands at the centre of its own 25, so three of them
say as much, and they also draw the leaders together, which shortens the way between them. Two sections that follow each other can swap places for ever, so a section follows only
those with lower prefixes. At equal weight, one badly placed leader in the lowest section would draw every other after it. With less weight it cannot.
Squares look best in this table, but on three sites they led about one section in 25 from the edge, which sets the p99 there. So we went back to cubes.

## What we got wrong

- **We began by measuring no neighbours at all.** That is right on three sites, and was 60 ms worse on twelve regions.
- **Every member told all the others of each change in its score.** Telling is a ping, which measures again, which changes the score. At the start of a network that came to 200 pings a node,
  and filled the machine. Now only the four best have a score at all.
- **A leader was blamed whenever a member did its work faster.** Under honest overload that is a race, and in one simulated run 147 leaders were passed over, which scattered the rounds
  and kept the network down. One client could also do it on purpose. A leader that has said to wait is now blamed only after more than 20 s, and a silent one only by a member that is not busy.
- **Scores that were too good stayed for ever.** A member scores itself once it has measured a quorum, and the nearest answer first, so its first score flatters it. It announced a change only if fewer than four others
  were as good as its old score or its new one. So five members of one site, with the same first score, each left it to the others. On the lopsided tree of depth 13, six of the path's 14 sections were led from the wrong site.
  A score that has got worse is now always announced. With `steady.json`'s traffic on that tree, p99 over the first minute fell from 1,059 ms to 507, and in `sim measure --nodes 1500` from 618 to 500.
  We had suspected the landmarks, and round trips that were measured during a crowded start. Dropping the limit of four altogether was worse: p99 stayed at 930 ms for 30 s, with a fifth more frames.
- **A member could lead and step down every 1.25 s.** It won by its rival's landmark, named a former leader of that neighbour as its own, and lost by that. It asked after its hops only every 15 s, when it was never a candidate.
  It now asks whenever it is one and a hop's word is that old.

## What is left

- A round trip is the least ever seen, so a member that moves further away keeps its old score.
- A leader whose own machine is overloaded does not step down. Members with time to spare overrule it, a window at a time. It now resigns ([PT3](bugs/PT3.md)).
- Landmarks settle one level at a time, and each level takes up to 30 s. Where every member announced its first, poor score, 14 sections of the lopsided tree were led from the far site after 10 s, and one after 30.
