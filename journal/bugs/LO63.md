# LO63. A file was saved into the place of a letter that was in doubt, and was destroyed with a receipt

State: fixed.

**Found by.** An independent test of the TypeScript client, on real processes.

**How it showed.** A letter's write failed after it was made, and the client was closed. The file behind it was called saved. The next client had its receipt, but it arrived incomplete.

**Cause.** The file's record took its place before the outbox looked whether that was in doubt. The next client counted the letter as the file's first part.

**Fix.** The outbox looks first, and the file fails with `NotSavedError`.

**Test.** "a file takes no place that a letter in doubt may have", in `saved.test.ts`.

**Cost.** None.
