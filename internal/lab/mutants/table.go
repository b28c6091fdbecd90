package main

// tableMutants each break one rule of the table of keys.
func tableMutants() []mutant {
	rules := suite{pkg: "./internal/protocol/table", tests: "Test"}
	nodes := func(tests string) suite { return suite{pkg: "./internal/protocol/core", tests: tests} }
	return []mutant{{
		"a table that takes a certificate by too few", "chain/entry.go",
		"n.certified(by.Roster, t.Digest(n), &t.Certificate)", "n.VerifyAtLeast(by.Roster.Witnesses(), by.Roster, t.Digest(n), &t.Certificate)",
		nodes("TestNineOf25Replace"), "an honest member holds a fake",
	}, {
		"a table that takes a certificate under any key", "internal/protocol/table/proof.go",
		"	if c.By != t.closing.Ref.ID {\n", "if by, ok := t.Key(c.By); ok && c.By != t.closing.Ref.ID {\nown := t.closing\ndefer func() { t.closing = own }()\nt.closing = by\n} else if c.By != t.closing.Ref.ID {\n",
		rules, "a key is listed on the word of",
	}, {
		"a table whose certificates outlast their key", "internal/protocol/table/table.go",
		"kv.Key(kv.Grounds, t.closing.Ref.ID[:], []byte{byte(s)}, id)", "kv.Key('G', []byte{byte(s)}, id)",
		rules, "--- FAIL: TestCertificatesUnderTheLastKey",
	}, {
		"a table ordered by generation", "chain/entry.go",
		"e.Birth.Compare(other.Birth), ", "",
		rules, "--- FAIL: TestTheLaterBorn",
	}, {
		"a table whose keys never expire", "internal/protocol/table/admit.go",
		"return !key.Expiry(t.net).After(t.horizon())", "return false",
		rules, "--- FAIL: TestAKeyCountsIf",
	}, {
		"a table that admits a key by unchecked links", "internal/protocol/table/proof.go",
		"err := t.net.Verify(step.Parent.Roster, digest, &step.Link.Certificate)", "err := error(nil)",
		rules, "a link by too few",
	}, {
		"a table that trusts the keys that it admits", "internal/protocol/table/proof.go",
		"	t.putAside(key)\n", "t.hold([]chain.Trusted{key}, true)\n",
		rules, "only evidence is trusted",
	}, {
		"a table certificate without the siblings", "internal/protocol/table/walk.go",
		"if child.Prefix != key.Prefix {", "if child == nil {",
		rules, "the walk ends at",
	}, {
		"a table certificate for a rival", "internal/protocol/table/walk.go",
		"if slices.ContainsFunc(entries, steppedOver) {", "if steppedOver == nil {",
		rules, "the walk gave",
	}, {
		"a table certificate for a key that no link made", "internal/protocol/table/walk.go",
		"len(steps) == 0 || !chain.Make(t.net, steps, key.Ref)", "len(steps) < 0",
		rules, "the walk to a made-up key",
	}, {
		"a table certificate signed without a walk", "internal/protocol/trust/table.go",
		" || (!m.Former || !t.passed(key)) && !t.checked(key, again)", "",
		nodes("TestMembersWhoseHeadsHavePassed"), "without the links",
	}, {
		"a table whose links are fetched only beyond the head", "internal/protocol/trust/table.go",
		"t.recall(gap, again)", "_ = again",
		nodes("TestMembersWhoseHeadsHavePassed"), "no answer",
	}, {
		"a table certificate signed after the seal", "internal/protocol/trust/table.go",
		"case m.By != own.Ref || !serving:", "case m.By != own.Ref && serving:",
		nodes("TestASealedMemberSignsNoTable"), "it signs",
	}, {
		"a table trusted on the word of an expired key", "internal/protocol/atlas/table.go",
		"a.Live(a.own.Key) && ", "",
		nodes("TestNoKeyIsTakenFromAnExpired"), "planted a key",
	}, {
		"mail stored under a key that the table does not admit", "internal/protocol/atlas/table.go",
		"err = a.Table.Admits(key)", "_ = key",
		nodes("TestMailUnderAKeyFarFromTheTable"), "could not show",
	}, {
		"a background sync that takes all that the table admits", "internal/protocol/table/admit.go", // a sync asks twice, before the bodies come and after
		"key, err := t.Admit(ref)\n\tif err != nil || !key.Live(t.net, now) {\n\t\treturn false", "key, err := t.Admit(ref)\n\tif err != nil || !key.Live(t.net, now) {\n\t\treturn err == nil",
		nodes("TestASyncTakesNoReceipt"), "dropped an accepted",
	}, {
		"a restarted member that takes all that the table admits", "internal/protocol/repair/evidence.go",
		"!ec.atlas.Fresh(evidence, ec.env.Now)", "false",
		machines("TestARestartedMemberTakesNoReceipt"), "holds 0 messages",
	}, {
		"a background sync that takes a new branch from an expired key of the table", "internal/protocol/table/admit.go",
		"return !step.Parent.Live(t.net, now)", "return false",
		nodes("TestASyncTakesNoReceipt"), "dropped an accepted",
	}, {
		"a closing state without the table", "internal/protocol/repair/table.go",
		"		return errUncovered\n", "return nil\n",
		nodes("TestAMemberVotesOnlyForAState"), "the table is left out",
	}, {
		"a closing state whose table needs no evidence", "internal/protocol/repair/table.go",
		"\tcase im.lacksKey(w):", "case im.lacksKey(w) && c.trusted():",
		nodes("TestAMemberVotesOnlyForAState"), "on a third's word",
	}, {
		"a table that takes a sibling's entries in a merge", "internal/protocol/repair/states.go",
		"\treturn s.trees.Graft(state, yielded, stream.Range(sibling))", "return s.trees.Graft(state, yielded, merkle.Everything)",
		nodes("TestASectionTakesNoKeyFromTheSibling"), "--- FAIL",
	}, {
		"a table that is never refreshed", "internal/protocol/trust/trust.go",
		"\tt.refresher.plan()\n", "",
		nodes("TestWithoutMailEntriesAreRenewed"), "the root's table is",
	}, {
		"checking a branch that starts behind the table's live key", "internal/protocol/atlas/atlas.go",
		"a.Trim(a.env.Now, proof); trimmed", "proof; trimmed",
		simulated("TestAnOldKeyForkAddsLittle"), "over a tenth more",
	}, {
		"a member that walks what its table has", "internal/protocol/trust/serve.go",
		"s.table.spareWalk(from, m)", "_ = from",
		nodes("TestAMemberThatMissedACertificate"), "it took in",
	}}
}
