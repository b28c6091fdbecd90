package main

// tickets returns the bugs that break a rule of admission.
func tickets() []mutant {
	const account, ticket, door = "internal/protocol/ticket/account.go", "internal/protocol/ticket/ticket.go", "internal/protocol/admission/door.go"
	rules := func(tests string) suite { return suite{pkg: "./internal/protocol/ticket", tests: tests} }
	host, third := rules("TestAHostWithAHostileAnchor"), simulated("TestAHostileThirdAdmitsNobody")
	return []mutant{{
		"ticket: each anchor holds every key", "internal/protocol/ticket/rules.go",
		"keys == 1 || anchor%keys != key", "true",
		rules("TestOneAnchorCanNeither"), "with the proofs of anchors 0 and 0",
	}, {
		"ticket: a place is shown before its slot is spent", ticket,
		"if _, err := t.certified(n, now); err != nil {", "if err := error(nil); err != nil {",
		host, "before its slot was spent",
	}, {
		"ticket: a proof may be left out", ticket,
		"len(t.Proofs) != len(rules.Keys)", "len(t.Proofs) < len(rules.Keys)-1",
		host, "it saw 8 places",
	}, {
		"ticket: any slot will do", account,
		"m.Slot >= limits.Slots || ", "",
		host, "it saw 5 places",
	}, {
		"ticket: a claim says how long it lasts", account,
		"if !worded || ", "if !worded && false || ",
		host, "a ticket from",
	}, {
		"ticket: one wait pays for all the slots", account,
		"a.Credit, a.Spent = 0, ", "a.Spent = ",
		rules("TestEachTicketTakes"), "one ticket at once",
	}, {
		"ticket: an address need not go on answering", account,
		" && gap <= limits.Lapse()", "",
		rules("TestEachTicketTakes"), "a ticket came early",
	}, {
		"ticket: a seat outlasts it", ticket,
		"!node.Expires.After(t.Issued)", "node.Expires.IsZero()",
		rules("TestSixteenAddressesNever"), "it got a third",
	}, {
		"ticket: an anchor signs before its disk has synced", "internal/protocol/admission/issuer.go",
		"e.Promise(contact, answer)", "e.Send(contact, answer)",
		inPackage("protocol/admission", "TestAnAnchorsSignatureWaits"), "does not wait for the sync",
	}, {
		"ticket: one address pays for another's slot", "internal/protocol/admission/issuer.go",
		" || m.Claim.IP != m.IP", "",
		suite{pkg: "./internal/protocol/admission", tests: "TestAnAnchorSignsOnly"}, "paid for another's slot",
	}, {
		"ticket: dials that hang keep an anchor from dialling back", "internal/daemon/transport/connect.go",
		"t.probes[0].cancel()", "if true {\nreturn\n}",
		suite{pkg: "./internal/daemon/transport", tests: "TestProbesThatHang"}, "--- FAIL",
	}, {
		"ticket: members take a third's word for it", "internal/protocol/handover/reviewer.go",
		"slices.Concat(p.Joins, p.Heirs)", "p.Heirs",
		third, "a node is listed",
	}, {
		"ticket: a merge needs none", "internal/protocol/handover/reviewer.go",
		"slices.Concat(p.Joins, p.Heirs)", "p.Joins",
		simulated("TestACapturedSectionSeatsNo"), "is listed without a ticket",
	}, {
		"ticket: anyone may show it", door,
		" || t.Node != join.Contact.Key", "",
		third, "with another's ticket",
	}, {
		"ticket: it is good for any place", door,
		"!place.Contains(join.Address)", "false",
		third, "away from its ticket's place",
	}, {
		"ticket: a leaver comes back at once", "internal/protocol/roster/candidates.go",
		" || q.door.Resting(join.Address)", "",
		simulated("TestAStrangerPaysForTheHandovers.*/one_ticket"), "want from 1 to 3",
	}, {
		"ticket: only its first leaving is followed by a rest", door,
		"{ d.left[at.Prefix(chain.MaxDepth)] = d.env.Now }", "{\nif _, again := d.left[at.Prefix(chain.MaxDepth)]; !again {\nd.left[at.Prefix(chain.MaxDepth)] = d.env.Now\n}\n}",
		simulated("TestATicketIsUsedAgainOnly.*/all_members"), "was admitted at",
	}, {
		"ticket: only those who had the notice make a leaver rest", "internal/protocol/handover/handover.go",
		"h.Leave(&p.Leaves[i])", "_ = i",
		simulated("TestATicketIsUsedAgainOnly.*/just_over"), "was admitted at",
	}, {
		"ticket: a member that cannot judge it takes the others' word", "internal/protocol/handover/reviewer.go",
		"&join); err != nil", "&join); err != nil && join.Ticket.Current(r.env.Net, t.Birth)",
		simulated("TestMembersThatCannotJudgeANewcomersTicket"), "has a place: true",
	}, {
		"ticket: a node comes back at the very address that it gave up", "internal/protocol/roster/joiner.go",
		"if !s.Unused || ", "if ",
		simulated("TestANodeReturnsToItsPlace"), "its old notice",
	}}
}
