# TR7. Genuine evidence of an old key's fork could not be saved or verified

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** 1,200 links after a key, its fork and its receipts were "invalid: no checkpoint confirms key".

**Cause.** The verifier of a file kept only 1,024 unproved links.

**Fix.** A file's verifier keeps them all, since the file bounds them.

**Test.** `TestEvidenceAndReceiptsOfOldKeysCanBeSaved`.

**Cost.** Memory in proportion to the file.
