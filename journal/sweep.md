# One sweep for both clients and the gateway

**Decision.** `TestSweep`, in `internal/livetest/record`, draws a history of three users from a seed. It plays that three times at once on ten real nodes, and the users swap the Go client, the TypeScript client and the gateway between the plays. [The one checker](one-checker.md) judges each play.

```sh
go test ./internal/livetest/record -run TestSweep                                  # as in CI: one seed, 60 steps
go test ./internal/livetest/record -run TestSweep -timeout 0 -v -seed 100 -sweep 20 -steps 150 -clocks -keep /tmp/sweep
```

## The problem

Of 281 bugs, 134 were in code that the simulator never runs. Each program had tests of its own, with different faults, so a fix in one was often missing in another.

## Options

| Option | Verdict |
|---|---|
| Run TypeScript in the simulator | It would need a second runtime under the simulated clock, and would still miss files and locks. |
| Compare the three programs' outputs | Two right runs differ, since a kill strikes at another moment. |
| More scenarios in `record` | Each has one fault for one program. The bugs were in pairs, such as a restore in the midst of a file. |
| **One history, one checker, three programs** | Chosen. A seed fixes the steps and not their interleaving, so a failure may not repeat. The record and the logs are kept for that. |

## What a history has

| Step | How |
|---|---|
| Texts, files, and turns between a user's devices | Up to 20 at once, and up to 21 parts |
| A kill or a clean close | One in five strikes a program that is still starting. |
| Failed writes | `RLIMIT_FSIZE` of the running process, for up to half a second |
| A backup, and a restore | A copy of the directory while the process is stopped |
| A further device, and a lost one | Through each program's own interface |
| A work queue | One user has groups, jobs that fail once, and bad jobs. |
| Clocks, with `-clocks` | Devices are up to four minutes apart, so that guesses are refused. |
| Nodes | One at a time is killed, paused or put back. |

The checker gained four demands: order between one sender's devices, mail for a device from its addition on, that mail which outlives a device reaches another, and no repeat of flushed mail after a restore.
A restore excuses only the messages that it took, which the driver names. The older rule excuses all within two seconds, which here would be most.
At the end each program's records of sent messages must agree with its receipts, and with what was read.

The sweep has no replies, confirmations, blocks, withdrawals, retries of dead jobs, webhooks, commands or hostile nodes. A write fails only by the size of its file, and never at a sync.

## What it found

| Finding | State |
|---|---|
| TypeScript's `work` failed if the client was sending as it started. It listed a live store. | Fixed |
| A restored gateway did not list keys for which it had just answered 200. | Fixed |
| TypeScript lost the record of a delivered letter if its store failed as the receipt came. | Fixed |
| TypeScript's `close` had not ended after 30 s, in seed 507 of 100 steps. A job was going to the dead list, a write had failed a second before, and a node was restarting. Nothing was lost. | **Not traced.** It did not repeat in 18 replays, nor in 412 closings amid dying jobs. |
| With three live gateways of one identity, on full cores, one waited 41 s for receipts. | Open, in [EV2](bugs/EV2.md) |

Three failures were the driver's. It listed a restored gateway's records while its own repeated posts were pending, in four of seven runs of seed 1; it now waits for their 200s, and still allows no pending record. It did not delete the keys of a lost gateway, as a 410 tells it to. And it took a failed `flush` for a message that was not sent.
