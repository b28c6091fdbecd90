# Open bugs

These bugs are open, worst first. Do not run Lanternet among strangers while they are. Each has a test that is expected to fail, but for [a few](KN16.md), and a file that says what has been tried.
What the design cannot do is in [the limits](../../docs/limits.md).

Every bug, open or closed, has a file here: how it showed, its cause, its fix, its test, and what the fix cost. `head -qn1 *[0-9].md` lists them all, and [index.md](index.md) those up to the first release.

**To close a bug,** turn its `knownbug.Expect` into an ordinary check, change `State: open` in its file to `fixed`, `gone` or `limit`, and delete its line below. What can lose mail or answer wrongly is never a limit.
To open one, do the reverse. Then run `go test ./internal/lab/knownbug -update`, which holds the three together, and writes the files' titles into [the known issues](../../README.md#known-issues).

## Lost mail and wrong answers

- [HY1](HY1.md): With the register, two restored anchors can fork a refounded key by a revival. (`TestRestoredMembersReviveNoKeyThatWasRefounded`)
- [LY4](LY4.md): If two neighbours are restored while a third section is out of reach, mail with a receipt is lost and drains are complete. (`TestARestoreOfTwoNeighboursIsFoundThoughTheOthersAreLate`)
- [WY5](WY5.md): One absent node of a neighbour can hide a majority's restore from drains. (`TestOneAbsentKeeperHidesNoRestore`)
- [KN13](KN13.md): Without `--lines`, `send` takes the death of a pipe's writer for the end of its message. (`TestOpenBugs/KN13`)
- [LO74](LO74.md): A gateway sends a key again if a restore takes it from the key log, and the state is lost before the gateway next writes or starts. (`TestARollbackThatNoWriterHasNoticedFreesOnlyTheKeysOfTheLostPages`)
- [GS1](GS1.md): A gateway's receipt stops being proof if it gets no stamp for five hours, and over 1,024 messages follow it. (`TestAReceiptIsBridgedToTheEndOfItsStream`)
- [WA54](WA54.md): A copy of a gateway denies an answer that the original's program took while the key log was out of reach. (`TestAnAcknowledgementWaitsForItsMark`)
- [LX11](LX11.md): A letter that is accepted in an outage stays locked for devices with their own keys until its sender returns. (`TestALetterThatIsAcceptedInAnOutageIsOpenWithoutItsSender`)
- [AD3](AD3.md): A restore of a section lets a removed device back in, until a Go client that has seen the removal starts. (`TestARestoreUndoesNoRemoval`)
- [WX15](WX15.md): If two machines change devices at once and both stop halfway, mail is delivered that no device can open until `devices --unlock`. (`TestALetterIsOpenThoughRivalChangesAreLeftUnfinished`)
- [AD8](AD8.md): With the register, a key can be refounded twice if all three anchors that entered its successor are restored from backups, or one is beside a hostile one. (`TestAKeyIsRefoundedOnceThoughAllItsAnchorsAreRestored`)
- [WX38](WX38.md): A job that is retried while no queue runs is misplaced in its group by as much as the clocks differ. (`TestARetriedJobKeepsItsPlaceThoughClocksDiffer`)
- [RY3](RY3.md): A running queue that has fallen behind can misplace a retried job in its group. (`TestARetriedJobKeepsItsPlaceInAQueueThatIsBehind`)
- [RY2](RY2.md): If `work` gets a signal that its commands do not, a job that finishes in the next 2 s runs again. (`TestACommandIsStoppedAtOnceIfOnlyWorkWasSignalled`)
- [RV4](RV4.md): If a client of your own discards mail without checking its heads, a hostile member with an expired key can stop that stream. Its accepted mail stays at the source, and its unread mail can be lost. (`TestAnInventedAckGetsNoReceipt`)
- [KN7](KN7.md): A restore of most of a section can lose mail that has receipts, and a drain may not say so.
- [LM8](LM8.md): After a key has expired, hostile members and old disks together can put a rival in the place of delivered mail.
- [LM6](LM6.md): If both ends' sections have lost a stream, its reader gets only a general warning.
- [KN10](KN10.md): A saved message can end as "may have arrived" if it first leaves days late, or its copy is far behind.
- [KN8](KN8.md): A client that starts again while an attacker holds its clock and connections takes forged receipts.
- [LM5](LM5.md): The count of mail missed from one sender can be too low once streams are forgotten.
- [WA43](WA43.md): After an upgrade from 626e01b6, flushed mail can return if a device had been removed.
- [LM2](LM2.md): A pass that a node's disk has forgotten works once more.
- [AD11](AD11.md): Mail from an identity's devices has no order if they have different keys or grants.
- [LY5](LY5.md): A busy node can miss that a backup of under 10 s was copied over its store.
- [RT9](RT9.md): Several fixes cure only the usual case.
- [WY6](WY6.md): After a partition, a member is ready before it has the mail that it missed.
- [WY7](WY7.md): A node that is started on a stalled disk fails `/livez`.

