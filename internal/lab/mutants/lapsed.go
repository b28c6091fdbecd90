package main

// lapsedMutants each break one rule on evidence whose key has expired.
func lapsedMutants() []mutant {
	const lapsed, disputes, scales = "internal/protocol/repair/arbiter.go", "internal/protocol/repair/disputes.go", "internal/protocol/repair/scales.go"
	voting, sparing := machines("TestAMemberVotesForNoStateThatErases"), machines("TestReceiptsThatHaveExpired")
	return []mutant{{
		"lapsed: voting for a release that is in doubt", "internal/protocol/repair/want.go",
		"c.unkept = append(c.unkept, w.slot)", "",
		voting, "it votes: true",
	}, {
		"lapsed: one witness for a release", scales,
		"return count >= s.Roster.Witnesses()", "return count >= 1",
		voting, "it votes: true",
	}, {
		"lapsed: counting one report twice", "internal/protocol/successor/proposal.go",
		"if seats.Has(r.Seat) {", "if false {",
		voting, "it votes: true",
	}, {
		"lapsed: a leader that spares nothing", lapsed,
		"seen[d.Key] = true; ar.weak(joined, ar.soon()) {", "seen[d.Key] = true; false {",
		sparing, "and holds the messages after",
	}, {
		"lapsed: catching up on an expired receipt", "internal/protocol/repair/evidence.go",
		"c.Purpose == CatchUp && evidence.Box == mail.Inbox", "false",
		machines("TestARestartedMemberTakesNoReceipt"), "holds 0 messages",
	}, {
		"lapsed: a rival of the same number that erases nothing", scales,
		"old.Released.Number <= record.Released.Number", "old.Released.Number < record.Released.Number",
		machines("TestAnExpiredReceiptErasesNoAcceptedMailOfAForked"), "without the accepted message",
	}, {
		"lapsed: a rival that replaces an inbox's mail", scales,
		"return ledger.Records.Misses(record, old.Head)", "return false",
		machines("TestAMemberVotesForNoHearsayInPlaceOfItsInbox"), "it votes: true",
	}, {
		"lapsed: a member that takes hearsay for its own", disputes,
		"joined.Unverified, joined.Verified = true, live.Witnessed()", "",
		machines("TestMembersThatCopyARival"), "hold the message with the receipt",
	}, {
		"lapsed: catching up on a rival", disputes,
		"case joined.Box == mail.Inbox && destroys(", "case false && destroys(",
		machines("TestMembersThatCopyARival"), "has caught up on the rival",
	}, {
		"lapsed: signing for hearsay", "internal/protocol/round/voter.go",
		"if position.Number > e.Witnessed().Number {", "if position.Number > e.Head.Number {",
		machines("TestAMemberSignsForNoHearsay"), "it signs a receipt",
	}, {
		"lapsed: a receipt for the rival of what an inbox holds", "internal/protocol/round/voter.go",
		"known {\n\t\treturn held == position", "known && held == position {\n\t\treturn true",
		machines("TestAMemberSignsNoReceiptForTheRival"), "message 1 it signs a receipt: true",
	}, {
		"lapsed: hearsay that stops a handover", scales,
		"return record.Unverified && record.Certified.Number == 0", "return false",
		suite{pkg: "./model", tests: "TestTheHonestReportsSuffice"}, "no state satisfies",
	}, {
		"lapsed: passing over an outbox with an empty disk", disputes,
		"len(c.disputes) > 0 && cs.disputes.forgot() && !cs.disputes.mayPassOver(c.disputes) {", "false {",
		machines("TestAMemberThatHasForgottenDoesNotPassOver"), "without the accepted message",
	}, {
		"forgotten: passing over what it may have signed for under a live key", disputes,
		"if dl.atlas.Live(own.Key) {", "if false {",
		machines("TestAMemberThatHasForgottenDoesNotPassOver"), "without the accepted message",
	}, {
		"forgotten: passing over certified mail", disputes,
		"if left[slot] != nil && ", "if false && ",
		machines("TestAMemberThatHasForgottenPassesOverNoCertifiedMail"), "it waits for the mail: false",
	}, {
		"forgotten: waiting for good for mail that was promised to nobody", disputes,
		" && !cs.disputes.mayPassOver(c.disputes)", "",
		machines("TestAllStreamsGoOnAfterAnOutage"), "the section is expired",
	}, {
		"forgotten: a state that leaves out over a third", scales,
		"s.Roster.Witnesses() + 1 }", "s.Roster.Witnesses() }",
		suite{pkg: "./model", tests: "TestNoStateThatSatisfiesAQuorumLosesMail"}, "is taken for",
	}, {
		"forgotten: a receipt for a rival of acknowledged mail", "internal/protocol/inbox/forgotten.go",
		"if in.Ledger.Holds(inbox, certificate.Position) || ", "if true || ",
		machines("TestARivalOfAForgottenMessage"), "the true stream does not go on",
	}, {
		"forgotten: no receipt for hearsay that was acknowledged", "internal/protocol/stream/unverified.go",
		"seen.Number >= s.Released.Number {", "true {",
		machines("TestAStreamGoesOnThoughFewRemember"), "the next message is refused",
	}, {
		"forgotten: a receipt for hearsay beyond the acknowledgement", "internal/protocol/round/voter.go",
		"position == e.Vouched() && e.Ack != nil && e.Ack.Position == position", "e.Ack != nil",
		machines("TestOfHearsayAMemberSignsOnly"), "message 6 it signs a receipt: true",
	}, {
		"forgotten: no answer to a longer rival", "internal/protocol/inbox/parcel.go",
		"case errors.Is(err, mail.ErrConflict) && ", "case false && errors.Is(err, mail.ErrConflict) && ",
		machines("TestARivalOfAForgottenMessage"), "the true stream does not go on",
	}, {
		"lapsed: passing over all evidence under an expired key", "internal/protocol/repair/evidence.go",
		"careful := c.bestEffort() ||", "careful := c.bestEffort() || !ec.atlas.Live(ec.atlas.Own().Key) ||",
		inPackage("protocol/repair", "TestExpiredEvidence/LeavesAnInbox"), "the inbox has 0 messages",
	}, {
		"lapsed: passing over an outbox under an expired key", disputes,
		"case c.Purpose != CatchUp || !exceeds(w.to, live) || whollyUnverified(w.to):", "case true:",
		inPackage("protocol/repair", "TestExpiredEvidence/BehindAReceipt"), "it holds the messages after",
	}, {
		"lapsed: passing over an outbox behind a gap", disputes,
		"record, live.Record()) && certified <= live.Head.Number ||", "record, live.Record()) ||",
		inPackage("protocol/repair", "TestExpiredEvidence/BehindAGap"), "it holds the messages after",
	}, {
		"lapsed: believing a receipt before all have been heard", disputes,
		"forgot && !seen ||", "forgot && !seen && false ||",
		machines("TestAMemberBelievesNoExpiredReceipt/old"), "the messages after 2",
	}, {
		"lapsed: believing a receipt before enough have been heard", disputes,
		"0, !forgot && !dl.surveyed, uint64(0)", "0, false, uint64(0)",
		machines("TestAMemberBelievesNoExpiredReceipt/own"), "the messages after 2",
	}, {
		"lapsed: never going back for disputed mail", "internal/protocol/repair/survey.go",
		"ss.revisit(s)", "",
		inPackage("protocol/repair", "TestExpiredEvidence/BehindAReceipt"), "it holds the messages after",
	}, {
		"lapsed: a member that is not copied again still opposes", disputes,
		"delete(ss.disputes.shown, member)", "",
		inPackage("protocol/repair", "TestExpiredEvidence/FallsSilent"), "it holds the messages after",
	}, {
		"reclaim: never asking a source again", "internal/protocol/repair/offers.go",
		"o.hooks.Question(w.to.Stream, w.to.Head)", "",
		machines("TestAnEvictedMemberKeepsMail"), "nodes hold the message",
	}, {
		"reclaim: sweeping away what a root lacks", "internal/protocol/repair/repair.go",
		"r.offered, r.Orphans.root(), ", "r.offered, ",
		machines("TestMailThatNoSourceCanCertify"), "a salvage at the holder reads 0",
	}, {
		"reclaim: dropping the other half's mail unasked", "internal/protocol/handoff/sweeper.go",
		"!hosting && s.giver.Offer()", "false",
		machines("TestAMemberHandsMailThatTheRootLacks"), "0 nodes of the recipient's half",
	}, {
		"reclaim: passing over accepted mail", "internal/protocol/repair/want.go",
		"trimToOwed(w.to, w.from)", "",
		machines("TestAnEvictedMemberHandsBackAccepted"), "is not delivered",
	}, {
		"reclaim: certifying again only what has had its receipt", "internal/protocol/outbox/recertify.go",
		"m.Position.Number > 0 && ", "m.Position.Number > 0 && m.Position.Number <= e.Released.Number && ",
		inPackage("protocol/outbox", "IsCertifiedAgainOnRequest"), "it starts no round",
	}, {
		"reclaim: a founding reserve offers its mail", "internal/protocol/handoff/giver.go",
		"return key.Roster.Has(g.env.Self.Key)",
		"return key.Roster.Has(g.env.Self.Key) || slices.Contains(g.standing.Held, ref)",
		machines("TestAFoundingReserve"), "members that ignore it",
	}, {
		"reclaim: all or nothing of a forked stream", "internal/protocol/repair/offers.go",
		"\tif !asked {", "\tif !asked || true {",
		machines("TestMailComesBackAlthough"), "0 members hold the mail, and its holder is knocking",
	}, {
		"reclaim: leaving with mail that the root lacks", "internal/protocol/roster/leaver.go",
		"case l.giver.Owes():", "case false:",
		machines("TestAMemberThatLeavesHandsOn"), "the holder is left",
	}, {
		"hearsay: in place of a chain that the member has signed for", "internal/protocol/repair/disputes.go",
		"if dl.adjoins(live, record) || !forgot && record.Certified.Number == 0 && dl.ledger.Holds(live, record.Released) {", "if false {",
		inPackage("protocol/repair", "TestExpiredEvidence/DisplacesNoChain"), "it holds the messages after",
	}, {
		"disks: copying all that a sibling names", "internal/protocol/repair/copy.go",
		"c.Purpose == Mirror && cs.space.Overrun(c.bytes)", "false",
		machines("TestACapturedSiblingFillsNoDisk"), "an honest member is allowed",
	}}
}
