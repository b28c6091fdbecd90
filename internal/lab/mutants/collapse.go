package main

// collapseBugs make more work of an answer that is only late.
func collapseBugs() []mutant {
	return []mutant{{
		"collapse: a whole backlog for the deputy", "internal/outbox/forward.go",
		"if !o.Env.Loaded() || o.Leaders.Leads() || s.forwards == maxForwards {", "if s != nil {",
		inPackage("core", "MovesALittleAtATimeToo"), "it gave the deputy",
	}, {
		"collapse: a handover that waits out a backoff that has ended", "internal/agreement/agreement.go",
		"a.delay = extra", "a.delay = max(a.delay, extra)",
		inPackage("core", "AHandoverWaitsOutNo"), "still sealed",
	}, {
		"collapse: a former leader that serves its backlog", "internal/outbox/entrance.go",
		"o.abdicate()", "",
		inPackage("core", "NoLongerLeads"), "it passed on",
	}, {
		"collapse: leaving a leader that is only behind", "internal/leader/leader.go",
		" && !l.behind(h)", "",
		inPackage("core", "AtWorkButFarBehind"), "followed another member",
	}, {
		"collapse: an early turn for every call", "internal/outbox/forward.go",
		"case o.offers().Take(o.Env.Now, 1):", "case true:",
		inPackage("core", "DoNotAllOffer"), "before their turns began",
	}, {
		"collapse: offers that earn no more", "internal/outbox/retransmit.go",
		"o.offers().Earn(o.Env.Now, max(earned, alike))", "_ = alike",
		inPackage("core", "AWindowOfLostParcels"), "calls were served",
	}, {
		"collapse: a window for each member in an outage", "internal/outbox/forward.go",
		"!o.Rounds.MayProbe() || ", "",
		inPackage("core", "EachFillAWindow"), "by itself",
	}, {
		"collapse: a handover timed by a follower's lag", "internal/membership/successor.go",
		"return m.env.Timeout() - load.Timeout(0)", "return 0",
		inPackage("core", "AHandoverEndsThough"), "the handover took",
	}, {
		"collapse: offers of all mail after a split", "internal/membership/bequest.go",
		"return !slices.Contains(m.Held, key)", "return true",
		inPackage("core", "AnOrdinarySplitOffersNoMail"), "offers of mail",
	}, {
		"collapse: a notice of leaving each second", "internal/membership/leave.go",
		"notices.Due(m.env.Now, m.env.Timeout(), m.tickEvery())", "notices.Due(m.env.Now, 0, 0)",
		inPackage("core", "ALateHandoverIsAskedFor"), "notices in a minute",
	}, {
		"collapse: reports from each to each", "internal/membership/closing.go",
		" && !c.SealOnly", "",
		inPackage("core", "StrainedMembersReportOnly"), "were sent reports",
	}, {
		"collapse: a reserve that copies at full speed", "internal/membership/reserve.go",
		"Background = !t.member", "Background = false",
		inPackage("core", "AStrainedReserveRests"), "at once",
	}, {
		"collapse: a handover that allows nothing for slow disks", "internal/membership/successor.go",
		" + m.diskWait(t)", "",
		inPackage("lab/sim", "SlowDisksLengthen"), "no successor",
	}, {
		"collapse: a handover timed by a member's own disk", "internal/membership/successor.go",
		"waits[len(waits)-t.Roster.Witnesses()]", "0",
		inPackage("lab/sim", "SlowDisksLengthen"), "no successor",
	}, {
		"collapse: pings at a fixed pace", "internal/clientcore/send_watch.go",
		"if s.m.now.Sub(s.watched) < laterWait {", "if false {",
		inPackage("clientcore", "WaitsLongPingsRarely"), "pings in",
	}, {
		"collapse: clients that ignore the word that their section is busy", "internal/clientcore/busy.go",
		"if left <= 0 ||", "if left > 0 ||",
		inPackage("clientcore", "CallsToABusySection"), "it called at",
	}, {
		"collapse: a third can say that its section is busy", "mail/busy.go",
		"roster.Witnesses(), roster", "roster.Witnesses()-1, roster",
		inPackage("clientcore", "AWordThatProvesNothing"), "further members were called",
	}, {
		"collapse: a word that the section is busy never runs out", "mail/busy.go",
		"return min(b.Period", "return max(b.Period",
		inPackage("clientcore", "AWordThatProvesNothing"), "further members were called",
	}, {
		"collapse: a slow answer to a question is thrown away", "internal/clientcore/canvass.go",
		"= 15 * time.Second, 2 * time.Minute", "= time.Second, 10 * time.Second",
		suite{pkg: "./client", tests: "NoFurtherMembers"}, "deadline exceeded",
	}, {
		"collapse: each member polls at its own pace", "internal/poll/gather.go",
		"1 + len(ps.pollers)", "1",
		inPackage("core", "ShareOnePace"), "polls in",
	}, {
		"collapse: a reader that calls everyone while it waits for marks", "internal/clientcore/read_policy.go",
		"f.putOff < latestAudit", "f.putOff < 0",
		suite{pkg: "./client", tests: "NoFurtherMembers"}, "has read from",
	}, {
		"collapse: calls that pile up in a starved client", "client/driver.go",
		" && d.lingering < maxLingering", "",
		suite{pkg: "./client", tests: "StarvedClient"}, "calls are under way",
	}}
}
