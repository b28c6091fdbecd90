# The stand-in on 25 machines, with budgets for retries

## The questions

The simulator passes the stand-in with `vm2` even for a build that fails on real machines, so it cannot say whether this rung is passed.

1. With budgets for retries, the word that a section is busy, and no polls, do 25 machines of two cores get through the waves, the loss and the partition?
2. What fills real machines, by kind of message? No run on separate machines has been counted so. And are their rounds lists because of lost packets, or of slow syncs?
3. If two cores pass, do 25 machines of one core drain?

## The runs

Two cores passed, and one collapsed. So: do rarer searches, or round trips that count as lag with a word that stops everything, let one core drain?
