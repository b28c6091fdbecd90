package main

// endingMutants are ways to forget a stream wrongly, or never.
func endingMutants() []mutant {
	sim := func(tests string) suite { return suite{pkg: "./internal/lab/sim", tests: tests} }
	pure := func(tests string) suite { return suite{pkg: "./internal/ending", tests: tests} }
	const rules, reckoning = "internal/ending/rules.go", "internal/ending/reckoning.go"
	const sender, reader = "internal/clientcore/closing.go", "internal/clientcore/read_order.go"
	return []mutant{
		{
			"streams: an inbox takes an old stream under an old key",
			"internal/atlas/table.go", "&& attestation.Stream.ClosedAt(horizon)", "&& false",
			suite{pkg: "./internal/core", tests: "NoOldStream"}, "the verdict is",
		},
		{
			"streams: a client takes an unsigned word for where a stream has ended",
			"client/driver.go", ".Member(d.network, node.Key)", "",
			suite{pkg: "./client", tests: "NobodyOnThePath"}, "FAIL",
		},
		{
			"streams: a settled stream is certified again",
			rules, "return s.ClosedAt(r.cutoff(r.Key.Birth)) && r.rooted(mail.Outbox, s).Finished()", "return false",
			sim("CannotBeReplayed"), "recorded a forgotten stream again",
		},
		{
			"streams: a voter signs for a settled stream",
			"internal/round/voter.go", " || r.ended(e) {", " {",
			sim("AddsToAClosedStream"), "members voted",
		},
		{
			"streams: a stream that is owed a receipt is settled",
			rules, " && r.rooted(mail.Outbox, s).Finished()", "",
			sim("PartitionOfThreeWeeks"), "believes that message",
		},
		{
			"streams: links list no debts",
			reckoning, "note(k.until, entry.Prefix,", "note(map[address.Prefix]time.Time{}, entry.Prefix,",
			sim("ReceiptsAreLost"), "recorded a forgotten stream again",
		},
		{
			"streams: a member votes for any debts",
			"internal/membership/closing.go", " || !slices.EqualFunc(debts, p.Debts, chain.Debt.Equal)", " || len(debts) < 0",
			sim("FalseDebts"), "a debt that it has not",
		},
		{
			"streams: a debt is dropped as soon as it is paid",
			reckoning, "debt.Until.After(mail.Horizon(r.Net, r.Key.Birth))", "false",
			pure("ADebtIsListed"), "lists no debt",
		},
		{
			"streams: a merge drops the debts of the side that yields",
			reckoning, "	if merged(r.Key) {", "	if false {",
			pure("ADebtIsListed"), "lists no debt",
		},
		{
			"streams: a merged key speaks for both sides",
			rules, "!ok || merged(source.Key) ||", "!ok ||",
			pure("WhenAnInboxIsVoid"), "just merged",
		},
		{
			"streams: one debt stops all forgetting",
			rules, "return d.Prefix.Contains(record.Stream.Recipient)", "return true",
			sim("DeadSection"), "boxes",
		},
		{
			"streams: unread mail is forgotten",
			rules, "case root.Held() > 0:", "case false:",
			pure("WhenAnInboxIsVoid"), "unread",
		},
		{
			"streams: an outbox does not wait for its sender's mark",
			rules, " && uint64(s.Closes) < f.markOf(s.Sender)", "",
			sim("SenderThatReturns/6"), "gave up",
		},
		{
			"streams: an outbox waits for the mark for ever",
			rules, "return marked || s.ClosedAt(r.Key.Birth.Add(-mail.Memory(r.Net)))", "return marked",
			sim("SenderThatReturns/8"), "claims to know",
		},
		{
			"streams: a forgotten stream is said to have accepted nothing",
			"internal/delivery/closing.go", "entry.Head.Number == 0 && d.Repair.Ending.Unknown(&entry.Stream)", "false",
			sim("OldCopyOfASender"), "no member says",
		},
		{
			"streams: a member keeps what its closed outbox has beyond the root",
			"internal/repair/want.go", "r.ledger.Closed(&live.Stream) &&", "false &&",
			sim("OldDisks"), "kept a message",
		},
		{
			"streams: a proposal adds to a closed outbox",
			"internal/stream/apply.go", "		if closed {", "		if false {",
			sim("AddsToAClosedStream"), "has grown|has come back",
		},
		{
			"streams: a sync adds to a closed outbox",
			"internal/repair/want.go", "!r.Ending.Fits(w.to) ||", "",
			sim("AddsToAClosedStream"), "has grown|has come back",
		},
		{
			"streams: one member keeps the others from forgetting",
			"internal/repair/want.go", "c.Purpose != Proposal && r.Ending.Void(w.to)", "false",
			sim("HoldsNobodyBack"), "have not forgotten",
		},
		{
			"streams: a sender believes one member",
			sender, "agreed >= k.m.section.witnesses()", "agreed >= 1",
			sim("FalseEnding"), "signed message . of .* again|never sent",
		},
		{
			"streams: a sender goes on before its receipts",
			sender, "!e.Settled && e.Head != k.delivered", "false",
			suite{pkg: "./internal/clientcore", tests: "LeftOnlyOnce"}, "before its receipt",
		},
		{
			"streams: a sender marks a stream whose outcome it lacks",
			sender, "closes = min(closes, s.name.Closes)", "_ = s",
			suite{pkg: "./internal/clientcore", tests: "AMarkStops"}, "covers",
		},
		{
			"streams: a reader takes streams in any order",
			reader, "r.series[stream.Series()].reached < stream.Before", "false",
			sim("KeepsTheOrder"), "was never read",
		},
		{
			"streams: a reader takes one member's word that nothing came before",
			"internal/clientcore/read_policy.go", "	needed := d.m.section.key.Roster.Quorum()", "	needed := 1",
			sim("KeepsTheOrder"), "was never read|complete without",
		},
	}
}
