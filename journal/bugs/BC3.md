# BC3. The simulator took a genuine key for one without a chain

State: fixed. Also seed 7571.

**Found by.** Someone who was attacking other fixes.

**How it showed.** One run in 10,000 failed the check of P1, for a key that its section had decided and the anchors had confirmed.

**Cause.** The check was wrong, and the node was right. A verifier that has checked a link may drop it from its pool and keep a marker, from which it takes the key when a checkpoint comes. If it was the first to do so, no honest disk had the link yet, and the check looked nowhere else.

**Fix.** The check also looks among the links that honest nodes have sent. It still verifies at that instant that the link is a quorum's, is from a known key, makes this key, and has no rival.

**Test.** `TestACheckpointConfirmsAKeyWhoseLinkWasCheckedAndDropped`, in the simulator, brings that about on purpose.

**Cost.** None.
