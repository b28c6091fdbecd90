# IX1. `browserStore` never replaced a connection that the browser had closed

State: fixed.

**Found by.** A review of the design.

**How it showed.** Once its connection to IndexedDB was closed, or had failed to open, every call failed. So `send` tried for ever, and acknowledgements failed, until the client was opened again.

**Cause.** The first connection, or its failure, was kept until the store was unlocked.

**Fix.** A connection that gives no transaction is replaced.

**Test.** "a page's store outlasts a connection that the browser closes, or refuses", in `browser/browser.test.js`.

**Cost.** None.
