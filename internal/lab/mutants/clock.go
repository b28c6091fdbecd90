package main

// clockMutants returns the bugs by which a step of the wall clock does lasting harm.
func clockMutants() []mutant {
	const clock = "internal/protocol/core/clock.go"
	return []mutant{{
		"clock: a step counts as time that has passed", clock,
		"max(moved-set, 0)", "max(moved, 0)",
		simulated("TestAClockThatGoesWrongInSmallSteps"), "it has lost its seat",
	}, {
		"clock: a step does not age nonces", clock,
		"AgeNonces(moved.Abs())", "AgeNonces(elapsed)",
		suite{pkg: "./internal/protocol/core", tests: "TestAnOldNonce"}, "gave a share",
	}, {
		"clock: a client goes back on any checkpoint", "chain/clock.go",
		"answer.For == asked", "(answer.For == asked || true)",
		inPackage("vectors", "TestAttackVectors/checkpoints_that_set_no"), "as the answer: the verdict",
	}, {
		"clock: a client goes back on an answer that was kept back", "chain/clock.go",
		"if stale ||", "if stale && false ||",
		inPackage("vectors", "TestAttackVectors/nothing_that_is_replayed"), "kept back: the verdict",
	}, {
		"clock: a new client believes its own", "internal/protocol/clientcore/machine.go",
		"m.trust.untimed = m.trust.head()", "_ = m.trust.head()",
		suite{pkg: "./client", tests: "TestAReplayedCheckpoint"}, "expired a month ago counts",
	}, {
		"clock: a node passes on each challenge at once", "internal/protocol/trust/clock.go",
		"b.asking || len(b.next) == 0", "len(b.next) == 0",
		suite{pkg: "./internal/protocol/core", tests: "TestOneHostsChallenges"}, "a new client is answered by",
	}, {
		"clock: a node bundles wrong times with right ones", "internal/protocol/trust/clock.go",
		"bandOf(request.Challenge.Time.Sub(cc.env.Now),", "bandOf(0,",
		inPackage("protocol/core", "TestChallengesWithWrongTimes"), "a new client is answered by",
	}, {
		"clock: a client takes a bundle that does not cover its time", "chain/bundle.go",
		"c.Time.Before(a.Earliest) || c.Time.After(a.Latest)", "false",
		inPackage("vectors", "TestAttackVectors/a_clock_is_confirmed_in"), "but not its time: the verdict",
	}, {
		"clock: anchors confirm a bundle by its first time", "internal/protocol/trust/clock.go",
		" && agrees(b.Latest)", "",
		inPackage("protocol/core", "TestAnchorsConfirm"), "is confirmed: true",
	}, {
		"clock: anchors confirm any time", "internal/protocol/trust/clock.go",
		"a.env.Now.Sub(at).Abs() <= a.env.Net.Params.Skew", "true",
		inPackage("protocol/core", "TestAnchorsConfirm"), "is confirmed: true",
	}, {
		"clock: an anchor signs whatever comes with a challenge", "internal/protocol/trust/anchor.go",
		"a.answerBundle(from, m.Bundle)", "a.sign(from, m.For)",
		inPackage("protocol/core", "TestAnchorsConfirm"), "signed for a made-up key",
	}, {
		"clock: a client asks only if its own key has expired", "internal/protocol/clientcore/trust.go",
		"t.verifier.Ahead(t.m.now) && !t.live(t.verifier.Head(target))", "t.verifier.Ahead(t.m.now) && !t.live(t.head())",
		simulated("TestAClientWhoseClockWasNearlyALifetimeAhead"), "the receipt",
	}}
}
