package main

// sendingMutants are bugs in a client's flow control, and in what it may ask about a message.
func sendingMutants() []mutant {
	policy := func(tests string) suite { return suite{pkg: "./internal/protocol/clientcore", tests: tests} }
	client := func(tests string) suite { return suite{pkg: "./client", tests: tests} }
	const courier = "internal/protocol/clientcore/send_courier.go"
	return []mutant{
		{
			"sending: a word to wait is ignored",
			courier, "\tr.told = k.m.now", "r.told = time.Time{}",
			policy("ToldToWait"), "calls in the first 4 s",
		},
		{
			"sending: a full section holds back nothing",
			courier, "if e.Full {\n\t\tk.m.sender", "if false {\n\t\tk.m.sender",
			policy("AFullSection"), "to a full section",
		},
		{
			"sending: the newest stream goes first",
			"internal/protocol/clientcore/send_backlog.go", "other.since.Compare(since)", "since.Compare(other.since)",
			policy("AFullSection"), "acceptances it had offered",
		},
		{
			"sending: silence does not narrow the window",
			courier, "k.m.sender.resize(k.m.sender.window / 2)\n\t\tk.m.sender.release(k)", "",
			policy("AllRepliesFrozen"), "did not narrow|for 10,000",
		},
		{
			"sending: a late answer passes for health",
			"internal/protocol/clientcore/silence.go", "took >= pingTime", "took < 0",
			policy("TooStarvedToSign"), "calls in two minutes",
		},
		{
			"sending: silent members are tried one at a time",
			courier, "k.paired = !second &&", "k.paired = false && !second &&",
			client("SeveralSilentMembers"), "deadline exceeded",
		},
		{
			"sending: refused streams all ask in turn",
			courier, "k.m.sender.open > 1", "k.m.sender.open > 0",
			client("RefusedStreamsAskSeldom"), "times in a minute",
		},
		{
			"sending: anyone is told where a message is",
			"internal/protocol/outbox/receipt.go", "pass.Mailbox() != name.Owner(mail.Outbox)", "false",
			suite{pkg: "./internal/protocol/core", tests: "OnlyTheSenderIsTold"}, "a stranger's",
		},
	}
}
