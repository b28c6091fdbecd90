# LO72. TypeScript's `discard` drops everybody's mail if its predicate is async

State: fixed.

**Found by.** An independent test of the clients, on real processes (3 of 3 runs).

**How it showed.** `discard(async (from) => from === spammer)` also dropped other senders' unread mail. With a predicate that threw it never ended, and neither did `awaitReply` with an ID in capitals.

**Cause.** A promise counted as true, the predicate's error as a member's failure, and IDs were compared as text.

**Fix.** The predicate is awaited, its error is the call's, and IDs are compared in small letters. Go's types exclude all three.

**Test.** "discard waits for its predicate…" and "a reply is found by either spelling…", in `clients/typescript/test/live.test.ts`. Without the fix neither ends. The other callbacks are [WA69](WA69.md).

**Cost.** None on the message path.
