# WA53. Mail that is discarded while a slow reader has it in hand counts as missed, though it is then read

State: fixed.

**Found by.** A reading of the code, and a test on a fake clock.

**How it showed.** A reader had fetched three letters and yielded one when they were discarded. `Missed` counted the others, which were then yielded. The total only grows, so it hides as many later losses from that client, and from `recv`'s warnings. A drain's exit code stays right.

**Cause.** Counting and yielding went by different answers of the section. The count knew only what had been yielded, and in TypeScript only what had been acknowledged.

**Fix.** What is counted is never yielded. When a count grows, the reading drops all that it has in hand or on the line, and asks the section again what is acknowledged. A letter that was yielded while members were being asked is taken off the count. TypeScript counts a letter as had once any reading has handed it out.

Three tries failed before. The first had the Go client begin its reading anew whenever `Missed` had grown. The test below then adds up, with one letter read and two missed, and the other tests of `Missed` pass. It was dropped for two reasons:

- It makes the count true by throwing away two letters that the reader has, and that nobody can serve again.
- By reading, a letter that is yielded while members are being asked, or to a reader that is already waiting, is still counted.

A second try took what is parked or queued off the count, and let a total that was counted during a reading fall again. In Go the final totals were then right wherever the reader stopped, and no later loss was hidden. But one count during a reading was still 1 in place of 0, probably for a letter on the line. It also gives up the promise that the total only grows. The simulator was not run on it, and it is not kept.

A third try, in Go, took those letters off the count and kept the total from falling. Two letters in one page then added up, and so did three streams of two, and no earlier loss was hidden. The test's own case still counted one too many.
That letter is indeed on the line: simulated members serve two to a page, and a reader takes no page before it has yielded the last. So any backlog of over a page shows the bug, and this try is not kept either. The simulator was not run on it.

**Test.** `TestMailThatIsStillYieldedIsNotMissed` and `TestNoLetterIsBothHadAndMissed`, in `client`, and "mail that is discarded in the hands of a drain", in TypeScript. The second draws histories of senders, discards and counts. The total was wrong in 41 of 100 before, and in none of 400 after.

`TestNewMailStaysBehindParkedMailThatHasLeftTheMailbox` demanded that parked letters be read after their discard. It now demands that they be counted, and not come behind the later letter.

**Cost.** Discarded letters that a reader has in hand are dropped, as the discard asked. The rest of what it had in hand is fetched again. Hostile members can still make a count early while a discard spreads, by reading.
