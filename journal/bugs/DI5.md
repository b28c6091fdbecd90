# DI5. A log that had lost its end opened without a word

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** After a clean stop, a log that was emptied, cut in half or zeroed at its end opened with 0, 50 or 92 of 100 synced turns.

**Cause.** Such a log looks like one that a power cut tore, and `Close` left it as the only copy.

**Fix.** `Close` writes the recent turns to a table, whose damage is always noticed. After a crash the two cannot be told apart on the disk itself. The node then has an old disk, and is treated as any other that has restarted: see [OU1](OU1.md).

**Test.** `TestALogThatHasLostItsEndAfterACleanStopIsNeverSilent`.

**Cost.** One more table at each stop.

**Attacked.** 120 stores were filled and closed up to three times, and then one file of each was removed, emptied, halved or cut short. None opened with less than it had without an error.
