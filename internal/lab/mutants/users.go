package main

// userMutants returns the bugs in devices, files, rules and stamps that the simulated users must notice.
func userMutants() []mutant {
	const core = "internal/protocol/clientcore/"
	users, race := simulated("TestSeedsOfUsers"), simulated("TestADeviceThatIsAddedWhileItRaces")
	return []mutant{{
		"users: a first reader withdraws its addition too", core + "devices_enrol.go",
		"r.Kind == mail.DeviceListed && r.Key == e.own.Key }", "r.Key == e.own.Key }",
		race, "which is wrong about",
	}, {
		"users: a device's own rule is taken for its addition", core + "devices.go",
		"r.Kind == mail.DeviceJoining && r.Key == in.Key", "r.Key == in.Key",
		race, "which is wrong about",
	}, {
		"users: an acknowledgement divides a file", core + "read_bind.go",
		"if in.Count > 0 {", "if false {",
		users, "without its content",
	}, {
		"users: a held message leaves", core + "stream.go",
		"	if s.identity.Holds {", "	if false {",
		users, "never released",
	}, {
		"users: a message that a node has seen is withdrawn", core + "hold.go",
		">= in.Stream.doubtful()", ">= 0",
		users, "though a node had seen it",
	}, {
		"users: a withdrawn message keeps a pending record", "internal/protocol/sent/changes.go",
		"l.Annex(r, Draft) == nil {", "false {",
		users, "record",
	}, {
		"users: a gateway's copy takes another's claim for its own", "internal/protocol/keylog/replica.go",
		"stage != Spent && e.Salt == o.Salt", "stage != Spent && e.Salt > 0",
		simulated("TestCopiesOfAGateway"), "has made a second message",
	}, {
		"users: a discard takes every sender's mail", core + "mailbox.go",
		" && in.Which(u) }", " }",
		users, "P3 at",
	}, {
		"users: a new rule leaves the old one", core + "mailbox.go",
		"if len(earlier) == 0 {", "if true {",
		users, "though it has just set them",
	}, {
		"users: all receipts of a batch get one path", core + "receipt_stamp.go",
		"slices.Concat(paths[i], stamp.Path)", "slices.Concat(paths[0*i], stamp.Path)",
		users, "the stamped receipt of",
	}, {
		"users: a queue forgets a job's end", core + "jobs.go",
		"if !q.acknowledge(j.Stream.From(), j) {", "if !q.acknowledge(j.Stream.From(), j) && false {",
		simulated("TestSeedsOfJobs"), "after its end was saved",
	}, {
		"users: a queue lets a job go before the dead list has it", core + "jobs.go",
		"= jobDying, append", "= jobEnded, append",
		simulated("TestSeedsOfJobs"), "P[34] at",
	}, {
		"users: a queue lends a group's second job", core + "jobs.go",
		"if len(line) == 1 {", "if len(line) <= 2 {",
		simulated("TestSeedsOfJobs"), "is lent",
	}}
}
