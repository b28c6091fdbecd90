# LO62. A Date that the caller changed after `post` destroyed the file, which still got a receipt

State: fixed.

**Found by.** An independent test of the TypeScript client, on real processes.

**How it showed.** A program reused its deadline's Date after `onSaved`. The recipient got an empty, incomplete letter.

**Cause.** The envelope held the caller's Dates, and is encoded for each part. The options of a letter that waited behind a file were the caller's too, so a later `raw` sent it unencrypted.

**Fix.** `Posts` copies both. Go takes its envelope by value, and copies content.

**Test.** "a caller may reuse its dates and options at once", in `files.test.ts`.

**Cost.** None.
