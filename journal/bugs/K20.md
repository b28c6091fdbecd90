# K20. A receipt file let the nodes that stored its message decrypt it

State: fixed.

**Found by.** The review of 273faac, among what that build's documents and tests already admitted.

**How it showed.** With the file's seed, a node worked out the key stream and read the content.

**Cause.** The seed was HPKE's randomness itself.

**Fix.** In both clients that randomness is derived from the seed and the plaintext together. A checker has both, and a node has only the seed.

**Test.** `TestAnOpeningLetsNoNodeDecryptTheMessage`, and the TypeScript test of that name.

**Cost.** One more hash of each message, and a changed rule for openings. The file still confirms a guess, which is what it is for.

**Attacked.** Only read, and no attack was run. The randomness needs the plaintext, so the seed alone opens nothing.
