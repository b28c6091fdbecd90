# DK4. A wiped member that is told to leave before it has found its seat goes like a crash

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** A member starts with an empty store, with or without its `address` file, and gets SIGTERM at once. It said that it had left, and its section kept a dead member until it could evict it.

**Cause.** A node that knew of no seat took itself to have none.

**Fix.** One whose disk was empty goes on looking for its seat while it leaves, and may be called back to it, for half of `silence` from its start. By then its fellows would have probed it. It then gives notice like any member.

**Test.** `TestAWipedMemberThatIsToldToLeaveGivesNotice` and `TestANewNodeThatIsToldToLeaveGoes`.

**Cost.** A new node that has no address yet cannot know that it is new, so it obeys SIGTERM no sooner than 15 s after its start. SIGINT stops it at once.

**Attacked.** The signal came 0 to 20 s after the start, after a second start, and during cuts. With its `address` file it always gave notice, unless it was cut off for those 15 s. It still goes like a crash if only its key is kept, the network is open, and it has been admitted elsewhere before its old fellows call: it then gives notice only there. That costs an eviction, and no mail.
