# LO1. A clean `close()` in TypeScript destroyed a file that was on its way

State: fixed.

**Found by.** An independent test of the clients, on real processes.

**How it showed.** A file was posted, a letter was sent behind it, and the client was closed. The next client got a verified receipt for the file, but the recipient got only the letter and the end of a file. Four times in four.

**Cause.** The close ended the transfer, which let the letter go. It was signed between two parts. The next client counted it as a part, and skipped one.

**Fix.** A letter behind a file that is left to the next client fails with `NotSavedError`. A stream also takes no letter while a file has its next numbers. The migration to format 6 finds a file that has such a letter in the store, and starts it again. See [the rule for saved files](../saved-files.md).

**Test.** "outlast a close, at every write" and "a file of format 5 with a letter in its place arrives whole", in `clients/typescript/test/saved.test.ts`.

**Cost.** None. That letter had never been called saved.
