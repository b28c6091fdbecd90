# LA5. A member that falsely claims to be central leads, and makes mail 1.7 times as slow

State: open. Part of K42 and K45.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** A third claimed the best score, and served all mail. The median went from 0.38 s to 0.65, and p99 from 0.56 to 0.87. The limit is 1.5 times, and p99 alone had met and missed that by chance.

**Cause.** A score is its member's own word, and this leader is no slower than an honest one would be in its place.

**Fix.** None was built. To refuse a score that a member's own round trip refutes would stop only a liar that claims the very best. Each candidate would have to show all its round trips, and each member check its own.

**Test.** `TestALeaderThatOnlyClaimsToBeCentralCostsAtMostHalfAsMuchAgain`, in the simulator, is expected to fail.

**Cost.** None.

**Known issue.** A badly placed member can take the lead by claiming to be central, and mail then takes about 0.3 s longer. No fix has been tried.

**Attacked.** It is no regression. Over six seeds, p99 under this attack averaged 853 ms before leaders were judged by conduct and 862 ms after, and the medians 542 and 539. The old check of p99 failed on two of the six before, and on four after, mostly because the healthy p99 fell from 591 ms to 571.
