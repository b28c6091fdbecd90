# LE5. A stranger slows the copy of a section's ancestry to a trickle

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** A stranger sent a newcomer one step of the history every 400 ms. After five minutes it lacked 1,130 of 2,000 links, which otherwise take 13 s.

**Cause.** Each step put off the next question, whether or not it had been asked for.

**Fix.** Only one answer for each question puts off the next.

**Test.** `TestAStrangerCannotSlowTheCopyingOfTheAncestry`, in the simulator.

**Cost.** None.

**Attacked.** Only read, and no attack was run. A stranger may win the race for each answer, but the honest page is still taken.
