# A restore is known to the section

**Decision.** A restarted member asks its keepers until it has found a restore or ruled one out, and completes no drain meanwhile. Members pass notices of a restore to their section and its sibling (package `restore`).

## The problem

One check answered two questions: whether the member may vote, and whether its disk was restored. Whatever settled the first ended the second: vouchers ([WX2](bugs/WX2.md)) or a new key ([LX10](bugs/LX10.md)). The answer was each member's private note, so it was outvoted after a merge ([WX3](bugs/WX3.md)).

## Options

All were argued, and only the chosen ones built.

| Option | Verdict |
|---|---|
| Every restarted member asks its keepers, even if it is vouched for | It passed WX2's script. But a drain could end before the answer, and if drains waited, each single restart would depend on a neighbour. |
| A restored member vouches for nothing | With dead neighbours, every later restart would need all members. |
| **It vouches for the key, and not for the disks** | Chosen. The flag in a member's condition became three states. |
| The notice is a field of the key, or a record under the root | A signed format or a stored one changes, members must agree on a time, and nothing is known before the next handover. |
| A newcomer takes the notice from over a third | Nine restored members of 25 lose no mail, but their notice would spread until drains failed. |
| **It takes the notice from over half of a roster** | Chosen. That is the count by which a reader fails a drain. The sibling is told before any merge, so no drain falls in between. |
| A doubt ends drains with a `RestoredError` | It would report a restore after every power cut. |
| **A doubt ends no drain as complete** | Chosen, for at most two hours, which is what a known restore costs. An operator's word ends it too, and the member goes on asking. |

## What is left

A restore that no neighbour shows within two hours, or from snapshots under 30 s old, is still [KN7](bugs/KN7.md). A keeper that is briefly away can hide one too ([LY4](bugs/LY4.md), [WY5](bugs/WY5.md)).
