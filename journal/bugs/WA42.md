# WA42. A running reader is told that it has missed mail which it has read, and that can hide a real loss

State: fixed.

**Found by.** An independent test of the fixes of missed mail, on real processes, in 2 of 2 runs.

**How it showed.** A section that was short of room forgot finished streams. `recv`, a gateway and TypeScript then each reported as missed the three letters that they had read. `recv` gave no warning for a later message that it did miss.

**Cause.** A count asks about every stream that no flush has confirmed, and adds what the reader has had beyond each member's acknowledgement. A member has none for a forgotten stream, whose letters its tally counts as well. 626e01b6 has the bug too.

**Fix.** The question also asks whether the member holds each stream, and nothing is added for one that it does not. A member that merely lags then gives too low a count, which the agreement allows for. To flush first would not cover letters that were discarded while in hand.

**Test.** `TestAForgottenStreamThatWasReadIsNotMissed`, `flush.test.ts` and `TestOpenBugs/WA42`.

**Cost.** A byte for each stream, in a question and in its answers.
