# HG62. First readers that raced could all be refused

State: fixed. [HG64](HG64.md) is what remains.

**Found by.** TypeScript's test "of first readers that race", once, on a loaded machine.

**How it showed.** All three readers ended with `UnlistedError`, and one of them was then listed. With three in ten calls delayed by up to 200 ms, 6 of 171 races on real nodes ended so, each within four seconds.

**Cause.** A TypeScript reading waits a second time for a reader that is enrolling. That flag outlasted a refusal, so a reading that had already failed began another enrolment. That one could win, and keep the other readers out.
Go has one state for this, which the refusal resets. The first guess, that the members' grants were divided, was wrong: no reader had waited ten seconds.

A second way was found by reading, in both clients. A withdrawal waits for a quorum, so two withdrawn rules can each linger at another member. Together those refused the reader that was left.

**Fix.** A refusal clears the flag. A reader that members refuse before it has written its rule, while nobody is listed, asks five times before it stops.

**Test.** Two in `flush.test.ts`, and `TestAFirstReaderOutlastsARivalThatHasStopped/MembersThatLag`. With the same delays, all of 628 races on real nodes had one winner.

**Cost.** Beside a first reader that found no room for its rule, a second is refused about six seconds later.
