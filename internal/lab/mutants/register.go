package main

// registers returns the bugs that break a rule of the anchors' register.
func registers() []mutant {
	const keeper, member = "internal/protocol/register/", "internal/protocol/registrant/"
	anchors := func(tests string) suite { return inPackage("protocol/register", tests) }
	return []mutant{{
		"register: members sign a link that has no entry", member + "registrant.go",
		"!r.bound() || r.entry != nil &&", "r.entry == nil ||",
		simulated("TestNoLinkIsSignedWithoutItsEntry"), "with no entry",
	}, {
		"register: a section seals while the anchors are away", member + "registrant.go",
		"if !r.bound() || r.Term.Agreement.Active() {", "if r.Term.Agreement != nil {",
		simulated("TestMailFlowsWhileTheAnchorsAreAway"), "receipts are missing",
	}, {
		"register: a refounded section waits for liars", member + "registrant.go",
		"return r.bound() && r.revival.outwaited(copied)", "return false",
		simulated("TestTheRegisterRefounds/RestartBesideLiars"), "receipts are missing",
	}, {
		"register: an anchor votes against the statement that it holds", keeper + "judge.go",
		"return free && statement.Parent", "return (free || true) && statement.Parent",
		anchors("TestAnAnchorVotesForNoRival"), "the anchors have signed",
	}, {
		"register: an anchor serves a key that a later one has overtaken", keeper + "book.go",
		"r.Parent.Generation >= key.Generation && ", "false && ",
		anchors("TestLeakedSecretsReviveNoKey"), "signed rivals",
	}, {
		"register: an anchor copies nothing after a start", keeper + "copier.go",
		"k.Entered(&m.Entries[i])", "_ = i",
		anchors("TestLeakedSecretsReviveNoKey"), "signed rivals",
	}, {
		"register: a held claim displaces the last entry", keeper + "book.go",
		"r.before = b.at(prefix).lastEntry()", "r.before = nil",
		anchors("TestAnExpiredKey"), "the anchors have signed",
	}, {
		"register: a copy leaves out what has no entry", keeper + "copier.go",
		"k.repeat(from, r)", "_ = r",
		anchors("TestACopyHas"), "signed rivals",
	}, {
		"register: an absorption needs no genuine yield", keeper + "judge.go",
		"claim.Yield == nil || j.yielded(claim.Yield)", "true",
		anchors("TestAnAbsorption"), "the anchors have signed",
	}, {
		"register: a minority is refounded", keeper + "stall.go",
		"needed: len(key.Roster)/2 + 1", "needed: key.Roster.Witnesses()",
		anchors("TestARefounding"), "three of seven",
	}, {
		"register: anchors keep requests for a refounding to themselves", keeper + "hearing.go",
		"m.Census); news {", "m.Census); news && false {",
		anchors("TestARefounding"), "it keeps",
	}}
}
