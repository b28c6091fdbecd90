# Attacks on the new message path

**The new path was attacked with running code before it replaced the old one.** That found twelve holes. All are closed, each with a test that failed first.
None gave a wrong answer, a loss or a duplicate, and none made a node panic. All but one let a single member, stranger or client hold up other people's mail.
[Credit was attacked later](#attacks-on-credit) in the same way. Six more holes were closed then, and [six were left](#what-credit-leaves-open), of which four have been closed since.

## The problem

The path's rules came from models in which an attacker is silent, drops things or lies about load. The simulator's attackers did the same.
None of them took part in the protocol correctly while steering it, and that is what nearly all of these do.

## What was closed

The tests are in `internal/protocol/core/path_test.go` unless another package is named, and `make mutants ONLY=attack:` undoes most of the fixes.
The figures are simulated time in sections of four, and all but the tenth and eleventh are without delays.

| | Who | What it does | Before | The fix | Why the tests missed it |
|---|---|---|---|---|---|
| 1 | A destination's leader | Every offer is passed to it, so it knows the token, and uses up the parcel's four greetings. | No mail reached the section, in two minutes of retries. | The member that was offered the parcel has greetings of its own. | Bad leaders only dropped parcels. |
| 2 | A member | Forwards unsigned first messages to each of the others, which counted them against their ration of new streams before checking them. | Every member refused every new stream. | Streams are rationed only where their clients call. A member can open any number by proposing them anyway. | The ration was tested from clients only. |
| 3 | A member | Gives just enough voters a rival or a later receipt for a stream that it forwards, and withholds its own vote. | Each such stream held the window for 8 s, and honest mail waited up to 19.5 s. Revealing the forks one by one spoilt the same batch again every 2 s. | A voter shows what it objects with, which ends the round at once. The rest go again in halves, and lone items no longer hold back new rounds. | The stuffer's streams were only ever taken over, in rounds of their own. Nothing could forward them. |
| 4 | A stranger | Sends a TCP segment ahead of the one before it, whose timestamp then makes it seem to have waited. | On a real socket a hold of 300 ms counted in full. A hundred such frames set a node's lag to 499 ms. | The wait is cut to the time since bytes last came in order (`internal/daemon/rawio`). | It was [written down as a limit](waiting.md), and nothing enforced it. |
| 5 | Two strangers | Send tiny parcels with the longest path, which the cache kept and did not count. | The cache of 16 MiB held 126. | The path counts. | No test weighed the heap. |
| 6 | A stranger | Names as a parcel's source an endpoint that never answers, under any key. | With the dials used up, a node dialled nobody. One false endpoint hid a key's real one. Busy connections that it had dialled had no bound. | The oldest dial gives way, each endpoint is dialled by itself, and dialled strangers are bounded like inbound ones (`internal/daemon/transport`). | Until now only probes went to endpoints that strangers chose. |
| 7 | A leader at either end | Keeps back a run's receipt, and gives out one for each message in turn, each just before the timeout. | 100 messages took 90 s with no offer, and kept their source's window shut. At the source the same put off the turns for 52 s. | Only a receipt for all that was awaited is progress. | Every receipt in a test was for a whole parcel. |
| 8 | A member | Shows the leader a certificate, and then forwards a poisoned run of the same stream to a dark section. | The errand stayed in the window with no timer, so the leader took no more mail. | An errand with no timer is left to the turns. | Certificates came only from a node's own rounds, or while it followed. |
| 9 | A sender and a member | Fork a run that is too long to go direct, after its parcel was lost. | It could never be offered, and kept the breaker open for a healthy section. | Such a run no longer counts. | Forks were tested with short runs. |
| 10 | A member | Brings long runs to a busy leader. The queue counted admissions and not their weight, and a resend of what the member had planted by proposing it skipped the queue. | Of 20 honest streams, 4 were accepted in 30 s beside made-up addresses, and none beside resends. | Turns go by weight, and only what has had its turn skips the queue or counts against the window. | Crowds had one message to a stream. |
| 11 | A client | Sends one run of 100 messages to a dark section, which shuts the window for a timeout. | Every follower that had a call served it itself, and barred its honest leader. | A leader that said to wait is blamed only after a long time (`crowding_test.go`). | No test both filled the window and looked at who leads. |
| 12 | A client | Parks 12 MB for a dark section through one member, and hangs up. The leader kept that, and it was the member's whole share. | A minute later, at a lag of 15 ms, the member refused mail for a healthy section. | Mail for a dark section makes room for other mail (`crowding_test.go`). | Only clients that called the leader filled its entrance. |

### The options for the poisoned streams

- **Taking an item out of the window at the first objection** was rejected without being built. Poison would then come in as fast as it is objected to, and fill the allowance instead.
- **Blaming the member that forwarded it** was too, since the attacker can call an honest member as a client.
- **Proving the objection** needs no timer, and makes poison cheaper for the section than honest mail. It does not cover an inbox's item that some voters cannot prove,
  or a receipt whose key no longer counts. Those still cost their batch two timeouts, and an outbox's keeps its place in the window for eight. That was not measured.

### The options for the feigned lag

The lag could have been made the median over several peers. But a follower hears almost nobody but its leader, so it would have had no reading at all.
The kernel's answer costs one system call, and only for a read that seems to have waited over 4 ms. It also stops honest packet loss from counting as load.
A read that leaves newer bytes in the socket now seems to have waited less than it did.

## What is left

- Mail that a member has planted is still delivered, by offers and turns that no window limits. That work falls on the whole section.
- The attacks were run in sections of four, frame by frame. None but the fourth and the sixth touched a real socket, and none was run by a hostile third or on loaded machines.
- Each junk parcel still makes a leader dial an endpoint of its sender's choice. The dials are bounded in number, but the bytes that they send there were not measured. That is [K19](bugs/K19.md).

## What held

- `FuzzStep` only ever called the leader, so it never saw a forwarded call. `FuzzMail` calls every member with new, old, early and rival messages, hangs up, restarts members,
  and spoils or loses the path's frames. In 857 runs nothing panicked or spun, and new mail always got through afterwards.

## Wrong guesses

- A small parcel in a large frame was expected to keep the whole frame in memory. The decoder copies whatever is under half of its input.
- The first attack on the greetings failed, because a leader that drops packets also stops confirming them, and is left. It has to confirm them.
- Two poisoned streams in each half second did nothing, since a leader has room for four young rounds in a second. It took more than that.
- Spoiling a batch one item at a time was expected to last as long as the attacker had items. The other members' turns ended it after three.

## Attacks on credit

[Credit](../docs/peer-protocol.md#5-flow-control) was tuned on overloads in which every client has the same IP address. The leader's queue is then first come, first served, and nobody can be unfair to anyone.
Most of these holes appear as soon as there are two addresses. The tests are in `internal/protocol/core/credit_test.go` unless another package is named.
"Full" machines have a fixed lag of 120 ms, at which a section admits 12 messages or one long run in 4.6 s. That is the worst case, so compare the times with each other and not with real ones.

| | Who | What it does | Before | The fix |
|---|---|---|---|---|
| 13 | A client | Gives a member 60 runs at once, which all reach the leader before it says that it is full. | The limit fell to 2, so another host's call was held until all 60 were served, for 269 s. | The limit falls only to one below what is open, so one send goes on for each two that leave. The call takes under 20 s. |
| 14 | A client | Does the same for a section whose breaker is open, and that then returns. | 141 s. | Likewise. |
| 15 | A client | Calls in the same turn in which credit is freed. | It took the credit 20 times in 20, ahead of a call that was held. | Held calls go first. |
| 16 | A client | Sends 256 copies of a stream's second message, and then the first, which the leader returns. | The calm member served them all, and barred its honest leader at once for the copies. | A send that only goes along with another is not held against the leader. |
| 17 | A member | Makes up addresses until the queue forgets them, and the members' turns with them. | In the queue alone, 50 of its streams went ahead of another member's (`internal/protocol/delivery`). Whether real frames can do that fast enough was not tried. | Members are forgotten separately. |
| 18 | Nobody | A load ends, and the next round comes a minute later. | The waits of the two rounds before still counted, so the idle section was busy again, and a batch waited 2.3 s (`internal/protocol/load`). | They fade like the other readings. |

With 13 to 16 closed, the simulator's `collapse-flat.json` on two cores delivers 275 messages a second between 50 and 100 s, where it delivered 284. That is one seed.

`FuzzCredit` found the last. It mixes calls, hang-ups, lying leaders, restarts, changes of load, outages and merges, though no splits. In 739 runs after that fix nothing panicked, every call ended, and no credit was still in use.
Reading the code found nothing in the detours or in the parcels that have no room, and no new test was written for either.

### What credit leaves open

The first three and the fifth were [closed soon afterwards](flow-control.md#credit), and their tests are in `internal/protocol/core/deposal_test.go`. "Now" below is b86af26.
Each of these was shown by a test, and all but the last were also run on the commit before credit.

| Who | What it does | Before credit | Now |
|---|---|---|---|
| A destination's leader, with a client | Ignores the parcels of the source's leader, and serves at once the offer that the client's member makes after 2*T*. To that member its leader has never relayed. | No leader was barred. | One is barred in each 3 s. After 84 s the source had 7 leaders, and 4 ten minutes later, since each bar extends the others. |
| A leader | Says that it is full, and serves a member's oldest call in each 5 s. The member's lag is 10 ms. | The member served all 180 calls. | 35 were served in three minutes, and it still led. |
| 16 hosts | Keep 2,800 calls open on full machines. | Another host's call took 5 to 9 s. No leader was barred. | It takes up to 79 s, and honest leaders are barred 64 times. |
| A client | Gives two runs of 50 to each member, on full machines. | One bar. | 39 bars. An honest leader needs more than 16 s to give each member its turn. |
| A client | Shuts the window twice in 45 s, each time with a run for a dark section. | No bar. | Every calm member that had a call bars its leader, since the two failures span 12 s. |
| A client | Hangs up each call for a dark section, which gives back its credit. | Not run. | All 8,000 reach the leader, and stay. Memory is bounded, but each look at the queue takes 21 ns for each, or 0.4 ms when it is full. |

The 16 hosts show two faults. A new host waits at its member for 16 of that member's turns, where it used to wait at the leader for 16 admissions. And a member judges its leader by its oldest call, while the leader picks among a member's calls by address.
Letting each of 32 addresses keep one send beyond the limit brought the call back to 5 to 9 s. Giving a member's turn to its oldest call as well cut the bars to 2, with the call at 9 to 14 s.
Neither was kept, since the first raises the least credit from 2 to 32 wherever clients have addresses of their own, and no overload that we can run has such clients.
