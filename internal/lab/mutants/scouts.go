package main

// scoutBugs have a question about a distant section routed many times over on full machines, or leave it to a liar.
func scoutBugs() []mutant {
	return []mutant{{
		"scouts: a chain for each member", "internal/protocol/trust/fetch.go",
		"fr.enlist(f)", "",
		inPackage("protocol/core", "FetchesALongChainOnce"), "the chain was asked for",
	}, {
		"scouts: a walk for each member", "internal/protocol/trust/table.go",
		" || t.spared(p, node.Key)", "",
		inPackage("protocol/core", "FetchesALongChainOnce"), "members have walked it",
	}, {
		"scouts: no further signers", "internal/protocol/trust/delegate.go",
		"furtherSigners = 3", "furtherSigners = 0",
		inPackage("protocol/core", "SilentThirdCannotKeepASection"), "still lacks the key",
	}, {
		"scouts: one that says that nothing is new is believed", "internal/protocol/trust/fetch.go",
		"case reached && f.delegated &&", "case false &&",
		inPackage("protocol/core", "HostileScouts"), "still lacks the key",
	}}
}
