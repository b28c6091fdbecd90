# BD4. A leader has all honest mail refused for good at busy members, by serving an accomplice now and then

State: fixed. It was left over from PA8.

**Found by.** Someone who was attacking other fixes.

**How it showed.** A leader said `Crowded` to every call but one of its own in each ten seconds. In 90 s none of 45 honest calls was served.

**Cause.** A loaded member believed that word for 16 s after any call was accepted, whoever had made it.

**Fix.** It believes it for 16 s in all, and again only once no leader has said it for 32 s.

**Test.** `TestALeaderCannotGoOnRefusingCallsByServingAnAccomplice`.

**Cost.** If an honest leader's 24 MiB for waiting calls stay full for over 16 s, members keep their calls and may pass it over, where they used to refuse them. That was not measured. A hostile leader can still have calls refused for 16 s at a time, up to a third of the time, since it is not replaced for good ([K42](K42.md)).

**Attacked.** Only read, and no attack was run. A liar that pauses for 32 s gets the 16 s that the cost above names, and no more.
