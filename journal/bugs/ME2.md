# ME2. One member on the way holds accepted mail by hiding its destination's members

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** A relay dropped parcels, and named a made-up key of the destination every 5 s. After ten minutes the message had no receipt.

**Cause.** The search for the members went by the attempts of the fetch that it had joined, and so gave up before it had asked. Made-up keys could also crowd out its want.

**Fix.** It counts its own attempts, and a want for a census always has room.

**Test.** `TestASearchForAMadeUpKeyDoesNotHideADestinationsMembers`.

**Cost.** None.

**Attacked.** Only read, and no attack was run. But the same search could be ended early in another way: see [BH2](BH2.md).
