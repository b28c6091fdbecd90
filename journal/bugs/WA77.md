# WA77. `checkpoint` exits with 0 for a key that has expired, and drops signatures without a word

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes, in 2 of 2 runs.

**How it showed.** Two operators signed for an expired section, and the third came a key's lifetime later. That run said "taken" and exited with 0, and the section stayed expired. With two sections, the signatures for a present key vanished from the file at each renewal.

**Cause.** The command took the nodes' acceptance of a checkpoint for a revival. It also wrote only its own drafts back to the file.

**Fix.** After the delivery it asks the named nodes again, and exits with 7 if one holds a delivered key that has expired. It still delivers, because the members agree on a fresh renewal only once they hold that key.
The file keeps the drafts for other keys. The command says when a section's signatures start afresh, and how long they count. That they do not count for longer is [HG116](HG116.md).

**Test.** `TestCheckpointSucceedsOnlyIfItsKeyIsLive` and `TestCheckpointWithAFileSaysThatTheKeyHasChanged`.

**Cost.** One more status call to each named node.
