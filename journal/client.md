# The client

**Decision.** The client batches by waiting a little for each call that it has open, and never takes back a message that it has signed, even if that is refused.
**Partly replaced.** When to leave a member and how many streams to offer at once are now part of [flow control](flow-control.md). The rest holds. A client now opens new streams whenever it starts ([CL10](bugs/CL10.md)), and a drain takes [a quorum](drain.md).

## The problem

The figure that matters most is measured in the client, and every promise ends there. It must reach a near member of
its own section, keep a stream full, and believe nothing: a third of the members may lie, keep silent or be frozen
with their connections open. It must survive being killed, and a thousand must fit on one core.

Times below are from the package's fake network, which has real signatures and the real API on a fake clock, unless
they say otherwise. There a round trip takes 30 ms, acceptance 50 ms more, and delivery 200 ms after that.

## When to make a call

A browser can stream only from the server, so each batch is a call of its own, and each call costs the section a
round and the client up to two certificates. For 4,000 messages at 2,000 a second in one stream:

| Rule | Calls | p50 | p99 |
|---|---|---|---|
| A call for each message | 4,000 | 230 ms | 260 ms |
| One call open at a time, with all that queued meanwhile | 9 | 422 ms | 557 ms |
| Up to 8 open | 65 | 418 ms | 554 ms |
| **Wait 0.25 ms for each call that is open** | 277 | 238 ms | 260 ms |
| Wait 1 ms for each | 140 | 243 ms | 262 ms |

(The p50 is under 280 ms because a receipt is cumulative.) Eight open calls are no better than one: the first eight
messages take them all, and the rest wait a whole delivery. A wait that grows with the open calls spreads them out,
needs no estimate of the latency, and is zero on an idle stream. 1 ms would do about as well.

On 50 real node processes, `BenchmarkOneStream` delivered 2,666 and 2,934 encrypted, journalled messages a second
with the 32 cores' load average at 120 to 150 from other work. With it near 300 the figure was 1,898, and near 470 it was 1,321.
It has not been run on a quiet machine. The client took 0.26 ms of CPU a message, of which HPKE was 55%.

## A refusal cannot take a message back

The natural interface returns "mailbox full" and forgets the message. But the node that refused holds a signed message
and can hand it in later. Using the number again would fork the stream. Opening a fresh stream would break the order, and make a
duplicate if the application tried again. These were rejected by argument.

So a signed message stays until it is delivered. A refusal is reported once more than a third of the members give it,
while the client goes on offering. Only what is refused before signing is an error of `Send`. The command line needed an exit
code of its own for "saved, but not accepted". Accepted messages are resent in a call apart from the rest, or a refusal of
the later ones keeps the earlier from their receipts; with that rule removed, all three refusal tests fail.

## Where a reader may start

A reader with no cursor is served a stream from message 57. Were 1 to 56 acknowledged, or is the node hiding them?
The first plan was to ask for the same start from more than a third of the members: nine subscriptions, and mail
held back meanwhile. But an inbox keeps the recipient's signed acknowledgement anyway, to convince other members. Sending
that with the run settles it with one signature and no round trip. The first plan was not built.

Nothing can prove that a member has no *more* mail. A subscriber therefore asks a second member after 2 s, and then less
often, down to every 16 s, and leaves the first if it lacks what the second served. Two withholding members in a row
delay mail by two such intervals.

## Leaving a member

Members are pinged five at a time until one is within 25 ms. The wait for acceptance follows past acceptances as TCP's timeout
does, from 300 ms to 5 s. Leaving is cheap, because the old calls stay open and may still win. A member is then passed over for
5 s if it failed, a minute if it was mute, and an hour if it lied, doubling each time. If more than half are passed over and then a quorum
signs, the fault was not theirs, and all but the liars are excused. These times were chosen, not tuned.

A missing proof is fetched from the member that gave the attestation. Asking the nearest instead would let it
discredit honest members by keeping their proofs back.

An idle client that has connected takes 22 KB, the fake network's share included, and has no goroutine of its own
(1,000 clients, four sections of seven, connections not counted).

## What went wrong

- **A slow reader blamed an honest node.** A subscription checks the next run while the application still holds the last, and
  compared it with the cursor, which had not moved yet. So it saw skipped mail, and changed member. Other members
  hid this in all tests but one, which failed 3 times in 20. No mail was lost. There is now a test with a slow reader and one live member.
- **A member that kept receipts back was never remembered**, since a late receipt need not be its fault. Every message
  then waited for the resend. It is now passed over once another member brings the receipt.
- **A stream stayed with a stopgap.** After an outage it went on through whichever member had answered first, if the next
  message came before its courier had ended. That showed as a test that failed only now and then. A route is now given up once its work is done.
- **The wait after an overload added up** with the ordinary backoff to over 5 s, which failed another test 3 times in 8. The longer of the two now counts.
- **A restart right after a kill once found the directory still locked.** The cause was not established. `Open` now waits a second for the lock.
- **Of 14 checks removed from the client one at a time, the tests missed one**: that a genuine but old acknowledgement
  must not excuse later mail. It has a test now.
