package main

// guessMutants let a guess pass that is out of order, or lose or misplace its lift. order.go has more of them.
func guessMutants() []mutant {
	const guess = "internal/protocol/stream/guess.go"
	return []mutant{{
		"guesses: a lift needs no signature", guess,
		" && s.TopSigned(e.Stream, lift.SignedRank)", "",
		machines("TestLift/NeedsItsSenders"), "members vote for it",
	}, {
		"guesses: a lift may have any number and stream", guess,
		"lift.In(s.net, e.Stream) && ", "",
		machines("TestMisplacedLift/DoesNotRaise"), "members sign for box",
	}, {
		"guesses: a sequel does not carry its stream's lift", guess,
		"lift = lift.Join(inbox.Lift)", "_ = inbox",
		machines("TestASequelsClaims"), "without the lift",
	}, {
		"guesses: any claim of the destination clears one", guess,
		" || a.Position != drained", " || a.Position != drained && false",
		machines("TestGuess/IsNotClearedByAnother"), "members vote for it",
	}, {
		"guesses: a first one is cleared before accepted mail is read", guess,
		".certified == 0", ".certified >= 0",
		machines("TestAFirstGuessIsNot"), "members vote for it",
	}, {
		"guesses: a certificate without its lift clears one", guess,
		" || !e.Lift.Covers(a.Lift)", "",
		machines("TestLift/OutOfAClearance"), "members vote for it",
	}, {
		"guesses: streams that await a receipt are not compared", guess,
		"highest = max(highest, gs.ledger.Sibling(&e.Stream, nonce).Top.Rank)", "_ = nonce",
		machines("TestAFirstGuessIsNot"), "members vote for it",
	}, {
		"guesses: forgotten streams are not compared", guess,
		"max(past.beside(e.Stream.Nonce), gs.ledger.Closure.highestForgotten())", "past.beside(e.Stream.Nonce)",
		inPackage("protocol/stream", "TestAGuessMustClear"), "is refuted: false",
	}, {
		"guesses: none from before a refounding is checked", guess,
		"refounded.Add(-2*gs.ledger.net.Params.Skew)", "refounded",
		machines("TestVotersCheckAGuessFrom"), "is refuted: false",
	}, {
		"guesses: a follower is not checked", guess,
		"g.last, g.lowest = max(g.last, number), min(g.lowest, rank)",
		"if opens {\ng.last, g.lowest = max(g.last, number), min(g.lowest, rank)\n}",
		machines("TestFollower/IsCheckedByItself"), "members vote for it",
	}, {
		"guesses: anyone may announce a rank", guess,
		" && l.Signatures.TopSigned(*s, top)", "",
		machines("TestLift/IsAnnounced"), "has missed the announcement",
	}}
}
