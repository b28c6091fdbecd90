# BA7. One member can take all of a fellow's time with junk inside packets

State: fixed.

**Found by.** Someone who was attacking other fixes.

**How it showed.** Each frame of 8,000 parcels or inquiries with bad signatures made a turn of 0.3 s or more, and the member was never slowed. The others pass such packets on, so it could do the same to any leader.

**Cause.** Since [ME6](ME6.md) no known node pays for what is inside a packet, which also lifted the bound on what one frame may waste.

**Fix.** Those checks share a tenth of the node's time, by bearer. Beyond its bearer's share a parcel's endpoint is taken for unsigned, unless it is remembered, and an inquiry is dropped. Nobody is paused.

**Test.** `TestAMemberCannotHoldUpTurnsWithJunkInsidePackets`, in `internal/protocol/core`.

**Cost.** During such a flood, a new source whose parcel comes by the same bearer waits for its own offer, and a send that needs an inquiry may be refused.

**Attacked.** Three hosts flooded every member of a destination, and of the section before it, with parcels that had false signatures. A new source's first message had its receipt at once. Inquiries during such a flood were only read, and can be refused, as the cost says.
