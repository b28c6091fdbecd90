# LO5. A full disk deleted a saved file in TypeScript

State: fixed.

**Found by.** An independent test of disk faults, on real processes.

**How it showed.** A program was killed in `onSaved`, and its next start found the disk nearly full. `flush()` resolved, the file was gone from the store, and it never arrived. Three times in three.

**Cause.** Any failure ended a transfer and deleted its file, even the store's. `flush` ignored how a file had ended.

**Fix.** A saved file tries again for as long as the store fails it. `onTrouble` is told, and a `flush` that is under way rejects, as it does if a file ends without a receipt. See [the rule for saved files](../saved-files.md).

**Test.** The three sweeps of writes that fail, and "a piece that is read wrongly is not signed, and fails a flush", in `clients/typescript/test/saved.test.ts`.

**Cost.** Later letters to that recipient wait until the store works again.
