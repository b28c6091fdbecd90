# The workload runner

**Decision.** Each host derives a run's whole plan from the seed, so there is no controller, and one machine is just the case of one host. A kill cuts files back to their last sync. This holds.

## The problem

Every claim about real processes rests on the runner. It must be faithful without root, must not distort the CPU
figure that it reports, and must run on a thousand hosts with no controller. [docs/lab.md](../docs/lab.md) says what it does, and
[many-hosts.md](many-hosts.md) how it was later made cheaper.

## What was chosen

Only the first option in each item was built, so the others have no measurements.

- **One machine is the case of one host.** Each host derives the whole plan from the seed, and a report is always a
  merge of summaries. A recipient's expected mail comes from the plan too, so no host needs another's record. The price
  is that every host draws every message: 43 s of CPU for the 10 million of the stand-in, until the draws were made
  constant-time. A summary of ten minutes and a thousand links is 37 KB (made-up data, in a test).
- **A kill cuts files back to their last sync.** The child notes that length in memory that it shares with the parent.
  Buffering unsynced writes in the process would be simpler, but would save system calls that a real node makes.
- **Delay is added on the way out**, where one timer serves a whole turn's frames to a site. A site follows from a node's
  key, so nobody holds a table of 50,000. In a profile with no delay, the wrappers' own share was about 0.2% of the samples.
- **Links are read from the disks of stopped nodes.** Asking the running ones would miss those that left or died.
- **The past is made of statements, and signed lazily.** A host works out every section's keys, but signs only the history of
  its own. 1,200 nodes with 400 links took 1.0 s on 32 cores.

## What failed

- Churn fell minutes behind when the machine was busy: the runner synced each newcomer's key file itself, and waited 3 s for
  each member that was slow to describe its section. Newcomers now write their own files, and a survey gets 0.5 s in all.
  The report says how late any fault was, since a late fault is an easier test.
- The generator was starved along with the nodes; see [overload.md](overload.md).
- `stale.json` was made smaller after it first failed, on the guess that it only needed more cores than it had. That is not
  how a failing test may be treated, and a review put it back. The smaller one is `stale-small.json`.
- The stale workloads first ran for 60 s, which is too short for every sender to have written to every section, so proof bytes
  could not be zero yet. In a run of 150 s they were zero from 80 s on. With a reviewer's agreement both now run for 180 s.
