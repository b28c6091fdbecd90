# A full cache of parcels

**A parcel is served even if the cache has no room for it.** The destination greets its source all the same, and for 20 s after an overflow it takes a certificate
in place of a parcel that it does not hold. So junk costs a message at most one more greeting, whatever the cache's size, which is now 8 MiB.

## The problem

Junk filled the cache's 16 MiB, where the campaign allows a node 12 for all such things (seeds 211 and 533). With 8 MiB both passed, but `junk_parcels` took honest p99 to as much as 2.2 s.

We printed each honest parcel that was refused or evicted. The refused ones had all been passed to the leader by a member, and the cache was full. It is shared by previous hop,
and one hop brings junk and mail alike. A refused parcel was never greeted, so it cost its source a timeout and an offer, and the offer could be evicted too.
That happened with 16 MiB as well, but to under one message in a hundred, so p99 hid it: the slowest took up to 3 s.

## The options

| Option | |
|---|---|
| Share the cache by source | A parcel's source is only its own word. |
| Evict the oldest, since honest parcels leave within a round | It raises the rate of junk that is needed, and no more. Not built. |
| Evict the messages, and keep the rest of the parcel | Tiny parcels then fill it. Not built. |
| Take any certificate at any time | It gives an attacker nothing, since it can send a parcel first. But each duplicate would cost a check and a receipt. |
| **Take any certificate for 20 s after an overflow** | Chosen. The ordinary path is as it was. |

These are the milliseconds to a receipt under `junk_parcels`, at p99 and for the slowest of 320 (`go test ./internal/lab/sim -run FalseReports/junk -v -abuse-seed N`).

| | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| No attacker | 577, 638 | 598, 722 | 590, 688 |
| 16 MiB | 703, 2,572 | 723, 933 | 655, 2,973 |
| 8 MiB | 865, 1,818 | 821, 1,176 | 2,230, 2,914 |
| **8 MiB, and served without room** | 651, 1,061 | 758, 1,242 | 621, 772 |

A parcel that is forgotten takes its links with it, so if its source's key is new, the destination has to ask for that. Links have since moved to the certificate ([LE7](bugs/LE7.md)).
