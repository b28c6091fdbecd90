# PT2. Accepted mail stays in a section that has lost its quorum for good, if its destination is out of reach until the certificate's key has retired

State: open.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** Nine of 25 are lost for good while the destination is cut off, and the cut outlasts the section's key. The message stays on the survivors' disks.

**Cause.** A destination takes mail only with a certificate under a key that counts, and sixteen of 25 can make neither a certificate nor a key. The same holds if the quorum is lost within seconds of a handover,
before the certificate is renewed, and the cut outlasts the old key's `grace`.

**Fix.** None is possible within the promises. A destination that took a certificate under an expired key would take what that key's former members forge, and survivors who could go on alone could do so while the others, only cut off, did too.
The mail leaves as soon as a quorum is back. Until then its sender, which keeps a message until it has the receipt, knows that it has none.

**Test.** `TestAcceptedMailLeavesThoughTheQuorumIsLostAndTheKeyExpires`, which is expected to fail.

**Cost.** None.

**Known issue.** If a section loses over a third of its members for good, and a recipient's section cannot be reached until the first one's key has expired (up to six hours), mail that was accepted for it does not arrive. No fix is possible without taking the word of an expired key.