## A section stops, or refuses new mail

- [KN11](KN11.md): A section that loses 9 of its 25 members for good, or more, gives no receipts until the anchors' operators run `lanternet rescue`. Mail that it has accepted may wait as long. (`TestASectionGoesOnThatHasLostTwelveOfTwentyFive`)
- [HG74](HG74.md): If most of a section restarts while no neighbour has a quorum, it makes no key until one has, or the anchors' operators run `lanternet rescue`. If it was in a handover, or a member is away, even its own mail waits. `status` says so, and nothing is lost. (`TestMailIsInTimeThoughPowerFailsInAHandoverBesideAStoppedNeighbour`, `TestMailIsInTimeThoughPowerFailsJustBeforeASealBesideAStoppedNeighbour`, `TestASectionThatRestartsBesideDeadNeighboursMakesKeys`, `TestASectionThatRestartsBesideADeadMemberAndDeadNeighboursServes`)
- [BJ6](BJ6.md): If five or more of 25 are dead or hostile, and they and those that restart before the next handover are over a third, the section gives no receipts though a quorum is up, until enough return or the restarted are started with `--without`, or the anchors' operators run `lanternet rescue`. One dead member is enough if it and those that return with old or empty disks are over a third. One that returns by a restart counts as restarted. If the section is in a handover then, which hostile members can arrange, its mail cannot be read meanwhile either. Likewise no tickets are issued if one anchor of four is silent when another restarts by itself. `status` names them, and nothing is lost. (`TestASectionOutlivesASilentThirdAndOneRestart`, `TestASectionOutlivesOneDeathAndAThirdOfItsDisks`)
- [RB1](RB1.md): If every disk of a section is restored from before its last handover, and its neighbours know the later key, the section stops until a disk with that key's state returns, or until that key has expired and the anchors' operators have run `lanternet rescue`. That does not help if the disks are from before a split or a merge. (`TestASectionThatHasLostItsLatestRootTakesMailAgain`)
- [HG89](HG89.md): If three of four anchors were away while a section changed and then stopped, `rescue` at those can call it disputed, until their operators give `--node` the anchor that stayed. Nothing is lost. (`TestThreeAnchorsReturnToAStoppedNetwork`)
- [HG116](HG116.md): Without `--wait`, if a key expires or is replaced before enough operators have run `lanternet checkpoint`, all must sign again. The command says so, and nothing is lost. (`TestCheckpointWithAFileSaysThatTheKeyHasChanged`)
- [BJ5](BJ5.md): A new network's section of 25 begins only once 21 of its founders are up, so five that are absent or hostile keep it waiting until the others are started with `--without`, or the anchors' operators run `lanternet rescue`. `status` names them, and nothing is lost. (`TestASectionIsFoundedBesideASilentThird`)
- [DX4](DX4.md): With 3 GiB of mail that nobody reads, a stranger can make a section refuse new senders until its operators give it more disk, and with a hostile member of any section, or very many identities, refuse all. Nothing is lost, but what a section had accepted before it heard waits for that room. (`TestMailThatNobodyReadsDoesNotStopOtherMail`)
- [RM2](RM2.md): A hostile member, or more slowly a stranger, can open some two million streams in a section, after which nobody there can open another for 60 hours or, if those have no date, until the operators give more disk. Streams that are open go on, and nothing is lost. (`TestIdentitiesThatWereMadeKnownCannotKeepOthersFromOpeningStreams`)
- [K30](K30.md): Sending is free, so a flood of valid mail slows a section, and from many hundreds of addresses makes it refuse honest mail for as long as it lasts. That is before acceptance, so nothing is lost. (`TestAFloodOfValidMailTurnsNobodyElseAway`)
- [K26](K26.md): If a section is cut off or switched off for over about five hours, its mail waits until the anchors' operators run `lanternet rescue`. None is lost. (`TestAnOutageLongerThanAKeysLifeHealsByItself`)
- [K27](K27.md): If the holders of the offline keys do not renew the network file before it expires, no new client or node can start, and no expired section can be revived, until they do. If they have lost those keys, that is for good. (`TestANewClientStartsAfterTheNetworkFileHasExpired`)
- [K24](K24.md): Hostile members and failed ones count toward the same third. A section with a full hostile third stops when one more member fails, until that one returns. (`TestASectionOutlivesAHostileThirdAndOneCrash`)
- [RM1](RM1.md): In a section that is full, a hostile member can add 768 KiB to every disk at each handover, and all that it has gathered if so many honest members are slow that a quorum needs its report, or to a member that catches up from it. Nothing is lost, but a disk that fills so [makes its node wait](RM4.md). (`TestAReportThatAQuorumNeedsFillsNoDisk`)
- [DK5](DK5.md): If something else keeps taking all the room that is freed on a node's disk, or a handover brings more than the disk holds, the node uses up what it has set aside and then waits for room, as if it were paused; a file system that reports a full disk only at a sync still stops it. Nothing is lost, but if that befalls over a third of a section, its mail cannot be read meanwhile. (`TestAStoreGoesOnForGoodWithoutAnyRoom`)
- [EG2](EG2.md): If a bug made a node panic on its own stored mail or keys at every start, it would keep its data, log the panic and refuse calls until its program was mended. No such bug is known. (`TestAPoisonedRecordDoesNotKeepANodeDown/a_message`)

