# EG6. An old quorum can delay a catch-up for as long as it keeps sending fake branches

State: open. Part of K29.

**How it showed.** Over 1,024 fake links between two pages of a real proof make the verifier forget the first page.

**Cause.** Until a trail or a checkpoint confirms its end, a real branch looks like a fake, and the verifier keeps the 1,024 unproved links that it has seen last.

**Fix.** Not tried. The verifier would have to share its room by who sent each link.

**Test.** `TestEndlessFakesDoNotKeepAVerifierFromCatchingUp`, which is expected to fail.

**Cost.** None.

**Known issue.** Someone who holds the quorum of an expired key can keep a node that is over 128 handovers behind from catching up, for as long as they flood it. It accepts nothing false.
