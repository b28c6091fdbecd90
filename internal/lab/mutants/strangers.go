package main

// strangerMutants are bugs in hanging up on peers.
func strangerMutants() []mutant {
	const file = "internal/daemon/transport/strangers.go"
	transport := func(tests string) suite { return suite{pkg: "./internal/daemon/transport", tests: tests} }
	return []mutant{
		{
			"strangers: they crowd out a fellow",
			file, "if p.kept != kept || p.conn == nil", "if p.conn == nil",
			transport("IdlestStrangers"), "that was wanted",
		},
		{
			"strangers: one is hung up on while in use",
			file, "time.Now().Add(-t.limits.strangerIdle)", "time.Now()",
			transport("StrangerThatIsInUse"), "Connections",
		},
	}
}
