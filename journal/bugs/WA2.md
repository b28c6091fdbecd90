# WA2. A file that was damaged on its sender's disk was signed, and delivered as whole

State: fixed.

**Found by.** An independent test of disk faults, on real processes.

**How it showed.** One block of a saved file's copy was zeroed. `send --resume` and the gateway reported it delivered, and the recipient got other content. Six times in six.

**Cause.** Only the copy's size was checked. In TypeScript only `directoryStore` had checksums.

**Fix.** A file's record has the SHA-256 of each part, or in TypeScript of each piece, and each is checked before it is signed. A client does not open with a damaged copy, and keeps the file, which goes on once the copy is mended. See [the rule for saved files](../saved-files.md).

**Test.** `TestADamagedCopyIsNeverSigned` and `TestDeletingACopyGivesUpOnlyItsFile`, in `client`. For TypeScript, "a damaged file is refused at the start, and goes on once it is mended", in `clients/typescript/test/saved.test.ts`.

**Cost.** `client.db` has format 4, and the TypeScript store format 6. The migration hashes a copy as it finds it. Content is hashed twice, and once more at each start. The largest file's record has 67 KB in Go.
