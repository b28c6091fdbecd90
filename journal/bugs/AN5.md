# AN5. One node kept a salvage from ending

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** A drain that salvages had not ended after an hour.

**Cause.** In Go any answer, even an empty one, earned a node another 8 s. TypeScript has always given each visit 10 s in all.

**Fix.** Only a letter that the node has not served yet earns it time.

**Test.** `TestOneNodeCannotKeepASalvageFromEnding`.

**Cost.** None. A node with an accomplice can keep a salvage open with genuine mail, but the others are asked meanwhile.

**Attacked.** Junk that bears the numbers of letters which the reader has had got round it: see BB4.
