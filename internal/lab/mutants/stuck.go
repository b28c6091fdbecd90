package main

// stuckBugs let a few members keep mail out, or keep it from arriving.
func stuckBugs() []mutant {
	return []mutant{{
		"an outbox that outgrows its record", "internal/stream/apply.go",
		"case e.Held() >= MaxRun:", "case false:",
		inPackage("stream", "NoMoreThanItsRecord"), "cannot be read",
	}, {
		"offering one branch under another's certificate", "internal/delivery/retry.go",
		"useful && d.Ledger.Holds(entry, a.Position)", "useful",
		inPackage("core", "ForAnotherBranchOpensNoBreaker"), "in ten minutes",
	}, {
		"passing a call from leader to leader for ever", "internal/delivery/forward.go",
		"maxForwards = 2", "maxForwards = 1 << 30",
		inPackage("core", "ToAndFro"), "in five minutes",
	}, {
		"believing for ever that a leader is crowded", "internal/delivery/forward.go",
		"return d.Env.Now.Sub(d.deferral.crowdedAt) < patience", "return true",
		inPackage("core", "SaysCrowdedToBusyMembers"), "no call was served",
	}, {
		"a backlog that waits for the next lap", "internal/delivery/errand.go",
		"d.goOn()", "",
		inPackage("core", "ABacklogLeaves"), "messages have arrived",
	}, {
		"a turn that is fixed by the lag of one moment", "internal/delivery/retry.go",
		" && 3*step > 2*d.step", "",
		inPackage("core", "ByALagThatHasPassed"), "has had no turn",
	}}
}
