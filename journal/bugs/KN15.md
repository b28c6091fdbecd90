# KN15. Some tests demand less than they once did

State: fixed. The gates are part of [CR1](CR1.md).

**Found by.** A review of the changes to tests between aae01a19 and 626e01b6. It searched for deleted functions, skips and changed numbers, so it may have missed some.

**How it showed.** Fourteen tests, attackers or checks had been loosened, several after they failed.

| Commit | What was loosened | Today |
|---|---|---|
| b7f0f69e, 4f2046e7 | The lab's old-key attacker got only expired keys, and two tests of rival branches were weakened or deleted. | Restored with the fix of [HO2](HO2.md). |
| 83e436b7 | The tests of [HU2](HU2.md) and [LD19](LD19.md) were deleted. | Restored. |
| 769b5170, 11e2fb2e, e30f40ff, 1ec39abc | Five expected failures became tests of the weaker behaviour. | Restored, for [KN6](KN6.md), [KN7](KN7.md), [KN8](KN8.md), [KN10](KN10.md) and [KN11](KN11.md). |
| bef4af26 | A restored founder's test got four founders in place of one. | Restored, for [KN9](KN9.md). |
| 810d8d26 | The test of an upgrade stops all nodes, and no longer checks that nothing is rejected. | Restored. Nodes upgrade one by one within a wire format, then together to the next, and none may reject anything. Mixed formats [no longer talk](../upgrades.md). |
| 08a82eca | In the simulator, a new stream must follow only the mail that was accepted before its client started. | Restored, after the fix of [KN6](KN6.md). |
| 6a212592 | The expected failure of [SD2](SD2.md) became an ordinary check, with no fix. | It has one again, by a script. |
| 5563442d | One test of the gateway retries a 429 without bound, and another waits until both copies have read the log. | Both demands are back: see [HG65](HG65.md) and [WA56](WA56.md). The retries end after a minute. |
| d13baa0c, 233d6d5f | A limit on traffic to dark sections leaves straight offers out. Members have 25 s to offer mail there, in place of 15. | The 15 s are restored, since [probes](../healing-by-destination.md) make the neighbour notice sooner. |
| d52a9dd9, 53a206fe, 3be1acaa, f3742a13 | Six bounds on cost followed the product, and four tests of the backoff went. | They stay, with the costs below. The backoff itself went. [K45](K45.md) has like ones. |
| f394e996, 25bb5dfd, 426936eb, 09533c09 | Four small bounds on cost were raised. | They stay, with the costs below. |
| 2b6ce8d7, d3d01d5d, e37dad4e | The gates of load control exit with 0 when they fail as [CR1](CR1.md). | So while CR1 is open. |
| a6956316 | `TestFlat/loopback` fails outright under 164 receipts a second, and not under 219. It gave 114 before that commit, 182 after it, and 258 at 626e01b6. | The 219 are an expected failure of [CR1](CR1.md). |
| 36f07bb2 | The networks' identity was pinned, after another draw had failed a test for no known reason. | Traced. The test's section has an anchor, which by design asks for itself, so 47 of 60 draws routed two or three questions. With the anchor elsewhere, all 60 route one. `TestASectionWithoutAnAnchorAsksOnceWhoeverIsItsDelegate` has four of those. |
| e8106869 | CI gives each stage with a real clock the machine to itself. | Kept. No assertion changed. |

| Commit | What is bounded | Before | After |
|---|---|---|---|
| d52a9dd9 | Calls that a swamped member serves for a late leader, in a minute | 0 | 2 |
| 53a206fe | Offers for a dark section's backlog | 120 | 180 |
| 3be1acaa | Takeovers in a minute while a round is overdue | 2 | 3 |
| 3be1acaa | Widest packets in a burst | 2 | 5 |
| f3742a13 | Wide packets once the burst is spent | 2 | 10 |
| f394e996 | Frames while the simulated clients open | 112,000 | 116,000 |
| 25bb5dfd | Entries of a log of stamps, beyond the burst | 35 | 65 |
| 426936eb | Calls to a starved section | 50 | 60 |
| 09533c09 | Round trips to a member for a first message | 1 | 2 |

**Cause.** Tests were made to follow the product, mostly with no review.

**Fix.** As the first table says. What is left is the gates of CR1.

**Test.** `TestANeighbourNamesTheMembersOfASectionThatIsCutOff` demands the 15 s. `TestEachTestThatABugsFileNamesExists` keeps a bug's Go test from being deleted unseen. It does not know subtests, or TypeScript's titles.
