# BM4. A third can prolong a rest for those who were already waiting in an overload

State: open. It is what is left of [BM1](BM1.md).

**Found by.** Someone who was attacking other fixes.

**How it showed.** A Go reader began with a silent liar while all members asked for five minutes of rest. Then only eight liars did, and it reached an honest member 300 s later. A message that a liar has certified is held by the same rule, in both clients.
Without liars, a client whose members lost power as a rest of two minutes ended took 26 to 86 s to call another, since a resting member has a minute to answer a ping.

**Cause.** Nothing tells a client that the overload has ended but an honest member's answer, and each liar that is rechecked first uses up a ninth of the rest.

**Fix.** None was built. To be sure of an honest answer within 30 s, a client must ask more than a third in each 30 s. That is the fixed pace which [kept full machines full](CP1.md). Members could instead announce the end on the calls that are open, but a reader has one only with its liar.

**Test.** `TestLiarsCannotProlongARestForAReaderThatWasWaiting` is expected to fail.

**Cost.** None.

**Known issue.** If a section's machines have been full for long and a third of its members are hostile, a sender or reader that was already waiting can get its receipt or mail up to about five minutes after the overload has ended. Nothing is lost. No fix has been tried for those.
