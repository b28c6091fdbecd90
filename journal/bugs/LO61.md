# LO61. A tab without the lock wrote old records into a cleared store, and a saved message was lost

State: fixed. It came with the fix of [HG30](HG30.md).

**Found by.** An independent test of the TypeScript client, on real processes.

**How it showed.** The browser cleared IndexedDB under one tab, while another kept trying to open the store. A message that the first saved afterwards was never sent.

**Cause.** A client that is refused the lock still loads the records, to check their format. Its store kept them, and wrote them back after the clearing. The owner then found the store not empty, and did not restore its stream's record.

**Fix.** A store keeps what it loads only while it has the lock.

**Test.** "a page's store outlasts a connection that the browser closes or refuses, and a clearing", in `browser/browser.test.js`.

**Cost.** None.
