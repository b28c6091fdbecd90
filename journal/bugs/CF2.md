# CF2. A TypeScript reader was told that it had missed mail which it had acknowledged itself

State: fixed.

**Found by.** A tester of the clients, on real processes, eight times in ten.

**How it showed.** A program polled with `untilEmpty`, and acknowledged each message when a worker was done with it, at times after the next reading had begun. It had all 60, but was told that it had missed up to nine, and that count was saved.

**Cause.** Each reading began with a copy of the client's cursors. What was acknowledged later through an earlier reading's mail left the mailbox without moving that copy, and so looked like another reader's.

**Fix.** Every reading that is under way goes on from each place that the client acknowledges, and takes over what had been skipped and told by then. It hands out nothing before that place.
The Go client has one set of cursors for all its readings, and was not affected.

**Test.** "what is acknowledged after the next reading has begun is not missed", and "a reading hands out nothing that has been acknowledged through an earlier one".

**Cost.** A reading that a program drops in the middle, without ending it, keeps its memory for as long as the client does.

**Tries that failed.** None.

**Attacked.** A tester attacked it on real processes, with random runs, and it held.
