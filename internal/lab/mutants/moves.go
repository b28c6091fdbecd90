package main

// moves returns the bugs that break a rule of finding nodes that have moved.
func moves() []mutant {
	const directory, move = "internal/protocol/directory/directory.go", "chain/move.go"
	replays := simulated("TestForgedAndReplayedMoves")
	return []mutant{{
		"move: a node takes a forgery", directory,
		"if !move.Signed(d.env.Net) {", "if false {",
		replays, "after a forgery",
	}, {
		"move: a node takes an earlier one", directory,
		" && !move.Replaces(held)", " && move == *held",
		replays, "after an earlier move",
	}, {
		"move: one from another listing counts", directory,
		"ok && node.Is(listed)", "ok && node.Key == listed.Key",
		replays, "still holds a move",
	}, {
		"move: a node with an old disk never outbids itself", directory,
		"max(move.Number+1, uint64(d.env.Now.UnixMilli()))", "uint64(d.env.Now.UnixMilli())",
		simulated("TestAMoverComesBack"), "looks for",
	}, {
		"move: heartbeats start no exchange", directory,
		"if from != d.env.Self.Key &&", "if false &&",
		simulated("TestManyMoveAtOnce/^while"), "looks for",
	}, {
		"move: an announcement is not repeated", directory,
		"		d.announce(own, move)\n", "		d.announce(own, move)\n		d.answered = nil\n",
		simulated("TestManyMoveAtOnce/nobody_hears"), "looks for",
	}, {
		"move: those who moved first are not told", directory,
		"ours != nil && move.Listed.Key != d.env.Self.Key", "ours != nil && false",
		simulated("TestManyMoveAtOnce/one_more"), "looks for",
	}, {
		"move: a handover lists nobody anew", "internal/protocol/successor/proposal.go",
		"\t\tp.relist(next.Members)\n", "",
		replays, "still holds a move",
	}, {
		"move: a distant section ignores them", "internal/protocol/trust/censuses.go",
		"l.moves.Apply(l.census.Members)", "l.census.Members",
		simulated("TestADistantSectionFinds"), "the receipt",
	}, {
		"move: a client takes a forgery", move,
		" && m.Signed(n) {", " {",
		suite{pkg: "./chain", tests: "TestMergeOfMoves"}, "forged",
	}, {
		"move: a client never asks an anchor", "internal/protocol/clientcore/refresh.go",
		"if len(s.anchors) == 0 ||", "if len(s.anchors) >= 0 ||",
		simulated("TestAClientGetsPast"), "the client to find the members",
	}}
}
