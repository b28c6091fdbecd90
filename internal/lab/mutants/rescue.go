package main

// rescues returns the bugs that break a rule of bringing stopped sections back.
func rescues() []mutant {
	const anchor = "internal/protocol/rescue/anchor.go"
	const finding = "internal/protocol/rescue/survey/finding.go"
	return []mutant{{
		"rescue: a survey believes the refounding of a live key", finding,
		"step.Link.Kind == chain.Refound || ", "",
		simulated("TestRescueForksNoKey/OneLiar"), "would give a section",
	}, {
		"rescue: a survey believes a hostile third's link", finding,
		" || others > 0 && followers < parent.Roster.Witnesses()", "",
		simulated("TestRescueForksNoKey/AThird"), "the liars' link",
	}, {
		"rescue: an anchor signs for two successors", anchor,
		"r.env.Now.Before(last.until)", "false",
		simulated("TestRescue/AnchorsSignForOneSuccessor"), "for its rival",
	}, {
		"rescue: an anchor ignores the successor that the order names", anchor,
		"return named.Digest(n) == digest", "return true",
		simulated("TestRescue/OldQuorum"), "signed for a false successor",
	}, {
		"rescue: an order counts for ever", "internal/protocol/rescue/order/order.go",
		"now.Before(t.Until(n)) && ", "",
		simulated("TestRescue/FalseOrLapsed"), "had lapsed",
	}, {
		"restart: nobody waits for a turn", "internal/protocol/restart/turns.go",
		"silent <= roster.Spare()", "silent >= 0",
		inPackage("protocol/core", "TestPlannedRestarts/BesideADeadFifth"), "a letter after the upgrade",
	}}
}
