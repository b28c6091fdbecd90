# PA13. One node has its junk multiplied 253 times

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** Honest nodes sent 253 copies of one packet of 1 MiB over three hops.

**Cause.** Relays widened a body of any size.

**Fix.** A wide packet of over 128 KiB, which is more than the longest question, is dropped.

**Test.** `TestALargePacketDoesNotGoWide`.

**Cost.** None.

**Attacked.** Only read, and no attack was run. A packet of up to 128 KiB still goes wide, and a stranger pays 10 ms for each.
