package main

// stuckBugs let a few members keep mail out, or keep it from arriving.
func stuckBugs() []mutant {
	return []mutant{{
		"an outbox that outgrows its record", "internal/protocol/stream/apply.go",
		"case e.Held() >= MaxRun:", "case false:",
		inPackage("protocol/stream", "NoMoreThanItsRecord"), "cannot be read",
	}, {
		"copying an overfull outbox", "internal/protocol/repair/want.go",
		"im.arbiter.overfull(w.to, 0)", "false",
		inPackage("protocol/core", "CopiesNoOverfullOutbox"), "it has copied",
	}, {
		"offering one branch under another's certificate", "internal/protocol/outbox/offer.go",
		"useful && v.Ledger.Holds(entry, a.Position)", "useful",
		inPackage("protocol/core", "ForAnotherBranchOpensNoBreaker"), "in ten minutes",
	}, {
		"passing a call from leader to leader for ever", "internal/protocol/outbox/forward.go",
		"maxForwards = 2", "maxForwards = 1 << 30",
		inPackage("protocol/core", "ToAndFro"), "in five minutes",
	}, {
		"believing for ever that a leader is crowded", "internal/protocol/outbox/forward.go",
		" && len(f.limits.credit.open) > leastCredit", "",
		inPackage("protocol/core", "SaysCrowdedToBusyMembers"), "never come to rest",
	}, {
		"holding proposals back by times from an overload", "internal/protocol/round/panel.go",
		"min(takes, longestHold)", "takes",
		inPackage("protocol/core", "RoundsArePromptAgain"), "no certificate",
	}, {
		"a backlog that waits for the next lap", "internal/protocol/outbox/receipt.go",
		"r.turns.goOn(r.destination(d))", "",
		inPackage("protocol/core", "ABacklogLeaves"), "messages have arrived",
	}, {
		"a turn that is fixed by the lag of one moment", "internal/protocol/outbox/turns.go",
		" && 3*step > 2*t.dispatcher.turnStep", "",
		inPackage("protocol/core", "ByALagThatHasPassed"), "has had no turn",
	}}
}

