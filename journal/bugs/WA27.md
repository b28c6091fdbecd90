# WA27. TypeScript's `receive` goes on yielding messages after an abort or `close()`

State: fixed.

**Found by.** An independent test of the clients, on real processes.

**How it showed.** With 505 messages waiting, a reader aborted its signal, or closed its client, at the fifth. The other 500 were still yielded. After `close()` they cannot be acknowledged, so they are handled twice.

**Cause.** `Inbox.unpack` and `Order.drained` yield a whole run without a look at the signal. The Go client looks before each letter.

**Fix.** `receive` looks at its signal, the client's end and the device's removal before each message. The next reading gets the rest.

**Test.** "a reading yields nothing after an abort or a close", in `reader.test.ts`. The case on real processes passes.

**Cost.** None.
