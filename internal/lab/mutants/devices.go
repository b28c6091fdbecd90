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
	}, {
		"revoking: voters confirm that a removed device is listed", checks,
		"return !d.space.Removed(item.Stream.Grant)", "return true",
		machines("WithKeyedDevices/ConfirmNoRemoved"), "what they must refuse",
	}, {
		"revoking: voters sign a receipt that names an old lock", checks,
		"return item.Lock != d.lock(&item.Stream)", "return false",
		machines("WithKeyedDevices/TheLatestLock"), "what they must refuse",
	}, {
		"revoking: voters take a discard that is not signed", checks,
		"return ack.CheckDevice(d.net) == nil", "return true",
		machines("WithKeyedDevices/NoForgedDiscard"), "what they must refuse",
	}, {
		"revoking: a device discards the list of devices", checks,
		"; !aboutSender {", "; !aboutSender && false {",
		machines("WithKeyedDevices/DiscardAList"), "what they must refuse",
	}, {
		"revoking: voters drop mail on a forged cursor", checks,
		" || !drop.Cursors[i].Signed(d.net, name)", "",
		machines("WithKeyedDevices/OnAForgedCursor"), "what they must refuse",
	}, {
		"revoking: voters drop mail that a device has not passed", checks,
		" || drop.Cursors[i].Position.Number < drop.UpTo.Number", "",
		machines("WithKeyedDevices/HasNotRead"), "what they must refuse",
	}, {
		"revoking: a removed device lists the mail", "internal/protocol/mailbox/list.go",
		"err == nil && mb.Space.Removed(request.Pass.Grant)", "false",
		machines("WithAKeyOfItsOwn/IsRefused"), "a call to list gets",
	}, {
		"revoking: a member serves mail that no quorum has confirmed", "internal/protocol/mailbox/keyed.go",
		"mb.Env.Charge(r.host, witnessWork)", "if then(); true {\nreturn\n}",
		machines("WithAKeyOfItsOwn/IsNotServed"), "the device is served: true",
	}}
}
