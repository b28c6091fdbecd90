# Flow control: one signal, one window, one retry

**Decision.** The leader admits calls in turns through one window, which the lag narrows. Mail without a receipt after a timeout leaves the window, and counts against a circuit breaker
for its prefix. A call that must wait is kept, and its client is told so. The backlog stays with the members, who pass calls to the leader against [credit](#credit). This holds today. It replaced all that [overload.md](overload.md) and [lag.md](lag.md) describe.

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

A member whose machine is not loaded does not believe a leader that says to wait. After a timeout it serves the call itself, through a window of its own and an eighth of the breaker's limit.
A loaded member waits 16 s for its turn, and then leaves that leader. So on calm machines a leader that lies costs a second, and an honest one's window holds when it matters.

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
| The same, but members overrule freely until their peak is busy (3fa6a5d) | 55 to 90 |

The floor of one call in 20 s for each member had looked harmless. Over 200 members it is ten rounds a second, and a scattered round's list of signatures is checked by every member of each destination.
We also guessed that the leaders' scores had failed to converge, and that a check of arrival times hid the lag. Switching each off changed nothing. Letting clients wait longer before a second call gained too little to keep.

The last row gives up half of what was won. An independent test showed that at 8588be5 one leader which falsely said "full" held new mail for over 30 s, in five runs of six, on machines that were merely loaded.
That lets one member all but stop a section in ordinary conditions, while the loss of goodput needs a lasting overload, and ends with it. So we took the loss.

We concluded that both faults had one cause, a follower that guesses its leader's load from its own. That was wrong, as the next section shows.

## Credit

The simulator [now shares a core as Linux does](cost-model.md#sharing-a-core), and shows the collapse. But counters from real processes found its cause. With overruling switched off altogether, goodput was still only about 90 a second, on cores that carry about 140.
The seven leaders had an eighth of the CPU between them, and lags of seconds, while their followers had 20 ms. Each message came in five calls, since its client kept asking further members, and every call went to the leader.
The leader then missed its probes, so the members gave all their calls to the deputy, and then back again. There were 830 to 1,600 forwards a second, for 90 messages.

A leader is one process among 200, and gets no more CPU than any other. So the backlog must not be its to keep. A member now has a few calls at its leader, and holds the rest. A copy that is held is answered by the receipt, and never reaches the leader.

| At 600 offered, after 40 s | Forwards a second | Goodput |
|---|---|---|
| Before (273faac) | 1,600 | 37 |
| Only calm members overrule | 830 | 88 |
| No member overrules | 910 | 92 |
| The same, and batches wait at most 0.5 s | 1,020 | 85 |
| **Credit** | 100 to 180 | 135 to 180 |
| Credit, and batches wait at most 0.5 s | 85 to 140 | 120 to 180 |
| Credit, and clients that never call a second member once told to wait | 100 to 115 | 195 to 215 |

The machines differed by a third among themselves, and two faster ones are left out. The last row is a bound, and not an option, since one liar would stop such a client.

Credit also gives a member something to judge its leader by. However full an honest leader is, its queue gives each member turns. So a loaded member need not guess the leader's load: it looks whether its own oldest call moves.

| Decision | Options, and what they gave |
|---|---|
| How long a loaded member waits for its turn | With 8 s, members overruled honest leaders three times a second, and barred them 20 to 65 times in a run. **16 s** about halves that, and is the most that leaves the next leader time for P4. |
| When a member is loaded | From a peak of 5 ms, a leader that served one call in 5 s held a member with a lag of 10 ms to 35 calls of 180. **From 30 ms, remembered for 10 s,** all 180 are served. Goodput was the same within the noise, in four pairs of runs. |
| What counts against a leader | At first any two failures 12 s apart did, and late receipts too. Then a destination's leader could have the source's barred every 3 s, and two bursts did the same. **Now only a call that was ignored, or had no turn.** The price was that a leader which never relays, or always says to wait to calm members, kept its place, until [K42](bugs/K42.md). |
| A new host behind a crowd of 16 | It waited up to 79 s for 16 of its member's turns. A call at the leader for each of 32 addresses cut that to 14 s, but cost a quarter of the goodput when each client had its own address (five pairs, worse in all). That is 0f0a9ca. **A head start in the queue** gives 5 to 14 s, and sends the leader nothing more. |

Shorter batches gained nothing, so they stay as they were. Two special cases went: the members' turns by the clock at overruling, and the rule that a busy member tells its clients `full` whatever the reason.

### What is left

- On full machines honest leaders are still barred, 15 to 65 times in a run of 100 s, and a crowd or long runs bring that about sooner. The members move to the same deputy, and come back within 8 minutes.
- A hostile leader can serve loaded members as slowly as an honest one at its least window would, and nothing tells the two apart.
- Clients' further calls still take a sixth of the goodput.
- All this was measured on seven sections. On [2,000](scale-runs.md#2000-sections) the simulator still collapses, for [the reasons below](#many-sections-on-few-cores).
- The lag still has three readings, where the design has one.

Credit did not end the collapse after a burst and some crashes, or after a partition. [CO1](bugs/CO1.md) and [CO2](bugs/CO2.md) have nine more loops and their cures, [RC1](bugs/RC1.md) the backoff, and [CR1](bugs/CR1.md) what is left.

## Waiting clients

**Decision.** A full node says how long to leave it alone, and clients believe that of a section once more than a third have said it: [CP1](bugs/CP1.md). A client cannot tell for itself, since a follower answers a ping soon even on a full machine.

Each row is one run on real processes, with the nodes on three cores and the load generator on two. The machine's other cores were busy. A dagger marks runs whose stores were in memory, since others had saturated the disk, so they are not quite comparable with the rest.
Flat capacity, by `collapse-flat.json`, was 190 to 290 a second†. The stale workloads had a burst at the start. Every run but the last of `heal-backlog` failed as `late` at least: see [RC2](bugs/RC2.md).

| Workload | Code | Delivered | Slowest 30 s after the trigger, a second |
|---|---|---|---|
| `collapse-kill` | [One call for a question](bugs/RC5.md) | All 14,844 in 213 s | 46 |
| | The same, with 60 nodes profiled | 8,955 in 270 s | 19 |
| | And rest | 4,287 in 120 s, and 9,826 in 150 s; both stopped | 31, and 37 |
| | And one pace of polls for a section | 10,374 in 150 s; stopped | 20 |
| | And [readers that call nobody else](bugs/CP2.md)† | All in 125 s | 68 |
| | All of it† | All in 135 s | 53 |
| `collapse-kill-silent`† | Before rests were asked after again | All but 31 in 100 s, and the last 50 s later | 93 |
| The same at seed 90210, with 320 nodes and 120 links† | | All in 175 s | 43 |
| | With a pause not held against the leader | 12,643 in 175 s; stopped | 19 |
| `collapse-heal`† | | All 12,936 in 150 s | 108 |
| `heal-backlog` | Before | All, 328 of them late | |
| | All of it† | All, and none late | 189 |
| `stale-storm` | Before | 1,685 of 11,083 in 280 s | 2 |
| | One call for a question | 2,517 in 280 s | |
| | And rest, twice; then with one pace of polls | 711 in 90 s, 262 in 60 s, and 1,174 in 70 s; all stopped | |
| | And readers that call nobody else† | All in 160 s | |
| | All of it† | All in 180 s | 44 |
| `stale-sections`† | Three earlier forms | 463 of 11,025 in 280 s, and 50 and 162 when stopped | |
| | All of it | 1,172 in 440 s; stopped | 3 |
| | The same on seven cores | All in 130 s | |

Where a backlog drained, the dead were evicted and no node passed 95 MiB. We wanted half of the flat capacity in every 30 s, and only `heal-backlog` has that. The slow stretches of the `collapse` workloads are their handovers: [RC1](bugs/RC1.md).

## Starved members

**Two causes were found, and [both are now cured](#backoff).** `collapse-kill` ran twice more on three cores, with its stores in memory, while the host's other cores were full. Flat capacity was not measured under those conditions. Both runs were slowed by measuring: 12 nodes were profiled in the first, and all timed their messages in the second.
The first delivered 4,315 of 14,844 in 220 s, and its readers had not finished four minutes later, with the cores still full. The second had delivered 3,460 when it was stopped at 200 s. A third is left out, since other work shared its cores.

**The collapse comes before the handovers.** From 20 s to 60 s both delivered about 5 a second, and the evictions began at about 60 s or later. Goodput then rose, to 20 or 35.
In the second run, from 30 s on, handling peers' messages took 227 s of CPU, which is under half of the nodes'. In the first, collecting garbage took 17% of all.

| Messages | CPU, s | Count | MiB |
|---|---|---|---|
| `Propose` | 66 | 115,000 | 619 |
| `AskMarks` and `TellMarks` | 43 | 116,000 | 389 |
| `Release` | 28 | 112,000 | 82 |
| `Fetched`, `Prepare` and `Report` | 28 | 30,000 | 134 |
| `Accepted` | 10 | 127,000 | 98 |

So copying and agreeing are the smaller part. The first run had 9,087 retries, 5,267 takeovers and 577 leaders passed over for its 4,315 receipts.

**Some nodes starve while the rest cope.** The median lag was 0.1 to 0.4 s, but 56 nodes of 240 lagged by over 2 s for 40 s or more, and the worst by nearly the 5 s at which the gauge stops. Their *T* was about 30 s, against 5.6 s.
Each spent 1.6 s on peers' messages, against 1 s. Their largest item was `AskMarks`, with 0.47 s against 0.19 s, and they relayed more `Packet`s. Why they do not recover is not known.

**Those nodes hold up the handover.** A member keeps back its `Ready` for up to 4*T* before it starts to copy, and 8*T* more while it does, by its own *T*. That is six minutes for a starved one. With the dead, seven or eight such members can deny a quorum.
In two sections 19 or 20 members had asked to close by 100 s, and seven or eight others were still holding at 140 s and 160 s. Neither had sealed at 200 s, by their sixth round, and a handover throttles its section's mail meanwhile.
In the first run three sections took 210 to 270 s from the start of the copying to the seal, and under 20 s from there to the decision.

What to try next: bound the tick of `precopy` by the *T* of the section's lag, 5.6 s, or let a member stop holding once over a third have. Then find what keeps a node starved, beginning with `AskMarks`.

## Many sections on few cores

**The cause of this collapse was found, but none of the cures below was kept.** These runs are from before [the backoff](#backoff). With 63 sections on five cores, each section's share is about five messages a second. Its window starts at 48, and narrows only as receipts come, so it was still 43 after 30 s.
That is ten seconds of work in flight. Leaders lagged by 1.3 s, all mail became overdue, and 340 offers a second with their lookups crowded out the 65 messages that were delivered.

Each row is one simulated run at c3d1e6c, of [the small form of `sections-overload.json`](scale-runs.md#2000-sections) with 500 offered.

| Change | Goodput after 30 s |
|---|---|
| None | 55 to 80 |
| An errand that becomes overdue while the section is busy narrows the window by twice its weight | 62 to 83 |
| That, and a least window of 4 | 60 to 100 |
| Those, and a first window of 12 | 290, falling to 120 |
| The first two, and members leave work to another for 16 batches' waits in place of 4 | 270 to 370 |
| All four | 360 to 390 |

A smaller first window slows every burst on idle machines, and a longer wait for takeovers adds up to 28 s to P4 on full ones, so both need the campaign and real runs first.
The takeovers are evidently the loop that matters most. A limit on their rate may do what the longer wait does, at less cost.

## Backoff

**Decision.** Once its lag has passed what batches can take up, a node waits longer before it repeats anything or does another's work, by as long as it has been busy since: [RC1](bugs/RC1.md).
Below that lag nothing waits longer, so a hostile leader costs what it did on machines that are only busy.

Two cores made the collapse of `collapse-kill` certain. Counters in each node gave the CPU by kind of work. These are the first 80 s after the burst, in which 400 messages were delivered.

| Work | CPU, s, of 183 | Count |
|---|---|---|
| `AskMarks` | 61 | 41,000, with 696 MiB |
| Clients' `Send`, `Marks` and `Prove`, in the protocol | 22 | 291,000, for 14,000 messages |
| Outside the protocol: connections, calls and garbage | 66 | |

In the next 110 s 1,840 were delivered, for 109 ms of CPU each, where 18 is usual. By then 70 to 110 members coordinated, and a fifth of the nodes took one turn in 10 s. Proposals that only repeated or kept mail cost more than those that brought it.

Each row is one run on real processes, with those counters and the stores in memory. The host's other cores were half to nine tenths busy, which moves goodput by a third. Flat capacity on three cores was about 200 a second. Times count from the first send.

| Workload | Cores | Code | Delivered | Slowest 30 s after the trigger, a second |
|---|---|---|---|---|
| `collapse-kill` | 2 | Before | 1,996 of 14,844 in 200 s; stopped | 1 |
| | | A backoff on any strained machine | 8,389 in 200 s; stopped | 1 |
| | | That, but not before a first overruling or takeover | 2,009 in 100 s; stopped | 3 |
| | | A backoff only once swamped | 6,675 in 125 s; stopped | 8 |
| | | And [clients that scatter](bugs/CR2.md) | All in 180 s | 52 |
| | 3 | Before | All in 155 s | 66 |
| | | A backoff on any strained machine | All in 145 s | 74 |
| | | A backoff only once swamped | 10,416 in 100 s; stopped | 68 |
| | | And clients that scatter, and longer for the first leader after a seal | All in 145 s | 89 |
| `collapse-heal` | 3 | And a backoff that grows only while the node is busy | All 12,936 in 210 s | 48 |
| `collapse-kill-silent` | 3 | And no copying for a light difference | All in 135 s | 102 |
| `collapse-heal` | 3 | And the coordinator has certificates kept as usual | All in 180 s | 90 |
| `heal-backlog` | 3 | The same | All, three of them 0.3 s late, from a backlog of 4,750 | |
| `collapse-kill` at seed 90210, with 320 nodes and 120 links | 3 | The same | All 14,819 in 235 s, with one section sealed for 90 s | 25 |
| | | And sealed members remember the strain, and turns are small once loaded | All in 175 s | 46 |
| `collapse-kill-silent` at seed 4242 | 2 | The same | **10,709 of 14,688** when its clients gave up after 270 s | 27 |
| `collapse-kill` | 3 | And [waits that end with the backoff](bugs/CR3.md) | All in 150 s | 45 |

Every run that drained failed only as `late`, and no node passed 135 MiB. The run at seed 4242 had a section of 50 nodes, with a quarter of the mail, whose handover took 90 s and whose leaders then starved one after another: [CR1](bugs/CR1.md).
In the simulator, the backlog on 0.1 of a core drains at six seeds of six, with 30 s or more to spare. Of the twelve overloads, the one with the least margin takes 31 s of its 49, where it was 54 of 78.

## Stale sections

**Decision.** On full machines one member fetches a long chain for its section, and only about a quorum walk it: [CO4](bugs/CO4.md).

Each row is one run of `stale-sections.json` with a burst at the start, on three cores, with the stores in memory and the host's other cores busy. All counted their messages, which slowed them. From the third on they had an early form of [the backoff](#backoff).

| Code | Of 11,025, delivered |
|---|---|
| Before | 92 in 80 s; stopped |
| One scout, and mail kept at the entrance meanwhile | 377 in 190 s; stopped |
| And questions that wait for the whole backoff | 3,215 in 260 s; stopped |
| Scouts in turn, which by mistake routed their fellows' questions again | 587 in 210 s; stopped |
| Narrow retries, and clients that spare the seeds | 4,015 in 225 s; stopped |
| And a scout for the census, with no mail kept back | All in 305 s |
| And only a quorum and one more asked to sign | All in 250 s |
| The same by `make collapse`, with the backoff as it is now, and no counting | 7,933 when it gave up at 270 s, and then 77 a second |
| The same with more patience, and [SL1](bugs/SL1.md) and [SL2](bugs/SL2.md) | All in 415 s |

The host differed: the same seeding took 11 s of CPU before the fastest run, 14 s before the last, and 20 s before the first.
A walk of 400 links takes a member about 65 ms there, under a third of it for signatures, and a quorum of each section must make seven. That is over 100 s of CPU before most mail can move, so under 400 messages arrive in the first 90 s.

## What we got wrong

- **The lag fell by a sixteenth in each turn.** An idle member takes three turns a second, so it took 21 s to notice that an overload had ended. It now also falls with time.
- **Members checked each certificate that was published for their turns.** Under overload those are lists, and most are never used. They are now checked on use.
- **The turns began as soon when the section was busy as when it was calm.** They tripled the offers just when those cost most. A member now leaves work to another for four batches' waits longer.
- **One credit for all wide packets** could be used up by polls of a dead section. Sections that do not answer now share a credit of their own.
