# LA5. A member that falsely claims to be central leads, and makes mail 1.7 times as slow

State: open. Part of K42 and K45.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** A third claimed the best score, and served all mail. The median went from 0.38 s to 0.65, and p99 from 0.56 to 0.87. The limit is 1.5 times, and p99 alone had met and missed that by chance.

**Cause.** A score is its member's own word, and this leader is no slower than an honest one would be in its place.

**Fix.** None was kept. In [an attempt](../leaders-bounded-scores.patch) on de02cb6d, each member took a score for no better than its own round trips allow, by the triangle inequality.

| One run each | Median | p99 |
|---|---|---|
| Nobody lies, with or without the bound | 384 ms | 584 ms |
| A third lie | 656 ms | 1,022 ms |
| The same, with the bound | 515 ms | 866 ms |

That is 1.48 times, so the test would pass or fail by chance. The bound is weak: a member near the liar can refute nothing, and the landmarks' share of a score cannot be checked.
Its other half, that a near candidate is far from whoever is far, would let a third that delays its pongs refute an honest score.
Members would also rank the candidates differently, and real routes break the inequality, so honest sections could come to have two leaders. That was not measured. No promise is at stake, so the message path was left alone.

**Test.** `TestALeaderThatOnlyClaimsToBeCentralCostsAtMostHalfAsMuchAgain`, in the simulator, is expected to fail.

**Cost.** None.

**Known issue.** A badly placed member can take the lead by claiming to be central, and mail then takes about 0.3 s longer.

**Attacked.** It is no regression. Over six seeds, p99 under this attack averaged 853 ms before leaders were judged by conduct and 862 ms after, and the medians 542 and 539. The old check of p99 failed on two of the six before, and on four after, mostly because the healthy p99 fell from 591 ms to 571.
