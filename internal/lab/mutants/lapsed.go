package main

// lapsedMutants each break one rule on receipts whose keys have expired.
func lapsedMutants() []mutant {
	const lapsed, disputes = "internal/repair/lapsed.go", "internal/repair/disputes.go"
	voting, sparing := machines("TestAMemberVotesForNoStateThatErases"), machines("TestReceiptsThatHaveExpired")
	return []mutant{{
		"lapsed: voting for a release that is in doubt", lapsed,
		"c.doubts = append(c.doubts, w.slot)", "",
		voting, "it votes: true",
	}, {
		"lapsed: one witness for a release", lapsed,
		"return count >= r.atlas.Own().Roster.Witnesses()", "return count >= 1",
		voting, "it votes: true",
	}, {
		"lapsed: counting one report twice", "internal/membership/proposal.go",
		"if seats.Has(r.Seat) {", "if false {",
		voting, "it votes: true",
	}, {
		"lapsed: a leader that spares nothing", lapsed,
		"seen[d.Key] = true; r.soonInDoubt(joined) {", "seen[d.Key] = true; false {",
		sparing, "and holds the messages after",
	}, {
		"lapsed: catching up on an expired receipt", "internal/repair/want.go",
		"c.Purpose == CatchUp && evidence.Box == mail.Inbox", "false",
		machines("TestARestartedMemberTakesNoReceipt"), "holds 0 messages",
	}, {
		"lapsed: a forked outbox that loses what is certified", lapsed,
		"if record.Forked && other.Certified.Number >", "if false && other.Certified.Number >",
		machines("TestAnExpiredReceiptErasesNoAcceptedMailOfAForked"), "without the accepted message",
	}, {
		"lapsed: passing over an outbox with an empty disk", disputes,
		"len(c.disputes) > 0 && r.forgot() {", "false {",
		machines("TestAMemberThatHasForgottenDoesNotPassOver"), "without the accepted message",
	}, {
		"lapsed: passing over all evidence under an expired key", "internal/repair/want.go",
		"careful := c.mends() ||", "careful := c.mends() || !r.atlas.Live(r.atlas.Own().Key) ||",
		machines("TestOldDisksLoseNoMailUnderAnExpiredKey"), "0 inboxes hold the mail",
	}, {
		"lapsed: passing over an outbox under an expired key", disputes,
		"case c.Purpose != CatchUp || !exceeds(w.to, live):", "case true:",
		machines("TestOldDisksLoseNoMailUnderAnExpiredKey"), "0 inboxes hold the mail",
	}, {
		"lapsed: believing a receipt before all have been heard", disputes,
		"forgot && !seen ||", "forgot && !seen && false ||",
		machines("TestAMemberBelievesNoExpiredReceipt/old"), "the messages after 2",
	}, {
		"lapsed: believing a receipt before enough have been heard", disputes,
		"!r.surveyed || !accepted", "!accepted",
		machines("TestAMemberBelievesNoExpiredReceipt/own"), "the messages after 2",
	}, {
		"lapsed: believing a receipt on any branch", disputes,
		"!r.surveyed || !accepted", "!r.surveyed || !accepted && false",
		machines("TestOneMemberCannotStopARevival"), "the section is",
	}, {
		"lapsed: never going back for disputed mail", "internal/repair/survey.go",
		"r.revisit(s)", "",
		machines("TestOldDisksLoseNoMailUnderAnExpiredKey"), "0 inboxes hold the mail",
	}}
}
