# TR8. TypeScript called a genuine receipt file invalid past 16,384 links

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** "no checkpoint confirms the receipt's key", for a file that Go verified.

**Cause.** The same limit as in TR7.

**Fix.** A file's verifier has none.

**Test.** "a genuine receipt file with 16500 links verifies".

**Cost.** Memory in proportion to the file.
