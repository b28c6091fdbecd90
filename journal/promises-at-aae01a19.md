# The promises at aae01a19, one by one

This list is no longer kept up: [docs/promises.md](../docs/promises.md) has today's. [The runs](audits.md) up to that release use its numbers.

This is what the project's brief and its documents promised at commit 273faac, as listed by someone who wrote none of the code. **The numbers and the wording are frozen.** Only a promise's state may change.
Each line has the promise, how to check it (**R** a record of real processes, **S** the simulator, **U** a unit test), and its state:

| State | Count | Means |
|---|---|---|
| **Held** | 33 | The runs that are named show it, on real processes, and no open bug is known to break it. |
| **Suite only** | 13 | No recorded run shows it. The project's own tests of it, which are named, are part of `make test`. |
| **Broken** | 40 | An open bug breaks it, if only in a rare case or beyond the README's assumptions. The bug's file says what that takes. |
| **Unchecked** | 1 | Nothing that was run for this list shows it. |

"Outsider" is `make outsider` and "Record" is `make record`, each followed by what to give as `ONLY` if only some of its runs bear on the promise. "Audit" is `make audit`, with the numbers of its checks.
[audits.md](audits.md#checking-the-promises) gives every run. None had more than about 120 nodes, or lasted over a quarter of an hour.

## 1. The promises

### The brief, in its words

1. "No message is accepted unless a valid chain connects one of the receiver's trusted keys to the signing key." R S U. **Held**, [if the clock is right](../docs/limits.md#lost-mail-and-wrong-answers), in Outsider; Audit 1, 2, 3, 4 and 5.
2. "Messages forged by up to a third of any section's members are always rejected." S R. **Held** in Audit 1, 2, 3 and 5. Suite: `TestNoFakeIsEverAccepted`. The audit has 6% forgers, and only the simulator has a full third.
3. "No two honest nodes ever accept different successors of the same section key." S R. **Broken** by [DK1](bugs/DK1.md). Otherwise held in Outsider; Record; Audit 6.
4. "Conflicting branches are refused and reported, never silently chosen." S U. **Held** in Audit 6 and 7.
5. "A message counts as delivered once the destination section has durably recorded it." R S. **Held** in Outsider; Record; Audit 2 and 8.
6. "It is delivered exactly once". R. **Held** in Outsider; Record; Audit 9.
7. "…and in per-sender order". R. **Held** in Record `OldFullOrNoDisks` and `Shipped`; Audit 10.
8. "…and it survives crashes of a minority of that section." R S. **Broken** by [DK1](bugs/DK1.md). Otherwise held in Outsider; Record `DeliveredMailSurvives`.
9. "Messages without proof may be held, but never dropped." R S. **Broken** by [PL1](bugs/PL1.md), [PT2](bugs/PT2.md), [K3](bugs/K3.md) and [RV1](bugs/RV1.md). Otherwise held in Outsider; Record; Audit 11.
10. "They are delivered within 30 seconds after connectivity heals." R S. **Broken** by [SD1](bugs/SD1.md), [SD2](bugs/SD2.md), [AK4](bugs/AK4.md), [CN1](bugs/CN1.md), [BM4](bugs/BM4.md), [WL1](bugs/WL1.md), [LA3](bugs/LA3.md), [BJ6](bugs/BJ6.md), [RC2](bugs/RC2.md), [K26](bugs/K26.md), [K3](bugs/K3.md), [PT2](bugs/PT2.md), [DX4](bugs/DX4.md), [CO4](bugs/CO4.md) and [CR1](bugs/CR1.md). Otherwise held in Outsider; Record; Audit 13.
11. "Once a receiver has caught up with a section, later proofs from that section carry only new links." R S. **Broken** by [K43](bugs/K43.md). Otherwise held in Outsider; Record `Shipped`; Audit 14. Those runs see only what clients are sent.
12. "Neighbours pass along only the links a receiver is missing." S R. **Broken** by [K43](bugs/K43.md).
13. A section can "trust a message signed by a distant section whose membership it last saw weeks and hundreds of changes ago". S R. **Broken** by [CO4](bugs/CO4.md). Suite: `TestAfterThreeWeeksASectionWalksAChainOnceWithNoAnchor` and `TestFourHundredLinksAndThirteenVouchesFitIn80KBApartFromTheirRoots`. The longest chain on real processes had some 50 links.
14. Messages in transit survive a split or a merge. R S. **Held** in Outsider `sections`; Record `LeavesMergesAndSplits`.
15. A fake branch from an old key's quorum is not accepted by stale verifiers. S U R. **Broken** by [PL2](bugs/PL2.md), and [by a clock that is controlled](../docs/limits.md#lost-mail-and-wrong-answers). Otherwise held in Audit 1 and 6.
16. "Sections of 20 to 30 nodes" "split when they grow and merge when they shrink". R S. **Held** in Outsider `sections`; Record `LeavesMergesAndSplits`; Audit 40.
17. "About 200,000 volunteer nodes", "about 50,000 a second", 2% churn an hour; the stand-in is "up to 1,000 machines with 50 nodes each". R. **Broken** by [CO4](bugs/CO4.md) and [CR1](bugs/CR1.md). 50,000 real nodes have never passed, and 200,000 are only modelled: see [scale.md](scale-runs.md).
18. Proofs do not swamp bandwidth, or cost twenty million checks a second. S. **Unchecked**. It is only modelled.

### The robustness rule, in its words

19. "Killing, pausing, cutting off or restarting a node may cost time, but never a right answer." R S. **Broken** by [DK1](bugs/DK1.md). Otherwise held in Outsider; Record.
20. "A node that comes back with an old or empty disk catches up before it votes or answers." R S. **Broken** by [DK1](bugs/DK1.md) and [RV1](bugs/RV1.md). Otherwise held in Outsider `empty`, `old` and `crashes`; Record `OldAndEmptyDisks` and `DeliveredMailSurvives`.
21. "Never lose data that was confirmed as saved, or data that can't be replaced." R. **Broken** by [DK1](bugs/DK1.md) and [PT2](bugs/PT2.md). Otherwise held in Outsider; Record.

### README.md and SECURITY.md

22. The recipient may be offline. R. **Held** in Outsider; Record `Shipped`.
23. No single node is trusted, not even the one that a client talks to. U S. **Held** in Record `HostileForwarder`; Audit 2, 3 and 5.
24. A sender opens a second stream only if it loses its state, runs twice or signs twice. R. **Held** in Record `OldFullOrNoDisks`.
25. `verify` shows offline that this very file was recorded for this identity, and by whom; it exits with 9 after expiry. R U. **Held** in Record `Shipped`. Suite: `TestVerifyFailsOnAReceiptThatAnExpiredKeyCouldHaveForged`.
26. After `up` is stopped, the mail is there at the next start, "even weeks later". R. **Held** in Record `UpKeepsItsMail` and `CheckpointEnds`. That was after seconds, and after a key of one minute had expired. Weeks are only simulated.
27. The README's commands and code work as written. R. **Suite only**: `TestReadme`.
28. Nobody but the recipient can read a payload. U. **Suite only**: `TestAnOpeningLetsNoNodeDecryptTheMessage` and `TestAnOpeningShowsOneContentToOneRecipient`.
29. Neither a stranger nor a third can stop a section or exhaust a node. S R. **Broken** by [CN1](bugs/CN1.md), [PL1](bugs/PL1.md), [BM4](bugs/BM4.md), [LA3](bugs/LA3.md), [LA1](bugs/LA1.md), [BJ6](bugs/BJ6.md), [BJ5](bugs/BJ5.md), [DX4](bugs/DX4.md), [K30](bugs/K30.md), [RM1](bugs/RM1.md), [RM2](bugs/RM2.md), [ST1](bugs/ST1.md), [EG2](bugs/EG2.md), [K24](bugs/K24.md) and [K19](bugs/K19.md). Otherwise held in Outsider `crashes`; Audit 12.
30. An overloaded network recovers when the load falls. R S. **Broken** by [CN1](bugs/CN1.md), [BM4](bugs/BM4.md), [CO4](bugs/CO4.md) and [CR1](bugs/CR1.md). Suite: `TestTheNetworkDrainsAfterAnyOverload` and `TestAFloodIsPushedBackAndPasses`.
31. None of the known failures loses mail. **Broken** by [DK1](bugs/DK1.md) and [PT2](bugs/PT2.md).

### docs/security.md

32. A fake branch does not freeze the real one. S. **Held** in Audit 7 and 12.
33. A member syncs before it signs, and never signs two hashes for one number. S. **Broken** by [DK1](bugs/DK1.md) and [RV1](bugs/RV1.md). Otherwise held in Outsider `crashes`, `empty` and `old`. Suite: `TestNoSignatureOrLeaveToGoIsSentBeforeTheSync`. Those runs have real power cuts, and offer a second message for a number.
34. Refusal is explicit, and comes only before acceptance. R U. **Held** in Record.
35. A section without a quorum stays readable, and nothing lowers the quorum. R S. **Broken** by [DK5](bugs/DK5.md). Otherwise held in Outsider. Every run ends by reading all mail with the largest minority dead.
36. A partition of under 5 hours heals by itself. R S. **Held** in Outsider `sections`, `cuts` and `backlog`; Audit 13. The longest partition in those was about a minute.
37. A node's time never goes back, and it serves again once a wrong clock is put right. S. **Held** in Record `WrongClocks`.
38. Only a quorum's certificate puts a key in the table; entries are renewed in time; an expired key's word counts for nothing. S U. **Broken** by [PL2](bugs/PL2.md) and [PL1](bugs/PL1.md). Suite: `TestOnlyAQuorumOfTheClosingKeyCertifies`.
39. An anchor signs only keys that it has checked itself, and a client with a live key takes no start. S U. **Suite only**: `TestAnAnchorWithAnOldOrEmptyDiskSignsNoFalseOrExpiredKey`, `TestOnlyANewcomerTakesTheAnchorsWordAlone` and `TestAFalseStartIsNotBelieved`.
40. A section keeps its ancestry for good. S R. **Held** in Outsider. Suite: `TestTheAncestrySurvivesCrashesOfOneMinorityAfterAnother`. Every run ends with a new client that walks each chain.
41. Revisions are taken only in sequence, from enough offline keys; a rival is reported and stops no mail. U R. **Broken** by [LD16](bugs/LD16.md). Suite: `TestTheAnchorsAreReplacedUnderLoad` and `TestARivalRevisionIsReportedAndFreezesNothing`.
42. A node passes on only proofs that it has checked. S R. **Suite only**: `TestAThirdOfTheRelaysCannotSpoilTheLinksThatClientsGet` and `TestAStrangersTrailDoesNotStopReceipts`.
43. A closing state has all that was certified, and a bad leader can alter nothing. S U. **Broken** by [PL2](bugs/PL2.md). Suite: `TestALeaderCannotLeaveReportedMailOutOfTheClosingState` and `TestALeaderCannotSwapReportedMailForItsRival`.
44. Only the section that asks is at risk in a merge. S. **Broken** by [EX2](bugs/EX2.md) and [K47](bugs/K47.md).
45. No roster falls under `min_seats`, nor that of a network's only section under four. R. **Held** in Audit 40.
46. A proof of work admits once, a leader cannot alter a request, and no key is admitted without proof of possession. U. **Broken** by [DK7](bugs/DK7.md). Suite: `TestALeaderCannotRewriteANewcomersRequest`, `TestAKeyThatCancelsOthersHasNoProofOfPossession` and `TestEachTicketTakesItsOwnHoursOfAnswering`. Tickets have replaced the proof of work.
47. Eviction takes a quorum's own findings; a member that never signs goes within about 70 minutes; a reserve holds up nobody. S. **Suite only**: `TestAHostileThirdCannotStarveAMemberIntoEviction`, `TestAMemberThatNeverSignsIsEvictedAndOneThatIsIgnoredIsNot` and `TestAThirdThatSignsOnlyRollCallsIsEvicted`.
48. Crashes, old disks and two processes with one key never reveal it. U. **Suite only**: `TestNoncesDoNotRepeatAcrossRestarts` and `TestCopiesOfAProcessDoNotGiveItsKeyAway`.
49. One host's flood turns nobody else away, and memory is bounded (also api.md 10). R U. **Broken** by [DX4](bugs/DX4.md), [ST1](bugs/ST1.md) and [RM2](bugs/RM2.md). Otherwise held in Outsider `crashes`. Suite: `TestAFloodFromOneHostLeavesRoomForOthers` and `TestFloodsCostBoundedMemory`.
50. An honest member's share of the entrance stays open under stuffing. S. **Broken** by [RM2](bugs/RM2.md). Suite: `TestStuffedOutboxesCloseNoEntrance`.
51. Salvaged mail is labelled, unaltered, in order and never acknowledged, and a hostile third cannot start a salvage. U R. **Suite only**: `TestABadSurvivorCannotChangeWhatIsSalvaged`, `TestAcknowledgingSalvagedMailLosesNothing` and `TestAHostileThirdBringsAboutNoSalvage`.
52. A complete drain lacks no unacknowledged mail whose receipt was signed before it began. R S. **Broken** by [DK1](bugs/DK1.md). Otherwise held in Outsider; Record.

### docs/api.md, protocol.md and peer-protocol.md

53. Sending the same messages again, to any member, gets the same answers and makes no second copy. R. **Held** in Outsider `crashes`.
54. An accepted message is delivered even if its sender never comes back. R. **Broken** by [PT2](bugs/PT2.md), [K3](bugs/K3.md) and [RV1](bugs/RV1.md). Otherwise held in Outsider `backlog`; Record `Backlog`.
55. `Receipt` and `Explain` answer only the sender, only the recipient reads or acknowledges, and a pass opens one `Read`. R. **Held** in Outsider `crashes`. Suite: `TestAPassCannotBeReplayedAfterARestart`.
56. A member with CPU to spare accepts or says `waiting` within a second, and a client reaches an honest one within 30 s. S. **Broken** by [BM4](bugs/BM4.md). Suite: `TestAMemberThatLiesWithWaitCostsFiveSecondsOnce` and `TestBadMembersCostOnlyTime`.
57. A forwarder can neither have a message given up nor end a drain early. U R. **Held** in Record `HostileForwarder`.
58. A message is dropped only once every listed device has acknowledged it, and a reader that is not listed stops. R. **Held** in Record `Shipped`. Suite: `TestDevices`.
59. A reader is told how many messages it has missed. R. **Held** in Record `CopiedClients` and `Shipped`. Suite: `TestADeviceIsToldOfAllThatItHasMissed`.
60. Every value has one spelling, and both clients agree with the vectors. U. **Suite only**: `TestVectors`, `TestEncodingVectors`, `TestAttackVectors` and `TestTheVerifierAgreesWithTheVectors`. `make typescript` runs the same vectors.
61. A verifier keeps its links, evidence, revisions and time across restarts. U. **Suite only**: `TestAClockSetBackAcrossARestartRevivesNoExpiredKey` and `TestEachLinkIsFetchedOnce`.
62. No frame is lost when an idle connection closes, and a node needs only TCP. U. **Suite only**: `TestIdleConnectionsCloseWithoutLoss`.
63. A third can neither depose an honest leader nor raise or hide the lag. S. **Broken** by [K45](bugs/K45.md) and [LA5](bugs/LA5.md). Suite: `TestAThirdCanNeitherRaiseNorHideTheLag`.
64. Mail for a dark section holds up no other. S. **Broken** by [WL1](bugs/WL1.md). Suite: `TestMailForADarkSectionWaitsAtTheEntranceAndOtherMailDoesNot` and `TestADarkSectionBlocksNoMailForItsSibling`.

### docs/operating.md

65. A crash or a power cut is as safe as a stop. R. **Broken** by [BJ6](bugs/BJ6.md). Otherwise held in Outsider `sections`, `crashes` and `cuts`. It is safe, but may not be quick: after either, a section that restarts whole [waits for 21 of its 25](../docs/operating.md#after-a-restart).
66. A node that is back within about 30 s keeps its seat, and otherwise joins again by itself, however long it was away. R. **Held** in Record `ProceduresForOneNode` and `KillsAndPauses`.
67. After `lanternet leave` a node exits only once it has handed over, so its disk may go. R. **Held** in Record `LeavesMergesAndSplits`.
68. A node can be moved, and members can be restarted or upgraded one at a time; a migration is whole or nothing. R U. **Broken** by [BJ6](bugs/BJ6.md). Otherwise held in Record `ProceduresForOneNode` and `KillsAndPauses`. Suite: `TestTheNetworkIsUpgradedUnderLoad` and `TestAMigrationHappensOnceWhereverThePowerFails`.
69. After `store/` is deleted the node joins afresh, "and the section still has the mail". R. **Held** in Outsider `empty` and `stray`; Record `ASectionGoesOn` and `ProceduresForOneNode`. The node now goes back to its seat.
70. At a failed write, a full disk or damage, a node stops and has signed nothing that depended on it. U R. **Held** in Outsider `crashes`. Suite: `TestFailedSyncStopsTheNodeWithoutASignature` and `TestCorruptionIsNeverServed`. At a full disk a node now waits, and does not exit.
71. `lanternet checkpoint` ends a long outage, and signs only what a named node and a third of its section report. R. **Broken** by [K27](bugs/K27.md). Otherwise held in Record `CheckpointEnds` and `MinorityOfOldDisks`. Those runs have no node that lies.
72. Anchors and offline keys can be replaced, and the file renewed, with no restart. R. **Suite only**: `TestTheAnchorsAreReplacedUnderLoad`. If nobody renews the file, see [K27](bugs/K27.md).
73. A node over its caps refuses only new mail. R. **Broken** by [DK5](bugs/DK5.md) and [DX4](bugs/DX4.md). Suite: `TestOverBandwidthOnlySendersAreRefused` and `TestAStrangerWhoFillsTheDisksStopsNoNode`.
74. `/readyz` and `status` say ready only of a node that has caught up and hears a quorum. R. **Broken** by [DK1](bugs/DK1.md). Otherwise held in Outsider `crashes`; Record `DeliveredMailSurvives`.

### docs/gateway.md, and the commands' help

75. One idempotency key makes one message, however often it is posted and whenever the gateway is killed. R. **Held** in Record `Shipped` and `CopiedClients`.
76. 200 means recorded, 202 means saved and kept at through restarts, and 429 means that nothing was sent. R. **Held** in Record `Shipped`, `CopiedClients` and `ASenderWithAnOldDisk`.
77. A message arrives after those that already had a 200 or 202. R. **Held** in Record `Shipped` and `CopiedClients`.
78. Letters come in order, none is skipped, and only an unacknowledged one comes again. So for `recv`, with at most one repeat for a kill. R. **Broken** by [AK3](bugs/AK3.md). Otherwise held in Record `Shipped`.
79. Without a token the gateway serves only loopback. U. **Suite only**: `TestWhoMayCall`.
80. `send` exits with 3 or 8 only for a message that is saved and will go on, and with 4 only for one refused before acceptance. R. **Held** in Record `Shipped`, `OldFullOrNoDisks` and `WrongClocks`.

### Package `client`, and clients/typescript/README.md

81. Messages from one Client to one recipient arrive once each and in order; `Open` resumes those without a receipt. R. **Held**, but [an old copy may get no receipt](../docs/limits.md#lost-mail-and-wrong-answers), in Record `Shipped` and `CopiedClients`.
82. A message is saved before any node sees it, `Sent` and `Pending` say so after a crash, and after an error of `Send` nothing is sent. R. **Held** in Record `Shipped`.
83. A letter proved `BySection` "comes once"; `Flush` waits until "the section has been told". R. **Held** in Record `AcknowledgedAndFlushed` and `OldFullOrNoDisks`.
84. `Ended` hears of every outcome before the client forgets it. R. **Held** in Record `Shipped`. The gateway depends on it, and is killed every few seconds.
85. One directory has one client, and `Walk` takes no key on another's word. U. **Suite only**: `TestADirectoryServesOneClient`.
86. With `Resend: Never` a sender still gets its receipt. R. **Held** in Audit 12.
87. The TypeScript client verifies as the Go one does, survives a restart with a store, and keeps trying through outages. U R. **Held** in Record `TypeScript` and `HostileForwarder`.

## 2. Where the documents ask less than the brief

These were the differences at 273faac. The commits are from `git log -S`. "After a failure" is said only where the commit or its parents record one.
The last column says what became of each: the promise is restored, the difference is a known issue, or it is an assumption without which the promise cannot be kept.

| Promise | The documents say only | Since | Now |
|---|---|---|---|
| 7 | Order "within a stream". Both README and security.md first said "for each sender and recipient". | bd9fb12, with no change to the code and no failing run | Restored: [CL9](bugs/CL9.md). |
| 6 | Once for a reader that keeps its directory. An unacknowledged letter comes again. | dc6f776 | Restored for a letter that was acknowledged and flushed: [PR6](bugs/PR6.md). That an unacknowledged one comes again is an assumption, since a reader may die before it has acted on it. |
| 9, 10 | "Accepted mail". Mail that waits at the entrance or in the client has no deadline: "P4 does not cover mail that is not yet accepted". | 4afd5cb; 5742374. audit.md excuses `make overload` so, **after it failed** check 13. | An assumption: no finite network can promise a time to all who ask. The recorder and the outsider count from the sending all the same. See [K30](bugs/K30.md) and [DX4](bugs/DX4.md). |
| 10 | "The 30 s need spare CPU." | 2b07803, ee8792a, **after failures** of the stand-in and the harsh workloads | An assumption, since a backlog of more than 30 s of capacity cannot be delivered in 30 s ([RC2](bugs/RC2.md)), and a known issue: [CR1](bugs/CR1.md). |
| 10 | "A likelihood and not a bound." | 5742374 | Restored for the way of the mail: [PR8](bugs/PR8.md). For questions about keys it is an assumption, since a hostile third can be the relays of any one attempt. |
| 10 | Nothing keeps a pause under junk within 30 s. | bfeddf6, **after measuring** 26 s | Restored: [HN3](bugs/HN3.md). On full machines see [CR1](bugs/CR1.md) and [LA3](bugs/LA3.md). |
| 10 | The checks restart the 30 s at every outage on the way, and on real processes stop them during it, even with a quorum up. | 5866d81 | Restored: [K46](bugs/K46.md). No checker excuses a fault of a third or less. |
| 10, 36 | Partitions of over 5 hours need operators. Outages seconds apart count as one. | 9d29be8; 7483939, **after seed 4066 failed** | A known issue that P2 forces: [K26](bugs/K26.md). |
| 9 | P4 is void for a sender that signs twice, "even what was accepted". | 1818755, **after finding it** | Restored: [PA3](bugs/PA3.md). |
| 8, 10 | "A minority" survives only as readable mail. Progress needs over two thirds, and nothing repairs a section that has lost more. | 9d29be8 | A known issue: [K3](bugs/K3.md) and [PT2](bugs/PT2.md). |
| 1, 8 | With 12 of 25 gone, mail may have only its sender's proof. | 83f1ff4; audit.md says that two scenarios, **switched off until then**, now demand less | A known issue: [K3](bugs/K3.md). |
| 20 | A rolled-back disk "counts toward the third", and operators must never restore one. So does damage to two blocks of the last record. | 9d29be8, cc5f1b5; 2211a11, **after a test** of corruption | Restored: [OU1](bugs/OU1.md) and [DX1](bugs/DX1.md), at the price of [BJ6](bugs/BJ6.md). What is left is [DK1](bugs/DK1.md). |
| 20, 75 | A gateway must never be restored from a backup. | 4fa1d6c | Restored: [K11](bugs/K11.md) and [CX1](bugs/CX1.md). |
| 11, 12 | Five kinds of repeated link are left out. | 82543ea, **after seeds failed** P5; audit.md has one test loosened for it (43aed72) | A known issue: [K43](bugs/K43.md). |
| 2, 15 | A third hostile "until that key has expired", which includes members who have left, for 6 hours. The brief's third is of members. | 9d29be8 | An assumption: those who once held a key can sign with it, so only time can end their word. |
| 15 | Handovers need that for about an hour more, and up to a further lifetime. | ea7cc35, with the table of keys | Restored, but for [PL1](bugs/PL1.md) and [PL2](bugs/PL2.md): see [HN2](bugs/HN2.md) and [EX3](bugs/EX3.md). |
| 1, 15 | Clocks within 5 minutes. A replayed checkpoint revives old keys. | 9d29be8; 394c51b, which audit.md calls "not as strict" | An assumption, for the same reason. The replay to a new client is fixed ([K9](bugs/K9.md)), and [TU1](bugs/TU1.md) is what is left. |
| 1 | No chain at all: newcomers take a key on the anchors' word, and clients and members on their own section's. | 5696f83, ea7cc35, for speed | An assumption as to the anchors, since a chain from an expired key proves nothing without them ([K26](bugs/K26.md)). A section's word takes none but the third, since its honest signers have checked each link. `Config.Walk` has a client check them too. |
| 3 | Anchors and offline keys must be honest as a group. The brief has no trusted party. | 9d29be8, c32aca9 | An assumption: someone who is new or long away needs a live key from somewhere. |
| 4 | One known fork is followed (a yield), and rivals are reported only where seen. | a958278, **after a test failed**; c32aca9 | Restored for rivals: [K15](bugs/K15.md). The yield is a known issue: [K47](bugs/K47.md). |
| 13 | A receipt convinces a third party for five to six hours. | 4fa1d6c | An assumption, which follows from keys that expire. |
| 17 | 200,000 nodes are "only modelled". The stand-in was shortened, and its partition made milder. | **After failures** (scale.md, audit.md) | A known issue: [CO4](bugs/CO4.md) and [CR1](bugs/CR1.md). The target is still only modelled. |