## A client stops

- [SY5](SY5.md): A file to 10,000 recipients takes over a gigabyte of memory.
- [GX22](GX22.md): A saved message waits until its recipient reads, if a backup of the sender has lifted the message before it.
- [GX23](GX23.md): One letter that a reader cannot decode stops all of its reading.
- [HG119](HG119.md): While its section has no quorum, a reader that follows its mailbox waits, though a drain gets the mail. Nothing is lost. (`TestOpenBugs/HG119`)
- [HG66](HG66.md): On a slow line, a reader that holds over 32,768 unacknowledged streams gets its mail as unchecked, and its drains can end as incomplete, until it acknowledges some. (`TestASubscriptionNamesEveryStreamThatItsReaderHolds`)
- [US1](US1.md): A client that is put back to a backup in the middle of a file can wait for good, if its section holds later parts that it never delivers. The file stays saved, and later mail to that recipient waits behind it. (`TestARestoredFileDoesNotWaitForItsReader`)
- [KN12](KN12.md): After about four million random keys a gateway answers 429 for good, even if all were deleted, until it is given a new key log. (`TestDeletedRandomKeysNeverFillTheLog`)
- [GX13](GX13.md): Once 16 removed devices have read a waiting letter, a device's flush waits until the other devices have read it. (`TestMailLeavesThoughRemovedDevicesFillItsCursors`)

## A node stays down or out

- [HG115](HG115.md): A member that loses its disk a fifth time in a row stays out for up to 15 minutes, and counts as failed meanwhile. Nothing is lost. (`TestAMemberServesSoonAfterItsFifthEmptyDisk`)
- [GY4](GY4.md): An evicted node cannot rejoin or leave if it holds unread mail of over 61,440 streams that its section has forgotten since. Fewer take 10 s for each 256. Nothing is lost. (`TestAnOfferEndsHoweverManyForgottenInboxesWereUnread`)
- [KN14](KN14.md): `leave` and rejoining wait for as long as a section that they need is out of reach. (`TestALeaveEndsThoughAnotherSectionIsOutOfReach`)

## Collapse under overload

