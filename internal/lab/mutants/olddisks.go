package main

// oldDiskMutants each break one rule for members that come back with old or empty disks.
func oldDiskMutants() []mutant {
	const doubt, marks = "internal/protocol/membership/doubt.go", "internal/protocol/membership/marks.go"
	return []mutant{{
		"members that have restarted vouch for each other", doubt,
		"min(hostile+unsure, minority)", "min(hostile+0*unsure, minority)",
		machines("TestAFreshSnapshotIsNotReported/nine"), "reports a state without",
	}, {
		"a member that has restarted counts no hostile third", doubt,
		"min(hostile+unsure, minority)", "min(0*hostile+unsure, minority)",
		machines("TestAFreshSnapshotIsNotReported/a_hostile"), "reports a state without",
	}, {
		"a founder's directory shows that it has never run", "internal/protocol/core/core.go",
		"Intact: config.Intact,", "Intact: true,",
		machines("TestFoundersThatStartAfresh"), "completes a drain",
	}, {
		"a member that is alone believes a store from under an earlier key", "internal/protocol/membership/term.go",
		"!m.innocent && m.attainment.outgrown(t, decided)", "decided == nil",
		machines("TestAFounderWithAStoreFromWhenItWasAlone"), "a network of its own",
	}, {
		"only a member that is alone doubts a store from under an earlier key", "internal/protocol/membership/alone.go",
		"len(t.Roster) < max(a.minSeats, 2)", "len(t.Roster) < 2",
		machines("TestAStoreFromWhenTheNetworkHadTwoMembers"), "a network of their own",
	}, {
		"a member that has missed the seal goes on without it", "internal/protocol/membership/successor.go",
		"!decided && t.agreement.Polka()", "false",
		machines("TestAMemberThatMissedTheSeal"), "it is still sealed",
	}, {
		"a leaver takes any node's word that it is not listed", "internal/protocol/membership/search.go",
		"s.confirmation.holds(own.Trusted) && ", "",
		machines("TestAWipedMemberDoesNotLeaveOnTheWordOfAnother"), "has its seat",
	}, {
		"fence: a round is made again with the same tokens", "internal/protocol/round/tokens.go",
		"r.tokens.bySeat[seat] != round.token(seat)", "true",
		machines("TokensThatWereRefused"), "never come to rest",
	}, {
		"fence: a voter signs a round whatever token it names", "internal/protocol/round/tokens.go",
		"return r.repair.Honours(named)", "return true",
		machines("TestAVoteThatOnlyLiarsHoldMakesNoRival"), "each have a quorum",
	}, {
		"fence: a voter answers a restarted member while its former token counts", "internal/protocol/repair/fence.go",
		"f.former, f.leaving = nil, 0;", "f.leaving = 0;",
		machines("TestAVoterSignsNoEarlierRound"), "a round from before",
	}, {
		"fence: a member that restarts keeps its first token", doubt,
		"		m.repair.Fence()\n", "",
		machines("TestAVoterSignsNoEarlierRound"), "a round from before",
	}, {
		"fence: tokens are not signed", "internal/protocol/peer/streams.go",
		"if len(m.Tokens) > 0 {", "if false {",
		machines("TestVotesUnderDifferentTokens"), "count together",
	}, {
		"qualms: a member that may have sealed signs mail", "internal/protocol/membership/term.go",
		"!m.current || t.qualms != nil", "!m.current",
		machines("TestASealThatOnlyLiarsKnowOf"), "its report does not cover",
	}, {
		"qualms: a member that may have voted votes at once", "internal/protocol/membership/term.go",
		"m.Forgot || t.qualms != nil", "m.Forgot",
		machines("TestABallotThatOnlyLiarsHold"), "two values in one round",
	}, {
		"qualms: a member does without one too many", "quorum/quorum.go",
		"r.Quorum() - 1 -", "r.Quorum() -",
		machines("TestASealThatOnlyLiarsKnowOf"), "its report does not cover",
	}, {
		"qualms: a member asks for a seal that it cannot vote under", "internal/protocol/membership/closing.go",
		"!m.mayRequest(t)", "false",
		machines("TestNoKeyIsSealedForAHandover"), "that is sealed",
	}, {
		"qualms: a ballot's word that its sender is unsure is ignored", "internal/protocol/membership/successor.go",
		"if b.Unsure {", "if false {",
		machines("TestABallotThatSaysUnsure"), "votes for a value: true",
	}, {
		"qualms: a member that is sure has forgotten no round", "internal/protocol/membership/qualms.go",
		"lapsedRound = 1", "lapsedRound = 0",
		machines("TestABallotThatSaysUnsure"), "helped it to reach",
	}, {
		"qualms: they end whatever the rounds", "internal/protocol/membership/qualms.go",
		" && c.Round == 0", "",
		machines("TestQualmsLastIfAQuorum"), "sure of its rounds",
	}, {
		"a member that has come back stays given up", "internal/protocol/membership/closing.go",
		"f != nil && f.heard.IsZero()", "f != nil",
		machines("TestAMemberThatHasComeBackIsNoLongerGivenUp"), "members hold the message",
	}, {
		"one member's word excuses another from being waited for", doubt,
		"words[seat] >= t.Roster.Witnesses()", "words[seat] > 0",
		machines("TestAHostileThirdCannotExcuse"), "and waits for",
	}, {
		"an operator's word is passed on to those that start later", "internal/protocol/repair/survey.go",
		"r.env.Now.Sub(r.Told) > m.Waited", "false",
		machines("TestAnOperatorsWordExcusesNobody"), "completes a drain",
	}, {
		"a bare claim to have decided is believed", "internal/protocol/repair/survey.go",
		" && r.Proved(m)", "",
		machines("TestLiarsCannotKeepARestartInStore"), "has stopped",
	}, {
		"a member that has decided shows nothing for it", "internal/protocol/repair/survey.go",
		"if contents.Decided {", "if false {",
		machines("TestAMemberThatRestartsUnderADecidedKey"), "has not caught up",
	}, {
		"an anchor passes over certificates of a revision that it lacks", "internal/protocol/admission/register.go",
		"!s.env.Net.Knows(t.Under)", "false",
		inPackage("protocol/admission", "TestAnAnchorWithAnOldNetworkFile"), "slot that is taken",
	}, {
		"a quorum of empty disks counts as a minority", doubt,
		"minority), forgetful)", "minority), 0*forgetful)",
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
		"a member that has caught up under a decided key says that it is sure", doubt,
		"Unsure: !m.innocent && !m.current || t.qualms != nil,", "Unsure: !m.innocent && !m.current && !t.synced(),",
		machines("TestAMemberThatMayHaveSignedUnderTheNextKey"), "is catching-up", // the second takes the key for the newest, and has only qualms
	}, {
		"a member that has caught up under a decided key serves", "internal/protocol/membership/term.go",
		"m.atlas.Activate(); !m.current || t.qualms != nil", "m.atlas.Activate(); false",
		machines("TestAMemberThatMayHaveSealed"), "completes a drain",
	}, {
		"promises without marks", marks,
		"m.fellows[to.Key] != nil &&", "false &&",
		machines("TestASnapshotFromJustBeforeAVoteIsDetected"), "signed two messages",
	}, {
		"probes without marks", "internal/protocol/membership/watch.go",
		"m.synced != nil {", "false {",
		machines("TestAMembersProbesGiveAway"), "has not found out",
	}, {
		"a member that has forgotten signs mail", "internal/protocol/membership/term.go",
		"m.atlas.Seal() // it only helps", "m.atlas.Activate() // it only helps",
		machines("TestAMemberThatComesBackSignsNoMailUnder"), "its report does not cover",
	}, {
		"a member that has forgotten reports without hearing all", "internal/protocol/membership/forget.go",
		"!m.Forgot || t.inquest.Complete() {", "true {",
		machines("TestAMemberThatHasForgottenReports"), "has reported",
	}, {
		"a member that has forgotten votes for values at once", "internal/protocol/membership/term.go",
		"		t.agreement.Beware()\n", "",
		machines("TestAMemberThatHasForgottenCastsNo"), "has voted",
	}, {
		"a member that has forgotten takes no lock", "internal/protocol/agreement/wary.go",
		"nil, a.own.Proof, true", "nil, nil, true",
		suite{pkg: "./internal/protocol/agreement", tests: "TestAWaryMember"}, failure,
	}, {
		"an evicted member moves on without handing its mail back", "internal/protocol/membership/join.go",
		"if m.bequeath() {", "if false {",
		machines("TestAnEvictedMemberKeepsMailThatOnlyItHolds"), "nodes hold the message",
	}, {
		"a wiped member ignores its fellows' probes", "internal/protocol/membership/leave.go",
		"	m.calledBack(from, hello)\n", "",
		machines("TestASectionGoesOnWhenAMinorityComesBackWithEmptyDisks"), "mail gets no receipt",
	}, {
		"a wiped member ignores the address that it has kept", "internal/protocol/core/core.go",
		"Place: config.Place,", "",
		machines("TestAWipedMemberGoesBackToItsSeat"), "its_store_is_deleted",
	}, {
		"a member that has forgotten takes any decision for a new one", "internal/protocol/membership/forget.go",
		"return slices.Contains(r.Recent, m.token())", "return r.Node == m.env.Self.Key",
		machines("TestAnOldDiskTakesNoKeyForNew"), "which follows",
	}, {
		"a node disowns a seat that its disk has held", doubt,
		" || m.Roamed ||", " ||",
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
		"a stray goes back without giving notice", doubt,
		" || m.awaitsRelease() {", " {",
		machines("TestAStrayThatIsCalledBack"), "mail gets no receipt",
	}, {
		"a member is not called back until its heirs have its mail", doubt,
		"if going || ", "if going || !m.watching() && len(m.successors()) > 0 || ",
		machines("TestMembersWithStoresFromAnotherAddress"), "is not back",
	}, {
		"a member that is called back drops the mail from its other seat", "internal/protocol/membership/bequest.go",
		" && m.hasDrawn() ||", " ||",
		machines("TestMembersThatAreCalledBackHandOn"), "0 nodes of the recipient's section",
	}, {
		"no member goes back to a key that has expired", doubt,
		"key.Roster.Has(from)\n", "key.Roster.Has(from) && m.atlas.Live(key.Key)\n",
		machines("TestWipedMembersGoBackToAKeyThatHasExpired"), "is not back",
	}, {
		"any expired key calls a member away", doubt,
		"m.awaitsSuccessor(key) || ", "",
		machines("TestAnExpiredKeyThatHasASuccessor"), "lured away",
	}, {
		"a stray that is wiped again is not called back", "internal/protocol/membership/membership.go",
		"true, *start.Place, e.Now", "true, *start.Place, time.Time{}",
		machines("TestAStrayThatIsWipedAgain"), "does not go on",
	}}
}
