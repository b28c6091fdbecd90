package main

// horizonMutants returns the bugs by which a section closes a stream without need, or opens a closed one again.
func horizonMutants() []mutant {
	third, closed := inPackage("protocol/core", "TestAThirdClosesNoStream"), simulated("TestAClosedStreamStaysClosed")
	return []mutant{{
		"horizon: one member's shortage is enough", "internal/protocol/space/shortage.go",
		"len(wanted)-roster.Witnesses()", "len(wanted)-1",
		third, "one member has had the stream closed",
	}, {
		"horizon: members attest a stream that is open", "internal/protocol/round/closing.go",
		" && r.ledger.ClosedUnderParent(item.Stream)", "",
		third, "false claims got",
	}, {
		"horizon: a merge drops the sibling's", "internal/protocol/repair/horizon.go",
		"theirs.Within(furthest)", "theirs.Within(stream.Horizon{})",
		closed, "a restored sender was told",
	}, {
		"horizon: a split drops it", "internal/protocol/repair/states.go",
		"Last: stream.HorizonRange.Last", "Last: table.Range.Last",
		closed, "a restored sender was told",
	}, {
		"horizon: a merge drops the sibling's fingerprints", "internal/protocol/stream/closed.go",
		"l.Root, theirs.Root, d.pagesWithin(sibling)", "l.Root, l.Root, d.pagesWithin(sibling)",
		inPackage("protocol/repair", "TestJustTheClosedStreamsStayClosed"), "is open again",
	}}
}
