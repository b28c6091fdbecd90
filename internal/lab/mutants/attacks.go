package main

// pathAttacks are the holes of journal/path-attacks.md.
func pathAttacks() []mutant {
	return []mutant{
		{
			"attack: junk in a forked proposal is kept",
			"internal/protocol/outbox/outbox.go", "o.pending.voidForks()", "",
			machines("AForkIsNoWayRound"), "forked afterwards: the outbox holds 1024",
		},
		{
			"attack: junk in a forked snapshot is copied",
			"internal/protocol/repair/want.go", "w.to.Head = w.to.Certain()", "",
			machines("AForkIsNoWayRound"), "it has fetched",
		},
		{
			"attack: any receipt is progress",
			"internal/protocol/outbox/outbox.go", "after.Released.Number >= min(d.owed, after.Head.Number)", "true",
			machines("ATrickleOfReceipts"), "the run took",
		},
		{
			"attack: a packet's path takes no memory",
			"internal/protocol/peer/relay.go", "len(m.Path)*hop", "0*hop",
			machines("ParcelsWithoutCertificates"), "the node keeps",
		},
		{
			"attack: a timestamp is believed",
			"internal/daemon/rawio/conn.go", "> doubted {", "> doubted && false {",
			suite{pkg: "./internal/daemon/rawio", tests: "BytesThatOvertook"}, "seem to have arrived",
		},
		{
			"attack: objections come without proof",
			"internal/protocol/round/voter.go", "r.substantiate(from, m, decline.Objections)", "r.substantiate(from, m, nil)",
			machines("PoisonedStreams"), "an honest sender got",
		},
		{
			"attack: a broken round goes again whole",
			"internal/protocol/round/round.go", "uint64(2*i/len(requests))", "uint64(0*i)",
			machines("OneItemAtATime"), "was spoilt",
		},
		{
			"attack: a failed round leaves its errand in the window",
			"internal/protocol/outbox/coordinator.go", "(!d.expecting() || !c.offerable(d, d.certificate))", "!c.offerable(d, d.certificate)",
			machines("ARoundThatFails"), "mail within the section got",
		},
		{
			"attack: a forked run of any length can be offered",
			"internal/protocol/outbox/offer.go", "&& a.Position.Number <= reach", "&& (entry.Forked || a.Position.Number <= v.reach(entry).Number)",
			machines("AForkedRun"), "other mail for that section got",
		},
		{
			"attack: turns go by count",
			"internal/protocol/outbox/queue.go", "max(weight-1, 0)", "0 * weight",
			machines("LongRunsLeaves"), "honest streams were accepted",
		},
		{
			"attack: whatever is in an outbox skips the queue",
			"internal/protocol/outbox/admission.go", " && max(d.asked, entry.Released.Number) == entry.Head.Number", "",
			inPackage("protocol/outbox", "AFellowHasPlanted"), "it has skipped the queue",
		},
		{
			"attack: what was planted counts against the window",
			"internal/protocol/outbox/pending.go", "min(d.weight, d.admitted)", "d.weight",
			machines("WhatIsPlanted"), "mail within the section got",
		},
		{
			"attack: credit falls far below a burst",
			"internal/protocol/outbox/credit.go", "min(c.limit, len(c.open)-1)", "min(c.limit, len(c.open))-1",
			machines("ABurstAtTheLeader"), "call took",
		},
		{
			"attack: a blocked burst must all go first",
			"internal/protocol/outbox/credit.go", " || b.gone >= 2", "",
			inPackage("protocol/outbox", "JoinsABlockedBacklog"), "lets another through: false",
		},
		{
			"attack: new calls take credit that is due to held ones",
			"internal/protocol/outbox/forward.go", "s.remote() || f.Leaders.Leads() {", "s.remote() || f.Leaders.Leads() || f.limits.credit.left() {",
			machines("TakesNoCreditAhead"), "was held has place",
		},
		{
			"attack: a leader is blamed for what only goes along",
			"internal/protocol/outbox/monitor.go", "if s.takenOver && s.leader", "if s.leader",
			machines("NotBlamedForWhatGoes"), "1 leaders passed over",
		},
		{
			"attack: members' turns are forgotten with the addresses",
			"internal/protocol/outbox/queue.go", "len(q.byMember) > 2*quorum.MaxSeats", "len(q.byAddress) == 0",
			suite{pkg: "./internal/protocol/outbox", tests: "GainsNoTurns"}, "went ahead",
		},
		{
			"attack: the waits of old rounds never fade",
			"internal/protocol/load/lag.go", "g.rounds[0].read(now), g.rounds[1].read(now)", "g.rounds[0].lag, g.rounds[1].lag",
			suite{pkg: "./internal/protocol/load", tests: "RoundsOfLongAgo"}, "the lag is",
		},
	}
}
