package main

// succession returns the bugs that break a rule of revising the network file.
func succession() []mutant {
	const revision = "chain/revision.go"
	story := func(name string) suite { return suite{pkg: "./internal/vectors", tests: "TestAttackVectors/" + name} }
	return []mutant{{
		"rival: a revision is passed on without the real one", "internal/protocol/trust/revision.go",
		"hello.Revision == r.env.Net.LatestID() && rival.Number <= r.env.Net.Latest().Number {", "r.env.Send(chain.Contact{Key: to}, &peer.Revised{Revisions: rivals}); false {",
		inPackage("protocol/core", "TestARivalRevisionIsPassedOnly"), "given the rival first",
	}, {
		"rival: a branch is shown to its section only once", "internal/protocol/trust/forks.go",
		"attempt+1 < forwardAttempts", "false",
		inPackage("protocol/core", "TestABranchBehindABase"), "has no evidence",
	}, {
		"revision: the old offline keys need not sign", revision,
		"err == nil && short == 0 {", "err == nil {",
		story("offline_keys"), "signed by the new keys alone: the verdict",
	}, {
		"revision: the new offline keys need not sign", revision,
		"short, err = n.lackingNew(r)", "_, err = n.lackingNew(r)",
		story("offline_keys"), "signed by the old keys alone: the verdict",
	}, {
		"revision: a rival is taken as the next", revision,
		"case r.Number <= n.Latest().Number:", "case false:",
		story("rival_revision"), "its rival: the verdict",
	}, {
		"revision: retired anchors count", revision,
		"return &n.revisions[i].Terms, !retired", "return &n.revisions[i].Terms, !retired || true",
		story("anchors_are_replaced"), "once they are retired: the verdict",
	}, {
		"revision: expired anchors count", revision,
		"i < 0 || n.revisions[i].Expired(now)", "i < 0",
		story("revision_expires"), "but nobody starts: the verdict",
	}, {
		"revision: an old file rolls it back", revision,
		"_ = v.Revise(saved)", "",
		suite{pkg: "./chain", tests: "TestAnOldNetworkFile"}, "it is back at revision",
	}, {
		"revision: joins after the expiry", "internal/protocol/roster/candidates.go",
		" || q.env.Net.Latest().Expired(q.env.Now)", "",
		simulated("TestNobodyJoinsUnder/expired"), "a node has joined",
	}, {
		"revision: joins with an old wire format", "internal/protocol/roster/joiner.go",
		" || j.env.Net.Latest().Excludes(wire.Version)", " || wire.Version < 0",
		simulated("TestNobodyJoinsUnder/a_later"), "a node has joined",
	}, {
		"revision: greetings do not spread it", "internal/protocol/trust/trust.go",
		"	t.offerRevisions(from, m.Revision)\n", "",
		simulated("TestARivalRevisionIsReported"), "",
	}, {
		"revision: a newcomer is not given it", "internal/protocol/trust/serve.go",
		"s.offerRevisions(from, m.Revision)", "",
		simulated("TestAnchorsThatWereAllLost"), "the waiting node's place",
	}}
}
