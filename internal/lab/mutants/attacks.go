package main

// pathAttacks are the holes of journal/path-attacks.md.
func pathAttacks() []mutant {
	core := func(tests string) suite { return suite{pkg: "./internal/core", tests: tests} }
	return []mutant{
		{
			"attack: junk in a forked proposal is kept",
			"internal/round/voter.go", "e = r.ledger.Void(e)", "",
			core("AForkIsNoWayRound"), "forked afterwards: the outbox holds 1024",
		},
		{
			"attack: junk in a forked snapshot is copied",
			"internal/repair/want.go", "w.to.Head = w.to.Released", "",
			core("AForkIsNoWayRound"), "in a snapshot: the outbox holds 1024",
		},
		{
			"attack: any receipt is progress",
			"internal/delivery/errand.go", "after.Released.Number >= min(e.owed, after.Head.Number)", "true",
			core("ATrickleOfReceipts"), "the run took",
		},
		{
			"attack: a packet's path takes no memory",
			"internal/peer/relay.go", "len(m.Path)*hop", "0*hop",
			core("ParcelsWithoutCertificates"), "the node keeps",
		},
		{
			"attack: a timestamp is believed",
			"internal/rawio/conn.go", "> doubted {", "> doubted && false {",
			suite{pkg: "./internal/rawio", tests: "BytesThatOvertook"}, "seem to have arrived",
		},
		{
			"attack: objections come without proof",
			"internal/round/voter.go", "r.substantiate(from, m, decline.Objections)", "r.substantiate(from, m, nil)",
			core("PoisonedStreams"), "an honest sender got",
		},
		{
			"attack: a broken round goes again whole",
			"internal/round/round.go", "uint64(2*i/len(requests))", "uint64(0*i)",
			core("OneItemAtATime"), "was spoilt",
		},
		{
			"attack: a failed round leaves its errand in the window",
			"internal/delivery/errand.go", "(!e.timer.Running() || !d.offerable(e, e.certificate))", "!d.offerable(e, e.certificate)",
			core("ARoundThatFails"), "mail within the section got",
		},
		{
			"attack: a forked run of any length can be offered",
			"internal/delivery/retry.go", "&& a.Position.Number <= d.reach(entry).Number", "&& (entry.Forked || a.Position.Number <= d.reach(entry).Number)",
			core("AForkedRun"), "other mail for that section got",
		},
		{
			"attack: turns go by count",
			"internal/delivery/queue.go", "max(weight-1, 0)", "0 * weight",
			core("LongRunsLeaves"), "honest streams were accepted",
		},
		{
			"attack: whatever is in an outbox skips the queue",
			"internal/delivery/entrance.go", " && max(e.asked, entry.Released.Number) == entry.Head.Number", "",
			core("LongRunsLeaves"), "honest streams were accepted",
		},
		{
			"attack: what was planted counts against the window",
			"internal/delivery/errand.go", "min(e.weight, e.admitted)", "e.weight",
			core("WhatIsPlanted"), "mail within the section got",
		},
	}
}
