# BE2. After a restart a flush said that acknowledgements were safe which no member had

State: fixed. It was left by PR6.

**Found by.** Someone who was attacking other fixes.

**How it showed.** A reader acknowledged a letter while its section was down, and was opened again. `Flush` returned at once, and a reader with no directory was then given the letter.

**Cause.** Only memory knew which acknowledgements a quorum had yet to confirm.

**Fix.** Both clients save that with each cursor.

**Test.** `TestAFlushCoversWhatWasAcknowledgedBeforeARestart` in `client`, and "a flush covers…" in `order.test.ts`.

**Cost.** A saved cursor has one more byte, and a flush writes it again.

**Attacked.** Only read, and no attack was run. A cursor is saved as confirmed only after a quorum has it. But a closed TypeScript client could overwrite one: see [BH3](BH3.md).
