# PA8. One leader has all new mail refused for good, by saying that it is crowded

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** At a lag of 10 ms, none of 90 calls was served in five minutes.

**Cause.** A member with any lag over 5 ms believed `Crowded` outright, for ever, and blamed nobody.

**Fix.** Only a loaded member believes it, and only for 16 s. Otherwise it counts as being told to wait, after which the member serves the call and passes the leader over.

**Test.** `TestALeaderThatSaysCrowdedCannotRefuseAllMail` and `TestALeaderThatSaysCrowdedToBusyMembersIsPassedOver`.

**Cost.** Under an overload a few more calls wait, where they were refused.

**Attacked.** A leader got round the first fix by serving an accomplice now and then: see [BD4](BD4.md).
