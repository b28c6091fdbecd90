# HG100. Mail that a returned holder hands back can take a minute to arrive

State: open. Most of it is fixed.

**Found by.** An independent test of [LO69](LO69.md)'s fix, on real processes.

**How it showed.** One holder returned to a section that had been founded again, and had to wait for a seat. Of 100 senders' accepted letters, 64 arrived after 9 s, and 35 were unread after 152 s. Of one sender's ten letters of 50 kB, seven waited until the holder had a seat.

**Cause.** One turn hands back one piece each of 64 streams. A node without a seat took one turn, and a member one a minute.
A turn also went on from the key at which the last had stopped, though the tree is not walked in the order of keys. So some streams had no turn while the others were kept.

**Fix.** A node without a seat takes turns too. They come every 2 s, until no new piece has been handed back for 30 s. They go in the order of keys, but each turn asks in a new order, and after those 30 s they come every 15 s. Without both, one stream was still missing after 210 s in 5 runs of 24, with only the 15 s in 2, and now in none of 48.
In the test the ten letters now take 10 s. Of the 100, 84 take 7 s, and the last 62 s. Before, 7 and 52 had not arrived after 200 s. The case on real processes has not been run again.

**What is left.** 16 of the first turn's 64 streams do not get through, which was not traced. In twelve runs that differ only in the nodes' random draws, eight had 1 to 9 of the 100 streams late, and four had none. A question that has no answer is repeated only after 20 to 30 s. A holder that has kept its seat still waits about a minute for its first turn.
By the code, one that restarts without a seat, after its offer has been taken, may take no turn until it is a reserve or leaves.

**Test.** `TestAHolderWithoutASeatHandsAllBack`, in `internal/protocol/core`. Its check that 100 streams arrive within 30 s is expected to fail, in one of twelve such runs.

**Cost.** None in ordinary use. A turn lists all the orphans that lie ahead of it.
