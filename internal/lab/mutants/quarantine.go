package main

// quarantineMutants each break one rule on what few members report under an expired key.
func quarantineMutants() []mutant {
	const quarantine = "internal/protocol/repair/quarantine.go"
	return []mutant{{
		"quarantine: believing a root's hearsay", quarantine,
		"case record.Box == mail.Inbox && (root.Unverified || record.Unverified):", "case false:",
		machines("TestMailInDoubtWaitsForItsSource"), "before the source answers",
	}, {
		"quarantine: voting for mail that nobody witnesses", quarantine,
		"c.unwitnessed = append(c.unwitnessed, inbox)", "",
		machines("TestAMemberVotesForMailInDoubt"), "it votes: true",
	}, {
		"quarantine: voting for a receipt that nobody witnesses", quarantine,
		"c.unwitnessed = append(c.unwitnessed, outbox)", "",
		machines("TestAMemberVotesForAReceiptInDoubt"), "it votes: true",
	}, {
		"quarantine: taking an earlier position for a rival", "internal/protocol/inbox/disown.go",
		"if held == m.Held {", "if held == m.Held && false {",
		machines("TestMailInDoubtWaitsForItsSource"), "after it has answered, a reader gets",
	}, {
		"quarantine: a denial by less than a quorum", "internal/protocol/inbox/disown.go",
		"all.beyond = append(all.beyond, m.Held.Number-1)", "in.Repair.Quarantine.Disowned(m.Stream, m.Position, m.Held.Number-1)",
		machines("TestOnlyAQuorumDisownsMail"), "it has dropped the mail",
	}, {
		"quarantine: a denial by strangers", "internal/protocol/inbox/disown.go",
		" || !key.Roster.Has(from)", "",
		machines("TestOnlyAQuorumDisownsMail"), "it has dropped the mail",
	}, {
		"quarantine: accepting mail behind a receipt in doubt", "internal/protocol/round/voter.go",
		" && e.Doubt == stream.Sure && !item.Provisional", "",
		machines("TestAMemberInDoubtCallsNothing"), "it votes in doubt",
	}, {
		"quarantine: a head that has no certificate", quarantine,
		" || rest.Head.Number > 0 && !q.fresh(rest, q.env.Now)", "",
		inPackage("protocol/repair", "TestDisownedMailGoesOnly"), "without a certificate the head is 1",
	}, {
		"quarantine: hearsay in the place of witnessed mail", "internal/protocol/repair/orphans.go",
		"other.Witnessed().Number)", "other.Head.Number)",
		machines("TestHearsayTakesThePlaceOfNoMail"), "members hold the mail",
	}, {
		"quarantine: taking an offer that hearsay covers", "internal/protocol/repair/want.go",
		"case c.Stale && im.lacksMail(w) && ", "case false && ",
		machines("TestHearsayTakesThePlaceOfNoMail"), "members hold the mail",
	}, {
		"quarantine: a sync that brings back what was disowned meanwhile", "internal/protocol/repair/disputes.go",
		"case c.Purpose == Adopt || !im.inDoubt", "case c.Purpose != CatchUp || !im.inDoubt",
		machines("TestMailThatIsDisownedDuringASync"), "takes the forged mail for certified",
	}, {
		"orphans: never handed back to a source that has forgotten them", "internal/protocol/inbox/disown.go",
		"in.handBack(m, run)", "",
		machines("TestMailThatItsSourceHasForgotten"), "a reader gets",
	}, {
		"orphans: handed back without a ration", "internal/protocol/outbox/resend.go",
		"o.validator.hosts.resends.Charge(o.Env.Now, payer, 1)", "",
		machines("TestMailThatIsHandedBackIsChecked"), "it has opened",
	}, {
		"orphans: a reserve offers its own section nothing", "internal/protocol/handoff/giver.go",
		" && head.Roster.Has(g.env.Self.Key)\n", "\n",
		machines("TestAMemberThatBecomesAReserve"), "0 members hold the mail",
	}, {
		"orphans: a merge overwrites the other half's mail", "internal/protocol/repair/want.go",
		"if live.Attestation != nil {", "if false {",
		machines("TestAMemberKeepsTheOtherHalfsMail"), "0 members hold the mail",
	}, {
		"orphans: only the last key's mail is offered", "internal/protocol/handoff/giver.go",
		"append(slices.Clone(s.Held), s.Adopted)", "[]chain.Ref{s.Adopted}",
		machines("TestAMemberKeepsTheOtherHalfsMail"), "0 members hold the mail",
	}, {
		"orphans: given up on the word of less than a quorum", "internal/protocol/inbox/disown.go",
		"len(all.held) != roster.Quorum()", "len(all.held) != roster.Witnesses()",
		machines("TestNoThirdHasMailGivenUp"), "0 members hold the mail",
	}, {
		"orphans: dropping what no source can certify", "internal/protocol/repair/orphans.go",
		"o.ledger.Bodies.Keep(record)", "",
		machines("TestMailThatNoSourceCanCertify"), "a salvage at the holder reads 0",
	}}
}
