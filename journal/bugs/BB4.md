# BB4. One node could still keep a salvage from ending

State: fixed. It was left by AN5.

**Found by.** Someone who was attacking other fixes.

**How it showed.** A node with no mail and no accomplice sent junk that bore the numbers of letters which the reader had had. Each earned it 8 s, so a stream of 100,000 letters would have held the Go client for nine days.

**Cause.** Such a letter counted by its number alone, and as much as a new one.

**Fix.** It counts only if its sender has signed it, and earns the time that it takes to send at 32 KiB a second.

**Test.** `TestOneNodeCannotKeepASalvageFromEndingWithMailThatWasRead`. `TestASalvageWaitsForASurvivorThatServesOldMailFirst` is its control.

**Cost.** One more check of a signature for each such letter. A survivor that serves old mail more slowly than that is left.

**Attacked.** Only read, and no attack was run. An old letter earns time only once in a visit.
