# The pause of a handover, and the loss of a leader

**Decision.** The leader for mail counts a handover's votes too. A hot section drains before it is throttled. A member leaves a silent leader within a second, and a leaver stops leading at once.
No rule of safety changed. [The model](../model/README.md#agreement) already lets any vote be heard at any time, and any member seal at any time, so it was not extended.

Every figure is from the simulator, and from one seed unless it says otherwise.

## What mail waits for

`steady.json` had a p99 of 0.72 s in most spans of 10 s, and 0.76 to 1.39 s in those with a handover. `lanternet-lab sim FILE -vv` now traces such a run. A message that met the seal waited for:

| Step | Round trips | Of whom | Took |
|---|---|---|---|
| `Close`, `Report` | 1 | The agreement's leader, which is any member | 150 to 220 ms |
| Prevotes, precommits, `LinkVote` | 3 | The same | 450 to 660 ms |
| Evidence that a `Report` or a `Preview` left out | 0 to 2 | The same | Up to 300 ms |
| The round that the seal had cut off, again | 1 | The leader for mail | 150 ms |
| The new key, at the far section and at the client | Up to 6 | | 300 to 1,000 ms |

No timer ran out. The last row is not this entry's subject.

## The pause

The workloads are `steady.json` and `world.json` with 76 nodes, 36 messages a second, and 12 joins and 12 leaves in 85 s. The pause is from the seal to the activation of the first third, as a mean over 13 to 21 handovers.

| Each on top of the last | Pause, three sites | p99 | Pause, worldwide | p99 |
|---|---|---|---|---|
| c2308029 | 799 ms | 1,647 ms | 777 ms | 1,862 ms |
| The leader for mail counts votes too | 705 | 1,432 | 659 | 1,552 |
| One large message no longer keeps all evidence from a description | 649 | 1,388 | 644 | 1,623 |
| Other work, on keys above all | | | 668 | 1,503 |
| The members that vote on mail sign the link, in place of the oldest | | | 613 | 1,455 |

The leader for mail is central, and is the first to need the link. It has no say in what is proposed, and the agreement's leader still counts, so a hostile one costs nothing. By count it adds about 180 frames to a handover.

These were worked out for three sites, with the agreement's leader at each, from the last round that succeeds to the link.

| Option | ms | Verdict |
|---|---|---|
| At first | 600, 885, 1,030 | |
| **The leader for mail counts too** | 600, 670, 745 | Chosen |
| And `Close` goes by way of it | 600, 670, 600 | Not built. It gains in one handover of three, and gives a hostile leader for mail a part in the seal. |
| Every vote to every member | 520, 585, 590 | Not built. It adds 2,600 frames, and storms of handovers are what tipped the stand-in. |
| The leader for mail proposes | 600 | A liar can lead for mail as long as it does the work, and would then choose every roster. |
| Sign the link with the first round's precommit | 150 less | See below. |
| Seal on the proposal, and skip the reports | 150 less | Any acknowledgement that the leader lacks would cost a round of 2 s. |

**Signing the link a step early** still gives one successor, since a quorum's signatures show a quorum's precommits in one round. But a link would no longer show that any honest member has decided.
A hostile leader could show it to one member alone, who signs mail under the new key and is then rolled back. That member finds that nobody has decided, concludes that it cannot have signed under a successor, and signs a rival.
Every rule in package `recovery` that speaks of a decision would have to speak of a lock. So four round trips are the least for now.

**A try that failed.** Descriptions first carried as many bodies as fitted. The leader then checked a part of each report's junk one signature at a time, lost its round, and `TestJunkOnManyStreamsDoesNotLengthenThePause` paused for 17 s.

**The aim for `world.json` is missed.** Its worst 10 s were to have at most 1.3 times the p99 of the median 10 s. They have 1,414 ms against 778, which is 1.8, and an earlier build had 1,136.
That span has a pause of 890 ms. At c2308029, whose churn fell otherwise, the figures were 1,318 and 1,008. The median has fallen through other work.

## Splits and merges

A parcel that waited for its round was dropped if the new key took its holder's seat, or its half of the section. The holder now passes it on as an offer. In one merge that took the longest wait of mail for the side that yields from 4.3 s to 2.8.
That side is still sealed for 2.3 s. Its clients then take 0.9 s more, since they try its former members in turn, and those refuse even `Prove` at first.

## A hot section

[The throttle](junk.md) passes about 650 small messages a second, and lets members differ by 235. At 3,000 a second they differ by more, through mail in flight alone. So all copied each other, under the throttle.

| Option | Verdict |
|---|---|
| A window that grows with the certified mail | A hostile third can buy it, and then give each member as much junk. |
| Skip the copying, as overloaded members do | The same. |
| Compare an earlier state of the member's with a later one of the leader's | Sound, but the throttle still drops three parcels in four meanwhile. |
| **Coordinators take no new mail from just before the final snapshot** | Chosen. The members are then equal, and every bound on junk stays. |

The workload has 280 nodes, and 3,000 messages a second to one recipient, whose section loses a member.

| Step | No receipts for | p99 of that span |
|---|---|---|
| Before | A fifth of the rate for over 12 s, with no seal | 11.2 s |
| Drain once a quorum has the first snapshot | The drain ran out, and all copied as before | |
| Drain once all have it. It comes with the top 256 nodes of its tree, which had taken nine round trips. | 1.5 s | 3.2 s |
| Wait for no reserve's `Ready` meanwhile | 1.1 s | The run was cut short |

The aim was 1 s. The 1.1 s had the agreement's leader at the central site, and a far one should add 0.3 s (calculated).
A drain costs a section that is only just hot about 0.2 s more than the throttle would. One liar still makes all copy each other, and so does a member that is over 2 s behind with the first snapshot.

## A leader that fails

`BenchmarkLeaderFails` has four sections, and 60 messages a second. These are the waits of all mail in the 6 s around the failure of one leader, over three seeds, in ms.

| Failure | p90, p99, longest before | After |
|---|---|---|
| None | 474, 538, 556 | |
| A leave | 495, 1,025, 1,520 | 500, 819, 1,162 |
| A kill | 493, 664, 1,730 | 489, 634, 1,600 |
| A power cut | 943, 2,379, 3,613 | 550, 1,613, 2,730 |

The later figures include other work on keys and retransmissions. Without that, a leave had 509, 1,084 and 1,312, and a power cut 540, 1,646 and 2,703.

A kill breaks connections, and was handled at once already. After a power cut each member had waited a timeout, probed, and moved on the next whole second. Mail that was certified waited two timeouts.
Now a member probes after 0.4 of a timeout, moves as soon as the probe is late, and has the others probe. That is suspicion and no demotion, so a slow leader leads again with its next confirmation.

**A try that failed.** At first this also applied while large messages filled the leader's line. Members left it three times as often, and `TestOneLiarDoesNotHoldUpABusySection` had a wait of 5.1 s, from 1.4. A proposal of 128 KiB then turned it off for 10 s.
That was too little: on lines of 4 Mbit/s members still left working leaders, and a message waited 38 s. Nor did a lower bound help, since a member that is fed in pieces hears few large proposals.
Now each run of 16 KiB that a member stores turns it off for 3 s more, and a late confirmation for a minute. With the mail of `steady.json` that is about half of the time (calculated), and the old waits then apply.

What is left is mail for the section. A neighbour asks its hop to confirm once in a timeout, and a parcel that goes between two such questions waits for its source's retransmission. To ask four times as often would add about 4% to all frames (calculated).

## Mass evictions

An estimate had 1,050 new keys at once after a loss of 4% at 50,000 nodes. That is how many sections lose a node, but [their evictions are already spread](cost-of-churn.md#spreading-evictions) by what is left of the margin.
With 5,000 nodes on 100 machines, the stand-in's churn, loss and partition, and next to no mail, 139 sections made 144 links in 520 s. The busiest 10 s had 9, and the first after the loss 5 and 8.
A run with the loss alone had 8, 6, 3 and 3. So 1,550 sections should make at most about 10 keys a second, and nothing was changed.
