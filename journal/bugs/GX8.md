# GX8. `rescue --wait` left a section stopped if the agreed successor had expired, and two anchors had restarted

State: fixed.

**Found by.** An independent test of chains of keys.

**How it showed.** The last operator came over a key's life after the first. All waited an hour, and exited with 7.

**Cause.** The commands chose the oldest draft. Under that one, only anchors that had run since the drafting would confirm the key after the expired successor.

**Fix.** Once the successor has expired, the commands sign only drafts from after then.

**Test.** `TestOneRescueByEachOperatorIsEnough/TheAgreedSuccessorExpiresAndAnchorsRestart`.

**Cost.** One more survey until the signatures meet.
