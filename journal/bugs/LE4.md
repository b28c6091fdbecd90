# LE4. Five silent leaders stop a section that has yielded for over 30 s

State: gone.

**Found by.** The review of 273faac.

**How it showed.** With five of the sibling's 25 silent in their turns, mail for the section that had yielded took 43 s.

**Cause.** The sibling had not sealed, so each of its leaders had 5 s and not 2.

**Fix.** A section whose sibling has yielded now gives its leaders the short turn. Five silent leaders cost 13 s, and eight 21 s.

**Test.** `TestSilentLeadersOfTheSiblingDoNotHoldUpASectionThatHasYielded`, in the simulator.

**Cost.** None.
