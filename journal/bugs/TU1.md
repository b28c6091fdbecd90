# TU1. A client whose clock an attacker sets back to its last run believes the keys of that day

State: open. It is what is left of K9.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** A client came back with its directory, and with a clock that said that no time had passed. It took a receipt from the holders of a key that had really expired.

**Cause.** By its clock the key that it has saved is live, so it asks nobody. A clock that is held still under a running client does the same.

**Fix.** None is possible that keeps promises 10 and 81. Take two histories. In one the clock is right, the anchors are down, and the client's section is up: its mail must arrive, as `TestMailGoesOnWhenEveryAnchorHasGone` and `TestAnApplicationFollowsAMergeWithoutTheAnchors` demand.
In the other a month has passed, and an attacker holds the client's clock, its connections and every key of that day. It can show the client exactly the bytes of the first, at the same readings of its clock. So a client that takes the receipt in the first takes it in the second.
Only the anchors' fresh word differs, and to wait for that at every start, and every few hours after, would put them on the path of all mail. A client with no state needs them anyway, and [does wait](K9.md).

**Test.** `TestAClientWhoseClockIsSetBackToItsLastRunTakesNoReceipt`, which is expected to fail.

**Known issue.** An attacker who controls a client's clock and its connections, and holds a quorum of an expired key, can forge receipts for it. That client must have been away, or its clock held still, since that key was live. No fix is possible unless all mail waits for the anchors.
