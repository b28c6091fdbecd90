# A quick tier, and stages side by side

**The problem.** `make test` took about 21 minutes on 32 cores, mostly waiting: its four stages ran in turn, and so did the tests of real processes. `-short` skipped 11 tests, so there was nothing faster to run while working.

## Which tests are skipped

| Option | Verdict |
|---|---|
| A skip in each slow test | Over 500 edits, and nothing would say when one is missing. |
| A skip in the shared constructors | The fast tests of `core` use the same ones, so all would go. |
| Stop a test when it has run for a second | What runs would depend on the machine, and 500 tests would each spend their second. |
| **One measured list, which `TestMain` adds to `-skip`** | Chosen. It has names without packages, so a test can move. |

Of the first 1,414 tests, each run alone, 341 took over a second. The others took 159 s of CPU, which is too much beside linking some 60 programs. Those under 0.5 s took 86 s, and those under 0.3 s took 52, so that is the limit.
`make quick` then took 148 s of CPU and 78 s on two cores, with a warm build cache and no cached results.

The test of the list fails only when a fifth of its names are gone. A stale name skips nothing, and failing on each would make every deletion of a test an edit of one shared file.

## The stages

One run, from a fresh clone, on 32 cores that other work kept at a load of 150. It took 144 minutes of CPU, which is 4.5 minutes of 32 cores.

| Stage | Ended after |
|---|---|
| `lint`, `unit` | 2.5 minutes |
| `typescript` | 4.5 |
| `race` | 7.5 |
| `live` | 8 |
| `simulated` | 15, since under `nice` it gave way to the other work too |

No test of real processes failed beside the simulator. The longest wait in `live` was the recorded scenarios, 464 s in turn, which have run side by side since. No run on a quiet machine was made.
On two cores, beside `core` under `nice`, the main package of `live` passed in 18 minutes. By the CPU, the whole takes about an hour there (calculated).

**A wrong guess.** The recorded scenarios seemed to be off without `-record`. Seven of them are not, and they held the first `make quick` for over ten minutes.

## CI runs the stages in turn

A whole run side by side, at f5a9cfc6, met a hypervisor that withheld 35 to 76% of the cores. It does so from all of a guest's processors alike, so `nice` protected nothing.
`TestSmoke`, two tests of `livetest` and one of `record` ran out of time; the first had 24 of 32 cores stolen, and syncs of up to 4 s. CI has time to spare, so it passes `JOBS=1`. No test's limit was changed.

## The long poles

In turn, the stages took 16 to 19 minutes on 32 cores: `simulated` 250 to 370 s, `live` 260 to 390, `race` about 230, `typescript` 115 and `unit` 70. Only the first fills the cores. The others leave most of them idle.
Each figure below is one run, on a few cores of a shared machine.

| Change | Gain by itself |
|---|---|
| The simulator's tests get a heap ballast of 192 MiB for each core, and its audit formats and decodes only what it needs. | Measured together: twelve scenarios took 60 s of CPU, from 83. The outage of three weeks, which one thread runs, took 44 s of CPU, from 115 with `GOGC=400`. |
| The gateway's 600 histories run on an eighth of the cores. | Under the race detector they took 106 s in turn, so about 27 on 32 cores (calculated). |
| The store's five heavy tests that use no clock run side by side. | Under the race detector they took 199 s in turn. The longest takes 110, in Pebble's own checks of invariants. |
| The two parts of `TestLive` that have their own networks run beside the two that wait for timeouts. | 95 s for the four, from 132. |
| `lint` and the simulator's race test run beside `simulated`, also with `JOBS=1`. | Not measured. None of the three uses a real clock. |
| 54 more tests are listed as slow. | `make quick` takes 106 s of CPU, from 205. |

By these figures CI takes about 13 minutes, and not the ten that were wanted. These would gain more, and were not done:

| Option | Why not |
|---|---|
| Run the stages that use a real clock beside each other. | It would save about five minutes, but their bursts of compiling and starting nodes would meet. |
| Run `TestFiles` (38 s) beside the other live tests. | It must stop a sender in the middle of a file, which a starved test can miss. |
| Give `section down` (54 s) a fresh network. | It would no longer meet nodes that had been restarted many times. |
| A higher `GOGC` in place of the ballast. | Memory would grow in proportion to what 32 worlds hold. |

