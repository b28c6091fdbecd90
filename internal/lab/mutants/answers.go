package main

// answerMutants are ways for a client to believe what it should not.
func answerMutants() []mutant {
	client := func(tests string) suite { return suite{pkg: "./client", tests: tests} }
	return []mutant{
		{
			"answers: an unsigned refusal counts as the member's",
			"internal/daemon/api/remote/via.go", "refused && m != nil &&", "refused && false &&",
			client("ByRefusingAnotherCall"), "was given up",
		},
		{
			"answers: a member's word needs no signature",
			"internal/daemon/api/remote/via.go", "if m == nil || len(signature)", "if true || len(signature)",
			client("CanSpeakForTheMembers"), "complete and empty",
		},
		{
			"answers: a run is skipped by another stream's cursor",
			"internal/protocol/clientcore/inbox.go", "return m.Stream != stream })", "return false })",
			client("AsAnotherStreams"), "complete and empty",
		},
		{
			"answers: any checkpoint confirms the key at which a dossier starts",
			"internal/protocol/dossier/dossier.go", " && descends(v, end, ref)", " && (true || descends(v, end, ref))",
			client("ADossierNeedsOnly"), "beside the whole real chain",
		},
		{
			"answers: a receipt outlasts its anchors",
			"internal/protocol/dossier/dossier.go", "finding.Expiry = until", "_ = until",
			suite{pkg: "./cmd/lanternet", tests: "RetiredAnchors"}, "a forged receipt passes",
		},
		{
			"answers: one member's mail keeps a drain from the others",
			"internal/protocol/clientcore/read_policy.go", "d.m.now.Sub(first) >= longestTurn", "d.m.now.Sub(first) < 0",
			simulated("KeepAReaderToItself"), "the reader has 0",
		},
		{
			"answers: a member that only witnesses lists a mailbox",
			"internal/protocol/mailbox/list.go", "mb.Serves(recipient)\n\town, serving := mb.Atlas.Serving()", "mb.reads(recipient)\n\town, serving := mb.Atlas.Own(), true",
			suite{pkg: "./internal/protocol/core", tests: "DoNotListAMailboxAsEmpty"}, "list the mailbox as empty",
		},
		{
			"answers: the first quorum settles a listing",
			"internal/protocol/clientcore/mailbox_listing.go", "if most[honest] < least[l.roster.Quorum()-1] {", "if false {",
			client("SomeHonestMembersLack"), "is said to hold",
		},
		{
			"answers: members agree on a sender's sum, and not on each stream",
			"internal/protocol/clientcore/mailbox_listing.go", "entry{stream: unread.Stream, sender:", "entry{sender:",
			client("LackDifferentOnes"), "is said to hold",
		},
		{
			"answers: a listing counts under any key",
			"internal/protocol/clientcore/mailbox_poll.go", "if page.Serving != key {", "if false {",
			client("OnlyUnderTheNewestKey"), "is said to hold",
		},
		{
			"answers: a rule is taken for mail",
			"internal/protocol/clientcore/inbox.go", "if stream.IsRule() {", "if false {",
			client("PassARuleOff"), "was given the rule",
		},
	}
}