- [OV3](OV3.md): On 500 machines, one run collapsed before any fault and never recovered. It did not show that mail was safe.
- [OV1](OV1.md): While there is a backlog, joins and leaves can take three quarters of the capacity, and a section can stay sealed for over a minute. Nothing is lost.
- [OV2](OV2.md): With hundreds of megabytes of unread mail, a handover holds new mail back for half a minute. Nothing is lost.
- [CO4](CO4.md): When many sections are hundreds of keys behind at once, and most anchors are down or as far behind, each needs about a second of CPU for every other section that it deals with. On full machines all mail is late until that is done, and the backlog then drains slowly. With 400 nodes on four cores the slowest receipt took 39 s if all were 400 links behind, and over three minutes with 1,000. No loss has been seen. (`TestFullMachines/StaleSections`)
- [CR1](CR1.md): On nodes with no CPU to spare, the end of a partition can all but stop the mail for a minute on very small machines, and while many sections change keys at once it slows to a third. Nothing is lost. (`make heal`, `make flat`)
- [CA1](CA1.md): On machines that are 80% busy, the backlog of a partition drains at a small part of their spare capacity, so receipts can come a minute after the healing. (`TestAPartitionsBacklogDrainsLikeABurst`)
- [HT1](HT1.md): A section that takes thousands of messages or several megabytes a second falls behind while a hostile member leads it, and for as long as a hostile or very slow member puts off its handover. Receipts took 6 to 13 s for small messages, and a minute after 60 MB of large ones. Nothing is lost. (`TestAHotSectionKeepsUpBehindAHostileLeader`)
- [CA2](CA2.md): When a thousand clients or more start at once on a few sections with no CPU to spare, next to no mail moves for 20 to 30 s. Nothing is lost. (`TestACrowdOfClientsThatStartAtOnce`)
- [LA3](LA3.md): If a third of the nodes forge and lie while others keep joining, machines that would otherwise cope can run out of CPU, and receipts then take minutes. Fixes were tried, and cured only a part of it. (`TestFullMachines/ForgersAndJoins`)
- [AU1](AU1.md): If hostile members, old disks and a partition meet on machines with no CPU to spare, a section's receipts can take over a minute, also after there is CPU again. (`TestFullMachines/LiarsOldDisksAndAPartition`)

## Late mail

- [HG57](HG57.md): If two sections hold no live key of each other, their mail waits while the anchors and one of the two ways between them are down. (`TestAStaleSectionWithOneWayBlockedNeedsTheAnchorsAndNoMore`)
- [HG118](HG118.md): If the mail that fills the disks of a section is read bit by bit, the section can refuse new mail for two minutes after all is read. Nothing is lost. (`TestFullDisksHaveRoomSoonAfterMailIsReadBitByBit`)
- [HG103](HG103.md): A webhook that always answers one letter with `Retry-After` pauses all senders each time. Nothing is lost. (`TestALetterThatAlwaysGetsARetryAfterPausesOthersOnce`)
- [HG86](HG86.md): Mail that a section with founders accepted under 626e01b6 waits after the upgrade until that section has a quorum. Nothing is lost. (`TestMailAcceptedOnAFoundersSumLeavesWithoutAQuorum`)
- [HG100](HG100.md): If a section has lost accepted mail, and only one holder returns, some of that mail can take a minute to arrive. Nothing is lost. (`TestAHolderWithoutASeatHandsAllBack`)
- [HG113](HG113.md): For up to 30 s after an overload has ended, each silent member can hold up a Go client's question about a rank by 15 s, so mail can take over 30 s. Nothing is lost. (`TestAQuestionReachesAnHonestMemberInTimeAfterAnOverload`)
- [RB9](RB9.md): If over half of a recipient's section loses mail, and after a long outage at most a third of the sender's section remembers its receipt, the stream's further mail waits until the lost mail returns. It is not dropped. (`TestAGapIsPassedThoughFewRememberTheReceipt`)
- [EV2](EV2.md): On an overloaded machine whose section is changing, a gateway can get no receipt for over 30 s while other senders do. Nothing is lost. (`make everyday ONLY=backups`)
- [SD4](SD4.md): If hostile members lead three handovers in a row, and only renew the key, a newcomer waits another ten minutes. No mail waits for that. (`TestThreeHostileRenewalsDoNotCostANewcomerAnotherBatch`)
- [CN1](CN1.md): On slow uplinks a burst of large mail makes other mail late. With 25 members at 10 Mbit/s, 3.6 MB at once held it up for 23 s, and for up to 48 s during a handover; slower lines or larger bursts take minutes. Give each node at least 20 Mbit/s upstream, which was enough for 6 MB, or 50 for 18 MB. Nothing is lost. (`TestABurstOnLinesOfTwoMegabitsHoldsUpNoOtherMail`)
- [SD2](SD2.md): Each hostile leader of a handover holds up its section's mail for 2.2 s. If over a dozen lead in a row across the two halves of a merge, or fewer just after a slow restart, mail takes over 30 s. Nothing is lost. (`TestHostileLeadersOfBothHalvesOfAMergeMakeNoMailLate`)
- [SD6](SD6.md): Hostile members that dawdle can slow one client's large mail to about 60 kB a second, so a burst of over 2 MB can take over 30 s. Nothing is lost. (`TestABurstIsInTimeBesideADawdlingThird`)
- [LS3](LS3.md): If several clients of one identity write to one recipient at once, each may wait for the others' receipts in turn. Beside a merge and a hostile third, that has made mail take just over 30 s. Nothing is lost. (no test)
- [HG99](HG99.md): At 512 kbit/s or less, a gateway with many identities or in a full-sized section can read two or three times more slowly than its line allows. Nothing is lost. No fix has been tried. (`TestManyClientsStartOnASlowLineWithLittleWaste`)
- [RC2](RC2.md): If more mail piles up during an outage than the nodes can carry in 30 s, some of it arrives later than 30 s after the healing. No fix is possible but more CPU. (`TestABacklogOfAnySizeArrivesWithin30SecondsOfAHeal`)
- [LA2](LA2.md): A hostile leader that carries its accomplices' mail promptly can keep its place, and make other mail take a few seconds. That still arrives within the 30 s. Its members cannot tell it from an honest leader with hostile destinations. (`TestALeaderCannotKeepItsPlaceByRelayingForAnAccomplice`)
- [LA5](LA5.md): A badly placed member can take the lead by claiming to be central, and mail then takes about 0.3 s longer. (`TestALeaderThatOnlyClaimsToBeCentralCostsAtMostHalfAsMuchAgain`)
- [K45](K45.md): On full machines an honest leader that is 16 s late is passed over, and a burst for a section that is cut off may not all be accepted until it is back. These cost time and traffic, and no mail. (`former_demands_test.go`)
- [LA1](LA1.md): Two hostile members together can make the nodes on a route carry a few hundred copies of each junk packet that they send, of up to 128 KiB, which can slow mail there. One alone cannot. (`TestTwoMembersCannotSendAnyNumberOfWidePackets`)

