# US1. A restored client can wait for good for parts that its section holds and never delivers

State: open.

**Found by.** The simulator: seed 3082 of `--users` at 5d232406, one of about 300.

**How it showed.** A client was put back to a backup while it sent a file of 26 parts, in a section of seven under a siege. Ten minutes after the healing it still said "too few members agree that the earlier mail to this recipient is delivered".

**Cause.** Traced only in part. Every honest member's outbox held parts 17 to 19, without a certificate, and the inbox ended at 16. No call or proposal named those parts any more. The client kept asking for a rank, and `pastTally` counts no member that holds undelivered mail in the same stream. Why the section does not certify the parts is not known. It also held two messages of another sender's stream, whose device was lost.

**Fix.** None has been tried.

**Test.** None but that seed.

**Known issue.** A client that is put back to a backup in the middle of a file can wait for good, if its section holds later parts that it never delivers. The file stays saved, and later mail to that recipient waits behind it.
