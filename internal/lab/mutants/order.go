package main

// orderMutants are ways to read a sender's mail out of order or again, or to tell a restored sender a false outcome.
func orderMutants() []mutant {
	client := func(tests string) suite { return suite{pkg: "./client", tests: tests} }
	const rank, order, recall = "internal/protocol/clientcore/rank.go", "internal/protocol/clientcore/read_order.go", "internal/protocol/clientcore/read_recall.go"
	const history = "internal/protocol/clientcore/history.go"
	return []mutant{
		{
			"order: a member lets a client resume from a head that it has found on its disk",
			"internal/protocol/poll/claims.go", " && ps.Atlas.Seated()", "",
			inPackage("protocol/core", "Resuming"), "a number that has been used",
		},
		{
			"order: a member lets a client resume from a head that it has taken in doubt",
			"internal/protocol/poll/claims.go", " && before.Doubt == stream.Sure", "",
			inPackage("protocol/core", "Resuming"), "a number that has been used",
		},
		{
			"order: a voter lets a new stream overtake accepted mail",
			"internal/protocol/stream/others.go", "return other.Stream != e.Stream &&", "return false &&",
			inPackage("protocol/core", "ALiarHasNoNewStream"), "members vote for the new stream",
		},
		{
			"order: a client shows a message whose rank is unchecked",
			"internal/protocol/clientcore/hold.go", "if s.ordered {", "if false {",
			client("OpenTogether"), "read [0-9]+",
		},
		{
			"order: voters do not check a guess",
			"internal/protocol/stream/guess.go", "least := gs.highestBeside(e) + mail.RankMargin", "least := uint64(0)",
			inPackage("protocol/core", "TestGuess/IsCertifiedOnly"), "gets [1-9] votes",
		},
		{
			"order: a stream's later mail hides a rank from its guess",
			"internal/protocol/stream/past.go", "return p.runnerUp", "return 0",
			inPackage("protocol/core", "TestGuess/IsNotClearedByItsStreams"), "members vote for it",
		},
		{
			"order: a member signs without the lift that it has",
			"internal/protocol/round/voter.go", "case !item.Lift.Covers(r.ledger.Carried(e, item.Position.Number)):", "case false:",
			inPackage("protocol/core", "TestLift/IsInEvery"), "without the lift",
		},
		{
			"order: voters pass a raised guess without its lift",
			"internal/protocol/stream/guess.go", " && e.Lift.Number < number && e.Lift.Rank > m.Rank", "",
			inPackage("protocol/core", "TestFollower/IsNotRaised"), "members vote for it",
		},
		{
			"order: voters do not check a repeat behind a lift",
			"internal/protocol/clientcore/lift.go", "case l.second && l.guessed:", "case false:",
			client("ARepeatLetsNoGuess"), "read .*, want",
		},
		{
			"order: a repeat ignores its letter's rank",
			"internal/protocol/clientcore/repeat.go", "return r.Rank", "return 0",
			inPackage("lab/sim", "ARepeatedLetterIsRead"), "before",
		},
		{
			"order: a rank that was asked for is not announced",
			rank, "if above == 0 || foreseen &&", "if true || foreseen &&",
			client("ARankThatWasAskedFor"), "a copy would follow",
		},
		{
			"order: a file's later parts are read by their own ranks",
			order, "return salt != 0 &&", "return false && salt != 0 &&",
			client("TheRankOfItsFirstPart"), "the reader gets",
		},
		{
			"order: a member copies a guess without its lift",
			"internal/protocol/repair/evidence.go", " || !w.to.Lift.Covers(a.Lift)", "",
			inPackage("protocol/core", "TestLift/CannotBeLeftOut"), "without its lift",
		},
		{
			"order: a reader ignores a lift",
			"internal/protocol/clientcore/inbox.go", "m.Rank = max(m.Rank, a.Lift.Rank)", "_ = m",
			client("ALiarServesAGuess"), "read .*, want",
		},
		{
			"order: a member takes any rank with a receipt",
			"internal/protocol/stream/apply.go", " && l.Signatures.TopSigned(u.Stream, u.Top)", "",
			inPackage("protocol/core", "ForgeASendersRank"), "a member has the rank",
		},
		{
			"order: a member copies any rank",
			"internal/protocol/repair/evidence.go", "Top == live.Top ||", "Top != live.Top ||",
			inPackage("protocol/core", "ForgeASendersRank"), "a member has the rank",
		},
		{
			"order: a reader believes one member that a stream is untouched",
			recall, "serials[heard.roster.Quorum()-1]", "serials[0]",
			client("AFollower/CannotBeServed"), "read .*, want",
		},
		{
			"order: a reader goes by a certificate while older mail is unread",
			"internal/protocol/clientcore/read_survey.go", " && r.upToDate", "",
			client("AFollower/TakesOld"), "read .*, want",
		},
		{
			"order: a member lets a slow clock's rank pass",
			"internal/protocol/stream/others.go", "top.Rank > max(m.Rank-1, e.Top.Rank)", "top.Rank < min(m.Rank, e.Top.Rank)",
			inPackage("protocol/core", "RefusesASlowClock"), "is told",
		},
		{
			"order: a client lets a rank pass on less than a quorum's word",
			"internal/protocol/clientcore/rank_check.go", "[len(t.clears)-t.roster.Quorum()]", "[len(t.clears)-1]",
			inPackage("protocol/clientcore", "TestOnlyAQuorumClearsARank"), "4 members of 7 clear 3",
		},
		{
			"order: a client overtakes mail that awaited its receipt when it started",
			history, " && !h.awaited[recipient]", "",
			client("AnEarlierOneLeftAccepted"), "read .*, want",
		},
		{
			"order: a stream that was dropped goes on past another's turn",
			order, " || placeOf(letter) > cleared.place", "",
			client("Turns/MoreThan"), "read ",
		},
		{
			"order: a voter takes the coordinator's word for a sender's other streams",
			"internal/protocol/round/voter.go", "item.Others != r.ledger.Others(e)", "false",
			inPackage("protocol/core", "TellsOfTheSendersOtherStreams"), "the certificate says 0",
		},
		{
			"order: a stream that awaits its receipt is not among the others",
			"internal/protocol/stream/others.go", "return nonce != e.Stream.Nonce", "return false",
			inPackage("protocol/core", "TellsOfTheSendersOtherStreams"), "the certificate says 0",
		},
		{
			"order: a copied outbox loses its highest rank",
			"internal/protocol/stream/apply.go", "r.Doubt, r.Top\n", "r.Doubt, e.Top\n",
			inPackage("protocol/core", "HighestRankOutlasts"), "never held the messages says",
		},
		{
			"order: a restored stream takes new messages",
			"client/client.go", ".restored = true", ".restored = false",
			client("ARestoredCopyMoves"), "already used|bad receipt",
		},
		{
			"order: a message has no salt",
			"client/outgoing.go", "Salt: d.salt, Rank", "Salt: 0, Rank",
			client("MemoryIsRolledBack"), "is not in the mailbox",
		},
		{
			"order: a sender believes any recount",
			"internal/protocol/clientcore/recount.go", "at == a.Position &&", "",
			client("DeliveredMessageMoved"), "bad receipt|read .*, want",
		},
		{
			"order: a sender gives up before all have been asked for a recount",
			"internal/protocol/clientcore/send_courier.go", "case errors.Is(reason, mail.ErrConflict):", "case errors.Is(reason, mail.ErrConflict) && !k.doubted:",
			client("OneMemberThatRemembers"), "already used",
		},
		{
			"order: a work queue lets go of a letter that is still in the mailbox",
			"internal/protocol/clientcore/jobs.go", "number <= last", "number <= last+1",
			client("LettersThatWereDiscarded"), "the workers have taken",
		},
		{
			"order: a member lists its mail before that is on disk",
			"internal/protocol/mailbox/list.go", "mb.Env.ReplySynced(id, page)", "mb.Env.Reply(id, page, true)",
			inPackage("protocol/core", "TestAListingIsGivenOnly"), "without waiting for the disk",
		},
		{
			"order: a discard ends before it is on disk",
			"internal/protocol/clientcore/mailbox.go", "err != nil || len(dropped) == 0", "true",
			client("ADiscardOutlastsACrash"), "the discarded mail is back",
		},
		{
			"order: a reader believes one member's count of what it has missed",
			"internal/protocol/clientcore/read_missed.go", "counts[len(counts)-heard.roster.Witnesses()]", "counts[len(counts)-1]",
			client("ThoughNoMoreComes"), "letters tell of",
		},
		{
			"order: the hashes of finished streams keep out new ones",
			"internal/protocol/outbox/outbox.go", "o.Space.Trim()", "",
			inPackage("protocol/core", "GiveWayToNewOnes"), "no room for another stream",
		},
		{
			"order: a sender does not wait for earlier receipts",
			rank, "now.Released < then.Head", "false",
			client("ThatIsSlow"), "read .*, want",
		},
		{
			"order: a sender takes words as coming in order",
			rank, " || top.Rank < old.Past.Top.Rank", " && old.Past.Top.Rank == 0",
			client("WordsOutOfOrder"), "not ranked after",
		},
		{
			"order: a sender believes one member",
			rank, "len(t.ranks()) >= t.roster.Quorum()", "len(t.ranks()) >= 1",
			client("WithAFasterClock"), "read .*, want",
		},
		{
			"order: a sender takes a third's word for a rollback",
			"internal/protocol/clientcore/rollback.go", "if len(short) < h.roster.Quorum() {", "if len(short) < h.roster.Witnesses() {",
			client("Rollback/IsNotFeigned"), "has reported|bad receipt|has lost the message",
		},
		{
			"order: after a rollback a sender repeats what a node has seen",
			"internal/protocol/clientcore/rollback.go", "q.Position.Number > s.shown && ", "",
			client("Rollback/ABusySender"), "message 4: <nil>",
		},
		{
			"order: a copy ranks a delivered stream again",
			rank, "case !past.own:", "case true:",
			client("NeverRanked"), "has signed the rank",
		},
		{
			"order: a flush forgets the acknowledgements of an earlier run",
			"internal/protocol/clientcore/inbox.go", "if !saved.confirmed {", "if false {",
			client("BeforeARestart"), "read .*, want",
		},
		{
			"order: a stream overtakes mail that was passed over",
			order, "stopped[stream.Sender] = true", "_ = stream",
			client("PassedOver"), "is read after",
		},
		{
			"order: a reader takes streams as they come",
			order, "passed || unordered ||", "passed || unordered || true ||",
			client("CannotReorder"), "read .*, want",
		},
		{
			"order: a reader goes on past a stream that it has dropped",
			order, "p.stream, true", "p.stream, false",
			client("HoldsLittle"), "letter .* is|it has read",
		},
		{
			"order: a reader parks without bound",
			order, "if r.parkedBytes > maxParked {", "if false {",
			client("HoldsLittle"), "was served",
		},
		{
			"order: an acknowledgement from before a restart covers other streams",
			"client/read.go", "inStream || letter.yieldedBy != c", "inStream",
			client("AckFromBeforeARestart"), "read .*, want",
		},
		{
			"order: an acknowledgement from before a restart does nothing",
			"internal/protocol/clientcore/read_senders.go", "in.inherit(stream, position, skips)", "_ = skips",
			client("LetterOfAnEarlierClient"), "read .*, want",
		},
		{
			"order: a gateway's acknowledgement covers other streams",
			"internal/gateway/http.go", "g.client.AckInStream(", "g.client.Ack(",
			inPackage("livetest", "TestApplications/skips_no_letter"), "never had 3",
		},
		{
			"order: a drain takes a stall for an earlier complete one",
			"internal/protocol/clientcore/read_policy.go", "again := d.swept", "again := true",
			client("HasStalledStill"), "the drain is complete with",
		},
		{
			"order: a reader does not ask what is acknowledged",
			"client/client.go", "Recall: true, ", "",
			client("CannotBringBack"), "read .*, want",
		},
		{
			"order: a reader believes one member's acknowledgement",
			recall, "[len(latest)-roster.Witnesses()]", "[len(latest)-1]",
			client("CannotHideMail"), "read .*, want",
		},
		{
			"order: questions multiply with the backlog",
			"internal/protocol/clientcore/quorum_read.go",
			"maxRounds = 64", "maxRounds = 6400",
			client("DoNotMultiply"), "a member has 1?[0-9]+ questions",
		},
		{
			"order: a client takes a member's word for the others'",
			"internal/protocol/clientcore/quorum_read.go", "if !m.network.AllSigned(signed) {", "if false {",
			client("WithAFasterClock"), "read .*, want",
		},
		{
			"order: a member counts words that are not signed",
			"internal/protocol/poll/gather.go", "(from == ps.Env.Self.Key || ", "(true || ",
			inPackage("protocol/core", "QuickLiars"), "has the words of",
		},
		{
			"order: polls multiply with the questions",
			"internal/protocol/poll/gather.go", "if young >= maxYoungPolls ||", "if young < 0 ||",
			inPackage("protocol/core", "TakesAFewPolls"), "questions took",
		},
		{
			"order: a flush waits for one member",
			"internal/protocol/clientcore/read_rollback.go", "count >= t.said.roster.Quorum()", "count >= 1",
			client("FlushWaits"), "the flush ended",
		},
		{
			"order: a member confirms acknowledgements before its sync",
			"internal/protocol/poll/word.go", "case writes:", "case writes && false:",
			inPackage("protocol/core", "OnlyAfterASync"), "without waiting for the disk",
		},
		{
			"order: a member tells anyone of a stream",
			"internal/protocol/poll/word.go", "case foreign:", "case foreign && false:",
			inPackage("protocol/core", "OnlyAStreamsOwner"), "is told",
		},
	}
}
