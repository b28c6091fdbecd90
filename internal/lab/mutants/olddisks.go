package main

// oldDiskMutants each break one rule for members that come back with old or empty disks.
func oldDiskMutants() []mutant {
	return []mutant{{
		"members that have restarted vouch for each other", "internal/protocol/recovery/catchup.go",
		"min(hostile+unsure, minority)", "min(hostile+0*unsure, minority)",
		machines("TestAFreshSnapshotIsNotReported/nine"), "reports a state without",
	}, {
		"a member that has restarted counts no hostile third", "internal/protocol/recovery/catchup.go",
		"min(hostile+unsure, minority)", "min(0*hostile+unsure, minority)",
		machines("TestAFreshSnapshotIsNotReported/a_hostile"), "reports a state without",
	}, {
		"a founder's directory shows that it has never run", "internal/protocol/core/core.go",
		"Intact: config.Intact,", "Intact: true,",
		machines("TestFoundersThatStartAfresh"), "completes a drain",
	}, {
		"a member that is alone believes a store from under an earlier key", "internal/protocol/recovery/recovery.go",
		"!r.Disk.fresh && r.attainment.outgrown(r.term, decided)", "decided == nil",
		machines("TestALoneMemberGoesOnWithItsOwnStore"), "a network of its own",
	}, {
		"only a member that is alone doubts a store from under an earlier key", "internal/protocol/recovery/attainment.go",
		"len(t.Roster) < max(a.minSeats, 2)", "len(t.Roster) < 2",
		machines("TestAStoreFromWhenTheNetworkHadTwoMembers"), "a network of their own",
	}, {
		"a member that has missed the seal goes on without it", "internal/protocol/handover/handover.go",
		"!decided && t.Agreement.Polka()", "false",
		machines("TestAMemberThatMissedTheSeal"), "it is still sealed",
	}, {
		"a leaver takes any node's word that it is not listed", "internal/protocol/roster/search.go",
		"s.confirmation.holds(own.Trusted) && ", "",
		machines("TestAWipedMemberDoesNotLeaveOnTheWordOfAnother"), "has its seat",
	}, {
		"fence: a round is made again with the same tokens", "internal/protocol/round/tokens.go",
		"r.tokens.bySeat[seat] != round.token(seat)", "true",
		machines("TokensThatWereRefused"), "never come to rest",
	}, {
		"fence: a voter signs a round whatever token it names", "internal/protocol/round/tokens.go",
		"return r.repair.Fence.Honours(named)", "return true",
		machines("TestAVoteThatOnlyLiarsHoldMakesNoRival"), "each have a quorum",
	}, {
		"fence: a voter answers a restarted member while its former token counts", "internal/protocol/repair/fence.go",
		"f.former, f.leaving = nil, 0;", "f.leaving = 0;",
		machines("TestAVoterSignsNoEarlierRound"), "a round from before",
	}, {
		"fence: a member that restarts keeps its first token", "internal/protocol/recovery/catchup.go",
		"\t\tc.repair.Fence.Retire()\n", "",
		machines("TestAVoterSignsNoEarlierRound"), "a round from before",
	}, {
		"fence: tokens are not signed", "internal/protocol/peer/streams.go",
		"if len(m.Tokens) > 0 {", "if false {",
		machines("TestVotesUnderDifferentTokens"), "count together",
	}, {
		"qualms: a member that may have sealed signs mail", "internal/protocol/membership/lifecycle.go",
		"!r.Disk.Current() || r.VoteCheck.Pending()", "!r.Disk.Current()",
		machines("TestASealThatOnlyLiarsKnowOf"), "its report does not cover",
	}, {
		"qualms: a member that may have voted votes at once", "internal/protocol/handover/handover.go",
		"s.RolledBack || check.Pending()", "s.RolledBack",
		machines("TestABallotThatOnlyLiarsHold"), "two values in one round",
	}, {
		"qualms: a member does without one too many", "quorum/quorum.go",
		"r.Quorum() - 1 -", "r.Quorum() -",
		machines("TestASealThatOnlyLiarsKnowOf"), "its report does not cover",
	}, {
		"qualms: a member asks for a seal that it cannot vote under", "internal/protocol/handover/preparer.go",
		"p.recovery.VoteCheck.PrepareToRequest()", "true",
		machines("TestNoKeyIsSealedForAHandover"), "that is sealed",
	}, {
		"qualms: a ballot's word that its sender is unsure is ignored", "internal/protocol/handover/receive.go",
		"if b.Unsure {", "if false {",
		machines("TestABallotThatSaysUnsure"), "votes for a value: true",
	}, {
		"qualms: a member that is sure has forgotten no round", "internal/protocol/recovery/votecheck.go",
		"lapsedRound = 1", "lapsedRound = 0",
		machines("TestABallotThatSaysUnsure"), "helped it to reach",
	}, {
		"qualms: they end whatever the rounds", "internal/protocol/recovery/votecheck.go",
		" && c.Round == 0", "",
		machines("TestQualmsLastIfAQuorum"), "sure of its rounds",
	}, {
		"a member that has come back stays given up", "internal/protocol/handover/reviewer.go",
		"watched && heard.IsZero()", "watched && (heard.IsZero() || true)",
		machines("TestAMemberThatHasComeBackIsNoLongerGivenUp"), "members hold the message",
	}, {
		"one member's word excuses another from being waited for", "internal/protocol/recovery/disk.go",
		"words[seat] >= d.term.Roster.Witnesses()", "words[seat] > 0",
		machines("TestAHostileThirdCannotExcuse"), "and waits for",
	}, {
		"an operator's word is passed on to those that start later", "internal/protocol/repair/repair.go",
		"r.env.Now.Sub(r.Told) > m.Waited", "false",
		machines("TestAnOperatorsWordExcusesNobody"), "completes a drain",
	}, {
		"a bare claim to have decided is believed", "internal/protocol/repair/survey.go",
		" && ss.hooks.Proved(m)", "",
		machines("TestLiarsCannotKeepARestartInStore"), "has stopped",
	}, {
		"a member that has decided shows nothing for it", "internal/protocol/repair/repair.go",
		"if contents.Decided {", "if false {",
		machines("TestAMemberThatRestartsUnderADecidedKey"), "has not caught up",
	}, {
		"an anchor passes over certificates of a revision that it lacks", "internal/protocol/admission/register.go",
		"!s.env.Net.Knows(t.Under)", "false",
		inPackage("protocol/admission", "TestAnAnchorWithAnOldNetworkFile"), "slot that is taken",
	}, {
		"a quorum of empty disks counts as a minority", "internal/protocol/recovery/catchup.go",
		"minority), d.rolledBack.Len())", "minority), 0)",
		machines("TestAQuorumOfEmptyDisksWaits"), "and waits for",
	}, {
		"an unsure member signs toward a receipt", "internal/protocol/round/voter.go",
		" || !m.Reader", "",
		machines("TestMembersThatAreUnsureOfTheirDisks"), "have signed a receipt",
	}, {
		"a reader's round signs toward a receipt", "mail/attestation.go",
		`witnessing quorum.Purpose = "witness"`, `witnessing quorum.Purpose = "hold"`,
		machines("TestACoordinatorGetsNoReceiptFromMembersThatAreUnsure"), "have signed a receipt",
	}, {
		"shares have no masks", "quorum/mask.go",
		"if other == secret.Public() {", "if true {",
		suite{pkg: "./quorum", tests: "TestCopiesOfAProcess"}, "its own shares: the coordinator has the key",
	}, {
		"a signer gives a share to a plan of fewer than a quorum", "quorum/plan.go",
		"j.signers.Len() < j.roster.Quorum()", "false",
		suite{pkg: "./quorum", tests: "TestCopiesOfAProcess"}, "no other honest member: the coordinator has the key",
	}, {
		"masks have no pads", "quorum/mask.go",
		"low, high := secret.pads.with(other)", "var low, high [32]byte",
		suite{pkg: "./quorum", tests: "TestKeysThatLeakLater"}, "with another's key",
	}, {
		"pads outlast their epoch", "quorum/pad.go",
		"p.Value = [32]byte(hash[:])", "_ = hash",
		suite{pkg: "./quorum", tests: "TestKeysThatLeakLater"}, "later memory",
	}, {
		"pads outlast a key that has expired", "internal/protocol/membership/pads.go",
		"2*t.Generation+1", "2*t.Generation",
		machines("TestPadsAreNotHandedOut"), "it has expired",
	}, {
		"an audit is answered from the present pads", "internal/protocol/round/cosign.go",
		"mine.recall(*a); joint != nil", "mine.recall(*a); false",
		machines("TestAMemberThatChangesItsPads"), "were not joint",
	}, {
		"a member that has caught up under a decided key says that it is sure", "internal/protocol/recovery/recovery.go",
		"Unsure: !r.Disk.Verified() || r.VoteCheck.Pending(),", "Unsure: !r.Disk.Verified() && !t.Synced(),",
		machines("TestAMemberThatMayHaveSignedUnderTheNextKey"), "is catching-up", // the second takes the key for the newest, and has only qualms
	}, {
		"a member that has caught up under a decided key serves", "internal/protocol/membership/lifecycle.go",
		"!r.Disk.Current() || r.VoteCheck.Pending()", "false",
		machines("TestAMemberThatMayHaveSealed"), "completes a drain",
	}, {
		"promises without marks", "internal/protocol/recovery/counters.go",
		"c.peers[to.Key] != nil &&", "false &&",
		machines("TestASnapshotFromJustBeforeAVoteIsDetected"), "signed two messages",
	}, {
		"probes without marks", "internal/protocol/recovery/counters.go",
		"c.synced != nil {", "false {",
		machines("TestAMembersProbesGiveAway"), "has not found out",
	}, {
		"a member that has forgotten signs mail", "internal/protocol/membership/lifecycle.go",
		"m.atlas.Seal() // it only helps", "m.atlas.Activate() // it only helps",
		machines("TestAMemberThatComesBackSignsNoMailUnder"), "its report does not cover",
	}, {
		"a member that has forgotten reports without hearing all", "internal/protocol/recovery/rollback.go",
		"!r.standing.RolledBack || r.survey.Complete() {", "true {",
		machines("TestAMemberThatHasForgottenReports"), "has reported",
	}, {
		"a member that has forgotten votes for values at once", "internal/protocol/handover/handover.go",
		"\t\tt.Agreement.Beware()\n", "",
		machines("TestAMemberThatHasForgottenCastsNo"), "has voted",
	}, {
		"a member that has forgotten takes no lock", "internal/protocol/agreement/wary.go",
		"nil, a.own.Proof, true", "nil, nil, true",
		suite{pkg: "./internal/protocol/agreement", tests: "TestAWaryMember"}, failure,
	}, {
		"an evicted member moves on without handing its mail back", "internal/protocol/roster/joiner.go",
		"j.giver.Offer()", "false",
		machines("TestAnEvictedMemberKeepsMailThatOnlyItHolds"), "nodes hold the message",
	}, {
		"a wiped member ignores its fellows' probes", "internal/protocol/membership/receive.go",
		"\tm.recall.Hello(from, hello)\n", "",
		machines("TestASectionGoesOnWhenAMinorityComesBackWithEmptyDisks"), "mail gets no receipt",
	}, {
		"a wiped member ignores the address that it has kept", "internal/protocol/core/core.go",
		"Place: config.Place,", "",
		machines("TestAWipedMemberGoesBackToItsSeat"), "its_store_is_deleted",
	}, {
		"a member that has forgotten takes any decision for a new one", "internal/protocol/recovery/rollback.go",
		"return slices.Contains(ready.Recent, r.counters.Incarnation())", "return ready.Node == r.env.Self.Key",
		machines("TestAnOldDiskTakesNoKeyForNew"), "which follows",
	}, {
		"a node disowns a seat that its disk has held", "internal/protocol/recovery/recovery.go",
		" || s.Roamed ||", " ||",
		machines("TestANodeDisownsNoSeat"), "a seat that it has held",
	}, {
		"an anchor that has restarted copies all but one of the others", "internal/protocol/admission/register.go",
		"itselfAndOneHostile = 2", "itselfAndOneHostile = 1",
		inPackage("protocol/admission", "TestAnAnchorWithAnEmptyDisk"), "slot that is taken",
	}, {
		"an anchor draws for a claim that no other keeps", "internal/protocol/admission/register.go",
		"len(d.keepers) >= s.env.Net.Latest().Threshold", "len(d.keepers) > 0",
		inPackage("protocol/admission", "TestOfTwoCertificates"), "have been drawn",
	}, {
		"a stray goes back without giving notice", "internal/protocol/roster/recall.go",
		" || r.awaitRelease();", ";",
		machines("TestAStrayThatIsCalledBack"), "mail gets no receipt",
	}, {
		"a member is not called back until its heirs have its mail", "internal/protocol/roster/recall.go",
		"if r.leaver.committed() || ", "if r.leaver.committed() || !s.Listed() && r.leaver.giver.Owes() || ",
		machines("TestMembersWithStoresFromAnotherAddress"), "is not back",
	}, {
		"a member that is called back drops the mail from its other seat", "internal/protocol/handoff/giver.go",
		" && s.HasDrawn() ||", " ||",
		machines("TestMembersThatAreCalledBackHandOn"), "0 nodes of the recipient's section",
	}, {
		"no member goes back to a key that has expired", "internal/protocol/roster/recall.go",
		"key.Roster.Has(from)\n", "key.Roster.Has(from) && r.atlas.Live(key.Key)\n",
		machines("TestWipedMembersGoBackToAKeyThatHasExpired"), "is not back",
	}, {
		"any expired key calls a member away", "internal/protocol/roster/recall.go",
		"r.awaitSuccessor(key) || ", "",
		machines("TestAnExpiredKeyThatHasASuccessor"), "lured away",
	}, {
		"a stray that is wiped again is not called back", "internal/protocol/membership/membership.go",
		"true, *start.Place, e.Now", "true, *start.Place, time.Time{}",
		machines("TestAStrayThatIsWipedAgain"), "does not go on",
	}}
}
