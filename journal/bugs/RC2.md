# RC2. A backlog of more than 30 s of capacity does not arrive within 30 s of a heal

State: open.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** After a partition, 240 processes on three cores had 12,000 messages waiting, and carried about 150 a second. The last arrived about 150 s after the healing.

**Cause.** Each message costs its nodes some least work: to check its signature, store it and sign for it. So any machines have a greatest rate *C*. While a section has no quorum it can sign nothing, and applications may go on sending at a rate *r*. After an outage of length *t* there are *rt* messages, which take at least *rt*/*C*. For any *r* above zero some *t* makes that over 30 s.

**Fix.** None is possible for mail that has only been submitted, short of refusing it, which delivers it no sooner. Mail that was accepted is another matter: the window and the circuit breaker bound how much of it there is, though not by what the machines can carry.

**Test.** `TestABacklogOfAnySizeArrivesWithin30SecondsOfAHeal`, in the simulator, is expected to fail. It demands that all 1,019 messages arrive, and about 800 are late. The checker still counts them as late.

**Cost.** None.

**Known issue.** If more mail piles up during an outage than the nodes can carry in 30 s, some of it arrives later than 30 s after the healing. No fix is possible but more CPU.
