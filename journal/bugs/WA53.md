# WA53. Mail that is discarded while a slow reader has it in hand counts as missed, though it is then read

State: open.

**Found by.** A reading of the code, and a test on a fake clock.

**How it showed.** A reader had fetched three letters and yielded one when they were discarded. `Missed` counted the others, which were then yielded. The total only grows, so it hides as many later losses from that client, and from `recv`'s warnings. A drain's exit code stays right.

**Cause.** The count knows only what has been yielded, and in TypeScript only what has been acknowledged.

**Fix.** None has been built. Counting what is parked or queued would leave out the pages that are still on the line. A reader could instead ask about its streams again whenever the total has grown, and skip what is gone, but it would then drop mail that it has.

**Test.** `TestMailThatIsStillYieldedIsNotMissed`, in `client`, is expected to fail.
