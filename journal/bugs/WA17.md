# WA17. `recv --keep` used up the drain's exit code for missed mail

State: fixed.

**Found by.** An independent test of earlier tests' leads, on real processes.

**How it showed.** Another machine discarded a message. After `recv --drain --keep`, the next drain exited with 0.

**Cause.** Every run saved one total as told, though only a drain that acknowledges fails for it. A `recv` without `--drain` did the same.

**Fix.** The file `missed` has two totals: the one that was warned of, and the one for which a drain has failed. A file with one number stands for both.

**Test.** `one drain fails` in `TestLive`.

**Cost.** None.
