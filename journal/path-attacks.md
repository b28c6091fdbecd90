# Attacks on the new message path

**The new path was attacked with running code before it replaced the old one.** That found twelve holes. All are closed, each with a test that failed first.
None gave a wrong answer, a loss or a duplicate, and none made a node panic. All but one let a single member, stranger or client hold up other people's mail.

## The problem

The path's rules came from models in which an attacker is silent, drops things or lies about load. The simulator's attackers did the same.
None of them took part in the protocol correctly while steering it, and that is what nearly all of these do.

## What was closed

The tests are in `internal/core/path_test.go` unless another package is named, and `make mutants ONLY=attack:` undoes most of the fixes.
The figures are simulated time in sections of four, and all but the tenth and eleventh are without delays.

| | Who | What it does | Before | The fix | Why the tests missed it |
|---|---|---|---|---|---|
| 1 | A destination's leader | Every offer is passed to it, so it knows the token, and uses up the parcel's four greetings. | No mail reached the section, in two minutes of retries. | The member that was offered the parcel has greetings of its own. | Bad leaders only dropped parcels. |
| 2 | A member | Forwards unsigned first messages to each of the others, which counted them against their ration of new streams before checking them. | Every member refused every new stream. | Streams are rationed only where their clients call. A member can open any number by proposing them anyway. | The ration was tested from clients only. |
| 3 | A member | Gives just enough voters a rival or a later receipt for a stream that it forwards, and withholds its own vote. | Each such stream held the window for 8 s, and honest mail waited up to 19.5 s. Revealing the forks one by one spoilt the same batch again every 2 s. | A voter shows what it objects with, which ends the round at once. The rest go again in halves, and lone items no longer hold back new rounds. | The stuffer's streams were only ever taken over, in rounds of their own. Nothing could forward them. |
| 4 | A stranger | Sends a TCP segment ahead of the one before it, whose timestamp then makes it seem to have waited. | On a real socket a hold of 300 ms counted in full. A hundred such frames set a node's lag to 499 ms. | The wait is cut to the time since bytes last came in order (`internal/rawio`). | It was [written down as a limit](waiting.md), and nothing enforced it. |
| 5 | Two strangers | Send tiny parcels with the longest path, which the cache kept and did not count. | The cache of 16 MiB held 126. | The path counts. | No test weighed the heap. |
| 6 | A stranger | Names as a parcel's source an endpoint that never answers, under any key. | With the dials used up, a node dialled nobody. One false endpoint hid a key's real one. Busy connections that it had dialled had no bound. | The oldest dial gives way, each endpoint is dialled by itself, and dialled strangers are bounded like inbound ones (`internal/transport`). | Until now only probes went to endpoints that strangers chose. |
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
- Each junk parcel still makes a leader dial an endpoint of its sender's choice. The dials are bounded in number, but the bytes that they send there were not measured.

## What held

- `FuzzStep` only ever called the leader, so it never saw a forwarded call. `FuzzMail` calls every member with new, old, early and rival messages, hangs up, restarts members,
  and spoils or loses the path's frames. In 857 runs nothing panicked or spun, and new mail always got through afterwards.

## Wrong guesses

- A small parcel in a large frame was expected to keep the whole frame in memory. The decoder copies whatever is under half of its input.
- The first attack on the greetings failed, because a leader that drops packets also stops confirming them, and is left. It has to confirm them.
- Two poisoned streams in each half second did nothing, since a leader has room for four young rounds in a second. It took more than that.
- Spoiling a batch one item at a time was expected to last as long as the attacker had items. The other members' turns ended it after three.
