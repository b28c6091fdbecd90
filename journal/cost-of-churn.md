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
