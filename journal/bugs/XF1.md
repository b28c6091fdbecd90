# XF1. A store that lacks a file is not called corrupt

State: fixed.

**Found by.** Reading the record of `Storms` at 3acdde80.

**How it showed.** Three nodes had lost `turns-1` or Pebble's format marker. Each refused its store, but exited with 1 and no hint, where flipped bits give 5 and the cure.

**Cause.** `store.Damaged` knew neither error.

**Fix.** `store.Open` calls a store corrupt if it lacks a log, a table, the manifest or the format marker, or if a table is cut short. Only errors of opening count, so a missing network file does not lead to the advice to delete `store/`.

**Test.** `TestAStoreWithAFileLostOrCutIsWholeOrDamaged` removes, and empties, each file in turn.
