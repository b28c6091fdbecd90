# TR3. `verify` said that a file was delivered which the recipient never sees

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** A receipt showed a file that held a notice, and the recipient was given noise.

**Cause.** A sender knows the key stream, so it can make a valid ciphertext hold any text, and then show that as a raw payload.

**Fix.** Without a seed, both clients refuse content that starts with the mark of encryption.

**Test.** `TestAReceiptShowsOnlyWhatTheRecipientReads`, and the TypeScript test of that name.

**Cost.** A raw message that starts with those four bytes cannot be shown by its receipt.
