# PT2. Accepted mail stays in a section that has lost its quorum for good, if its destination is out of reach until the certificate's key has retired

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** Nine of 25 are lost for good while the destination is cut off, and the cut outlasts the section's key. The message stays on the survivors' disks.

**Cause.** A destination takes mail only with a certificate under a key that counts, and sixteen of 25 can make neither a certificate nor a key. The same holds if the quorum is lost within seconds of a handover,
before the certificate is renewed, and the cut outlasts the old key's `grace`.

**Fix.** The survivors have a neighbour certify the mail under its own live key: see [the journal](../judge.md). The argument below overlooked that a message has its sender's signature.

**Before that fix.** None is possible within the promises. A destination that took a certificate under an expired key would take what that key's former members forge, and survivors who could go on alone could do so while the others, only cut off, did too.
The mail leaves as soon as a quorum is back. Until then its sender, which keeps a message until it has the receipt, knows that it has none.

**Test.** `TestAcceptedMailLeavesThoughTheQuorumIsLostAndTheKeyExpires` and those of `stranded_test.go`, in `internal/protocol/core`.

**Cost.** The mail waits until the section's last key has expired, even if its own certificate stops counting sooner. It still stays if that certificate is two keys old, or if the recipient is in the same section ([K3](K3.md)). A survivor that can prove no live key offers each outbox again every ten minutes. [The limits](../../docs/limits.md#sending-and-reading) say what a hostile last key can now do.