## With a captured section

- [EX2](EX2.md): Someone who has captured a section, which is beyond what the network is meant to bear, can make another section's handover wait until all its members are up. Nothing is lost, and `--without` ends the wait for one that is gone. (`TestACapturedSectionCannotStopAnotherWithReceiptsThatExpire`)
- [K47](K47.md): An attacker that holds over two thirds of one section can cut the honest section next to it off from the rest of the network, for as long as it keeps that hold. (`TestWhomACapturedAskerThatForksCutsOffFromItsSibling`)

## Lesser ones

- [DK7](DK7.md): If an anchor loses its disk, all the others that it can reach have restarted too, and none of them honestly remembers a ticket, that ticket's address can hold more tickets than it has slots, for a week. A network's only anchor needs only to lose its disk. No mail is at risk from that alone. (`TestAnchorsThatAllRestartSignNoSlotTwice`)
- [LD16](LD16.md): If two revisions of the network file were signed with one number, a node that got its ticket under one may not be admitted where members had the other, even after the next revision, until its ticket expires or that revision retires. No mail is at risk. (`TestATicketUnderARivalRevisionCountsEverywhereAfterTheCure`)
- [K19](K19.md): A stranger can have a node, or a client that is salvaging mail, open connections to public addresses of the stranger's choice, and a TypeScript client, by a name, to private ones too. A node sends only the start of a TLS handshake, and no mail is at risk. (`TestAStrangerCannotAimANodesConnections`)
- [HG120](HG120.md): A member can hold three copies of mail between two addresses of its own section, until its next sweep. That costs only disk. (`TestAMergeLeavesNoThirdCopyOfMail`)
- [K43](K43.md): A node, and very rarely a client, is sometimes sent a link that it already has, nearly always one that came within the last second. That costs only bandwidth. (`TestNoLinkComesTwiceInAMerge`, `TestAClientThatComparesBranchesGetsNoLinkTwice`)

## In the tests

- [KN16](KN16.md): A few open bugs have no test in CI, so CI would not notice if they got worse or went away. (`TestTheKnownIssuesAreJustTheTestsThatAreExpectedToFail`)
