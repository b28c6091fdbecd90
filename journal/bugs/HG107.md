# HG107. Copies of delivered mail fill the source's disks, and its senders are refused

State: fixed.

**Found by.** `make full-disks`, which CI does not run. It failed in every run, with "the section takes nothing new at present".

**How it showed.** A stranger sent mail to another section, on disks of 96 MiB. After 8 MiB, all of which had receipts, each member of the sender's own section said that its disk was full. That ended after 2 s.

**Cause.** The fix of [KN7](KN7.md) has a source retain delivered mail. The bound was a 128th of `disk`, or 64 MiB, whatever room the disk had. The copies gave way only once the disk was full, when the node already refused mail.

**Fix.** Each look at the disk tells the protocol how much is spare. The copies get at most a quarter of that, from that turn on.

**A try that failed.** With the new bound applied only every ten seconds, as the old one was, the test still failed in 2 of 2 runs.

**Test.** `TestCopiesOfDeliveredMailNeverFillTheSourcesDisks`, and `TestAStrangerWhoFillsTheDisksStopsNoNode`, which is unchanged.

**Cost.** A node that is within 256 MiB of a full disk retains less for a restored section. An idle node has one more turn every ten seconds.
