package main

// oldDiskMutants each break one rule for members that come back with old or empty disks.
func oldDiskMutants() []mutant {
	const doubt = "internal/membership/doubt.go"
	return []mutant{{
		"members that have restarted vouch for each other", doubt,
		"min(unsure, minority)", "min(unsure, minority, 0)",
		machines("TestFreshSnapshotsGiveAKeyNoSecondSuccessor"), "different successors",
	}, {
		"a quorum of empty disks counts as a minority", doubt,
		"minority), forgetful)", "minority), 0*forgetful)",
		machines("TestAQuorumOfEmptyDisksWaits"), "and waits for",
	}, {
		"an unsure member signs toward a receipt", "internal/round/voter.go",
		" || !m.Reader", "",
		machines("TestMembersThatAreUnsureOfTheirDisks"), "have signed a receipt",
	}}
}
