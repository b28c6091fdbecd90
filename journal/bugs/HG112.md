# HG112. Clearing a site's data during a write hangs the client in Chromium

State: fixed. [HG30](HG30.md) had left it.

**Found by.** An independent test of the browser's store, in Chromium (8 of 8 pages).

**How it showed.** About one clearing in seven left `send`, `flush` and `close` without an end. The records were never written again, so a reload lost the device's key and saved messages.

**Cause.** When Chromium closes a connection, a transaction may get neither `complete` nor `abort`. Only the database hears of it.

**Fix.** That event fails the connection's open transactions. The case that first showed it passes, and a loop of writes outlasted 7,500 real clearings.
With clearings only milliseconds apart, Chromium's own `indexedDB.open` stopped answering after some hundreds, and a new call by the page hung or failed too. The store can do nothing about that.

**Test.** "a page's store fails a call that hears only that its connection is closed", in `browser/browser.test.js`. It withholds the events itself, so that it cannot meet that fault of Chromium's.

**Cost.** One listener for each transaction.
