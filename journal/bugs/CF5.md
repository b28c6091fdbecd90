# CF5. `send --lines` delivered half a line as a whole message when its input failed

State: fixed.

**Found by.** A tester of the clients, on real processes, three times in three.

**How it showed.** Standard input was a connection that was reset within the line `pay 3000`. The recipient got `pay 30`, and `send` counted that line as saved.

**Cause.** After a failed read, the scanner hands out what is left in its buffer as a last line, just as at the end of the input.

**Fix.** Only the true end of the input ends a line that has no newline. A pipe whose writer has died still looks like that.

**Test.** `TestInputThatFailsInALineGivesOnlyWholeLines`.

**Cost.** None.

**Tries that failed.** None.

**Attacked.** A tester tried it again on real processes, briefly, and it held.
