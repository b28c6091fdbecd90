# HG30. Once a browser had closed or cleared a page's IndexedDB, `send` and `flush` hung

State: fixed.

**Found by.** A review of the design, and an independent test in Chromium.

**How it showed.** The site's data was cleared under an open client. In a healthy network, `send` and `flush` had neither resolved nor rejected after 60 s.

**Cause.** `browserStore` kept its first connection, or its failure to open, until it was unlocked. Every call then failed, so the client could not tell whether a message was saved, and tried for ever.

**Fix.** A connection that gives no transaction is replaced. If the new one finds the database empty, the store writes its records again from memory. A file that is on its way has lost its content by then, and fails with an error.

**Tries that failed.** We first only reopened. After a clearing, a message was then called saved without its stream's record, so no later client would have found it.

**Test.** "a page's store outlasts a connection that the browser closes or refuses, and a clearing", in `browser/browser.test.js`.

**Cost.** A page holds its records in memory once more, but not its files. To clear a store for good, close its client first.
