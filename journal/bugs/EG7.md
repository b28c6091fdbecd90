# EG7. A captured section can have a neighbour's members dial each other through a middleman

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** It seated the key of one of them and listed it at an endpoint of its own, and the others dialled that.

**Cause.** Whichever census a message was addressed from gave the endpoint, and one connection serves all that two nodes say to each other.

**Fix.** While its key is live, a node dials the nodes of its own section only where its own census, or their signed moves, say.

**Test.** `TestACapturedSectionCannotSayWhereAFellowMemberListens`.

**Cost.** None. [EG5](EG5.md) was what remained.

**Attacked.** The false listing was run across a handover of the victim's section, a restart of its other members, and a move of the listed node. None dialled the middleman.
