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
		"rescue: an anchor needs more than its own operator's word", "internal/protocol/rescue/rescue.go",
		"r.atlas.Anchor() && entry.Instructs(", "false && entry.Instructs(",
		simulated("TestAnchorsReturn/WhenAll"), "signature",
	}, {
		"rescue: a survey believes only former members", finding,
		"!s.witnessed(now, step, key)", "true",
		inPackage("protocol/rescue/survey", "TestFormerMembersCastNoDoubt"), "disputed: true",
	}, {
		"rescue: no section keeps a checkpoint for an anchor", "internal/protocol/trust/checkpoints.go",
		"!recent(own.Key) || ", "len(terms.Anchors) > 1 || ",
		inPackage("protocol/core", "TestAnIdleSectionKeeps"), "has no checkpoint",
	}, {
		"rescue: a successor expires while the operators sign", anchor,
		"!voted && r.expiredUnused(m)", "!voted && false",
		simulated("TestOperatorsFollowTheManual/OffForANight/1_2_2_3"), "receipts are missing",
	}, {
		"rescue: members wait for lost disks under an order", "internal/protocol/recovery/catchup.go",
		"c.disk.lost == c.term.Ref && d.unheard == 0", "false",
		simulated("TestOperatorsFollowTheManual/AllButOne/0_1_2_3"), "receipts are missing",
	}, {
		"restart: nobody waits for a turn", "internal/protocol/restart/turns.go",
		"silent <= roster.Spare()", "silent >= 0",
		inPackage("protocol/core", "TestPlannedRestarts/BesideADeadFifth"), "a letter after the upgrade",
	}}
}
