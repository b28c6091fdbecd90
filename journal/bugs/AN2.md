# AN2. One answer made a client take 5 GB

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** An answer of 8 MiB made the Go client allocate 7,400 MiB.

**Cause.** An empty element takes two bytes to send and hundreds to hold, and clients did not count them.

**Fix.** Both clients count fields and elements, at any depth, before they decode.

**Test.** `TestOneAnswerCannotTakeGigabytes`, and "one answer cannot take gigabytes" in TypeScript.

**Cost.** One more pass over each answer.

**Attacked.** Only read, and no attack was run. A list is made room for on its count's word only up to 32 elements, and a decoding that fails ends the list that it is in.
