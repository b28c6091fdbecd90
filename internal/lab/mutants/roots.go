package main

func inChain(tests string) suite { return suite{pkg: "./chain", tests: tests} }

// rootMutants have a verifier take too little for the anchors' word on a key, or an anchor give its word too freely.
func rootMutants() []mutant {
	const inclusion = "chain/inclusion.go"
	return []mutant{{
		"roots: one anchor is enough", inclusion,
		"if len(counted) >= terms.Threshold {\n\t\t\treturn counted[:terms.Threshold]",
		"if len(counted) > 0 {\n\t\t\treturn counted",
		inChain("TestALeapTakes"), "accepted .*, want needs links",
	}, {
		"roots: any signer is an anchor", inclusion,
		"in.Key == signer && ", "in.Key != quorum.PublicKey{} && signer != quorum.PublicKey{} && ",
		inChain("TestALeapTakes"), "accepted .*, want needs links",
	}, {
		"roots: retired anchors count", inclusion,
		"if !inForce {", "if !inForce && terms == nil {",
		inChain("TestRetiredAnchors"), "accepted .*, want needs links",
	}, {
		"roots: they never expire", inclusion,
		"now.Before(in.Time.Add(n.Params.Skew+RootLifetime)) && ", "",
		inChain("TestASignedRootCounts"), "accepted .*, want needs links",
	}, {
		"roots: one from the future counts", inclusion,
		" && !n.early(now, in.Time)", "",
		inChain("TestASignedRootCounts"), "accepted .*, want needs links",
	}, {
		"roots: no signature is checked", inclusion,
		"return !in.Includes(v.network, key)", "return false",
		inChain("TestOldSecretsAndCaptured"), "accepted .*, want invalid",
	}, {
		"roots: a stamp is one", inclusion,
		"return in.signed(n, signingKeys, in.Path.Root(n, in.leaf(n, key)))",
		"root := in.Path.Root(n, in.leaf(n, key))\nreturn in.signed(n, signingKeys, root) || in.signed(n, cosigning, root)",
		inChain("TestAStampIsNo"), "accepted .*, want invalid",
	}, {
		"roots: the past is not signed", inclusion,
		"n.Digest(\"key-leaf\", &key, wire.Func(in.codePast))", "n.Digest(\"key-leaf\", &key)",
		inChain("TestNoBitOfALeap"), "does not matter",
	}}
}
