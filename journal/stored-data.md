# Pinning what a release has stored

**Decision.** The release's own programs write one of each thing that they store, and `internal/livetest/stored` opens that archive with each later build. It asks only what users can ask.
Every store has a version, and a table of migrations that happen wholly or not at all.

## The problem

Four commits had the same version marks and different formats. A gateway of 97ad1a4 started under aae01a19, exited, and never sent its pending mail. No test would have shown it.

## Stored data names its time and its ports

| Against expiry | |
|---|---|
| Keys of 8,000 hours, the first draft | The test would fail after eleven months, since the network file lasts a year. |
| A program whose clock is set back | It rebuilds the standard library, and does not cover Node. |
| **Keys of 800,000 hours, and a network file until 2120** | The file is edited before the founding. Keys are renewed after two minutes, so every opening has a handover, on the first day as in the fifth year. |

The test passed once with the clocks of all Go programs and of Node five years ahead.

| Against ports that are taken | |
|---|---|
| A loopback address drawn by lot | Two runs at once collide. |
| Moving every node with `--endpoint` and `--seed` | It would test a network that has moved, and not one that was upgraded. Not built. |
| **A user and network namespace** | All ports are free, and nothing can leave. It needs a kernel that allows those, or root. |

Two more archives hold the networks that the manual founds, of one host and of five with tickets. Their tickets expire after a week, so the test passed with live tickets and, five years ahead, with expired ones.
All three have 520 kB. Opening them takes 20 s after the build.

## Migrations

| Store | Commit point |
|---|---|
| A node's | The write that begins the log's new epoch, as [before](upgrades.md). |
| `client.db` | The transaction that opens it. |
| TypeScript | `Store` replaces one record at a time. So the changes are written into the record `owner` with the new version, then applied, and then removed from it. |

The TypeScript version is in `owner` and not in a record of its own, because the released client would ignore a new record, and misread the rest. It refuses an `owner` that it does not know.

## Wrong guesses

- The first archive had all its mail in the nodes' logs, and none in their tables. The nodes are now restarted half-way.
- Go reused the test's result after the product had changed, since the test imports none of it. It now reads the checkout's directories.
