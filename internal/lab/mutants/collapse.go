package main

// collapseBugs make more work of an answer that is only late.
func collapseBugs() []mutant {
	return []mutant{{
		"collapse: a whole backlog for the deputy", "internal/delivery/forward.go",
		"d.credit.restart()", "",
		inPackage("core", "MovesItsBacklog"), "it gave the deputy",
	}, {
		"collapse: leaving a leader that is only behind", "internal/leader/leader.go",
		" && !l.behind(h)", "",
		inPackage("core", "AtWorkButFarBehind"), "followed another member",
	}, {
		"collapse: an early turn for every call", "internal/delivery/forward.go",
		"case !d.Env.Strained():", "case true:",
		inPackage("core", "DoNotAllOffer"), "before their turns began",
	}, {
		"collapse: early turns that earn no more", "internal/delivery/forward.go",
		"earlyRefund = 4", "earlyRefund = 0",
		inPackage("core", "SitsOnAccepted"), "calls were served",
	}, {
		"collapse: a window for each member in an outage", "internal/delivery/forward.go",
		"afterStall = 5 * time.Second", "afterStall = 0",
		inPackage("core", "EachFillAWindow"), "by itself",
	}, {
		"collapse: a handover timed by a follower's lag", "internal/membership/successor.go",
		"2*m.strain()", "0",
		inPackage("core", "AHandoverEndsThough"), "the handover took",
	}, {
		"collapse: pings at a fixed pace", "internal/clientcore/send_watch.go",
		"rotaSlots = 8", "rotaSlots = 1",
		inPackage("clientcore", "WaitsLongPingsRarely"), "pings in",
	}, {
		"collapse: further rounds of questions for slow members", "internal/clientcore/canvass.go",
		"= 15 * time.Second, 2 * time.Minute", "= time.Second, 10 * time.Second",
		suite{pkg: "./client", tests: "SlowMembersAreNotAsked"}, "deadline exceeded|were asked",
	}, {
		"collapse: calls that pile up in a starved client", "client/driver.go",
		" && d.lingering < maxLingering", "",
		suite{pkg: "./client", tests: "StarvedClient"}, "calls are under way",
	}}
}
