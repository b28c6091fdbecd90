# HG95. Fetching replies of over 64 KiB fills a gateway's disk with copies of its mailbox

State: fixed.

**Found by.** An independent test of the gateway and the readers, on real processes, in 2 of 2 runs.

**How it showed.** With an unread file of 30 MB in the mailbox, each `GET .../reply` for a reply of 70 kB took 29 MB that `du` did not show. On a disk of 400 MB the fifteenth got 500, and the gateway then exited. Nothing was lost.

**Cause.** Each search for an answer had a spool file of its own, for all the files that it read. An answer that the client kept held that whole file open.

**Fix.** A client and its onlookers share one spool, so the next search reuses the blocks. An onlooker's unfinished files are released when it ends.

**Test.** `TestAnswersKeepNoCopiesOfOtherFiles`, in `client`.

**Cost.** The spool stays at its largest size while any answer in it is kept.
