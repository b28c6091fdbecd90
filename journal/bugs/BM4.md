# BM4. A third can prolong a rest for those who were already waiting in an overload

State: gone. It was what is left of [BM1](BM1.md).

**Found by.** Someone who was attacking other fixes.

**How it showed.** A Go reader began with a silent liar while all members asked for five minutes of rest. Then only eight liars did, and it reached an honest member 300 s later. A message that a liar has certified is held by the same rule, in both clients.
Without liars, a client whose members lost power as a rest of two minutes ended took 26 to 86 s to call another, since a resting member has a minute to answer a ping.

**Cause.** Nothing tells a client that the overload has ended but an honest member's answer, and each liar that is rechecked first uses up a ninth of the rest.

**Fix.** The rest is gone. Clients [back off on a word that over a third have signed](../busy-word.md), which runs out after 30 s whatever liars say.

**Test.** `TestLiarsCannotProlongAWord`.

**Cost.** A sender that is with a liar as the last word runs out still finishes its wait, of up to a minute.
