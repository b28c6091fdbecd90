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

The guess was that members fetch or check the same things many times. A count of each copy refuted it. This is one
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
