# WA72. TypeScript's `open` blames the nodes for a full store

State: fixed.

**Found by.** An independent test of the browser's store.

**How it showed.** With a full store, `Client.open` said that no node could prove the identity's section.

**Cause.** The search took a failure to save a proof for a failure of the node that gave it.

**Fix.** Such a failure has its own error, with which the search ends.

**Test.** "a client that cannot open for its store blames no node", in `clients/typescript/test/callbacks.test.ts`.

**Cost.** None.
