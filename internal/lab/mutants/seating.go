package main

// seatingMutants each break one rule on who sits after a link.
func seatingMutants() []mutant {
	const leader, merge, proposal = "internal/protocol/membership/leader.go", "internal/protocol/membership/merge.go", "internal/protocol/membership/proposal.go"
	return []mutant{{
		"seating: letting leavers go whoever is missing", proposal,
		"gone := p.released(key.Roster)", "gone := p.gone(key.Roster)",
		simulated("TestAHandoverDoesNotLetLeaversGo"), "have no receipt",
	}, {
		"seating: missing only those whose connections have broken", leader,
		"m.absent(node) || unheard &&", "m.absent(node) || false && unheard &&",
		simulated("TestAHandoverDoesNotLetLeaversGo"), "have no receipt",
	}, {
		"seating: a quorum that lacks the ancestry", proposal,
		"return before < old.Witnesses() ||", "return before >= 0 ||",
		simulated("TestTheAncestrySurvivesCrashes"), "no node of the network holds",
	}, {
		"seating: ready without the ancestry", "internal/protocol/call/headcount.go",
		` && s.Lacks == ""`, "",
		simulated("TestTheAncestrySurvivesARollingWipe"), "hold the section's ancestry",
	}, {
		"seating: a leader that chooses the heirs", merge,
		"!fairTo(sibling, m.demanded(t), p.Heirs)", "!fairTo(sibling, nil, p.Heirs)",
		simulated("TestALeaderCannotChooseWhich"), "are hostile",
	}}
}
