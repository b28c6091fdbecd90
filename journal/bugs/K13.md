# K13. A node that is resumed twice from one snapshot of its memory can give its key away

State: open.

**How it showed.** By reading: both copies hold the same secret nonces, and each will sign a different statement with one.

**Cause.** A joint signature takes two steps, and the nonce of the first waits in memory for the second.

**Fix.** Not tried. A process cannot tell by itself that it has been copied, so the cure is to give up joint signatures. Nonces are never stored, and are wiped after ten minutes.

**Test.** `TestTwoCopiesOfAProcessGiveOneShareForANonce`, which is expected to fail.

**Cost.** None.

**Known issue.** If an operator clones a running node, or resumes it more than once from a snapshot of its memory that is under ten minutes old, a hostile fellow member may work out that node's key. Copies of the disk do not risk it.
