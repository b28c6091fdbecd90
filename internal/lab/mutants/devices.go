package main

// revokingMutants returns the ways back in that a removed device must find.
func revokingMutants() []mutant {
	const checks = "internal/protocol/round/devices.go"
	thieves := simulated("TestSeedsOfDevices")
	return []mutant{{
		"revoking: voters sign for a removed device", checks,
		"position.Number > certified && d.space.Removed(e.Stream.Grant)", "position.Number > certified && false",
		thieves, "which was removed before",
	}, {
		"revoking: voters take a removed device's discard", checks,
		" || d.space.Removed(ack.Grant) {", " {",
		thieves, "has not read",
	}, {
		"revoking: a new list keeps the lock", "internal/protocol/secrecy/list.go",
		"own := [32]byte(secrets)", "secrets = secrets[len(secrets)-32:]\n\town := [32]byte(secrets)",
		thieves, "is unlocked for",
	}}
}
