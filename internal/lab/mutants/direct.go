package main

// directMutants are bugs in what goes between strangers: in datagrams, and in hanging up.
func directMutants() []mutant {
	const post, direct, strangers = "internal/datagram/datagram.go", "internal/transport/direct.go", "internal/transport/strangers.go"
	datagram := func(tests string) suite { return suite{pkg: "./internal/datagram", tests: tests} }
	transport := func(tests string) suite { return suite{pkg: "./internal/transport", tests: tests} }
	return []mutant{
		{
			"direct: a forged address gets any amount",
			post, "known.credit -= size", "known.credit -= 0",
			datagram("ForgedAddress"), "the victim got",
		},
		{
			"direct: credit follows a peer to another address",
			post, "known.heard, known.credit = from, 0", "known.heard = from",
			datagram("ForgedAddress"), "the victim got",
		},
		{
			"direct: a replay is taken",
			post, "h.stamp <= known.stamp", "h.stamp < known.stamp",
			datagram("ArrivesOnce"), "a replay was taken",
		},
		{
			"direct: a datagram may bring any frame",
			direct, "ok, _ = core.Direct(letter.Frame)", "_, _ = core.Direct(letter.Frame)",
			transport("TrustedWithLittle"), "took .* bytes",
		},
		{
			"direct: a forged address pays for a datagram",
			direct, "case proved:", "case proved || true:",
			transport("TrustedWithLittle"), "took .* bytes",
		},
		{
			"direct: a fellow is hung up on",
			strangers, "if p.kept || p.conn == nil", "if p.conn == nil",
			transport("IdlestStrangers"), "that was wanted",
		},
	}
}
