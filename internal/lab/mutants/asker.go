package main

// forkedAsker returns the bugs that break the rule for following a key that has asked to merge, and has forked.
func forkedAsker() []mutant {
	const add, rule = "chain/add.go", "next = u.absorbedYield(h)"
	story := func(name string) suite { return suite{pkg: "./internal/vectors", tests: "TestAttackVectors/" + name} }
	return []mutant{{
		"middleman: a node answers wherever it was dialled", "internal/daemon/transport/endpoints.go",
		"serverName(endpoint) == name", "true",
		suite{pkg: "./internal/daemon/node", tests: "TestACapturedSectionCannotSay"}, "through the middleman",
	}, {
		"two trails: one is kept through a move", "chain/verifier.go",
		"if home != v.keyring.home {", "if false {",
		suite{pkg: "./chain", tests: "TestOneSectionIsNotTwoWitnesses"}, "Add: accepted",
	}, {
		"two trails: one will do from an expired key", "chain/confirm.go",
		"!cs.forgeable(now, key) ||", "true ||",
		story("a_captured_section_vouches"), "the verdict is accepted",
	}, {
		"two trails: they may share a section", "chain/confirm.go",
		"slices.Contains(other.through, p)", "slices.Equal(other.through, c.through)",
		story("a_captured_section_vouches_for"), "another trail through it: the verdict",
	}, {
		"two trails: the halves of one section are two witnesses", "chain/confirm.go",
		"section.Shorten(bits.LeadingZeros64(distance) + 1)", "section.Shorten(max(section.Len(), bits.LeadingZeros64(distance)))",
		story("a_captured_section_vouches_twice"), "one through the other: the verdict",
	}, {
		"two trails: a live head is a witness beside its own region", "chain/confirm.go",
		" && cs.avoids(c, h.Prefix)", "",
		story("a_captured_section_vouches_for_its_merge"), "with a trail: the verdict",
	}, {
		"forked asker: its absorbed yield is not followed", add,
		"next = u.branches.absorbedYield(h)", "next = nil",
		suite{pkg: "./internal/protocol/core", tests: "TestThoseWhoHearOfTheAskersForkFirst"}, "to the sibling ends in",
	}, {
		"forked asker: any yield is followed once one is absorbed", "chain/branches.go",
		"yield := b.pool.byDigest[absorption.Half.Yield]", "for _, c := range b.pool.from[h.Ref.ID] {\nif c.Kind == Yield {\nreturn c\n}\n}\nvar yield *candidate",
		story("absorption_comes_first"), "absorbs another yield: the verdict",
	}, {
		"forked asker: a yield is followed that makes no merge", "chain/branches.go",
		"b.keyring.mergeWithAccepted(yield.parent, yield.Link); !ok", "b.keyring.mergeWithAccepted(yield.parent, yield.Link); !ok && false",
		story("makes_no_merge"), "names that yield: the verdict",
	}, {
		"forked asker: an absorption revives an expired key", add,
		"len(links) == 0 || !u.keyring.counts(now, h)", "len(links) == 0 || !u.keyring.counts(now, h) && u.branches.absorbedYield(h) == nil",
		story("its_key_has_expired"), "the sibling's absorption: the verdict",
	}, {
		"forked asker: an absorption counts before it is accepted", "chain/branches.go",
		"absorption, ok := b.archive.successor(", "if cs := b.pool.from[b.keyring.head(h.Prefix.Sibling().First()).Ref.ID]; len(cs) > 0 && cs[len(cs)-1].Kind == Absorb {\nc := cs[len(cs)-1]\nreturn b.pool.byDigest[c.Half.Yield]\n}\nabsorption, ok := b.archive.successor(",
		story("absorption_is_not_proved"), "under an expired key: the verdict",
	}}
}
