# What a gateway says while it has not read its key log

A gateway must take mail and give receipts in an outage, and only its key log knows what other copies have done. Independent tests found five answers that passed for checked and were not ([WX1](bugs/WX1.md), [WX25](bugs/WX25.md), [WX27](bugs/WX27.md), [GX26](bugs/GX26.md), [GS2](bugs/GS2.md)).

The rule now: it reads the log if it can, within a bound, and otherwise says `unchecked`.

| Option | Why it lost |
|---|---|
| A 202 only once the log has granted the key | No mail could be saved in an outage, and each post with `wait=0` would take a write and a reading. |
| A reading before every 202 | A reading waits behind the write of the post before, so posts in a row would go at the network's pace. A busy gateway reads with each write anyway. |
| An idle gateway polls its log | Every idle gateway would ask a quorum every few seconds, for good. |
| 503 for a post whose key cannot be looked up | Built first. The manual's table has no 503, and five of our own test programs took it for a failure. 202, 410 and 429 all tell the caller to post again. |
| No withdrawal without a fresh reading | A message can be withdrawn almost only in an outage, so none would be left. One reading in the run rules out a lost or restored state, which is the usual case. |
