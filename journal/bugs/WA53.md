# WA53. Mail that is discarded while a slow reader has it in hand counts as missed, though it is then read

State: open.

**Found by.** A reading of the code, and a test on a fake clock.

**How it showed.** A reader had fetched three letters and yielded one when they were discarded. `Missed` counted the others, which were then yielded. The total only grows, so it hides as many later losses from that client, and from `recv`'s warnings. A drain's exit code stays right.

**Cause.** The count knows only what has been yielded, and in TypeScript only what has been acknowledged.

**Fix.** None is kept. We tried having the Go client begin its reading anew whenever `Missed` had grown. The test below then adds up, with one letter read and two missed, and the other tests of `Missed` pass. It was dropped for two reasons:

- It makes the count true by throwing away two letters that the reader has, and that nobody can serve again.
- By reading, a letter that is yielded while members are being asked, or to a reader that is already waiting, is still counted.

A second try took what is parked or queued off the count, and let a total that was counted during a reading fall again. In Go the final totals were then right wherever the reader stopped, and no later loss was hidden. But one count during a reading was still 1 in place of 0, probably for a letter on the line. It also gives up the promise that the total only grows. The simulator was not run on it, and it is not kept.

A third try, in Go, took those letters off the count and kept the total from falling. Two letters in one page then added up, and so did three streams of two, and no earlier loss was hidden. The test's own case still counted one too many.
That letter is indeed on the line: simulated members serve two to a page, and a reader takes no page before it has yielded the last. So any backlog of over a page shows the bug, and this try is not kept either. The simulator was not run on it.

What is left needs a new step in both readers: once the count has grown, ask a quorum again about every letter that is not in hand, and drop the discarded ones. That must cover a page that is half verified, and letters that come to hand during the count.
TypeScript would also have to count a letter as had before it is acknowledged.

**Test.** `TestMailThatIsStillYieldedIsNotMissed`, in `client`, is expected to fail.
