# BM2. Two nodes of other sections can depose a section's honest leaders without end

State: fixed. It came with [K42](K42.md).

**Found by.** Someone who was attacking other fixes.

**How it showed.** One node in each of two sections offered certified mail to the members, and ignored the leader's greetings. In two minutes the four members passed over leaders 52 times, though those recorded the same sections' other mail at once.

**Cause.** Such a fault was to count only if most sources fare as badly. But no source was ever noted as served, so those that complained were always all of them.

**Fix.** A member notes the sources of the mail that a leader proposes. Where hardly any other mail comes in, two such nodes are still most sources, and the lead then goes by lot.

**Test.** `TestTwoNodesOfOtherSectionsDeposeNoLeaderThatRecordsTheirSectionsMail`.

**Cost.** A leader that has served many sections and then records nothing is left up to a minute later. One that records its accomplices' mail keeps its place, as in [LA2](LA2.md).
