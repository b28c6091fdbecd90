# EG5. A captured section can have its neighbours dial other honest sections through a middleman

State: open.

**How it showed.** It seats the key of an honest node and lists it at an endpoint of its own, and the neighbour's members dial that.

**Cause.** An endpoint in a census is the section's word, and not the node's, and one connection serves all that two nodes say to each other.

**Fix.** Not tried, beyond a node's own section (EG7). Each listing would have to carry its node's signature, as a parcel does since ED1.

**Test.** `TestACapturedSectionCannotSayWhereAnotherNeighboursMemberListens`, which is expected to fail.

**Cost.** None.

**Known issue.** Whoever holds a section's quorum may get between its neighbours and other honest sections when those next connect, and hold up their traffic, though not read or forge it.
