package main

// darkBugs are in the searches for a destination's members. ONLY=dark: picks them.
func darkBugs() []mutant {
	return []mutant{{
		"dark: every offer goes by the relays", "internal/protocol/outbox/search.go",
		"if !at.withheld {", "if true {",
		inPackage("protocol/core", "OneOfferForEachDarkSection"), "turns cost",
	}, {
		"dark: every question of a turn is of the widest", "internal/protocol/outbox/search.go",
		"case sought == 1:", "case sought > 0:",
		inPackage("protocol/core", "OneOfferForEachDarkSection"), "turns cost",
	}, {
		"dark: a turn widens only one search", "internal/protocol/outbox/search.go",
		"for i, d := range deliveries {", "for i, d := range deliveries[:min(len(deliveries), 1)] {",
		inPackage("protocol/core", "BehindAHostileLeader"), "the message took",
	}, {
		"dark: a lone search is no wider", "internal/protocol/outbox/search.go",
		"1:\n\t\t\teffort = trust.Widest", "1:\n\t\t\teffort = trust.Guarded",
		inPackage("protocol/core", "OnlyTheWidestQuestion"), "missing after 30 s",
	}, {
		"dark: a loaded leader dials every standby", "internal/protocol/inbox/parcel.go",
		"case in.underWay.ignores(m, packet.Passed):", "case in.underWay.ignores(m, packet.Passed) && false:",
		inPackage("protocol/core", "Outage/LoadedLeader"), "the leader greeted",
	}, {
		"dark: no wide question is put off", "internal/protocol/outbox/partners.go",
		"return d.offered && f != nil", "return false && f != nil",
		inPackage("protocol/core", "ASlowDestination/GetsNoWide"), "members asked wide",
	}, {
		"dark: holders may face different keys", "internal/protocol/outbox/partners.go",
		"d.facing.disputed || key != d.facing.first", "d.facing.disputed",
		inPackage("protocol/core", "ASlowDestination/IsAskedOnce"), "holders asked wide",
	}, {
		"dark: any partner's answer will do", "internal/protocol/outbox/partners.go",
		"f.silent = slices.DeleteFunc(f.silent, sent);", "f.silent = nil;",
		inPackage("protocol/core", "ASlowDestination/IsAskedIfAny"), "holders asked wide",
	}, {
		"dark: a nonce goes with one probe", "internal/protocol/outage/prober.go",
		"\tp.probed = p.Env.Now", "p.probed, p.audits = p.Env.Now, nil",
		inPackage("protocol/core", "Outage/IfProbesAreLost"), "the members took",
	}, {
		"dark: a longer timeout puts a turn anywhere", "internal/protocol/outbox/turns.go",
		"timer.Earlier(t.lastTurn, t.Env.Now).Add(lap)", "t.lastTurn",
		inPackage("protocol/core", "Outage/WhileTheTimeoutVaries"), "the members took",
	}, {
		"dark: an excused member tries no way round", "internal/protocol/outage/detour.go",
		"const maxDetours = 8", "const maxDetours = 0",
		inPackage("protocol/core", "MailBeyondACut"), "members have offered the message",
	}, {
		"dark: nothing excuses a turn", "internal/protocol/outbox/turns.go",
		", t.dispatcher.auditor.Excused(d.stream.Recipient):", ":",
		inPackage("protocol/core", "Outage/CostsNoTurns"), "the members took up",
	}, {
		"dark: an old certificate excuses a turn", "internal/protocol/outage/auditor.go",
		"slices.Contains(m.Nonces, a.nonce)", "!slices.Contains(m.Nonces, peer.Nonce{})",
		inPackage("protocol/core", "Outage/OldExcuses"), "the message took",
	}, {
		"dark: a certificate that is not checked", "internal/protocol/outage/outage.go",
		"err = m.Verify(v.Env.Net, key.Roster)", "_ = key",
		inPackage("protocol/core", "Outage/OldExcuses"), "the message took",
	}, {
		"dark: any cut excuses any mail", "internal/protocol/outage/detour.go",
		"return e.cuts[c] })", "return true })",
		inPackage("protocol/core", "Outage/OffTheRoute"), "the message took",
	}, {
		"dark: no turn is forced", "internal/protocol/outage/auditor.go",
		"|| a.skipped == maxSkipped ", "",
		inPackage("protocol/core", "Outage/LostDetours"), "with a hostile leader",
	}, {
		"dark: a member signs whatever it hears", "internal/protocol/outage/witness.go",
		"if w.silent(m.Dark, began) {", "if true {",
		inPackage("protocol/core", "Outage/CannotCertify"), "members signed",
	}}
}

// hotBugs are in crews, lanes and the choice of ways. ONLY=hot: picks them.
func hotBugs() []mutant {
	return []mutant{{
		"hot: every parcel passes the leader", "internal/protocol/relay/next.go",
		"if packet.Lane > 0 {", "if false {",
		inPackage("protocol/core", "AHotSectionShares"), "not just its share",
	}, {
		"hot: a source keeps a lane that loses its parcels", "internal/protocol/outbox/lanes.go",
		"ls.draw(), changed", "l.number, changed",
		inPackage("protocol/core", "LeavesAHelper"), "the same helper",
	}, {
		"hot: a queue is taken for loss", "internal/protocol/outbox/retransmit.go",
		"if c.lanes.queued(d) {", "if false {",
		inPackage("protocol/core", "AQueueAtAHelper"), "offers after",
	}, {
		"hot: a helper can hold a parcel for good", "internal/protocol/outbox/lanes.go",
		"queuedTimeouts = 4", "queuedTimeouts = 400",
		inPackage("protocol/core", "AQueueAtAHelper"), "0 offers after",
	}, {
		"hot: a parcel that is overtaken counts as queued", "internal/protocol/outbox/lanes.go",
		" && l.left.Sub(left) < reordering", "",
		inPackage("protocol/core", "IsOvertakenIsOffered"), "there were 0 offers",
	}, {
		"hot: a late helper loses its lanes", "internal/protocol/leader/crew.go",
		"helperTimeouts = 4", "helperTimeouts = 0",
		inPackage("protocol/core", "SlowToConfirm"), "other members",
	}, {
		"hot: any way will do", "internal/protocol/relay/next.go",
		"tripStep = 20 * time.Millisecond", "tripStep = time.Hour",
		inPackage("protocol/core", "NearerOfTwoWays"), "far away",
	}}
}
