package main

// clockMutants returns the bugs by which a step of the wall clock does lasting harm.
func clockMutants() []mutant {
	const clock = "internal/core/clock.go"
	return []mutant{{
		"clock: a step counts as time that has passed", clock,
		"max(moved-set, 0)", "max(moved, 0)",
		simulated("TestAClockThatGoesWrongInSmallSteps"), "it has lost its seat",
	}, {
		"clock: a step does not age nonces", clock,
		"AgeNonces(moved.Abs())", "AgeNonces(elapsed)",
		suite{pkg: "./internal/core", tests: "TestAnOldNonce"}, "gave a share",
	}}
}
