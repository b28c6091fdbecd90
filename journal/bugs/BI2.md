# BI2. Liars that change their words hold up a reader

State: fixed. It was caused by the fix of RC5.

**Found by.** Someone who was attacking other fixes.

**How it showed.** Two members of seven first said that much was acknowledged, and after that were quick with the truth. The reader had no letter until it had called the furthest honest member itself, and none at all while that one did not answer it.

**Cause.** A poll ends once a quorum agrees, so it leaves out the slowest members. But a client held the liars to their first words, and then needed every honest member's.

**Fix.** Both clients keep each member's lowest word. Of an honest one that is its earliest, and the same word from a quorum is now always enough.

**Test.** `TestLiarsThatChangeTheirWordsCannotHoldUpAReader` in `client`, and `order.test.ts`.

**Cost.** None.
