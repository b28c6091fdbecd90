# HO2. Former members with a superseded key lead a distant section onto a false branch

State: fixed.

**Found by.** An independent test of forks, on real processes.

**How it showed.** Three of a section's four members copied their directories, and left. They then ran the unchanged program on the copies, where only one distant section could reach them. Every node there took their successor of the old key, followed it past that key's expiry, and gave a sender a receipt under it.

**Cause.** Since b7f0f69e every verifier took any link from an unexpired key on its certificate ([that decision](../following.md)). A distant section does not hear that a key has been superseded.

**Fix.** Nodes and both clients take a link so only from a key that they follow. Any other needs a trail or a checkpoint, and the real section's neighbours vouch for no false key. Links still ride with the mail. The leader that gets them routes one question for the trail, and passes both to its members.

Anchors still followed every section, until [HO20](HO20.md). Each section told them of a new key at once, where they used to ask up to an hour later. To make anchors wait for trails too was tried: an anchor behind stopped sections then lost track of a healthy one (`TestOneOrderRescuesEverySection`).

What is left is outside the first assumption, as it was in aae01a19. Until its key expires, such a quorum can sign receipts for whoever has not seen the successor. It can also mislead a follower that has been away ever since.

**Test.** `TestASupersededKeyLeadsNobodyOntoAFalseBranch`. The lab's attacker has live keys again. `TestNoNodeTakesADistantLinkOnSight`, `TestBadMembersCostOnlyTime`, the tests of package `chain` and the vectors demand what they did before b7f0f69e.

**Cost.** The first message after a distant section's handover waits for one routed round trip at each end that has news, and each member checks a trail of about 1.2 KB a hop. If an anchor leads, it has no trail to pass on, so each member asks for one. While no way between two sections has its quorums, neither learns the other's next key, so their mail waits even if they can reach each other.
