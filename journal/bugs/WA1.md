# WA1. A restored TypeScript store delivered a file twice

State: fixed.

**Found by.** An independent test of the clients, on real processes.

**How it showed.** A program ended just after `onSaved`. Its store was backed up, run, restored and run again. The file arrived twice, with two IDs. Four times in four.

**Cause.** The file was called saved before it had a place, so each copy of the store drew its own stream.

**Fix.** The file's record is first written with its place, and `onSaved` follows that write. A restored file is signed only there. See [the rule for saved files](../saved-files.md).

**Test.** "outlast a snapshot, at every write", in `clients/typescript/test/saved.test.ts`.

**Cost.** None: it takes two writes fewer. A file that format 5 saved without a place gets one at the first start.
