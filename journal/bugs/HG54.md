# HG54. Two stopped sections stop the mail between two healthy ones

State: fixed.

**Found by.** An independent test of the fix of [HO2](HO2.md), on real processes, in 3 of 3 runs.

**How it showed.** Sections 001 and 010 were down. Once 000 and 011 had renewed their keys, accepted mail between them waited until the others were back. Both could reach each other, the anchors, and a common neighbour.

**Cause.** Since HO2 a distant key needs a trail or a checkpoint. Questions for a trail go only by closer sections, and nobody asked for a checkpoint instead.
An older fault showed in about a third of the runs once that was mended: a source that had never looked up the destination's members could not find them by those ways either.

**Fix.** After two silent attempts, a node asks the peer that named the key for its links and a checkpoint. It passes that to its members and clients in place of a trail. A member that has neither asks the anchors for its client.
If all closer neighbours are dark, a search for members asks one of the other neighbours, which routes the question from its own place.

**Test.** `TestStoppedSectionsKeepNoNewKeyFromHealthyOnes`.

**Cost.** In such an outage the first message under a new key takes about 7 s longer at each end. It waits while the anchors are down too, and for the first [two and a half minutes](HO20.md) of a key if no trail reaches them either.
