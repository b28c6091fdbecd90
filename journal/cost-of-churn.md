# Handovers that cost what has changed

On [25 machines](stand-in-25.md), about 30 sections handed over together, 30 s after one machine had died. The p99 was
over 10 s for 20 s, and in one run the handovers were still going on when the partition began.

## Spreading evictions

The old rule spread a single eviction over half of `batch`, which the lab sets to zero, or over a minute if the node was
loaded already. But the nodes were calm until the handovers began. Two dead members, or a twentieth, never waited.

| Option | Verdict |
|---|---|
| Give the lab the default `batch` | It would make the test easier. And a loss of 4% takes two or more members from a third of the sections of 30. |
| Wait until half of the seats beyond a quorum are lost | Three of 25 then waited for up to two minutes. A test failed in which five more are hostile, which nobody can see. |
| **Wait until one member is left that a restart can spare** | Chosen. Three of 25 act at once, and five of 30, which a loss of 4% does to 0.6% of sections. |

The delay is counted from each node's first unanswered probe, so it needs no state, and a hostile leader's renewal cannot
start it again. It covers the merge of a section that has just 20 nodes, too.

## What `Fetched` carried

The guess was that members fetch or check the same things many times. A count of each copy refuted it, but for
[newcomers](#newcomers). This is one
leave from a section of 35, after 100 s of the stand-in's mail, on 140 real processes.

| Who | Copies | `Fetch`es | Boxes fetched |
|---|---|---|---|
| 30 members, of snapshots | 95 | 218 | 9 |
| 30 members, in and after the pause | 110 | 0 | 0 |
| 5 reserves | 14 | 60 | 6,629 |

The first and last rows include some repair in the background, in other sections too. Each reserve fetched all the mail
since the last root, once. On the 25 machines that was 25 MB and 2.2 s for each handover, which is five such copies.

| Change | Gain by itself |
|---|---|
| Reserves behind the first two take only the table from a root. | By count, three of those five copies, and all but two of any longer queue. |
| One reserve follows the mail with evidence, and not two. | `Fetched` in the quiet stretch fell from 167 to 88 kB a second. |
| A commit keeps its values in memory. | Reading them back was 2.1 of the commits' 5.0 s. |
| A member that mail reaches compares its state every four minutes, and not every minute. | With the row above, commits fell to 1.0 s. That run was too short for the rarer comparison to come. |
| Ranks, and messages that come with their evidence, are checked in batches. A rank had been checked twice. | From 2.2 s to 0.8, for about half as many boxes. |
| A sweep reads no leaf to judge another, and reads the nodes only once more were written than there are boxes. | Not measured. |

The second run had a host that was about 1.4 times slower, by its time for `Propose`. The seconds are not corrected.

## Where the `Level`s came from

The 25 machines sent 3,000 for each handover, where a calm one takes 900. That is what all members copying each other
looks like, though no log was kept to prove it. Three causes were found by reading, and each has a test that failed.

- **A starved member was taken for one with junk.** It could not weigh its state against a snapshot that it had yet to
  fetch, and the failure counted as heavy. One member that copies makes all calm ones copy.
- **Calm members began to copy after 4 s** of waiting for a starved one, though they were level themselves.
- **The final snapshot stopped the copy of the first,** from which it is described. A distant member then went down the
  tree again, one round trip for each level, which was 1.2 of the 2 s before the seal.

`Report` had a cause of its own. After a failed leader, each calm member fetched every report in case it led. On real
processes a handover at the end of a partition spent 5.3 s in `Report`. Now only the next third of the leaders do, which
by count is 10 members of 25. The frames of a calm handover were not cut: the `Level` and the mark from each to each stay.

With four sections of 35 and one leave in a span of 10 s, the simulator's p99 was 1.1 to 1.5 s over nine handovers. With
these changes, and with links taken on their certificates, it was 0.6 to 1.1 s over four. The second change is probably
most of that, since the pause itself stayed at 0.4 to 0.7 s: four round trips to the agreement's leader.

## Merges

On real processes, `waves-heavy` spends as much on history as on mail: 14.6 s in `History` and 11.7 s in `Fetched`, for
three merges and 36 joins, after the changes below. Every member must hold both, so what is left is 30 copies of each.

| Change | Gain by itself, in the simulator |
|---|---|
| A copy asks eight sources for the top node, and stays with the first that answers. It takes eight round trips, and had taken 0.1 to 2.8 s by the luck of one draw. The section that had yielded waited for its sibling's leader to finish one. | With the next row, from the seal for the acceptance to that for the absorption: 3.3 s, from 5.0. The span's p99 fell from 5.5 s to 3.6. |
| A member repeats its `Ready` once it holds the sibling's state, and does not wait to be asked. | Not measured apart. |
| Distant reserves copy no sibling's history, and a page of their own in 10 s. | `History` took at most 0.44 cores, from 1.12. The sum is the same. |

**The cascade stays.** A short section whose sibling has split can merge only once that is whole again. It could wait
below 20 seats, but the odds of a hostile third are worked out for 20. Or nodes could move, which tickets forbid.

**Not done.** Parcels that wait at a member of the section that yielded are dropped with its seat, and come again by
offers, 0.6 to 4 s after the absorption. Requests for a place in the sibling are up to 400 frames a second.
And all that the asker takes while its sibling copies its root is copied after the yield, while its mail waits. In the real
run that was 20 s of mail, and the spans with a merge had a p99 of 5 to 10 s.

## Newcomers

Once a newcomer has adopted the root, it catches up with all 30 members at once. Each of
those copies fetched the same new mail, and held up to 1,024 boxes and an answer of 1 MiB. Now one copy goes first.

| In the run below | Messages fetched in one catching up | Largest node |
|---|---|---|
| All at once | 9,269 to 17,550 | 159 and 181 MiB; 95 at 7fd22b22 |
| One first | 935 and 1,449 | 83 MiB |

A member that restarts still copies all at once. Mail may wait for it, and a hostile first source would cost it seconds.

## A run that still fails

[This workload](cost-of-churn-busy.json) has two sections on four cores, each with seven times the stand-in's mail. Two
nodes join, and half of one section leaves in 10 s. The cores are full from the first handovers on, and the merge has
each of 30 members copy 9 MB. All 14,507 messages had receipts in every run, and were read once and in order.

| Build | Late | Slowest |
|---|---|---|
| 7fd22b22, before all of this | 10 | 38 s |
| All but the change for newcomers | 1 | 30.1 s |
| The same, with profiles and debug logs | Some | 42 s |
| With that change, on a host that stole up to three cores | 408 | 54 s |

The host's load differed too much for these to rank the builds.

## Hostile leaders

The first leader is a hash of the generation, modulo the roster's size, and that repeats. From generation 400 on, 4 of
7 seats lead in seven generations, 4 of 14, 8 of 27, and 21 of 30. So two usurpers could lead five times in a row.
[A rotation](cost-of-churn-rotation.patch) ends that, and was not kept. Eight hostile members of 25 could still outlast the
30 s, and seven fault tests depend on today's order. One of those needs a leader twice in a row. Under another,
`FuzzSplice` met a routed `Ask` that was repeated without a pause, which was [HG81](bugs/HG81.md).

To refuse a mere renewal while a sibling has yielded was not built. An honest leader proposes one if too few hold the
sibling's state, and the absorbing section would then stay sealed for the asker's sake. It was [built later](bugs/SD4.md), with a bound on that time.