// acceptanceBugs lose mail that has been accepted.
func acceptanceBugs() []mutant {
	return []mutant{{
		"kept: a client that takes the first certificate for an acceptance", "mail/attestation.go",
		"return a.Box == Inbox || a.Kept", "return true",
		simulated("AcceptedMailLeavesASection"), "has not arrived",
	}, {
		"kept: a client that waits for ever on a first certificate", "internal/protocol/clientcore/send_courier.go",
		"if f.last > kept && resend != Once", "if false && resend != Once",
		suite{pkg: "./client", tests: "NoQuorumKeeps"}, "the application has",
	}, {
		"kept: saying so without the certificate", "internal/protocol/round/voter.go",
		"case !keeps(e, item):", "case false:",
		inPackage("protocol/core", "ThatItLacks"), "says that it keeps",
	}, {
		"kept: storing a certificate unchecked", "internal/protocol/round/voter.go",
		"err := r.atlas.Attested(a); err != nil", "err := error(nil); err != nil",
		inPackage("protocol/core", "ThatItLacks"), "a forged one",
	}, {
		"kept: voiding what is certified", "internal/protocol/stream/apply.go",
		"voided, e.Certain())", "voided, e.Released)",
		inPackage("protocol/stream", "OutlivesARival"), "the box holds",
	}, {
		"kept: a closing state that need not cover the mark", "internal/protocol/stream/join.go",
		"case old.Certified.Number > r.Certain().Number &&", "case false &&",
		inPackage("protocol/stream", "DoesNotCoverWhatItLoses"), "may be lost",
	}, {
		"kept: a join that forgets the mark", "internal/protocol/stream/join.go",
		"joined.Certified, joined.Head = r.Certified, r.Head", "",
		inPackage("protocol/stream", "OutlivesARival|HaveAJoin"), "--- FAIL",
	}, {
		"kept: signing nothing for a forked outbox", "internal/protocol/round/voter.go",
		"position.Number <= e.Certain().Number)", "position.Number <= e.Released.Number)",
		inPackage("protocol/core", "AForkAndHandovers"), "have the accepted messages",
	}, {
		"kept: copying a mark without its certificate", "internal/protocol/repair/certified.go",
		"return !c.joins() || !passed", "return passed && false",
		inPackage("protocol/core", "CopiedOnlyWithItsCertificate"), "no certificate",
	}, {
		"kept: copying a mark with a forged certificate", "internal/protocol/repair/certified.go",
		" || ec.atlas.Admits(a) != nil", "",
		inPackage("protocol/core", "CopiedOnlyWithItsCertificate"), "a forged certificate",
	}, {
		"kept: copying a mark that is not on its chain", "internal/protocol/repair/want.go",
		"if im.ledger.Records.Strays(w.to) {", "if false {",
		inPackage("protocol/core", "CopiedOnlyWithItsCertificate"), "another branch",
	}, {
		"kept: certifying it again only with what has been added", "internal/protocol/outbox/offer.go",
		"c.reach(entry), entry.Forked || d.kept", "c.reach(entry), entry.Forked",
		inPackage("protocol/core", "AFurtherMessageAfterAHandover"), "0 of the destination",
	}, {
		"kept: carrying only with a seat", "internal/protocol/outbox/turns.go",
		"return idle || !able || !serving", "return able && (idle || !serving)",
		inPackage("protocol/core", "WithoutAQuorum"), "have the accepted messages",
	}, {
		"kept: a certificate that is not renewed after a handover", "internal/protocol/outbox/kept.go",
		"return mark.Number > 0 && (a == nil", "return false && (a == nil",
		inPackage("protocol/core", "SurvivorsCarry"), "have the accepted messages",
	}, {
		"kept: a large outbox that waits for the throttle", "internal/protocol/outbox/turns.go",
		"if stuck := !free || d.refused || !serving; d.kept && stuck && t.coordinator.carryKept(d) {", "if !free || !serving && false {\nreturn false\n} else if false {",
		inPackage("protocol/core", "ALargeOutboxIsTakenOver"), "after 30 s",
	}, {
		"kept: a second round that holds up new mail", "internal/protocol/outbox/kept.go",
		"Leads(), Everyone: true, Takeover: true", "Leads(), Everyone: true",
		inPackage("protocol/core", "ASecondRoundHoldsUp"), "shares the second round",
	}, {
		"kept: queueing among what is merely held", "internal/protocol/outbox/turns.go",
		"interleave(deliveries, func(d *pendingDelivery) bool { return d.kept })", "",
		inPackage("protocol/core", "GoesAheadOf"), "still wait after",
	}, {
		"kept: waiting for a round that cannot end", "internal/protocol/outbox/turns.go",
		"return idle || !able || !serving", "return idle || false && serving",
		inPackage("protocol/core", "ARoundThatCannotEnd"), "have the accepted messages",
	}, {
		"kept: making do with a certificate for less", "internal/protocol/outbox/offer.go",
		"if a.Position.Number < min(entry.Certified.Number, reach) {", "if false {",
		inPackage("protocol/core", "ACertificateForLess"), "have the accepted messages",
	}, {
		"kept: a record that is joined unchecked", "internal/protocol/repair/want.go",
		"c.Purpose == Report && !c.Thorough &&", "c.Purpose == Report &&",
		inPackage("protocol/core", "ARecordThatWasNotChecked"), "no handover",
	}, {
		"kept: no pieces for a destination that is throttled", "internal/protocol/outbox/inquiry.go",
		"o.coordinator.offerPiece(at.delivery, from)", "_ = from",
		inPackage("protocol/core", "ALargeRunReaches"), "after 30 s",
	}}
}
