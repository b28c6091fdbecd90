# DS3. A founder whose whole directory is restored from when it was alone starts a network of its own

State: gone, but for [KN9](KN9.md). It was what was left of DS2.

**Found by.** The developer who was fixing DS2.

**How it showed.** One founder is joined by four others. It is stopped and evicted, and started from a copy of its whole directory, whose key is still live. It serves as the only member.

**Cause.** Nothing that it has says that it has ever had fellows, and nobody calls it.

**Fix.** No key has one member any more: `network init` demands four founders, and [no section shrinks under four](../seats.md).

A network of `--trial`, or one that an earlier program founded, can still have had a lone member. That member has the same files and gets the same messages as one whose network has not grown, so nothing can save it. It is a case of [DK1](DK1.md), in which a key's whole roster comes back from a snapshot, and is among the limits.

**Test.** `TestAFounderWithAWholeDirectoryFromTheFirstDayCatchesUp`, and `leave.txtar` for the four founders.
