# HO10. A used pass read the mailbox again

State: fixed.

**Found by.** An independent test of trust, on real processes.

**How it showed.** After 4,200 other passes from Bob's address, the passes of his listing were replayed to `Read`, and all members served his mail.

**Cause.** A member took a pass for asking even if it had no room to remember it. It also forgot the passes that it pushed out to make room for another host's.

**Fix.** Both kinds go into a Bloom filter on the disk, one for each period of the clock's skew. A pass that is in it cannot read, and can ask only from its own host.

**Test.** `TestNoFloodMakesAPassNewAgain`.

**Cost.** A read of the store for each new pass. In a flood, a sync for each, and up to 4 MiB for each period. By arithmetic, a million passes in five minutes have one new pass in 400 refused as `OVERLOADED`, and its client signs another.

**Options that lost.** To refuse when full lets a stranger stop all readers. So does a table of the latest forgotten times, with passes that are dated ahead. Passes that are signed for one purpose change every client, and leave those that are pushed out.
