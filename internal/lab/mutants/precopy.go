package main

// precopyMutants each break one rule that keeps a handover's pause short.
func precopyMutants() []mutant {
	var (
		waiting    = machines("TestWhatOneMemberHoldsIsCopied")
		ordinary   = machines("TestAnOrdinaryHandoverCompares")
		lying      = machines("TestAMemberThatIsNeverLevel")
		throttling = machines("TestAQuorumThatWantsAHandoverThrottles")
		pausing    = suite{pkg: "./internal/lab/sim", tests: "TestJunkDoesNotLengthen"}
	)
	const precopy, exchange = "internal/protocol/precopy/precopy.go", "internal/protocol/precopy/exchange.go"
	following := reserves("TestOnlyThe.*Reserves")
	return []mutant{{
		"reserves: all follow the mail", "internal/protocol/repair/antientropy.go",
		" || !a.follows()", "",
		following, "holds mail: true",
	}, {
		"reserves: all copy the snapshot", "internal/protocol/handover/drafter.go",
		"return nodes[:seats], nodes[seats:]", "return nodes, nil",
		following, "before the link",
	}, {
		"reserves: none copies the snapshot", "internal/protocol/handover/drafter.go",
		" + len(silent) + len(d.roster.Leaves())", "",
		following, "before the link",
	}, {
		"pre-copy: asking to close without waiting for the others", "internal/protocol/handover/preparer.go",
		" || t.Precopy.Holding();", ";",
		waiting, "asks to close while another lacks",
	}, {
		"pre-copy: being near whatever one holds", precopy,
		"p.excess(*p.snapshot, allowance.Window)", "0",
		waiting, "lacks what a follower holds",
	}, {
		"pre-copy: not waiting for a member that is behind", exchange,
		"f.Stage == peer.Done || f.gone()", "true",
		lying, "nobody waits",
	}, {
		"pre-copy: no deadline", exchange,
		"if p.left() <= 0 {", "if false {",
		lying, "puts the handover off",
	}, {
		"pre-copy: copying in every handover", precopy,
		"p.count(differs) > 0", "p.count(differs) >= 0",
		ordinary, "sets about copying",
	}, {
		"pre-copy: joining an offer at once", exchange,
		"p.holders(seat, f.stored) >= p.section.Roster.Quorum()", "true",
		machines("TestAnOfferIsJoinedOnly"), "on its maker's word",
	}, {
		"pre-copy: one member starts the others", precopy,
		"f.heard }) >= p.section.Roster.Witnesses()", "f.heard }) > 0",
		machines("TestOneMemberCannotSeal"), "asks to close",
	}, {
		"pre-copy: proposals are not throttled", "internal/protocol/round/voter.go",
		"if !r.book.Throttle.Imposed() {", "if true {",
		throttling, "takes .* large messages",
	}, {
		"pre-copy: any certificate reopens the window", "internal/protocol/round/won.go",
		"&m.Certificate); err != nil", "&m.Certificate); err != nil && false",
		machines("TestOnlyAQuorumsCertificateGives"), "too few signatures",
	}, {
		"pre-copy: junk beyond a claim is given back", "internal/protocol/round/won.go",
		" || m.Number() > item.Position.Number", "",
		machines("TestJunkBeyondACertifiedClaim"), "takes up no room",
	}, {
		"pre-copy: syncs are not throttled", "internal/protocol/repair/want.go",
		"c.Purpose == AntiEntropy && im.book.Throttle.Imposed()", "false",
		throttling, "a way round the throttle",
	}, {
		"pre-copy: coordinators have no shares of their own", "internal/protocol/allowance/throttle.go",
		"t.Reserve(weight) || t.fits(now, member, weight)", "t.Reserve(weight)",
		throttling, "another's share",
	}, {
		"pre-copy: throttled without a quorum", exchange,
		"throttle.Lift()", "",
		machines("TestTheThrottleEnds"), "before the seal stays",
	}, {
		"pre-copy: throttled for as long as it is sealed", precopy,
		"p.env.Set(&p.timer, leastTicks*p.tickEvery(), p.Stop)", "",
		machines("TestTheThrottleEnds"), "after the seal stays",
	}, {
		"pre-copy: every offer is looked at", exchange,
		"p.ticks < f.rests", "false",
		machines("TestOfferingOneTree"), "a hundred offers",
	}, {
		"pre-copy: no hurry for a sibling that has yielded", precopy,
		"if p.Hurried {", "if false {",
		suite{pkg: "./internal/lab/sim", tests: "TestALiarInTheSibling"}, "the pause was",
	}, {
		"pre-copy: all fetch a large closing state from the leader", "internal/protocol/handover/receive.go",
		"if p.Large && ", "if false && ",
		pausing, "late: the pause",
	}, {
		"pre-copy: a description brings no messages", "internal/protocol/repair/states.go",
		"tree.Pieces = append(tree.Pieces, piece)", "",
		ordinary, "fetches while mail waits",
	}, {
		"pre-copy: each round fetches the evidence of forks again", "internal/protocol/repair/evidence.go",
		"if ec.lacksRivals(w) || ", "if w.needsRivals || ",
		machines("TestTheEvidenceOfAForkIsFetchedOnce"), "evidence: true, asks for it: true",
	}, {
		"pre-copy: forks weigh nothing", "internal/protocol/round/voter.go",
		"len(item.Rivals) > 0 && !e.Forked", "false",
		machines("TestForksAreNoWayRound"), "takes .* forks",
	}, {
		"pre-copy: only a tree that has grown reopens the window", exchange,
		"throttle.Covered() == 0 && throttle.Used() > outgrown", "false",
		machines("TestMessagesThatAreNotStored"), "has not reopened",
	}, {
		"pre-copy: a deadline beyond the key's life", exchange,
		"p.section.Expiry(p.env.Net).Sub(p.began)/2", "time.Hour",
		machines("TestALiarCannotPutAHandoverOff"), "has expired",
	}, {
		"pre-copy: large outboxes are not taken over", "internal/protocol/allowance/throttle.go",
		" || weight > t.share() && t.Reserve(weight)", "",
		machines("TestAcceptedMailIsTakenOverWhile"), "0 of 2 accepted",
	}, {
		"pre-copy: it counts against a member that it was kept waiting", "internal/protocol/roster/rollcall.go",
		"known && warned", "known && (warned || true)",
		machines("TestOneMemberCannotHaveAnHonestOneEvicted"), "has lost its seat",
	}, {
		"pre-copy: a round gives back what its receipt covers", "internal/protocol/round/won.go",
		"max(head, item.Attestation.Position.Number)", "max(head, 0)",
		machines("TestARoundGivesBack"), "reopened for junk",
	}}
}
