# HA11. Large junk pauses mail at a handover for over 30 s

State: gone. Also K35, of which [HN3](HN3.md) and [HN4](HN4.md) are the rest.

**Found by.** The review of 273faac.

**How it showed.** Eight members gave each of the others 32 messages of 64 KiB that no other had. At the next handover no quorum signed for 64 s.

**Cause.** Mail that one honest member holds may have been certified, so every member fetched all of it while the key was sealed.

**Fix.** Members [copy each other before they seal](../junk.md). The same attack makes a pause of 0.3 s.

**Test.** `TestJunkFromAThirdDoesNotPauseMailBeyondTheDeadline`, in the simulator.

**Cost.** The handover is put off meanwhile, and new mail is throttled.
