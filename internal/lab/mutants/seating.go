package main

// seatingMutants each break one rule on who sits after a link.
func seatingMutants() []mutant {
	return []mutant{{
		"seating: letting leavers go whoever is missing", "internal/protocol/successor/proposal.go",
		"gone := p.released(key.Roster)", "gone := p.Gone(key.Roster)",
		simulated("TestAHandoverDoesNotLetLeaversGo"), "have no receipt",
	}, {
		"seating: missing only those whose connections have broken", "internal/protocol/handover/drafter.go",
		"return ^reported", "return 0",
		simulated("TestAHandoverDoesNotLetLeaversGo"), "have no receipt",
	}, {
		"seating: a quorum that lacks the ancestry", "internal/protocol/successor/proposal.go",
		"return before < old.Witnesses() ||", "return before >= 0 ||",
		simulated("TestTheAncestrySurvivesCrashes"), "no node of the network holds",
	}, {
		"seating: ready without the ancestry", "internal/protocol/call/headcount.go",
		` && s.Lacks == ""`, "",
		simulated("TestTheAncestrySurvivesARollingWipe"), "hold the section's ancestry",
	}, {
		"seating: a leader that chooses the heirs", "internal/protocol/merge/merge.go",
		"!fairTo(sibling, m.demanded(), p.Heirs)", "!fairTo(sibling, nil, p.Heirs)",
		simulated("TestALeaderCannotChooseWhich"), "are hostile",
	}}
}
