package main

// ONLY=budget: picks all of these.

// budgetBugs are in the budget itself, and in the gauge that it goes by.
func budgetBugs() []mutant {
	return []mutant{{
		"budget: leave that never comes back", "internal/protocol/load/budget.go",
		"b.used-float64(max(now.Sub(b.at), 0))", "b.used-float64(0)",
		inPackage("protocol/load", "GivesItsBurst"), "it gave 0",
	}, {
		"budget: a member that earns under load", "internal/protocol/load/budget.go",
		"b.rate.Owner || !b.loaded(now)", "true",
		inPackage("protocol/load", "OnlyTheOwner"), "owner:false",
	}, {
		"budget: an owner that earns nothing under load", "internal/protocol/load/budget.go",
		"b.rate.Owner || ", "",
		inPackage("protocol/load", "OnlyTheOwner"), "owner:true",
	}, {
		"budget: probes as often under load", "internal/protocol/load/budget.go",
		"timeouts = b.rate.Loaded", "",
		inPackage("protocol/load", "AtTheSlowerRate"), "in 100 timeouts",
	}, {
		"budget: saving up any amount of leave", "internal/protocol/load/budget.go",
		"min(b.earned+tokens, mostEarned)", "b.earned + tokens",
		inPackage("protocol/load", "SavesUpOnly"), "at once",
	}, {
		"budget: a calm member that ignores its section's word", "internal/protocol/core/path.go",
		"e.Gauge.Attested(word.Period)", "",
		inPackage("protocol/core", "ACalmMemberOfABusySection"), "calls itself",
	}, {
		"budget: a word that holds for ever", "internal/protocol/load/lag.go",
		"now.Sub(g.attested) < attestedFor", "!g.attested.IsZero()",
		inPackage("protocol/core", "StandInAgainSoon"), "after the load",
	}, {
		"budget: a word that makes members sign the next", "internal/protocol/core/path.go",
		"e.Gauge.Attests(e.Now)", "e.Gauge.Loaded(e.Now)",
		inPackage("protocol/core", "StandInAgainSoon"), "after the load",
	}}
}

// probeBugs are in the rounds that a member runs in its leader's place.
func probeBugs() []mutant {
	return []mutant{{
		"budget: probes that cost nothing", "internal/protocol/round/round.go",
		"r.probes.Take(r.env.Now, 1)", "",
		inPackage("protocol/core", "WhoseProbeMeetsQueues"), "rounds in 30 s",
	}, {
		"budget: a probe that meets queues earns more", "internal/protocol/round/probe.go",
		"load.Prompt(round.waits)", "load.Calm > 0",
		inPackage("protocol/core", "WhoseProbeMeetsQueues"), "rounds in 30 s",
	}, {
		"budget: a prompt probe earns nothing", "internal/protocol/round/probe.go",
		"promptGain = 2", "promptGain = 0",
		inPackage("protocol/core", "KeepsUpWithItsCalls"), "after a timeout",
	}, {
		"budget: a batch that leaves without leave", "internal/protocol/round/round.go",
		"if r.lacksLeave(queue) {", "if false {",
		inPackage("protocol/core", "OffersIntoFewRounds"), "stand-in ran",
	}, {
		"budget: a probe that needs leave to be made again", "internal/protocol/round/probe.go",
		" || request.Proposed()", "",
		inPackage("protocol/core", "MustBeMadeAgain"), "after two timeouts",
	}, {
		"budget: no probe for the next leader", "internal/protocol/round/probe.go",
		"r.probes.Refill()", "",
		inPackage("protocol/core", "LeavesTwoLeadersInARow"), "follows a liar",
	}, {
		"budget: every member leads when the first candidates are lost", "internal/protocol/leader/leader.go",
		"first.Key != l.env.Self.Key {", "true {",
		inPackage("protocol/core", "OnlyTheNextCandidate"), "members lead",
	}}
}

// offerBugs are in the leave for offers.
func offerBugs() []mutant {
	return []mutant{{
		"budget: a coordinator that offers without leave", "internal/protocol/outbox/retransmit.go",
		"if !c.offers().Take(now, 1) {", "if false {",
		inPackage("protocol/core", "OnlyLateCostAFew"), "late receipts",
	}, {
		"budget: a late receipt that earns offers", "internal/protocol/outbox/attempt.go",
		"if !at.offer || at.delivery", "if at.delivery",
		inPackage("protocol/core", "OnlyLateCostAFew"), "late receipts",
	}, {
		"budget: a takeover that was needed earns nothing", "internal/protocol/outbox/retransmit.go",
		"offerGain = 3", "offerGain = -1",
		inPackage("protocol/core", "HasLostItsCoordinator"), "missing after 30 s",
	}, {
		"budget: a silent destination that has all the probes", "internal/protocol/outbox/retransmit.go",
		" || now.Sub(r.offered[d.share.section]) < silence", " || silence < 0",
		inPackage("protocol/core", "OffersForOtherMail"), "of the 20 probes",
	}, {
		"budget: a silent destination that has many offers at once", "internal/protocol/outbox/retransmit.go",
		"ok && r.offered[destination].After(since)", "ok && since.IsZero()",
		inPackage("protocol/core", "OffersForOtherMail"), "of the 20 probes",
	}, {
		"budget: no free first offer of accepted mail", "internal/protocol/outbox/turns.go",
		"!d.faced || ", "",
		inPackage("protocol/core", "InItsFirstLap"), "a member offered",
	}, {
		"budget: every offer of accepted mail is free", "internal/protocol/outbox/turns.go",
		"!d.faced || !t.probed[k]", "true",
		inPackage("protocol/core", "ADarkSectionAddsNoOffers"), "offers in a minute",
	}, {
		"budget: no probe for each kind of accepted mail", "internal/protocol/outbox/turns.go",
		"!d.faced || !t.probed[k]", "!d.faced",
		inPackage("protocol/core", "ProbesEachDestination"), "offers in ten laps",
	}, {
		"budget: takeovers that earn nothing under load", "internal/protocol/load/budget.go",
		"Burst: 2, Owner: true", "Burst: 2",
		inPackage("protocol/core", "HasLostItsCoordinator"), "missing after 30 s",
	}, {
		"budget: a stand-in that needs leave for accepted mail", "internal/protocol/outbox/attempt.go",
		"Accepted: at.delivery.kept", "Accepted: false",
		inPackage("protocol/core", "LoadedStandIns"), "missing after 30 s",
	}, {
		"budget: takeovers that cost nothing", "internal/protocol/outbox/turns.go",
		"t.takeovers.Take(t.Env.Now, 1)", "",
		inPackage("protocol/core", "ADarkSectionAddsNoOffers"), "offers in a minute",
	}}
}
