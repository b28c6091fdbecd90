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
		"notBefore(&r.Parent, than) && ", "false && ",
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
	}, {
		"register: one anchor makes an entry", "chain/register.go",
		"n.VerifyAtLeast(terms.Threshold, terms.Signers(), EntryDigest", "n.VerifyAtLeast(1, terms.Signers(), EntryDigest",
		inChain("TestAnEntryTakes"), "too few anchors: the entry is accepted",
	}, {
		"register: an entry succeeds a live key", "chain/refound.go",
		"known && !now.Before(parent.Expiry(n))", "known",
		inChain("TestAnEntryStandsIn"), "the anchors alone have succeeded",
	}, {
		"register: a key stays bound to anchors that have retired", "chain/register.go",
		"if !now.Before(n.revisions[i].Retires) {", "if false {",
		inChain("TestAKeyIsBound"), "anchors that have retired",
	}, {
		"register: a refounding seats a stranger", "chain/link.go",
		"s.Kind == Refound && len(s.Children[0].Added) > 0", "false",
		inChain("TestARefoundingTakes"), "with a stranger",
	}, {
		"register: a claim needs no intents", keeper + "judge.go",
		"claim.Check(j.env.Net); err != nil", "claim.Check(j.env.Net); false",
		anchors("TestALiveKey/NeedsAQuorums"), "the anchors have signed",
	}, {
		"register: an anchor keeps an entry unchecked", keeper + "keeper.go",
		"m.Check(k.env.Net, k.env.Now); err != nil", "m.Check(k.env.Net, k.env.Now); false",
		anchors("KeepsNoEntry"), "the anchors have signed",
	}, {
		"register: a live key's successor gets checkpoints", keeper + "keeper.go",
		"r.stage == final && !e.Now.Before(r.Parent.Expiry(n)) && ", "",
		anchors("TestALiveKey/GetsNoCheckpoint"), "the child of a live key",
	}, {
		"register: an anchor signs before its record is on disk", keeper + "keeper.go",
		"e.Promise(chain.Contact{Key: to}, signed)", "e.Send(chain.Contact{Key: to}, signed)",
		anchors("WaitsForItsDisk"), "the turn has promises for",
	}, {
		"register: an anchor forgets its votes", keeper + "hearing.go",
		"h.book.putVotes(h.key.Ref, out.Record)", "",
		anchors("TestACopyHas"), "signed rivals",
	}, {
		"register: an anchor votes before the others can show an entry", keeper + "hearing.go",
		"h.env.Now.Sub(h.opened) >= inquiry", "true",
		anchors("TimeToShowAnEntry"), "signed a rival",
	}, {
		"register: restored anchors refound a key beside one that was away", keeper + "hearing.go",
		".Before(made)", ".Before(made) || true",
		anchors("TestRestoredAnchors"), "a second refounding",
	}, {
		"register: anyone may ask for a refounding in a member's name", keeper + "stall.go",
		"!word.Says(n, entry.Stalled, s.key.Ref.ID, now)", "false",
		anchors("InAMembersName"), "three of seven",
	}, {
		"register: a refounding may leave out members that ask", keeper + "stall.go",
		"enough && dropsNoAsker && ", "enough && (dropsNoAsker || true) && ",
		anchors("LeavesOutNoMember"), "it keeps",
	}}
}
