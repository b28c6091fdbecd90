# LD12. After any revision of the network file, a node that lost its disk could not get its ticket back

State: fixed.

**Found by.** A tester of the operator's tools, on real processes, twice in two.

**How it showed.** The file was renewed, and a node then lost `store/` and was evicted. It had to earn a new ticket, which took a week where its address had no other slot.

**Cause.** The anchors gave back the claim that it had paid for, but both sides took only claims under the latest revision. The doors take any under one that is in force.

**Fix.** The applicant checks a claim by its own revision, and an anchor draws with the secrets of that one.

**Test.** `TestANodeThatLosesItsDiskAfterARevisionGetsItsTicketBack`, in the simulator.

**Cost.** None. A ticket cannot come back once most of the anchors that signed it have been replaced.

**Attacked.** A tester found that a ticket also did not come back if one anchor was away: see [LD17](LD17.md).
