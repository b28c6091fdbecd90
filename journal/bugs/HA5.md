# HA5. The leader of an absorption chooses who is seated

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** One hostile leader listed only the six hostile nodes of the 19 that had asked. The merged section then had 13 hostile members of 30.

**Cause.** Members checked the heirs that were listed, but neither their order nor who was missing.

**Fix.** Each member passes the requests that it has to the leader with its `Ready`, and refuses an absorption that leaves one of those out or changes the sibling's order. What it demands is fixed at its first `Ready`, so a late request spoils no turn, and it demands none whose ticket is about to expire.

**Test.** `TestALeaderCannotChooseWhichOfAnAbsorbedSectionsNodesAreListed`, in the simulator.

**Cost.** The leader of an absorption is sent each request by each member.

**Attacked.** By reading only. An heir that asks late, is listed twice, or changes its request at the leader spoils at most one turn, since each `Ready` brings the demanded requests again.
