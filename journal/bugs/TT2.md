# TT2. A member with several heirs whose keys changed often never let go of their mail

State: fixed. It was left by [CH1](CH1.md).

**Found by.** The simulator, with `--turmoil`, in seed 32 at 41964b4.

**How it showed.** A member had sat through three splits, and keys were renewed every 30 s. Fifteen minutes later it still held the mail of the three other sections, and offered it to each of them under every new key.

**Cause.** An heir's word that it has the mail holds only under its present key. The member looked whether all had given it only at its ticks, every 10 s, and at each tick one of the three had a new key.

**Fix.** It also looks as soon as the last heir has answered, as one that leaves or is evicted already did. What it demands before it drops anything is the same.

**Test.** `TestTheOtherHalfIsShedAsSoonAsItsHeirHasTakenIt`, in `internal/protocol/core`. That seed passes too.

**Cost.** None.

**Attacked.** A tester lost disks around the shedding in five runs on real processes. No mail was lost, and one run showed [OP10](OP10.md).
