# BI3. A TypeScript client that is rolled back to the middle of a burst sends some of it twice

State: fixed. It was caused by the fix of BE4.

**Found by.** Someone who was attacking other fixes.

**How it showed.** A snapshot had two calls of `send`, of which the second was still being saved. The original delivered both. The copy had its recount before its disk had finished, and the recipient read the second message twice.

**Cause.** The recount was compared only with the messages that were saved. The others were then taken to be displaced, and moved.

**Fix.** A recount waits for the messages that are being written.

**Test.** "a client that is rolled back to the middle of a burst sends none of it twice", in `order.test.ts`.

**Cost.** None.
