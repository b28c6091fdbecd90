# Handovers on full machines

Once retries of mail were bounded, changes of membership were what tipped the stand-in over ([the lab](honest-lab.md)).
On 25 real machines, about 30 evictions at once had `Report` take 3.3 cores, `Fetched` 3.7, `Prepare` 2.6 and the timer
`membership.shed` 0.8, with 4,400 ballots a second. This entry is about bounding that work. No rule of safety changed.

## What the profile showed

`waves-heavy` is 200 real processes at 42 messages a second, with 36 joins and 31 leaves in 40 s. They force three
merges. On three cores, a9aed0f4 spent 427 s of CPU in its profiles. The rows overlap.

| | Seconds |
|---|---|
| `Fetched`; `Fetch` | 49; 17 |
| Reads of the store by package repair, of which nodes of trees | 43, 17 |
| Commits of the ledger, of which asking the disk for a node before writing it | 12, 3.6 |
| Senders' signatures in copies, mostly one at a time | 11 |
| Encoding answers, mostly to grow a buffer | 6 |
| `History`; `AskHistory` | 17; 6 |

Two guesses were wrong. Evidence was expected to dominate copying, and took 3.8 s. And `shed` was taken for bequests,
but on the real machines it went on with no `Bequest` in sight. By its timing it is the sweep, which first comes 225 to
375 s after a start.

## What changed

| Change | Gain by itself |
|---|---|
| A former member offers only the boxes that the closing state lacks. It had remembered one covered key, which the next handover replaced before the minute's wait was over. | No `Bequest` after a split and two more keys, in the test. |
| An heir compares an offer with its root, skips what the offer lacks, and never restarts a running copy. | Not measured. |
| A cache of 384 nodes, signatures in batches of 64, buffers that double, and only answered wants looked at again. | Not measured apart. With the others of the first step, `Fetched` went from 16.1 to 9.4 s, but less had been merged by then. |
| A node of a tree is written without a look at the disk. | From 58% of a commit to 31%. |
| The first `Level` goes to the leader alone. | From 2,135 frames to 1,607, for one leaver of 25. |
| A loaded member with a light difference tells only the leader, since it would wait for nobody. | From 2,180 frames to 1,100. |
| After a failed round, a lagging member has the others seal, and asks for no reports. | 600 reports fewer in such a handover, by count. |
| A sealed leader sends `Close` with its `Prepare`. | One round trip of each later round. |
| A tick of the pre-copy extends the round without a ballot. After the first round it had sent one to all, four times in *T*. | Not measured. |
| `Leave`, `Prepare`, `Close`, `Bequest` and a leaver's questions are spaced by `load.Repeat`. | At most 10 notices in a minute, from 60. `Leave` had been 200 to 360 frames a second, and left the seven largest kinds. |
| Sweeps, history, mirrors, reserves' copies, and handovers for joins or one eviction give way under load. | Not measured apart. |
| One slack, *T* − 1 s, replaces the backoff and the multiples of the lag. Waits grow with failed rounds. | It removes the backoff, `Defer`, `SetBy` and the cap of 5 s. |

The slack has a price. At a peak of 30 to 60 ms a hostile first leader now costs up to 2.2 s more at each step, where it
cost almost nothing more. Later hostile leaders cost nothing more there, which is why a light load is a case of its own.

## Whole runs

These are one run each, on two cores of a host that was full of other work. The merges take another course each time, so
the rows show no more than a direction.

| Build | Receipts, of 6,413 | Late | Frames a second | Largest node |
|---|---|---|---|---|
| f685d601 | 6,413 | 1,411 | 2,802 | 73 MiB |
| A draft of the first step, without the budgets for mail | 5,448 | 1,559 | 2,706 | 72 MiB |
| Both steps, with the budgets and rarer knocks | 6,413 | 644 | 1,952 | 104 MiB |

**None passes, and the second was worse than the first.** The last caught up at 120 s, and sagged again while healthy
sections merged. `Fetched` then took a quarter of the CPU.

## What failed, and what is left

- **Knocking half as often** after three knocks kept a newcomer out for three minutes at a door that 128 strangers
  crowded. It was taken back. Knocks are up to 6% of the frames in the waves.
- **Half of a merge from only a third of the members** breaks the rule that each tells all. It was taken back.
- **Forgetting the load once the key is sealed** failed the test of members that feel little while their leaders starve.
  So did the first version that remembered it, until a later leader's round lost a round trip.
- **A third of the frames was not reached.** A member that seals sends a mark to all, which is 600 frames and a rule of
  safety. A calm member must still tell all once that it is near, or a hostile leader could hide the handover from those
  that hold junk.
- **Merges still cascade.** A section under its floor can only merge, and its sibling must be whole first. To end that,
  nodes would have to move between sections, which tickets forbid.
- **A merge still costs what is stored.** Every node of both sides, reserves included, copies the other's mail and
  history. Reserves far from a seat could copy nothing until they are called, which by count would save two fifths to
  two thirds of a merge. Splits would then wait for them. That was not tried.
