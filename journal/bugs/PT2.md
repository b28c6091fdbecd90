# PT2. Accepted mail stays in a section that has lost its quorum for good, if its destination is out of reach until the certificate's key has retired

State: gone. What it describes is now part of [KN11](KN11.md).

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** Nine of 25 are lost for good while the destination is cut off, and the cut outlasts the section's key. The message stays on the survivors' disks.

**Cause.** A destination takes mail only with a certificate under a key that counts, and sixteen of 25 can make neither a certificate nor a key. The same holds if the quorum is lost within seconds of a handover,
before the certificate is renewed, and the cut outlasts the old key's `grace`.

**Fix.** For a time the survivors had a neighbour certify the mail under its own live key ([the journal](../judge.md)). That let an expired key choose between rivals ([KN5](KN5.md)), so it was taken out. The mail now leaves after a rescue, which did not exist then.

**Without a rescue.** No fix is possible within the promises. A destination that took a certificate under an expired key would take what that key's former members forge, and survivors who could go on alone could do so while the others, only cut off, did too.
The mail leaves as soon as a quorum is back. Until then its sender, which keeps a message until it has the receipt, knows that it has none.

**Test.** `TestAcceptedMailOutlastsALostQuorumAndAnExpiredKey` in `internal/protocol/core`, and `TestSurvivorsSendOnTheMailOfASectionThatIsLost` on real processes.

**Cost.** The mail waits for the anchors' operators.
