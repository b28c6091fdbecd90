# The promises, their tests and their bugs, at d12e5d6d

This was [docs/promises.md](../docs/promises.md) before it was cut short, as listed by someone who wrote none of the code.
*Outsider*, *audit*, *record* and *everyday* are targets of `make`. The last column has the bugs that then broke a promise, if only in a rare case.

## The five

| Promise | Checked by | Broken by |
|---|---|---|
| **No forgeries.** Nothing is accepted without a valid chain from a trusted key, though a third of a section, or an expired key's quorum, is hostile. | Outsider, audit, `TestNoFakeIsEverAccepted`, `TestADistantLinkNeedsNoTrailJustWhileItsParentIsLive` | |
| **No silent forks.** No two honest nodes accept different successors of a key. A rival branch is refused and reported. This rests on [the honesty of each live key](../docs/security.md#links-from-live-keys). | Outsider, audit, `TestAReceiptOnABranchFromAnExpiredKeyCostsOnlyTime` | |
| **Delivered means recorded** on a quorum's disks, exactly once, and in order for each sender and recipient. It outlasts a minority's crashes, splits and merges. | All four | [RV4](bugs/RV4.md) |
| **Accepted mail is never dropped,** even if its sender never returns or its section is lost. No minority can have its stream [given up](../docs/api.md#rollbacks). | All four, `TestStrandedMailIsDeliveredAndRead`, `TestAMinorityOfLiarsAndOldDisksHasNoStreamGivenUp` | |
| It is **delivered within 30 s** after connectivity heals. | All four. Crews are only simulated: `TestAHostileCrewDelaysNoMailBeyondItsDeadline`. | [AU1](bugs/AU1.md), [BJ6](bugs/BJ6.md), [CN1](bugs/CN1.md), [CA1](bugs/CA1.md), [CO4](bugs/CO4.md), [CR1](bugs/CR1.md), [DN1](bugs/DN1.md), [DX4](bugs/DX4.md), [EV2](bugs/EV2.md), [K26](bugs/K26.md), [LA3](bugs/LA3.md), [RB1](bugs/RB1.md), [RC2](bugs/RC2.md), [SD1](bugs/SD1.md), [SD2](bugs/SD2.md), [SD3](bugs/SD3.md), [SD4](bugs/SD4.md), [UG1](bugs/UG1.md) |
| **Proofs carry only what is new** to the receiver. | Outsider, audit, the simulator | [K43](bugs/K43.md) |

## Clients

| Promise | Checked by | Broken by |
|---|---|---|
| **Saving.** With a directory or a store, a send that succeeds is saved, and goes on after a crash. After an error nothing is sent. | Record, everyday, `TestSuccessMeansSavedAlsoOffline` | |
| **Order between clients.** What one client of an identity sends after another's receipt is [read after that](../docs/api.md#order), unless a clock of theirs is or was wrong. | Everyday, `TestTurns` | |
| **Devices.** No default reader drops mail that another [listed device](../docs/api.md#several-devices) has not had. A reader that is not listed stops, and names the step that adds it. | Record, everyday, `TestDevices` | |
| **Drains.** A complete drain has all unacknowledged mail that had a receipt before it began, and since any [refounding](../docs/security.md#rescues) of its section. Any other drain ends with an error. | Outsider, record, everyday | [RV4](bugs/RV4.md) |
| **Acknowledgements.** Mail that is acknowledged and flushed does not come again. A reader is told how much it has missed. | Outsider, record | [ST10](bugs/ST10.md) |
| **Rollback reports.** A client whose section, or whose recipient's, has lost mail with receipts [reports that](../docs/api.md#rollbacks), and goes on. | Its own: everyday, `TestRollback`. The recipient's alone, but not on real processes: `TestAStreamHasAnOutcomeAfterOnlyItsRecipientsSectionIsRolledBack`, `TestARecipientsSectionGivesAStreamUp`. | [RB1](bugs/RB1.md) |
| A client that has state needs no anchor to send. | Record, everyday | |
| **No node is trusted,** not even a forwarder. Only the recipient can read a payload. | Record, audit, `TestAnOpeningLetsNoNodeDecryptTheMessage`, `hpke.test.ts` | |
| **Receipts** convince a third party offline. With a stamp and its seal they outlast every key and anchor, and neither an old quorum nor retired anchors can backdate one. | Record; `TestAReceiptOutlastsEveryKeyAndAnchor`, `TestStampedReceiptFiles` | |
| **One gateway key makes one message,** whenever a gateway is killed, copied or restored. | Record, `TestCopiesAgreeOnOneMessageForEachKey`, `TestIdentitiesThatShareALogAreJudgedApart` | |
| **A gateway's 200** outlasts its state, if it is [started again within five hours](../docs/gateway.md#copies). | `TestABatchsReceiptsVerifyAndOutlastTheGatewaysState` | |
| **A file** has one receipt, and arrives whole, as one letter, before its sender's later mail. | Record | |
| **A batch** sends each recipient's messages in the order given, and may be posted again. | Record | |
| **Leases.** A letter is lent to one worker at a time, and a sender's next comes only once it has been taken. | Record | |
| **Spent keys.** A deleted key never sends again. | `TestADeletedKeyIsSpent`, `TestApplications` | |
| **Input** is read as it was meant, or refused with its cause. | `mistakes.txtar`, `TestNoPartOfARequestIsIgnored` | |

## Nodes

| Promise | Checked by | Broken by |
|---|---|---|
| **Faults cost only time.** Killing, pausing, cutting off or restarting a node never costs a right answer. A node with an old or empty disk catches up before it votes or answers. | Outsider, record, everyday | [RV4](bugs/RV4.md) |
| **Finished streams fill no disk.** A section that is short of room [closes the oldest](../docs/security.md#streams), but none with a message under 48 hours old. | `TestAFullSectionForgetsItsOldestStreams`, `make closing` | [RM2](bugs/RM2.md) |
| **The floor.** No section shrinks under four members, but by a rescue. | Audit, everyday, `TestFloor` | |
| **Evictions.** A section drops its dead within minutes, and waits only while it has members to spare. | The simulator, `TestEvictionsThatWeakenASectionDoNotWaitToShareAHandover` | |
| **Leaving.** SIGTERM only stops a node. `lanternet leave` succeeds only once the seat and the mail are handed over, so the disk may go, unless it is an anchor's. | Outsider, record, `leave.txtar` | |
| **Sections** of 20 to 30 split as they grow, and merge as they shrink. In a merge only the section that asks is at risk. | Outsider, record, the simulator | [EX2](bugs/EX2.md), [K47](bugs/K47.md) |
| **One [rescue order](../docs/security.md#rescues)** brings back every stopped section that has a survivor, and gives no key two successors if those sections have really stopped. | `TestOneOrderRescuesEverySection`, `TestRescueForksNoKey`, `TestAnEarlyOrderForksNoKey` | |
| **Mail stays readable** in a section that has lost its quorum. | Outsider | [BJ6](bugs/BJ6.md), [DK5](bugs/DK5.md) |
| **Neither a stranger nor a hostile third can stop a section,** or exhaust a node. | Audit, outsider, the simulator | [BJ5](bugs/BJ5.md), [BJ6](bugs/BJ6.md), [DX4](bugs/DX4.md), [EG2](bugs/EG2.md), [K19](bugs/K19.md), [K24](bugs/K24.md), [K30](bugs/K30.md), [K45](bugs/K45.md), [LA1](bugs/LA1.md), [LA2](bugs/LA2.md), [LA3](bugs/LA3.md), [LA5](bugs/LA5.md), [RM1](bugs/RM1.md), [RM2](bugs/RM2.md) |
| **An overloaded network recovers** when the load falls. | `make gates`, `make overload`, `make collapse` | [CN1](bugs/CN1.md), [CA1](bugs/CA1.md), [CA2](bugs/CA2.md), [CO4](bugs/CO4.md), [CR1](bugs/CR1.md) |
| **Tickets** limit how many nodes an address can place. Anchors and offline keys can be replaced without a restart. | The simulator, `TestTheAnchorsAreReplacedUnderLoad` | [DK7](bugs/DK7.md), [K27](bugs/K27.md), [LD16](bugs/LD16.md) |
| **Stored formats.** What a release has stored [opens whole](../CHANGELOG.md#stored-formats) in every later build. Any other format is refused, with both versions named. | `TestWhatEachReleaseStoredOpensWhole`, `TestAFormatThatCannotBeReadIsRefusedWithBothVersions` | |

## Targets

| Target | Checked by | Broken by |
|---|---|---|
| A section trusts one that it last saw weeks and hundreds of keys ago. | `TestAfterThreeWeeksASectionWalksAChainOnceWithNoAnchor` | [CO4](bugs/CO4.md) |
| 200,000 nodes carry 50,000 messages a second, with 2% churn an hour. | Nothing: it is [only modelled](../docs/scale.md). | [CO4](bugs/CO4.md), [CR1](bugs/CR1.md) |
