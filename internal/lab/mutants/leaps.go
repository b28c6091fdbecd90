package main

// leapBugs have a verifier leap on too little, or hide a fork behind a leap.
func leapBugs() []mutant {
	return []mutant{{
		"leaps: no trail", "chain/leap.go",
		"v.CheckTrail(now, key.Ref, trail); err != nil", "v.CheckTrail(now, key.Ref, trail); false",
		inPackage("protocol/core", "TestLeap/NeedsATrail"), "it has taken one of",
	}, {
		"leaps: any path will do", "chain/leap.go",
		"word)) < len(word)", "word)) < 0",
		simulated("TestFalseLeapsMislead"), "accepted a second successor",
	}, {
		"leaps: any root will do", "internal/protocol/trust/inclusions.go",
		"!inclusion.Includes(in.env.Net, in.key)", "false",
		inPackage("protocol/core", "TestLeap/AFellowCannotPlantARoot"), "it passes on a false root",
	}, {
		"leaps: an undated checkpoint will do with mail", "internal/protocol/trust/push.go",
		"t.atlas.Included(key, word.Inclusions) && ", "",
		inPackage("protocol/core", "TestAnchorsWord/DoesNotCount"), "it has taken the key: true",
	}, {
		"leaps: any current root will do with mail", "internal/protocol/atlas/word.go",
		"!in.Recent(w.env.Net, w.env.Now)", "!in.Current(w.env.Net, w.env.Now)",
		inPackage("protocol/core", "TestAnchorsWord/DoesNotCount"), "it has taken the key: true",
	}, {
		"leaps: skipped links hide a fork", "internal/protocol/atlas/leap.go",
		"len(branch) > 0 {", "false {",
		inPackage("protocol/core", "BeforeAndAfterALeap"), "has no evidence of the fork",
	}, {
		"leaps: a question to the anchors for each asker", "internal/protocol/trust/inclusions.go",
		"pause = min(max(use, retryInclusions), renewInclusions)", "pause = time.Second",
		inPackage("protocol/core", "TestLeap/TheAnchorsLoad"), "leaps took",
	}, {
		"leaps: past a live key", "chain/leap.go",
		"return now.Before(h.Expiry(v.network)) || slices", "return slices",
		inChain("TestALeapGoesOnly/from_a_live"), "accepted .*, want needs links",
	}, {
		"leaps: over a section that is followed", "chain/leap.go",
		" || slices.Contains(v.keyring.following(), h)", "",
		inChain("TestAVerifierWalksTheSections"), "accepted .*, want needs links",
	}, {
		"leaps: to a key that has expired", "chain/leap.go",
		"!key.Live(v.network, now) || !v.MayLeap", "!v.MayLeap",
		inChain("TestALeapGoesOnly/to_an_expired"), "accepted .*, want needs links",
	}, {
		"leaps: back to an earlier key", "chain/leap.go",
		"h.Generation >= key.Generation || !h.Before(key.Key)", "false",
		inChain("TestALeapGoesOnly/to_an_earlier"), "has replaced its expired rival",
	}, {
		"leaps: from none of the verifier's keys", "chain/leap.go",
		"return leap.From(heads)", "return leap, len(heads) > 0",
		inChain("TestALeapTakes"), "accepted .*, want needs links",
	}}
}
