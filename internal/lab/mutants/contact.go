package main

// firstContact returns the bugs that break a rule of starting at a checkpoint, or of taking keys from a table.
func firstContact() []mutant {
	const base = "chain/base.go"
	story := func(name string) suite { return suite{pkg: "./internal/vectors", tests: "TestAttackVectors/" + name} }
	atlas := func(tests string) suite { return suite{pkg: "./internal/protocol/atlas", tests: tests} }
	return []mutant{{
		"base: a start over a live key", base,
		"return lapsed && key.Prefix", "return (lapsed || true) && key.Prefix",
		story("not_warranted"), "while the own key is live: the verdict",
	}, {
		"base: a start for any section", base,
		"lapsed && key.Prefix.Contains(at) &&", "lapsed &&",
		story("not_warranted"), "for another section: the verdict",
	}, {
		"base: a start at an expired key", base,
		" && key.Live(pc.network, now), nil", ", nil",
		story("not_warranted"), "has expired: the verdict",
	}, {
		"base: a start with another key's checkpoint", base,
		"checkpoint == nil || checkpoint.For != key.Ref", "checkpoint == nil",
		story("not_warranted"), "with another key's: the verdict",
	}, {
		"base: a start for a node that has a key of its own", "internal/protocol/atlas/base.go",
		"return !a.Settled() && !a.Anchor()", "return !a.Anchor()",
		atlas("TestOnlyANewcomer"), "the member has started",
	}, {
		"base: a start for an anchor", "internal/protocol/atlas/base.go",
		"return !a.Settled() && !a.Anchor()", "return !a.Settled()",
		atlas("TestOnlyANewcomer"), "the anchor has started",
	}, {
		"base: a visited section's table", "internal/protocol/atlas/base.go",
		"	proof.Bases = nil\n", "",
		atlas("TestANodeWithoutAPlace"), "on that section's word",
	}, {
		"base: no start for a client", "internal/protocol/clientcore/trust.go",
		"(own || f.request.Table) &&", "f.request.Table &&",
		simulated("TestANewClientWalks"), "the client took",
	}, {
		"base: no start for a newcomer", "internal/protocol/trust/fetch.go",
		"ask.Start = ask.Checkpoint && fr.mayStart(ask.Address)", "",
		simulated("TestANewcomerIsSeated"), "it walked",
	}, {
		"base: a node that takes a distant link without a trail", "chain/add.go",
		"for u.follow(now, u.keyring.following())", "for u.follow(now, u.keyring.heads.holders(address.Prefix{}.Overlaps))",
		atlas("TestNoNodeTakesADistantLink"), "on its certificate alone",
	}, {
		"base: an anchor that lets distant keys lapse", "internal/protocol/trust/trust.go",
		"\tt.Anchor.patrol()\n", "",
		inPackage("protocol/core", "TestAnAnchorFetchesAKey"), "still holds the first key",
	}, {
		"base: leavers that take the ancestry with them", "internal/protocol/roster/leaver.go",
		" && l.trust.Needed()", " && false",
		simulated("TestLeaversStay"), "lacks the ancestry",
	}, {
		"base: any section's table", base,
		"!ok || !own.Prefix.Contains(pc.keyring.home)", "!ok",
		story("tables_that_do_not_count"), "a key in its root: the verdict",
	}, {
		"base: a retired key's table", base,
		"!pc.keyring.counts(now, &head{Trusted: own, superseded: pc.archive.superseded(id)})", "false",
		story("tables_that_do_not_count"), "has retired: the verdict",
	}, {
		"base: any key with a listed prefix", base,
		"return ok && bytes.Equal(value, wire.Encode(&entry))", "return ok || bytes.Equal(value, nil) && false",
		story("does_not_have"), "the path to another key.*: the verdict",
	}, {
		"base: a table certificate without a quorum", base,
		"return true, base.Certificate.Check(pc.network, own)", "return true, nil",
		story("does_not_have"), "by too few: the verdict",
	}, {
		"base: a pledge that the own half does not name", base,
		" && link.Digest(pc.network) == half.Pledges[Side(key.Prefix)]", "",
		story("from_its_pledge"), "another key and its pledge",
	}, {
		"base: a half of a merge that does not confirm the other", "chain/add.go",
		" || u.acceptOtherSide(now)", "",
		story("confirms_the_other_side"), "both sides: the verdict|the merged key: the verdict",
	}, {
		"base: keys ordered by generation", "chain/key.go",
		"k.Birth.Compare(other.Birth), ", "",
		story("has_outrun"), "the verdict is accepted, want fork",
	}, {
		"base: replacing a live rival", "chain/accept.go",
		"return key.Birth.Before(h.Expiry(u.network))", "return false",
		story("only_once_that_has_expired"), "while it was live: the heads moved",
	}, {
		"base: never replacing a rival", "chain/accept.go",
		"return key.Birth.Before(h.Expiry(u.network))", "return true",
		story("only_once_that_has_expired"), "the real key: the verdict",
	}, {
		"base: a node that never asks about a rival", "internal/protocol/trust/fetch.go",
		"!f.contested && fr.atlas.Contested(m.Key)", "false",
		simulated("TestFalseKeysAreReplaced"), "[1-9][0-9]* still are",
	}, {
		"base: an anchor that keeps an expired rival", "internal/protocol/atlas/base.go",
		"return a.Contests(key) &&", "return !a.Anchor() && a.Contests(key) &&",
		simulated("TestAMisledAnchorIsHealed"), "the anchor still holds",
	}, {
		"base: a table that keeps an expired rival", "internal/protocol/table/walk.go",
		"if t.replaces(key, entries, rivals) ||", "if len(rivals) < 0 ||",
		simulated("TestFalseKeysAreReplaced"), "[1-9][0-9]* streams have no receipt",
	}, {
		"base: a client that repeats its section's walk", "internal/protocol/trust/client.go",
		"case request.Table && s.farBehind(request, head):", "case false:",
		simulated("TestANewClientWalks"), "the client took",
	}, {
		"base: a client that takes only the root, and no certificate", "internal/protocol/table/proof.go",
		"base.Certificate = chain.ByCertificate, *certificate\n\treturn base, true", "base.Certificate = chain.ByCertificate, *certificate\n\treturn base, false",
		simulated("TestANewClientWalks"), "the client took",
	}, {
		"base: following a branch that was replaced", "chain/branches.go",
		"accepted.conflict = b.keyring.replaced(key)", "",
		story("only_once_that_has_expired"), "the replaced branch goes on",
	}}
}
