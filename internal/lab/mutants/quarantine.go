package main

// quarantineMutants each break one rule on what few members report under an expired key.
func quarantineMutants() []mutant {
	const quarantine, disown = "internal/repair/quarantine.go", "internal/delivery/disown.go"
	return []mutant{{
		"quarantine: believing a root's hearsay", quarantine,
		"case record.Box == mail.Inbox && (root.Hearsay || record.Hearsay):", "case false:",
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
		"quarantine: taking an earlier position for a rival", disown,
		"true; held == m.Held {", "true; held == m.Held && false {",
		machines("TestMailInDoubtWaitsForItsSource"), "after it has answered, a reader gets",
	}, {
		"quarantine: a denial by less than a quorum", disown,
		"r.denials[m.Key][from] = m.Held.Number - 1", "d.Repair.Disowned(m.Stream, m.Position, m.Held.Number-1)",
		machines("TestOnlyAQuorumDisownsMail"), "it has dropped the mail",
	}, {
		"quarantine: a denial by strangers", disown,
		" || !key.Roster.Has(from)", "",
		machines("TestOnlyAQuorumDisownsMail"), "it has dropped the mail",
	}, {
		"quarantine: a sync that brings back what is disowned", "internal/repair/want.go",
		"if c.mends() && quarantined(root) {", "if false {",
		machines("TestMailThatWasDisownedDoesNotComeBack"), "the forged mail is back",
	}, {
		"quarantine: accepting mail behind a receipt in doubt", "internal/round/voter.go",
		" && !e.Unconfirmed", "",
		machines("TestNothingIsAcceptedOnAReceiptInDoubt"), "accepted on the word of an expired key",
	}}
}
