# XF1. A store that lacks a file is not called corrupt

State: open.

**Found by.** Reading the record of `Storms` at 3acdde80.

**How it showed.** Three nodes had lost `turns-1` or Pebble's format marker. Each refused its store, but exited with 1 and no hint, where flipped bits give 5 and the cure.

**Cause.** `store.Damaged` knows neither error.

**Fix.** None has been tried.

**Test.** `make record ONLY=Storms` meets it, and allows it.

**Known issue.** A node whose store has lost a file exits with 1 and no hint, so its service restarts it in vain. Deleting `store/` cures it, as for a corrupt one.
