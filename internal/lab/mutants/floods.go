package main

// floodMutants are bugs in the accounts of space, in recipients' rules, and in the acknowledgements of several devices.
func floodMutants() []mutant {
	const space, voter = "internal/protocol/space/space.go", "internal/protocol/round/voter.go"
	return []mutant{{
		"floods: a mailbox that is full for all its senders", space,
		"max(limit-a.ledger.Totals.Mailbox(s.Recipient), share-own.unread)", "limit - a.ledger.Totals.Mailbox(s.Recipient) + 0*share",
		machines("AStrangerFillsOnlyItsOwnShare"), "the friend, into the full mailbox",
	}, {
		"floods: a crowded section has room for strangers", space,
		"case !known || a.Turns", "case !known && false || a.Turns",
		machines("AThousandFreshIdentities"), "the strangers have|stranger \\d+",
	}, {
		"floods: a source that ignores a crowded section", "internal/protocol/space/outlook.go",
		"(short || o.crowded[section])", "short",
		machines("AThousandFreshIdentities"), "the strangers have|stranger \\d+",
	}, {
		"floods: a whole run for whoever has any room", "internal/protocol/outbox/admission.go",
		"fit := ad.limits.outlook.Fit(ad.askedAt(s), fresh)", "fit := len(fresh)",
		machines("KnownSendersCannot"), "a sleeper's run got",
	}, {
		"floods: inboxes that never turn mail away", space,
		"a.DiskFull || a.inboxes >= closedAt*a.part()-a.part()/2", "a.DiskFull",
		inPackage("protocol/space", "TestAFillingDisk"), "accepted:true",
	}, {
		"floods: a share holds up accepted mail", "internal/protocol/inbox/room.go",
		"!in.Space.TurnsAway() &&", "in.Space.Room(&a.Stream) > 0 &&",
		machines("HeldToNoShare"), "the stranger was told",
	}, {
		"floods: a block hides mail that has a receipt", "internal/protocol/mailbox/reader.go",
		"!ok || e.Stream.IsRule()", "!ok || e.Stream.IsRule() || mb.Space.Room(&e.Stream) == 0",
		machines("ABlockRefuses"), "the reader got",
	}, {
		"floods: mail that is turned away opens the breaker", "internal/protocol/outbox/inquiry.go",
		"d.admitted = 0", "",
		machines("TurnedAwayOpensNo"), "the friend",
	}, {
		"floods: an answer that lapses in the queue", "internal/protocol/outbox/inquiry.go",
		"s.answered = o.Env.Now", "",
		machines("AnAnswerOutlasts"), "inquiries",
	}, {
		"floods: a relay's word that a parcel was turned away", "internal/protocol/outbox/inquiry.go",
		"at, ok := o.attempts.byToken[m.Token]", "at, ok := o.attempts.byToken[m.Token]\n\tif ok && !at.inquiry {\n\t\tat.offer = true\n\t}",
		machines("ARelayCannotTake"), "was accepted",
	}, {
		"floods: inquiring always of one member", "internal/protocol/outbox/inquiry.go",
		"members[ad.Env.Rand.IntN(len(members))]", "members[0]",
		machines("OneMemberOfTheDestination"), "the friend",
	}, {
		"floods: answering anyone's inquiry", "internal/protocol/inbox/room.go",
		"err == nil && in.Serves", "(err == nil || true) && in.Serves",
		machines("AnInquiryNeeds"), "inquiry 0 was answered",
	}, {
		"floods: any number of forks", voter,
		"if e.Empty() && !r.space.MayHold(e.Stream.Sender) {", "if false {",
		machines("ForksFillOnly"), "the member holds",
	}, {
		"floods: a member's strangers take the known senders' room for outboxes", space,
		"a.opens(sender, a.part()/4)", "a.opens(sender, a.part())",
		machines("OneMemberCannotKeepKnown"), "the known sender",
	}, {
		"disks: a full disk takes more outboxes", "internal/protocol/outbox/validate.go",
		"case v.Space.DiskFull:", "case false:",
		machines("WhoseDisksAreFull"), "out of the full section",
	}, {
		"disks: a closing state that does not fit", "internal/protocol/handover/reviewer.go",
		"x.overfills && int(", "false && int(",
		machines("FellowsDisks"), "an honest member is allowed",
	}, {
		"disks: a sweep takes a loose body that its box holds", "internal/protocol/stream/version.go",
		"e == nil || !e.holdsNumber(at.Number)", "e == nil || true",
		inPackage("protocol/stream", "NeverFinished"), "finished: true",
	}, {
		"disks: a sweep takes a loose body that a tree names", "internal/protocol/stream/version.go",
		"v.filling[slot] || named()", "v.filling[slot]",
		inPackage("protocol/stream", "OutliveTheirRelease"), "committed bodies should stay",
	}, {
		"disks: a clean stop leaves the log as the only copy", "internal/daemon/store/store.go",
		"s.turn.Empty() && s.flushed.Load()", "false && s.flushed.Load()",
		inPackage("daemon/store", "LostItsEnd"), "the store opens with",
	}, {
		"floods: keeping the bodies of a fork", "internal/protocol/outbox/outbox.go",
		"o.pending.voidForks()", "",
		machines("BodiesOfAForkedOutbox"), "the outbox holds",
	}, {
		"floods: any number of outboxes", "internal/protocol/outbox/validate.go",
		"entry.Empty() && !v.Space.MayOpen(entry.Stream.Sender)", "false",
		machines("FreshIdentitiesCannotKeep"), "strangers have opened",
	}, {
		"floods: anyone's rule for a mailbox", "mail/rule.go",
		" && s.Owner(Outbox) == s.Recipient", "",
		machines("ABlockRefuses"), "the reader got|the friend",
	}, {
		"floods: a dead section uses up the entrance", "internal/protocol/allowance/allowance.go",
		"b.bound[destination].under(", "own.under(",
		inPackage("protocol/allowance", "ADeadSection"), "the entrance is open",
	}, {
		"devices: one speaks for all", "mail/ack.go",
		"if !a.Complete() {", "if false {",
		machines("UntilEveryDevice"), "a member holds",
	}, {
		"devices: taking an acknowledgement unchecked", "internal/protocol/stream/devices.go",
		"ack.CheckDevice(l.net) != nil", "false",
		machines("UntilEveryDevice"), "is served",
	}, {
		"devices: one list's acknowledgement counts in the next", "internal/protocol/stream/devices.go",
		"return part.Device == device })", "return part.Device.Number == device.Number && part.Device.Of == device.Of })",
		machines("InheritsNoAck"), "is served",
	}, {
		"devices: a member takes an old list from a fellow", "internal/protocol/mailbox/ack.go",
		"ack.Device) != nil: // it may be from", "ack.Device) != nil && false: // it may be from",
		machines("RefuseAnOldList"), "is served",
	}, {
		"devices: both of two first readers stay", "internal/protocol/clientcore/devices_enrol.go",
		"if admits(e.listOf(others...), e.own.Number)", "if true || admits(e.listOf(others...), e.own.Number)",
		suite{pkg: "./client", tests: "Devices/FirstReadersRace"}, "FAIL",
	}, {
		"devices: a refused reader signs the same for another member", "internal/protocol/clientcore/read_device.go",
		"if news && in.standing == placed", "if false && news && in.standing == placed",
		suite{pkg: "./client", tests: "Devices/RunningReader"}, "FAIL",
	}, {
		"devices: a reader skips what another has acknowledged", "internal/protocol/clientcore/inbox.go",
		"case ack.Device == own.device:", "case ack.Device == own.device || true:",
		suite{pkg: "./client", tests: "BadMembersCannotChange/skips_with_one"}, "FAIL",
	}, {
		"floods: a head that was discarded on a member's word excuses later mail", "internal/protocol/clientcore/inbox.go",
		"ack.Position != start:", "ack.Position.Number < start.Number:",
		suite{pkg: "./client", tests: "DiscardExcusesNo"}, "FAIL",
	}, {
		"floods: the end of a run is stored without its start", "internal/protocol/stream/apply.go",
		"fresh = append(fresh, at)", "l.Bodies.restore(slot, at, m)",
		suite{pkg: "./internal/protocol/core", tests: "NeverComeWhole"}, "on a disk of",
	}}
}
