# The client's policy is a state machine, and the simulator runs it

The decision holds. The sending policy that was ported, with its inquiries, has since given way to [flow control](flow-control.md).

**Decision.** All that the Go client decides is in `internal/protocol/clientcore`: a machine that does no I/O, reads no clock and
starts no goroutine. Package `client` gives it sockets, a file and the clock. The simulator gives it simulated ones, and
charges its work to a host. The simulator's own sender and reader are gone. The policy was ported as it was, with the
habits that make overload last, so that its replacement can be measured against it.

## The problem, and how we knew

On real processes an overload outlasted its cause. Of all the mechanisms that were taken out in turn, only one ended
that: the client's moving on to other members when an answer is late. The simulator could not show this even with CPU
charged. Its applications were a model with one timeout of 3 s, and had no inquiry, no pings and no race to refresh the
census. The real client could not run there, since it was goroutines that waited on the wall clock.

With the machine in the simulator, `collapse.json` on two cores (`sim --cores 2 --client-cores 1`) gives the same
picture. The second row is the same code without inquiries, pings, patience and resends, and staying with a member that
says it is overloaded. The burst is from 10 s to 30 s. Each is one run, with the prices as they were first fitted.

| Client | Receipts in each 10 s, from the start | Calls for a message | p99 |
|---|---|---|---|
| As it is | 90, 619, **134, 49, 63, 162**, 517, 1,011, 888, 1,959, 2,029, 497, 77 | 36.0 | 95 s |
| Never moving on | 90, 2,490, 2,847, 1,930, 88, 68, 82, 82, 75, 69, 96, 102, 76 | 2.3 | 21 s |

So the port has the loop. In that run the network crept back about 40 s after the burst, which real processes did not
do in 95 s. On `collapse-pause.json` the two made 28.1 and 3.2 calls for a message. A client that never moves is no
remedy, since a silent member would hold it for ever.

## The options

Only the first and the last were built. The two between were rejected on paper.

| | For | Against |
|---|---|---|
| A model of the client in the simulator, as before | 750 lines | Two policies, which drift apart. It hid the collapse, and the bugs below. |
| The real client under `testing/synctest` | No rewrite | It works only in tests, and does not fix the order of goroutines, so a seed would not replay. |
| The blocking code as coroutines, on a scheduler of our own | The code would keep its shape | A stack for each wait, and every lock, channel and context replaced all the same |
| **A state machine** | One policy, replayable, and 328 bytes for an idle identity with one stream | Waits become continuations. The client grew from 3,265 lines to about 4,600. |

## How it is cut

**One machine for a section, and many identities on it.** Keys, members and timers belong to the machine. An identity is
its secret and its streams. This is what `Config.Beside` already meant, and such a client fell from 1,902 bytes to 469.
The simulator's large loads share machines as the runner's do.

**The application signs.** The machine is handed signed messages. So streams sign and encrypt side by side, and the
simulator knows every message before a node does.

**Checks and syncs are effects.** A turn holds the driver's one lock, and verifying certificates is much of a client's
work. So the machine hands out the certificates of receipts and the signatures on mail as pure jobs, and is handed them
back. Links, and the certificates on mail, are still verified inside the turn. `Config.Ended` runs inside it too, so an
application that is slow there holds up all its streams, where it used to hold up one.

**Reading is pulled.** The application asks for each letter, and the machine asks a node for the next batch only when
the last is used up. A slow application therefore fills no memory, and its slowness is not held against a member.

**The sending policy can be taken out.** It is the four `send_` files, 754 lines. With them deleted, and two empty types
and two empty methods in their place, the machine and both drivers still compile. Verifying a receipt and recording it
are in `stream.go`, and a policy can record only what `verify` has returned. The member records and the estimate of
how long acceptance takes stay behind in `section.go` and `member.go`, since reading uses them too.

## What the simulator had to keep

The real client is better at getting round bad nodes than the model was, and that could hide their bugs.

- It passes over a node that answers wrongly, and skips the signatures of an answer that it no longer needs. So the
  simulator checks every answer of an honest node as it arrives (`answers.go`), besides what the client concludes.
- It sends accepted mail again when its member fails, even with resending off. The tests of takeover need a sender
  that never does. `clientcore.Once` is that setting, and only the simulator uses it. The planted bug "never taking over
  from a coordinator" is still caught.
- It reads from the nearest member, where the model picked at random. So a simulated reader takes turns at following
  and at draining, which asks more than a third of the section, and each time starts with no memory.

## What it found

- **A node's panic.** If mail was announced to a reader during a witness round, the node dropped its record of the box
  while that was still queued. The first run of the regression seeds with the real client met it.
- **A client can be stranded.** When a network's last node handed over to a newcomer, every node that the client knew
  had gone, the only anchor included. The model had never noticed, since it asked the simulator for any running node. The
  real client needs to be told a new one, and still does. Simulated clients are given one name that points at a running
  node, as an operator's DNS name would.

## Is it slower?

The same nodes ran with the old client and with the new, in turn. The 32 cores were shared with other work, and 12 to 31
of them were busy, so differences of a tenth mean nothing. Every run passed. Each figure is one run's p99, in ms.

| Workload | Before | After |
|---|---|---|
| `smoke.json` | 327, 388 | 315, 369 |
| `speed-kill-some.json` | 763, 921 | 650, 851 |
| `speed-silent.json` | 2,063 | 1,963 |
| `speed-pipeline.json`, 2,100 a second in one stream | 464, 424, 395, 362 | 631, 407, 424, 384 |

The machine's load nearly doubled during the run that gave 631. Without it, one stream at full speed may still be a few
percent slower: its p50 was 258 to 263 ms, against 255 to 260. `speed-hot.json`, where many senders share a lock, was not run.

## Wrong guesses

- We expected the real client's benches and back-offs to miss P4's 30 s in the random campaign. In 300 seeds none did.
- We expected a test that caught a planted bug to go on catching it. "Trimming on a peer's word in a sync" survived. It
  had been caught by luck: under 4 of 8 seeds with the model, and 3 of 8 with the real client. The test now runs four.
- We expected the client to get smaller. A wait that was one line of a goroutine is now a named state or a callback.
