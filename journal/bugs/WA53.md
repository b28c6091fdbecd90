# WA53. Mail that is discarded while a slow reader has it in hand counts as missed, though it is then read

State: open.

**Found by.** A reading of the code, and a test on a fake clock.

**How it showed.** A reader had fetched three letters and yielded one when they were discarded. `Missed` counted the others, which were then yielded. The total only grows, so it hides as many later losses from that client, and from `recv`'s warnings. A drain's exit code stays right.

**Cause.** The count knows only what has been yielded, and in TypeScript only what has been acknowledged.

**Fix.** None is kept. We tried having the Go client begin its reading anew whenever `Missed` had grown. The test below then adds up, with one letter read and two missed, and the other tests of `Missed` pass. It was dropped for two reasons:

- It makes the count true by throwing away two letters that the reader has, and that nobody can serve again.
- By reading, a letter that is yielded while members are being asked, or to a reader that is already waiting, is still counted.

A second try took what is parked or queued off the count, and let a total that was counted during a reading fall again. In Go the final totals were then right wherever the reader stopped, and no later loss was hidden. But one count during a reading was still 1 in place of 0, probably for a letter on the line. It also gives up the promise that the total only grows. The simulator was not run on it, and it is not kept.

What is left to try is to add to that: once the count has grown, ask a quorum again about the pages that arrive later, and drop their discarded letters.

**Test.** `TestMailThatIsStillYieldedIsNotMissed`, in `client`, is expected to fail.
