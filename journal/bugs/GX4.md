# GX4. With the register, an intact anchor that returned after a restore stopped the section for good

State: fixed.

**Found by.** An independent test of chains of keys.

**How it showed.** Three of four hosts went on from backups that were 16 keys old. Once the fourth returned, no key was made, and neither `rescue` nor `checkpoint` helped.

**Cause.** The register ordered keys by generation. The abandoned branch had the higher one, so every anchor took the living key for overtaken.

**Fix.** The register orders keys by birth first, as verifiers do. Along one line the two orders agree, so nothing changes without a fork.

**Test.** `TestRestoredAnchors/GoOnThoughAnotherShowsTheBranchThatTheyHaveLost`.

**Cost.** None.
