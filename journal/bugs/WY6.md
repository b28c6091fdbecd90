# WY6. After a partition, a member is ready before it has the mail that it missed

State: open.

**Found by.** An independent test of [WX42](WX42.md)'s fix, on real processes, in 2 of 2 runs.

**How it showed.** One member of four was cut off for 20 s, while 20 MB got receipts. Within a second of the healing `/readyz` gave 200, with none of that mail. It came 18 s later. Nothing was lost.

**Cause.** By reading, only a full disk puts `antiEntropy` into the state in which the node says that it still copies.

**Fix.** Not tried: enter that state whenever the node hears a quorum again, or a stall ends.

**Test.** None yet.
