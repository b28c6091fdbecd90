# HG83. The simulator's operator never gave the word that a section was waiting for

State: fixed. The fault was the simulator's. The wait itself is [BJ6](BJ6.md).

**Found by.** The simulator, in seed 770086 at 626e01b6.

**How it showed.** A section of 26 gave no receipts. Seven members were silent, two had restarted, and one had lost its disk and joined another section.

**Cause.** So many could hide a certificate, so the two rightly waited, and said for whom. The simulated operator does that sum for itself, and counted the member in the other section as present.

**Fix.** It counts that member as away. The check of the 30 s is unchanged.

**Test.** `TestOperatorsCountAMemberThatHasStrayedAsAway`.

**Cost.** None.
