# Turns and wide packets on busy machines

**Decision.** A member's turns are a lap apart whatever the timeout does. Its nonce goes with every probe until its turn. A busy relay passes a wide packet to a few of the drawn nodes, and not to all.

## The problem

The stand-in [failed on 260 machines](the-climb.md). In the second half of the cut standbys took up 2,023 outboxes a second, where 100 machines had led us to expect 590. After the healing, wide questions and their answers stayed at 55,000 frames a second for 40 s.
The simulator had hidden both, since its machines were under a quarter busy. With 110 machines of 0.8 or 0.56 cores, some of them slower, it showed them within minutes. A line of output for each turn then gave the reasons.

| Cause | Why only busy machines show it | Change |
|---|---|---|
| A member's slot is the clock modulo its lap. When the timeout changes, so does the lap, and the next slot falls anywhere. Turns came about twice as often, and many too soon for an excuse. | Calm machines all have a timeout of just 1 s. | The next turn is a lap after the last. |
| A nonce went with one probe. | Probes and the witnesses' rounds get lost. | It goes with all of the next 5*T*. |
| A nonce counted as too old if the timeout had shrunk since, and was dropped when the turn was planned anew. | Likewise. | It is too old only if the turn itself is late. |
| A member drew no nonce before it had been shown a cut, so the first 3 s of turns after that had no excuse. | The first certificate comes later, and more mail waits by then. | Accepted mail is reason enough. |
| A leader probed only for the mail that it coordinated. | Members take over calls, and leaders change. | It probes for all accepted mail while members ask. |
| A hop of the widest packet costs 121 frames, and as many connections. One wide question in ten is that wide, and those are over half of the frames. | A narrow answer is late whenever one relay is full. | A relay passes on three copies from 40% busy, two from 70%, and one from 85%. |
| An answer gave back the whole price of a wide question, so the budget bounded only those that failed. | A late narrow answer looks like a lost one. | From 40% busy it gives back nothing. |
| A turn sent an offer by the relays while it asked its leader for the census, and the destination's leader dialled each standby. | | From 40% busy the first is left out, and the leader ignores offers of mail that it is recording. |

**What is given up.** On machines that are over 40% busy, a question of the widest is no longer sure to pass a hostile third at every hop. It was sure only of the relays, and the draw of a narrower one was always left to chance.
Against a random third of 25, over 13 hops, a small program gave these shares of questions that pass:

| Width | All copies | Three | Two |
|---|---|---|---|
| 11 | 100% | 99.97% | 98.8% |
| 6 | 99.9% | 98.9% | |
| 3 | 73% | 73% | 57% |

**No cheaper pattern is certain.** If eight of eleven may lie, a single honest node may be all that has the packet, and it must reach one of any three. Nor can an asker tell a thinned question that liars have dropped from one whose destination is dark or slow, so an immediate repeat in full would bring the storm back.
So only the repeat goes in full, through relays that are under 70% busy: a holder's widest question in its next turn, and a fetch's second. Such mail is then sure to arrive a lap later.

A busy asker also sends only twice its number of copies, which that program leaves out. A hostile relay can do no more than before, which is to drop the packet.

## Results

The stand-in on 110 simulated machines with steady churn, and a cut from 2 s to 20 s. Some machines keep 55% of their CPU. Each figure is one run.

| 0.8 cores, a quarter slow | Before | With the first two changes, the copies and the budget |
|---|---|---|
| Outboxes that standbys took up in a second: 10 s to 20 s; 20 s to 30 s | 326; 308 | 137; 169 |
| Ends of handshakes a second, likewise | 3,336; 5,218 | 2,170; 3,114 |
| Cores, likewise | 42.7; 50.3 | 40.7; 46.4 |

| 0.56 cores, 15% slow | Before | Those, and the early nonce |
|---|---|---|
| Outboxes taken up | 395; 776 | 248; 454 |
| Frames of wide questions a second | 5,187; 10,414 | 1,643; under 2,229 |
| Ends of handshakes | 5,171; 8,287 | 2,242; 4,068 |
| Cores | 42.4; 50.4 | 38.5; 44.2 |
| p99 of the mail that was sent then (s) | 19.2; 14.5 | 14.4; 11.3 |

Those runs had 45% and 60% where 40% now stands. Leaving out the relayed offer, with the leader that ignores more, then took the last p99 from 11.3 s to 8.3 s, and the next 10 s from 5.6 s to 2.5 s. The other changes were not measured singly.

The stand-in then passed on 260 machines, with these changes, thriftier batches and fewer questions for keys, but without the full repeat. Standbys took up 390 outboxes a second in the second half of the cut, and 815 in the 10 s after the healing, against 2,023 and 2,465. The next 10 s were calm.

**What is left.** An excuse cannot outlast the healing by more than its 5*T*, which P4's sum has no room to lengthen. Whatever the leader has not delivered by then is offered by each member in turn.
