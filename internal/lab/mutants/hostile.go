package main

// hostileMutants are bugs in how a node stands up to what strangers and single members tell it.
func hostileMutants() []mutant {
	const fetch = "internal/protocol/trust/fetch.go"
	return []mutant{{
		"hostile: dialling an endpoint that its node has not signed", "internal/protocol/delivery/contact.go",
		"return chain.Contact{Key: from.Key}", "return from",
		machines("CannotSayWhereAnotherNodeListens"), "it dials",
	}, {
		"hostile: a signed endpoint is good for ever", "internal/protocol/delivery/contact.go",
		"d.Env.Now.Sub(signed.At).Abs() < contactLife && ", "",
		machines("OnlyAnEndpointThatItsNode"), "former:1 is dialled",
	}, {
		"hostile: an endpoint that was signed in the future", "internal/protocol/delivery/contact.go",
		".Abs() < contactLife", " < contactLife",
		machines("OnlyAnEndpointThatItsNode"), "postdated:1 is dialled",
	}, {
		"hostile: a relay pays for what it passes on", "internal/protocol/core/dispatch.go",
		"cause.Wasted = wasted\n", "\n",
		machines("RelaysAreNotPaused"), "has been paused",
	}, {
		"hostile: checks without end for what is inside packets", "internal/protocol/core/dispatch.go",
		"cause.Overdrawn = n.opened.Spent(n.env.Now, cause.Peer)", "",
		machines("HoldUpTurnsWithJunk"), "signatures checked",
	}, {
		"hostile: a search stays with whoever began it", fetch,
		"fr.outranks(s, f.holder)", "false",
		machines("SearchThatAnotherHasJoined"), "search has ended",
	}, {
		"hostile: widening without end", fetch,
		"widen.Covers(f.scope) && early", "widen.Covers(f.scope)",
		machines("KeepTheSearchForAKey"), "the message took",
	}, {
		"hostile: keeping the writes of a turn that panicked", "internal/daemon/node/shield.go",
		"s.disk.Abandon()", "",
		inPackage("daemon/node", "TestAFrameThatCausesAPanic"), "want",
	}, {
		"hostile: a neighbour's word for where a fellow listens", "internal/protocol/core/core.go",
		" || n.atlas.Live(own.Key) && !n.given(to)) {", ") {",
		machines("WhereAFellowMemberListens"), "it dials",
	}, {
		"hostile: a restart forgets used passes", "internal/protocol/passes/passes.go",
		"r.restore()", "",
		machines("ReplayedAfterARestart"), "an eavesdropper",
	}}
}
