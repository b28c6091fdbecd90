# Where the network stops at its limits

**The question,** for one machine of 32 cores, since each run needs five to twelve quiet cores for its nodes and 20 GB or more:

1. In `workloads/brink.json`, why does the busiest section not evict its five dead before five more return with old disks?
2. Where does a loaded network's capacity go while nodes join and leave?
3. In `workloads/heavy.json`, which step of a handover grows with the mail that is stored?

**The method.** Real processes at aea0ffcc, with their stores in memory, and a build that logged each step of a handover. `brink` and its variants had five cores for the nodes, and ran two at a time on separate cores. `heavy` had twelve. [The times of every handover](stops-at-the-limits-handovers.txt) are in seconds from the nodes' start. Each figure is of one run, since keys are drawn anew each time. It took 13 core-hours.

## 1. The eviction cannot come in time

The old disks return 35 s after the deaths, and their nodes are killed after 25 s. A member is evicted after 30 s of unanswered probes, plus 4.6 s under load, and the first probe came 6 to 9 s after the death. So no rule of priority could evict the five before the second fault, and the guess that handovers starve behind mail is wrong here.

Whether the section lives is decided by luck. In this run a handover for a newcomer was sealed about a second before the second kill, and the section went on to make four keys. In two earlier runs it made none, and stopped for good. The cure is therefore the untried half of [BJ6](bugs/BJ6.md), and not a faster eviction.

## 2. A sealed section gives its leaders too little time ([OV1](bugs/OV1.md))

With the burst and the churn, and no fault, one section was sealed for 86 s and took 18 rounds. Mail waits for all of that time.

| Step | Time |
|---|---|
| The first leader, from its draft to its proposal, uniting the reports | 20 s |
| Later leaders, from their snapshot to their proposal | 4 to 8 s |
| A round, from the third to the thirteenth | About 2.3 s |

Once mail waits, followers have little to do, and their slack fell from 4.6 s to under 0.5 s. `updateSlack` scales the highest slack by the follower's own lag, and forgets it when that is calm. The leader is the one node that works, on cores that other sections fill. Each round that is given up makes the next leader copy the reports again. At the worst, `Fetched` and `Report` took twice the CPU of `Propose`.

A trial kept the highest slack for as long as the key was sealed:

| Build | Handovers | Most rounds | Longest seal | All seals | Longest wait | Fewest receipts a second |
|---|---|---|---|---|---|---|
| As it is | 18 | 18 | 86 s | 198 s | 236 s | 83 |
| Trial | 17 | 2 | 27 s | 86 s | 143 s | 128 |
| Trial, again | 17 | 2 | 25 s | 121 s | 158 s | 128 |

The rounds show the cause. The waits show less: the first run was a third slower before any handover, beside a busier neighbour. The trial is no fix, since eight hostile leaders could then each take the whole slack on machines that have become idle. It also leaves seals of 25 s in a single round, so the work of uniting the reports must shrink, or come before the seal.

Of 14,093 links that nodes received in the first run, 8,556 were repeats ([K43](bugs/K43.md)). That was not traced.

## 3. The copying before the seal grows with the mail ([OV2](bugs/OV2.md))

213 of 9,598 messages were late. No seal lasted over 6 s, and most took a second. The time goes before it: in the two handovers that made mail late, the members spent 31 and 34 s in `precopy`'s exchange, in which each copies every other's tree.

By reading, the exchange's deadline is put off by a second for each MiB since the key's root, which was over 100 s here. Meanwhile the throttle lets 48 KiB through in each tick, about 200 kB a second, where each section was offered 1 MB. Why the members differed by so much that the exchange began, and what kept it going, were not traced.

## Not traced

The collapse of 500 machines ([OV3](bugs/OV3.md)), and the late mail of `make outsider`, `record` and `everyday`.
