# HG55. A revision that is published through a node that waits for its ticket never spreads

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes, in 3 of 3 runs.

**How it showed.** `network publish` said that the node "passes it on", but no member had the revision 150 s later. If the revision dealt new keys, that node never got a ticket either.

**Cause.** A node offers revisions in answer to a `Hello` or a question, and a node in no section gets neither.

**Fix.** A node that is asked a question under a revision which it does not know sends the asker a `Hello`.

**Tries that failed.** Naming the anchor's revision in its answer to an applicant. That passed the script, but a node without an IPv4 address never applies, and an anchor whose file has expired answers no applicant.

**Test.** `TestARevisionSpreadsFromANodeThatWaitsForItsTicket` and `TestOpenBugs/HG55`.

**Cost.** One `Hello` for each such question.
