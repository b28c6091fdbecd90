package main

// collapseBugs make more work of an answer that is only late.
func collapseBugs() []mutant {
	return []mutant{{
		"collapse: a whole backlog for the deputy", "internal/protocol/outbox/forward.go",
		"if !f.Env.Loaded() || f.Leaders.Leads() || s.forwards == maxForwards {", "if s != nil {",
		inPackage("protocol/core", "MovesALittleAtATimeToo"), "it gave the deputy",
	}, {
		"collapse: a handover that waits out a backoff that has ended", "internal/protocol/agreement/agreement.go",
		"a.delay = extra", "a.delay = max(a.delay, extra)",
		inPackage("protocol/core", "AHandoverWaitsOutNo"), "still sealed",
	}, {
		"collapse: a former leader that serves its backlog", "internal/protocol/outbox/forward.go",
		"f.stepDown()", "",
		inPackage("protocol/core", "NoLongerLeads"), "it passed on",
	}, {
		"collapse: leaving a leader that is only behind", "internal/protocol/leader/leader.go",
		" && !l.behind(h)", "",
		inPackage("protocol/core", "AtWorkButFarBehind"), "followed another member",
	}, {
		"collapse: an early turn for every call", "internal/protocol/outbox/coordinator.go",
		"case c.offers().Take(c.Env.Now, 1):", "case true:",
		inPackage("protocol/core", "DoNotAllOffer"), "before their turns began",
	}, {
		"collapse: offers that earn no more", "internal/protocol/outbox/retransmit.go",
		"c.offers().Earn(c.Env.Now, max(earned, alike))", "_ = alike",
		inPackage("protocol/core", "AWindowOfLostParcels"), "calls were served",
	}, {
		"collapse: a window for each member in an outage", "internal/protocol/outbox/forward.go",
		"!f.Rounds.MayProbe() || ", "",
		inPackage("protocol/core", "EachFillAWindow"), "by itself",
	}, {
		"collapse: a handover timed by a follower's lag", "internal/protocol/env/slack.go",
		"return e.Timeout() - load.Timeout(0)", "return 0 * load.Timeout(0)",
		inPackage("protocol/core", "AHandoverEndsThough"), "the handover took",
	}, {
		"collapse: offers of all mail after a split", "internal/protocol/handoff/giver.go",
		"return !slices.Contains(g.standing.Held, key)", "return true",
		inPackage("protocol/core", "AnOrdinarySplitOffersNoMail"), "offers of mail",
	}, {
		"collapse: a notice of leaving each second", "internal/protocol/roster/leaver.go",
		"notices.Due(l.env.Now, l.env.Timeout(), term.Tick(l.env))", "notices.Due(l.env.Now, 0, 0)",
		inPackage("protocol/core", "ALateHandoverIsAskedFor"), "notices in a minute",
	}, {
		"collapse: reports from each to each", "internal/protocol/handover/sealer.go",
		" && !c.SealOnly", "",
		inPackage("protocol/core", "StrainedMembersReportOnly"), "were sent reports",
	}, {
		"collapse: a reserve that copies at full speed", "internal/protocol/membership/lifecycle.go",
		"Background = !t.Member", "Background = false",
		inPackage("protocol/core", "AStrainedReserveRests"), "at once",
	}, {
		"collapse: a handover that allows nothing for slow disks", "internal/protocol/handover/timeouts.go",
		" + o.diskWait()", "",
		inPackage("lab/sim", "SlowDisksLengthen"), "no successor",
	}, {
		"collapse: a handover timed by a member's own disk", "internal/protocol/handover/timeouts.go",
		"waits[len(waits)-t.Roster.Witnesses()]", "0",
		inPackage("lab/sim", "SlowDisksLengthen"), "no successor",
	}, {
		"collapse: pings at a fixed pace", "internal/protocol/clientcore/send_watch.go",
		"if s.m.now.Sub(s.watched) < laterWait {", "if false {",
		inPackage("protocol/clientcore", "WaitsLongPingsRarely"), "pings in",
	}, {
		"collapse: clients that ignore the word that their section is busy", "internal/protocol/clientcore/busy.go",
		"if left <= 0 ||", "if left > 0 ||",
		inPackage("protocol/clientcore", "CallsToABusySection"), "it called at",
	}, {
		"collapse: a third can say that its section is busy", "mail/busy.go",
		"roster.Witnesses(), roster", "roster.Witnesses()-1, roster",
		inPackage("protocol/clientcore", "AWordThatProvesNothing"), "further members were called",
	}, {
		"collapse: a word that the section is busy never runs out", "mail/busy.go",
		"return min(b.Period", "return max(b.Period",
		inPackage("protocol/clientcore", "AWordThatProvesNothing"), "further members were called",
	}, {
		"collapse: a slow answer to a question is thrown away", "internal/protocol/clientcore/quorum_read.go",
		"= 15 * time.Second, 2 * time.Minute", "= time.Second, 10 * time.Second",
		suite{pkg: "./client", tests: "NoFurtherMembers"}, "deadline exceeded",
	}, {
		"collapse: each member polls at its own pace", "internal/protocol/poll/gather.go",
		"1 + len(ps.pollers)", "1",
		inPackage("protocol/core", "ShareOnePace"), "polls in",
	}, {
		"collapse: a reader that calls everyone while it waits for marks", "internal/protocol/clientcore/read_policy.go",
		"f.putOff < latestAudit", "f.putOff < 0",
		suite{pkg: "./client", tests: "NoFurtherMembers"}, "has read from",
	}, {
		"collapse: calls that pile up in a starved client", "client/driver.go",
		" && d.lingering < maxLingering", "",
		suite{pkg: "./client", tests: "StarvedClient"}, "calls are under way",
	}}
}
