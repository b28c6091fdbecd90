package main

// damageMutants returns the bugs by which a client believes a damaged file.
func damageMutants() []mutant {
	return []mutant{{
		"damage: a client's file is not summed", "internal/boltfile/verify.go",
		" && *said == sum", "",
		inPackage("gateway", "TestAGatewayDoesNotSendWhatHasRotted"), "pay 900",
	}}
}
