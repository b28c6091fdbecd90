# HG43. The upgrade hashed a short or missing copy of a file, and the gateway never started

State: fixed. The fix of [WA2](WA2.md) caused it, and no release had it.

**Found by.** An independent test of that fix, on real processes.

**How it showed.** A state of 626e01b6 had a pending file whose copy was short, as in a live backup. After the upgrade even the true content counted as damaged.

**Cause.** The migration saved the hashes of whatever it found, and none for a missing copy, for good. TypeScript's did the same with a file's pieces.

**Fix.** Both clients take hashes only from content of the right size. A record that has none gets them once such content is there, at a start or from the gateway's body.

**Test.** `TestACopyThatWasBadAtTheMigrationCanBeMended`, in `client`, and "a piece that is short at the migration from format 5 can be restored", in `saved.test.ts`.

**Cost.** None. The earlier formats have no hash, so other content of the right size still passes the migration.
