# HG82. After a power cut, a Go sender could wait a minute on calls that were dead

State: fixed.

**Found by.** The simulator, in seed 771287 at 626e01b6. Nobody was hostile.

**How it showed.** A member told a sender to wait, and then the whole section lost power. The sender made no call for 35 s, although the section was back for 30 of them.

**Cause.** A sender whose messages over a third hold calls no further member, and pings the holders. While over a third were silent it left out the pings, since it then calls a member every 7 s. But it makes those calls only if its latest member is silent too. Otherwise it did neither.

**Fix.** It leaves out the pings only while it makes those calls, as the TypeScript client already did. In a stalled section the pings do not count toward a member's silence, so they change nothing else.

**Test.** `TestAClientNoticesAPowerLossInASectionThatHadStalled`.

**Cost.** A client of a stalled section can send one more ping in 7 s, and one to each holder if that is late.
