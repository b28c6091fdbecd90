# DS3. A founder whose whole directory is restored from when it was alone starts a network of its own

State: open. It is what is left of DS2, and a case of DK1: the key's whole roster has come back from a snapshot.

**Found by.** The developer who was fixing DS2.

**How it showed.** One founder is joined by four others. It is stopped and evicted, and started from a copy of its whole directory, whose key is still live. It serves as the only member.

**Cause.** Nothing that it has says that it has ever had fellows, and nobody calls it.

**No fix is possible** while a lone founder starts, or restarts, without its operator's word. It has the same files and gets the same messages as one whose network has not grown. To listen for a while first would help only until it is evicted, half a minute after it stopped, and not if it is cut off.

**Test.** `TestAFounderWithAWholeDirectoryFromWhenItWasAloneCatchesUp`, which is expected to fail.

**Known issue.** If a node's whole directory, and not only its `store/`, is restored from a time in the last six hours when it was its network's only member, it serves as a network of its own: mail with its receipts can be lost, and the key can fork. No fix is possible, since that looks just like its first start.
