# EG6. An old quorum could delay a catch-up for as long as it kept sending fake branches

State: fixed. Part of K29.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** Over 1,024 fake links between two pages of a real proof made the verifier forget the first page.

**Cause.** Until a trail or a checkpoint confirms its end, a real branch looks like a fake, and the verifier kept the ends of the 1,024 branches that it had seen last.

**Fix.** A catch-up needs only the end of its last page. A node shares the room for those ends among the hosts and known nodes that sent them, and the one with the most loses its oldest. The links that are lost meanwhile are read backwards afterwards, as before.
It now takes over a thousand hosts between two pages. A client is sent no proof unasked.

**Test.** `TestEndlessFakesDoNotKeepAVerifierFromCatchingUp`.

**Cost.** None.
