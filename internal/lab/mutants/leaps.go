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
	}}
}
