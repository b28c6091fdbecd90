# CH1. A section whose key changed every minute never let go of the other half of a split

State: fixed.

**Found by.** The simulator, with `--turmoil`.

**How it showed.** With keys renewed every 30 s, members still held another section's mail long after a split.

**Cause.** That mail is kept for a minute after the handover, and each new key started the minute again.

**Fix.** The minute runs from the first key under the present prefix.

**Test.** `TestTheOtherHalfOfASplitIsShedThoughKeysChangeOften`.

**Cost.** None.

**Attacked.** A tester's runs through 13 splits passed, but did not measure the shedding.
