package main

// edgeMutants are bugs between clients and nodes: in multiplexed connections, and in forwarding.
func edgeMutants() []mutant {
	api := func(tests string) suite { return suite{pkg: "./internal/daemon/api", tests: tests} }
	const multiplex, forward, forwarded = "internal/daemon/api/multiplex.go", "internal/daemon/api/forward.go", "internal/daemon/api/forwarded.go"
	return []mutant{
		{
			"edge: a multiplexed call needs no room",
			multiplex, "!x.take(callCost + x.cost(length)); {", "!x.take(0); {",
			api("HostWithoutRoom"), "the node has read",
		},
		{
			"edge: an evicted call keeps its response",
			multiplex, "if stuck {", "if stuck && false {",
			api("ResponsesThatNoClientTakes"), "still holds",
		},
		{
			"edge: frames cost nothing",
			multiplex, "c.pay(ctx, quota.Lookup+quota.Bytes(length))", "c.pay(ctx, 0)",
			api("FramesThatAreNoCalls"), "empty frames",
		},
		{
			"edge: a call has no window",
			multiplex, "return x.untaken >= mux.Window", "return x.untaken >= 8*mux.Window",
			api("SlowReader"), "responses are taken",
		},
		{
			"edge: a forwarder passes on any page",
			forward, `isConnect(response.Header.Get("Content-Type"))`, "true",
			api("NoOpenProxy"), "reached the member",
		},
		{
			"edge: a client has a share at each forwarder",
			forwarded, "parts := []part{{share: theirs}}", "parts := []part{{share: ss.open(now, shareName{forwarder, false}, forwarder)}}",
			api("ManyForwarders"), "it (had|opened|holds)",
		},
		{
			"edge: a forwarder's clients have no share of it",
			forwarded, "part{share: its, account: client}", "part{share: its}",
			api("OneClientCannotUseUp"), "another client waited",
		},
		{
			"edge: whoever names a client spends its share",
			forwarded, "parts[0].account = forwarder", "parts[0].account = client",
			api("LyingForwarder"), "its victim",
		},
		{
			"edge: a forwarder's word is the member's",
			"internal/daemon/api/remote/via.go", "if m == nil || len(signature) ==", "if true || len(signature) ==",
			api("CannotEndADrain"), "was believed",
		},
	}
}
