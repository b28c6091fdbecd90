# LX23. Records with keys pushed all other records out

State: fixed.

**Found by.** An independent test of the sender, on real processes.

**How it showed.** With `--keep-size 400kB` and an unfinished message to 1,500, a new message's record was erased as it was delivered.

**Cause.** The size counted every shared attestation, but only records without keys can be dropped.

**Fix.** A shared part counts only while a record without a key needs it. An earlier ledger is counted anew at its first commit, which reads only those records.

**Cost.** One more counter on disk for each shared part.

**Test.** `TestOnlyWhatDroppingWouldFreeCountsAgainstTheSize` checks the count after each of 300 random changes.
