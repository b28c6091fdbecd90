# K26. A partition or an outage that outlasts a key does not heal by itself

State: open.

**Found by.** The review of 273faac, among what that build's documents and tests already admitted.

**How it showed.** After a cut or a power loss of over five hours, mail between the two sides had no receipt until the operator signed a checkpoint. A late renewal shortens that time.

**Cause.** Nothing is trusted on the word of a key that has expired, and the other side knows no later one.

**Fix.** No fix is possible that keeps P2. Suppose that a quorum of the last known key has left, and kept its secrets. Either the real section returns, or it is still cut off and the leavers show a branch of their own. A verifier sees the same in both cases, so to accept in the first is to accept a rival in the second. Only someone who has seen both sides can tell, and that is what a checkpoint says. A longer `lifetime` moves the limit, and gives leavers longer.

**Challenged** on paper, by someone who had not written that. To demand every member's signature does not help, since after the expiry any number of them may be hostile. Nor does a member's proof that it still holds its endpoint or the section's state, since leavers keep both. The argument stands.

**Test.** `TestAnOutageLongerThanAKeysLifeHealsByItself`, in the simulator, is expected to fail for the long outages. It also checks that a checkpoint heals them.

**Cost.** None.

**Cure by order.** [A rescue](../rescue.md) ends it for all sections at once. After a partition each anchor needs only its own operator, at any time. To let the anchors that stayed speak for the others [is not safe](../rescue.md#anchors-that-return). The bug stays open because it takes people.

**Cure by the register.** A network that keeps [the register](../register.md) has a witness to every link, and heals by itself: `TestTheRegisterRevives`. The bug stays open for the networks that keep none, which is the default.

**Known issue.** If a section is cut off or switched off for over about five hours, its mail waits until the anchors' operators run `lanternet rescue`, unless the network keeps the register. None is lost.
