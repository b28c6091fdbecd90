# K27. Once the network file has expired, no new client or node can start

State: open.

**Found by.** The review of 273faac, among what that build's documents and tests already admitted.

**How it showed.** Nobody renewed the network file. Its nodes ran on, but a new client got no receipt.

**Cause.** A newcomer trusts the anchors that its file names, and only until the file expires.

**Fix.** No fix is possible that lets anchors be retired. Whoever has stolen retired anchors' keys can withhold the later revisions from a newcomer, who then sees just what it would see if there were none. Only an expiry ends that trust. Nodes warn before it comes, and a revision renews a file that has expired.

**Test.** `TestANewClientStartsAfterTheNetworkFileHasExpired`, in the simulator, is expected to fail. `TestANetworkIsRevivedAfterItsFileHasExpired` shows the cure.

**Cost.** None.

**Known issue.** If the holders of the offline keys do not renew the network file before it expires, no new client or node can start, and no expired section can be revived, until they do. If they have lost those keys, that is for good.
