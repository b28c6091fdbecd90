# HG58. TypeScript's tests of salvage hung now and then

State: fixed.

**Found by.** A run of the tests in another order.

**How it showed.** "one node cannot hide the way to a survivor" and two of its neighbours failed in most runs, if tests on a real clock came before them. A drain's timer never fired.

**Cause.** The watch on the machine's addresses kept its timer in a variable of the module. A fake clock cannot clear a real timer, so that one ran on, and later cleared the fake timer of an earlier test. Node's fake clock removes a timer by its place in the queue, and so removed the drain's. No application was affected.

**Fix.** Each of the watch's timers clears only itself.

**Test.** `reader.test.ts`, with the tests of gaps first, failed 6 to 9 times in each 8 runs, and now in none of 16.

**Cost.** None.
