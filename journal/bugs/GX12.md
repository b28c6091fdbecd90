# GX12. A TypeScript device with its own key stops reading once its store is older than its cursor in the section

State: fixed.

**Found by.** An independent test of devices, on real processes.

**How it showed.** Every drain ended with `IncompleteError`, and blamed honest members.

**Cause.** The reader demanded its place in the list in an acknowledgement, and a keyed cursor has none.

**Fix.** It demands a pass under its own key, as Go does.

**Test.** TypeScript's `keyed.test.ts`.
