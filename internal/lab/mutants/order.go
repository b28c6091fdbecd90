package main

// orderMutants are ways to read a sender's mail out of order or again, or to tell a restored sender a false outcome.
func orderMutants() []mutant {
	client := func(tests string) suite { return suite{pkg: "./client", tests: tests} }
	const rank, order, recall = "internal/clientcore/rank.go", "internal/clientcore/read_order.go", "internal/clientcore/read_recall.go"
	return []mutant{
		{
			"order: a restored stream takes new messages",
			"client/client.go", ".restored = true", ".restored = false",
			client("ARestoredCopyMoves"), "already used|bad receipt",
		},
		{
			"order: a message has no salt",
			"client/outgoing.go", "salt := newSalt()", "salt := newSalt() & 0",
			client("MemoryIsRolledBack"), "is not in the mailbox",
		},
		{
			"order: a sender believes any recount",
			"internal/clientcore/recount.go", "at == a.Position &&", "",
			client("DeliveredMessageMoved"), "bad receipt|read .*, want",
		},
		{
			"order: a sender gives up before all have been asked for a recount",
			"internal/clientcore/send_courier.go", "case errors.Is(reason, mail.ErrConflict):", "case errors.Is(reason, mail.ErrConflict) && !k.doubted:",
			client("OneMemberThatRemembers"), "already used",
		},
		{
			"order: a gateway clears a message whose key has another",
			"internal/gateway/clearance.go", "case e.Ticket == r.Ticket && e.Salt == salt:", "case stands || e.Salt == salt:",
			inPackage("livetest", "TestApplications/a_gateway_with_an_old_memory_catches"), "the mailbox has 4",
		},
		{
			"order: a gateway reads its keys only as it starts",
			"internal/gateway/keylog.go", "l.confirm(ctx); !errors.Is(err, errMoved)", "ctx.Err(); !errors.Is(err, errMoved)",
			inPackage("livetest", "TestApplications/a_gateway_with_an_old_memory_catches"), "the mailbox has 4",
		},
		{
			"order: a gateway tells of a delivery before its log has it",
			"internal/gateway/clearance.go", "e.Stage >= arrived", "e.Stage >= leaving",
			inPackage("gateway", "TestNoDeliveryIsTold"), "it answers 200",
		},
		{
			"order: a gateway forgets the earlier uses of a key",
			"internal/gateway/clearance.go", "entries = append(entries, spentEntry(e.Ticket, g.journal.stamp()))", "",
			inPackage("gateway", "TestANewUseKeeps"), "is forgotten",
		},
		{
			"order: a gateway takes every repost for a repeat",
			"internal/gateway/reposts.go", "at = g.keys.firstUse(p)", "at = -1",
			inPackage("livetest", "TestApplications/loses_no_(pending_)?key"), "the mailbox has",
		},
		{
			"order: a gateway sends a post from before its key's deletion",
			"internal/gateway/keylog.go", "max(e.Stamp, l.horizon())", "l.horizon()",
			inPackage("gateway", "TestAPostFromBeforeADeletion"), "is sent: true",
		},
		{
			"order: a gateway sends a post from before the deletions that its log has",
			"internal/gateway/keylog.go", "max(e.Stamp, l.horizon())", "e.Stamp",
			inPackage("gateway", "TestAPostFromBeforeADeletion"), "is sent: true",
		},
		{
			"order: a late letter brings a gateway's deleted key back",
			"internal/gateway/epochs.go", "p.epoch >= l.floor", "p.epoch >= 0*l.floor",
			inPackage("gateway", "TestALateLetter"), "the key is back",
		},
		{
			"order: a gateway drops letters before their keys are written anew",
			"internal/gateway/epochs.go", "e.Key == sealKey {", "e.Key == epochKey {",
			inPackage("gateway", "TestEarlierLettersCount"), "is kept: false",
		},
		{
			"order: a gateway's horizon passes its seal",
			"internal/gateway/epochs.go", "min(l.nextHorizon(), l.own.seal)", "l.nextHorizon()",
			inPackage("gateway", "TestNoDeletionLeavesTheLog"), "the horizon moves",
		},
		{
			"order: a gateway tells an outcome from an old memory",
			"internal/gateway/clearance.go", "g.reread(patience); err != nil", "ctx.Err(); err != nil",
			inPackage("gateway", "TestAnOutcomeThatComesDuringACall"), "gets 200",
		},
		{
			"order: a gateway's refusal outlives its key's deletion",
			"internal/gateway/keylog.go", "!r.Doubted && l.doubts(r)", "false",
			inPackage("gateway", "TestARefusalDoesNotOutlive"), "gets 429",
		},
		{
			"order: a gateway calls other content for a refused key a mistake",
			"internal/gateway/journal.go", "err == nil && old.State == refused {", "err == nil && old.Doubted {",
			inPackage("gateway", "TestARefusedKeyIsFree"), "answers 422",
		},
		{
			"order: a post that is not to wait is answered before the log is read",
			"internal/gateway/http.go", "g.refresh(r.Context(), key, same)", "g.refresh(ctx, key, same)",
			inPackage("gateway", "TestNoPostIsCalledAMistake"), "not to wait gets",
		},
		{
			"order: a deletion that has left the log outranks a new use",
			"internal/gateway/clearance.go", "max(e.Use, g.keys.horizon())", "e.Use",
			inPackage("gateway", "TestANewUseOutranks"), "takes the key for deleted",
		},
		{
			"order: a gateway lets go of a letter that is still in the mailbox",
			"internal/gateway/webhook.go", "<= numbers[letter.Message.Stream]", "<= numbers[letter.Message.Stream]+1",
			inPackage("gateway", "TestLettersThatWereDiscarded"), "the webhook has taken",
		},
		{
			"order: a member lists its mail before that is on disk",
			"internal/mailbox/list.go", "mb.Env.ReplySynced(id, page)", "mb.Env.Reply(id, page, true)",
			inPackage("core", "TestAListingIsGivenOnly"), "without waiting for the disk",
		},
		{
			"order: a discard ends before it is on disk",
			"client/mailbox.go", "err != nil || len(dropped) == 0", "true",
			client("ADiscardOutlastsACrash"), "the discarded mail is back",
		},
		{
			"order: a repeat that a deletion overtakes is sent",
			"internal/gateway/journal.go", "errNoSuchKey) && confirmed != 0", "errNoSuchKey) && false",
			inPackage("gateway", "TestARepeatIsNotSent"), "2 messages were sent",
		},
		{
			"order: a gateway tells the outcome of a deleted use",
			"internal/gateway/gateway.go", "r, err := g.current(key)", "r, err := g.journal.get(key)",
			inPackage("gateway", "TestNoOutcomeIsTold"), "the caller is told",
		},
		{
			"order: a gateway's log keeps the copy that it read last",
			"internal/gateway/keylog.go", "case e.displaces(&old):", "case true:",
			inPackage("gateway", "TestTwoCopiesKeep|TestALetterThatIsRead"), "would acknowledge",
		},
		{
			"order: a gateway's log drops a deletion before its key",
			"internal/gateway/room.go", " || e.outdated > e.letter", "",
			inPackage("gateway", "TestADeletionOutlasts"), "the key come back",
		},
		{
			"order: a gateway's log is not read for a GET or a DELETE",
			"internal/gateway/clearance.go", "g.reread(ctx); err != nil {\n\t\treturn nil,", "ctx.Err(); err != nil {\n\t\treturn nil,",
			inPackage("livetest", "TestApplications/either_gateway"), "gives 404",
		},
		{
			"order: a repeat that a deletion overtakes during its reading is sent",
			"internal/gateway/clearance.go", "repeats && e.Stamp > came", "repeats && e.Stamp > came && false",
			inPackage("gateway", "TestARepeatIsNotSent"), "2 messages were sent",
		},
		{
			"order: a gateway's log keeps too many deletions after a start",
			"internal/gateway/room.go", "again = l.isLimited() &&", "again = false &&",
			inPackage("gateway", "TestAGatewayThatHasJustStarted"), "without its reserve",
		},
		{
			"order: a gateway's log is written anew by two copies at once",
			"internal/gateway/rivals.go", "time.Since(l.rivalled) < rivalWait", "time.Since(l.rivalled) < 0",
			inPackage("gateway", "TestTwoCopiesDoNotSpend"), "can make none",
		},
		{
			"order: a gateway's log counts letters that another copy has acknowledged",
			"internal/gateway/rivals.go", "letter.Position.Number <= acknowledged[", "letter.Position.Number <= 0*acknowledged[",
			inPackage("gateway", "TestTwoCopiesDoNotSpend"), "can make none",
		},
		{
			"order: a gateway's log heeds only its own refusals",
			"internal/gateway/room.go", "l.slack() < l.reserve()*3/4", "false",
			inPackage("gateway", "TestALogThatIsNeverRefused"), "can make none",
		},
		{
			"order: a gateway's log is written anew by each copy in turn",
			"internal/gateway/rivals.go", "return known && now.letter > start", "return false && known && now.letter > start",
			inPackage("gateway", "TestTwoCopiesDoNotSpend"), "can make none",
		},
		{
			"order: a gateway's log forgets a refusal when it is read from its start",
			"internal/gateway/keylog.go", "= l.capacity, l.limited, l.low", "= fresh.capacity, fresh.limited, fresh.low",
			inPackage("gateway", "TestARefusalOutlasts"), "forgotten the refusal",
		},
		{
			"order: a gateway's log is not judged anew after a void letter",
			"internal/gateway/clearance.go", "g.tryChores(ctx, chores); !errors.Is(err, errMoved)", "g.tryChores(ctx, chores); true",
			inPackage("gateway", "TestAGatewayWhoseLetterIsVoid"), "does not try again",
		},
		{
			"order: a gateway's log is not read after a write",
			"internal/gateway/room.go", "if err := l.confirm(ctx); err != nil {\n\t\t\treturn err\n\t\t}\n\t\tif l.slack()", "if l.slack()",
			inPackage("gateway", "TestAGatewayWhoseLetterIsVoid"), "a deleted key is back",
		},
		{
			"order: a gateway's log is not drained again after missed letters",
			"internal/gateway/keylog.go", "err == nil && missed {", "err == nil && missed && false {",
			inPackage("gateway", "TestADrainThatHasMissed"), "lacks a key",
		},
		{
			"order: a gateway's log makes room only when it is refused",
			"internal/gateway/room.go", "refused || waits > 1", "refused",
			inPackage("gateway", "TestALetterThatOnlyWaits"), "can make none",
		},
		{
			"order: a gateway's log drops a letter for one that may become void",
			"internal/gateway/room.go", "needed[e.standbys[i].letter] = true", "_ = i",
			inPackage("gateway", "TestALetterThatMayBecomeVoid"), "is forgotten",
		},
		{
			"order: a gateway's log drops a deletion for a horizon that may become void",
			"internal/gateway/room.go", " || e.lastEpoch > horizon.epoch", "",
			inPackage("gateway", "TestAHorizonThatMayBecomeVoid"), "the deletion is forgotten",
		},
		{
			"order: a gateway's log finds its reserve only in one order of reading",
			"internal/gateway/room.go", "if stopped[stream] ||", "if len(stopped) > 0 ||",
			inPackage("gateway", "TestAReserveIsFound"), "can make none",
		},
		{
			"order: a gateway's log drops a deletion before its key",
			"internal/gateway/room.go", "inTurn[letter.serial] || letter.late", "letter.late",
			inPackage("gateway", "TestADeletionStaysWhile"), "a deleted key is back",
		},
		{
			"order: a gateway's log drops a late letter that another copy relies on",
			"internal/gateway/room.go", "inTurn[letter.serial] || letter.late", "inTurn[letter.serial]",
			inPackage("gateway", "TestALateLetterStays"), "is forgotten",
		},
		{
			"order: a gateway's log acknowledges other streams with the one that it can spare",
			"internal/gateway/room.go", "l.client.AckInStream(", "l.client.Ack(",
			inPackage("gateway", "TestASpareLetterTakesNone"), "is forgotten",
		},
		{
			"order: a gateway's log drops letters that it needs",
			"internal/gateway/room.go", "return e.Stage != deleted || e.Stamp > horizon", "return e.Stage == deleted && e.Stamp > horizon",
			inPackage("gateway", "TestOnlyLettersThatNoEntryNeeds"), "bytes are spare",
		},
		{
			"order: a reader believes one member's count of what it has missed",
			"internal/clientcore/read_missed.go", "counts[len(counts)-heard.roster.Witnesses()]", "counts[len(counts)-1]",
			client("ThoughNoMoreComes"), "letters tell of",
		},
		{
			"order: the hashes of finished streams keep out new ones",
			"internal/outbox/outbox.go", "o.Space.Trim()", "",
			inPackage("core", "GiveWayToNewOnes"), "no room for another stream",
		},
		{
			"order: a sender does not wait for earlier receipts",
			rank, "now.Released < then.Head", "false",
			client("ThatIsSlow"), "read .*, want",
		},
		{
			"order: a sender takes words as coming in order",
			rank, " || answer.Past.Count < old.Past.Count", " && old.Past.Count == 0",
			client("WordsOutOfOrder"), "the rank of the earlier",
		},
		{
			"order: a sender believes one member",
			rank, "agreed >= roster.Quorum()", "agreed >= 1",
			client("CannotReorder"), "read .*, want",
		},
		{
			"order: a copy ranks a delivered stream again",
			rank, "; !past.Own {", "; true {",
			client("NeverRanked"), "has signed the rank",
		},
		{
			"order: a flush forgets the acknowledgements of an earlier run",
			"internal/clientcore/inbox.go", "if !saved.confirmed {", "if false {",
			client("BeforeARestart"), "read .*, want",
		},
		{
			"order: a stream overtakes mail that was passed over",
			order, "stopped[stream.Sender] = true", "_ = stream",
			client("PassedOver"), "is read after",
		},
		{
			"order: a reader takes streams as they come",
			order, "letter.Message.Rank > 0 &&", "false &&",
			client("CannotReorder"), "read .*, want",
		},
		{
			"order: a reader goes on past a stream that it has dropped",
			order, "stopped[sender] = true", "_ = sender",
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
			"internal/clientcore/read_senders.go", "in.inherit(stream, position, skips)", "_ = skips",
			client("LetterOfAnEarlierClient"), "read .*, want",
		},
		{
			"order: a gateway's acknowledgement covers other streams",
			"internal/gateway/http.go", "g.client.AckInStream(", "g.client.Ack(",
			inPackage("livetest", "TestApplications/skips_no_letter"), "never had 3",
		},
		{
			"order: a drain takes a stall for an earlier complete one",
			"internal/clientcore/read_policy.go", "again := d.swept", "again := true",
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
			"internal/clientcore/canvass.go", " && r.open < maxRounds", "",
			client("DoNotMultiply"), "a member has 200 questions",
		},
		{
			"order: a client takes a member's word for the others'",
			"internal/clientcore/canvass.go", "if !m.network.AllSigned(signed) {", "if false {",
			client("CannotReorder"), "read .*, want",
		},
		{
			"order: a member counts words that are not signed",
			"internal/poll/gather.go", "(from == ps.Env.Self.Key || ", "(true || ",
			inPackage("core", "QuickLiars"), "has the words of",
		},
		{
			"order: polls multiply with the questions",
			"internal/poll/gather.go", "if young >= maxYoungPolls ||", "if young < 0 ||",
			inPackage("core", "TakesAFewPolls"), "questions took",
		},
		{
			"order: a flush waits for one member",
			recall, "len(stored) >= roster.Quorum()", "len(stored) >= 1",
			client("FlushWaits"), "the flush ended",
		},
		{
			"order: a member confirms acknowledgements before its sync",
			"internal/poll/word.go", "case acks:", "case acks && false:",
			inPackage("core", "OnlyAfterASync"), "without waiting for the disk",
		},
		{
			"order: a member tells anyone of a stream",
			"internal/poll/word.go", "case foreign:", "case foreign && false:",
			inPackage("core", "OnlyAStreamsOwner"), "is told",
		},
	}
}
