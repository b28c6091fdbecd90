# The searches after a partition

## The problem

On 500 machines, the 10 s after the healing had 144,000 wide questions and 138,000 answers a second, half of all frames.
Three receipts were 2 s late. Every member offers stuck mail in its turn, so every member searched for the destination's
census, and went on to its widest question after the mail had arrived.

## What was tried

One simulated run each, of the stand-in's partition on 200 machines of two cores. The figures are for the 10 s after the healing.

| | Wide questions a second | Answers | Handshakes | CPU for a message (ms) | p99 (ms) |
|---|---|---|---|---|---|
| Before | 49,602 | 52,846 | 26,112 | 52.3 | 6,608 |
| The leader passes a census that it finds to its members | 46,900 | 48,675 | 25,717 | 50.5 | 5,923 |
| **A search ends once no mail needs it** | 35,372 | 39,067 | 23,352 | 48.2 | 5,580 |
| Both | 22,973 | 25,506 | 21,345 | 44.1 | 4,619 |

## The choice

Both landed, in 42824821. The guess was that a hostile leader could hold its members on an old census for 15 s at most,
and a test agreed. The test had only one old census.

A review tried several. If all members of some past censuses have left while their keys still live, one hostile leader
passes them on one by one. Each counts as fresh, so no member searches. A receipt that had taken 2 s took 15.5, 29.5 and 43.5 s
for one, two and three censuses. That weakens the fourth promise, so the passing on was taken out again.
It is in [shared-search.patch](shared-search.patch).

A census that is passed on and does not count as fresh might keep the gain. That was not tried. Its risk is that the true
answer is then no news to a member, whose search goes on.
