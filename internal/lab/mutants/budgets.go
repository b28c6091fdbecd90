package main

// ONLY=budget: picks all of these.

// budgetBugs are in the budget itself, and in the gauge that it goes by.
func budgetBugs() []mutant {
	return []mutant{{
		"budget: leave that never comes back", "internal/load/budget.go",
		"b.used-float64(max(now.Sub(b.at), 0))", "b.used-float64(0)",
		inPackage("load", "GivesItsBurst"), "it gave 0",
	}, {
		"budget: a member that earns under load", "internal/load/budget.go",
		"b.rate.Owner || !b.loaded(now)", "true",
		inPackage("load", "OnlyTheOwner"), "owner:false",
	}, {
		"budget: an owner that earns nothing under load", "internal/load/budget.go",
		"b.rate.Owner || ", "",
		inPackage("load", "OnlyTheOwner"), "owner:true",
	}, {
		"budget: probes as often under load", "internal/load/budget.go",
		"timeouts = b.rate.Loaded", "",
		inPackage("load", "AtTheSlowerRate"), "in 100 timeouts",
	}, {
		"budget: saving up any amount of leave", "internal/load/budget.go",
		"min(b.earned+leave, mostEarned)", "b.earned + leave",
		inPackage("load", "SavesUpOnly"), "at once",
	}, {
		"budget: a calm member that ignores its section's word", "internal/core/path.go",
		"e.Gauge.Attested(word.Period)", "",
		inPackage("core", "ACalmMemberOfABusySection"), "calls itself",
	}, {
		"budget: a word that holds for ever", "internal/load/lag.go",
		"now.Sub(g.attested) < attestedFor", "!g.attested.IsZero()",
		inPackage("core", "StandInAgainSoon"), "after the load",
	}, {
		"budget: a word that makes members sign the next", "internal/core/path.go",
		"e.Gauge.Attests(e.Now)", "e.Gauge.Loaded(e.Now)",
		inPackage("core", "StandInAgainSoon"), "after the load",
	}}
}

// probeBugs are in the rounds that a member runs in its leader's place.
func probeBugs() []mutant {
	return []mutant{{
		"budget: probes that cost nothing", "internal/round/round.go",
		"r.probes.Take(r.env.Now, 1)", "",
		inPackage("core", "WhoseProbeMeetsQueues"), "rounds in 30 s",
	}, {
		"budget: a probe that meets queues earns more", "internal/round/probe.go",
		"load.Prompt(round.waits)", "load.Calm > 0",
		inPackage("core", "WhoseProbeMeetsQueues"), "rounds in 30 s",
	}, {
		"budget: a prompt probe earns nothing", "internal/round/probe.go",
		"promptGain = 2", "promptGain = 0",
		inPackage("core", "KeepsUpWithItsCalls"), "after a timeout",
	}, {
		"budget: a batch that leaves without leave", "internal/round/round.go",
		"if r.lacksLeave(queue) {", "if false {",
		inPackage("core", "OffersIntoFewRounds"), "stand-in ran",
	}, {
		"budget: a probe that needs leave to be made again", "internal/round/probe.go",
		" || request.Proposed()", "",
		inPackage("core", "MustBeMadeAgain"), "after two timeouts",
	}, {
		"budget: no probe for the next leader", "internal/round/probe.go",
		"r.probes.Refill()", "",
		inPackage("core", "LeavesTwoLeadersInARow"), "follows a liar",
	}, {
		"budget: every member leads when the first candidates are lost", "internal/leader/leader.go",
		"first.Key != l.env.Self.Key {", "true {",
		inPackage("core", "OnlyTheNextCandidate"), "members lead",
	}}
}

// offerBugs are in the leave for offers.
func offerBugs() []mutant {
	return []mutant{{
		"budget: a coordinator that offers without leave", "internal/outbox/retransmit.go",
		"if !o.offers().Take(now, 1) {", "if false {",
		inPackage("core", "OnlyLateCostAFew"), "late receipts",
	}, {
		"budget: a late receipt that earns offers", "internal/outbox/parcel.go",
		"if !p.offer || p.errand", "if p.errand",
		inPackage("core", "OnlyLateCostAFew"), "late receipts",
	}, {
		"budget: a takeover that was needed earns nothing", "internal/outbox/retransmit.go",
		"offerGain = 3", "offerGain = -1",
		inPackage("core", "HasLostItsCoordinator"), "missing after 30 s",
	}, {
		"budget: a silent destination that has all the probes", "internal/outbox/retransmit.go",
		" || now.Sub(r.offered[e.share.section]) < silence", " || silence < 0",
		inPackage("core", "OffersForOtherMail"), "of the 20 probes",
	}, {
		"budget: a silent destination that has many offers at once", "internal/outbox/retransmit.go",
		"ok && r.offered[destination].After(since)", "ok && since.IsZero()",
		inPackage("core", "OffersForOtherMail"), "of the 20 probes",
	}, {
		"budget: no free first offer of accepted mail", "internal/outbox/turns.go",
		"!e.faced || ", "",
		inPackage("core", "InItsFirstLap"), "a member offered",
	}, {
		"budget: every offer of accepted mail is free", "internal/outbox/turns.go",
		"!e.faced || !o.probed[k]", "true",
		inPackage("core", "ADarkSectionAddsNoOffers"), "offers in a minute",
	}, {
		"budget: no probe for each kind of accepted mail", "internal/outbox/turns.go",
		"!e.faced || !o.probed[k]", "!e.faced",
		inPackage("core", "ProbesEachDestination"), "offers in ten laps",
	}, {
		"budget: takeovers that earn nothing under load", "internal/load/budget.go",
		"Burst: 2, Owner: true", "Burst: 2",
		inPackage("core", "HasLostItsCoordinator"), "missing after 30 s",
	}, {
		"budget: a stand-in that needs leave for accepted mail", "internal/outbox/parcel.go",
		"Accepted: p.errand.kept", "Accepted: false",
		inPackage("core", "LoadedStandIns"), "missing after 30 s",
	}, {
		"budget: takeovers that cost nothing", "internal/outbox/turns.go",
		"o.takeovers.Take(o.Env.Now, 1)", "",
		inPackage("core", "ADarkSectionAddsNoOffers"), "offers in a minute",
	}}
}
