# Detours round a hop that has failed

**A relay holds on to what it gives a hop while that owes it a confirmation, and routes it once more if none comes.** A hop that has confirmed before has a quarter of a second for that,
twice what it last took, and all that the lag adds to a timeout. Nothing more is sent while hops work.

## The problem

Two silent relays cost a message 3.5 s, where the first message path took under 1. Only the source acted on a loss, and each step waited out a timeout:
1 s until it made an offer, 1.5 s until it asked again for the destination's members, since its first question had met the silent relays too, and 1.5 s for which a member leaves an offer to its leader.
The relay before the silent hop already asked it for a confirmation, but gave it a whole timeout, and then did nothing for the packets that were lost.

## The options

| Option | |
|---|---|
| A shorter timeout at the source | It cannot tell a loss from a long path and a handshake, and each mistake costs an offer. |
| The first path's [chases](silence.md) | They found any loss, but were sent for every packet that was late, and fed [the collapse](overload.md). |
| Hold all that a hop was given since its last confirmation | It would save the packets of up to a second more. But a relay would always hold a second's traffic, and most of that has arrived. Not built. |
| **Hold what it is given while a confirmation is owed** | Chosen. It uses a question that was asked anyway. |

It cannot feed an overload as chases did. A packet makes one detour at a node. Nothing is held for a hop that is mute already, and a hop is asked at most once in a timeout.
At a peak of lag that makes a section busy, a hop has about 2.5 s, and a packet that is over 3 s old makes no detour.

## Measured

`sim measure --nodes 1500 --warm 10s --span 20s`, one run each, p99 in milliseconds. Silent members never confirm anything, so they never become hops. Nodes that go dark may be hops already.

| | Healthy | 5% silent | 5% go dark | Offers for a message, when they go dark |
|---|---|---|---|---|
| Before | 618 | 757 | | |
| With [scores put right](leaders.md#what-we-got-wrong) | | | 1,408 | 0.011 |
| **And with detours** | 500 | 546 | 661 | 0.003 |
| The same with 6,000 nodes, in 180 sections | 521 | 546 | **1,281** | 0.007 |

With `collapse-flat.json` on 2 simulated cores that are scheduled as Linux does, 19,000 messages were delivered in 135 s, where 17,700 were before.

## What is left

- What a hop is given between its last confirmation and the next request, which is up to a timeout, is still left to the offers.
  In the larger run p99 is 2.5 times the healthy one over the 20 s after the nodes go dark. We have not shown how much of that is these packets, and how much is calls that wait for a dark leader.
- So is whatever a hop confirms and then drops, though such a hop is now left ([PR8](bugs/PR8.md)).
- While a receipt is only slow, its source still makes an offer at each timeout.