## Eight cores

**The problem.** CI moved to 8 cores, with a limit of 90 minutes. Below 16 cores every heavy test ran alone, and `open-bugs` ran two scripts at once. `internal/livetest` alone took 1,235 s. The scripts take 3,900 s in turn, so 32 minutes by twos (calculated). Both left most cores idle.

Each figure is one run on 8 cores, beside the simulator in the idle class. Other work took up to half of the cores, and the hypervisor withheld up to half, so a quiet machine is faster.

| Stage | At once | Time | CPU (minutes) | Result |
|---|---|---|---|---|
| `live` | all packages, 4 tests in each | 648 s | 27 | Passed. |
| `open-bugs` | 8 scripts | 505 s | about 16 | Passed. |
| `typescript` | as before | 167 s | 11 | Passed. |
| `unit`, with the lab's packages | as before | 463 s | 22 | One test of `internal/lab/bench` failed. |
| `race` | as before | 1,058 s, with a cold build cache | 46 | Passed. |

The whole machine never held over 17 GiB.

**The choice.** These stages use 2 to 4 cores on average, and take over half an hour in turn. So the clockless stages run beside them again, at the lowest priority. The stages that use a real clock still never meet each other, as they did in the run that failed at f5a9cfc6. `JOBS=1` keeps the order without any overlap, for a host that withholds most of a busy guest's cores. No test left CI, and no test's limit changed.

The tests of `client` and `internal/gateway` mostly run in turn, and end `unit` and `race`. The gateway's histories now run on a quarter of the cores, since an eighth is one core.

**The failure.** `TestMachinesOfTheirOwnPayForPacketsAndCanBeStrained` saw syncs of 132 ms, where it allows 100. The lab pins its nodes to cores at nice 10, and the tests of other packages filled those cores. The test also checks that a starved core is busy, which would always hold beside the simulator. So the stage `lab` runs last and alone.

**Two traps.**

- A node counts only niced time as spare CPU. Linux books the idle class as user time, so beside `chrt --idle` alone the nodes see a full machine. The runs above had that handicap. The Makefile adds `nice`.
- With Linux's autogroups, a priority counts only within one session. So both groups of stages must start from the same `make`.

| Option | Why not |
|---|---|
| Move the heaviest simulations to a target for large machines. | They fit into the CPU that the other stages leave. |
| A semaphore in `BesideIfRoom`. | A test that waits for it holds one of the slots of `-parallel`, which the holder's subtests may need. |
| Go's default of one test for each core. | Not tried. `TestApplications` alone takes 377 s, so it could save at most four minutes. |

## Four groups side by side

The stages with a real clock still took 42 minutes in turn. Now `race` and `unit` run beside `live`, `open-bugs` and `typescript`, at nice 5, and the linters beside the simulator. The three that rebuild the TypeScript client stay in one group. `-trimpath` lets checkouts share the build cache.

At 66d929e8 a fresh clone passed in 32 minutes on eight cores, with a warm build cache, and used 225 minutes of CPU. So the cores are the bottleneck, and the simulator's tests are 90 of those minutes. Their profile is flat. A cold cache adds a few minutes (calculated). No test was dropped.

| Stage | Seconds |
|---|---|
| `live`, `open-bugs`, `typescript` | 581, 520, 144 |
| `race`, `unit` | 710, 295 |
| `lint`, `lanes`, `cross` | 226, 108, 284 |
| `simulated` | 1,810 |
| `lab`, afterwards | 132 |

`live`, `open-bugs` and `typescript` also passed twice beside other work that kept the load average at 50 to 90.
There `TestDeletedMailIsFreedThoughTheFirstTryHadNoRoom` once ran out of its three minutes under the race detector, while the simulator had been given priority over it. By reading, `Reclaim` rests for nine times as long as a compaction took, and that one was starved. The test is unchanged.
