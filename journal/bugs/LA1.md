# LA1. Two members together can have any number of small packets multiplied by relays

State: open. Part of EG8.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** Two nodes gave a relay the same thousand wide packets, and it widened them all.

**Cause.** A relay takes two bearers for a sign that a packet is past its first hop.

**Fix.** None was built. A limit for each pair would let a third use up that of the honest pairs, and so stop all questions about keys, which is worse.
The asker would have to prove its seat to each relay, and it asks widely just when its keys cannot be proved.

**Test.** `TestTwoMembersCannotSendAnyNumberOfWidePackets` is expected to fail.

**Cost.** None.

**Known issue.** Two hostile members together can make the nodes on a route carry a few hundred copies of each junk packet that they send, of up to 128 KiB, which can slow mail there. One alone cannot.
