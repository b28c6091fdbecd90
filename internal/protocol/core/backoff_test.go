package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// On machines that are swamped everything is late. These tests guard the rule that lateness then makes no more work.

const swamped = 4 * load.Busy

func TestASwampedMemberLeavesItsCallsToALateLeaderUntilItHasTimeToSpare(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	member := w.nodes[2]
	w.stall(peer.Full)
	w.runStrained(swamped, 2*time.Second, member)
	ids := w.burst(member, 10, 3)
	if w.runStrained(swamped, time.Minute, member); having[call.Accepted](w, ids) > 2 { // a probe of each leader before it
		t.Errorf("it served %d calls itself", having[call.Accepted](w, ids))
	}
	if w.runRelieved(30*time.Second, member); having[call.Delivered](w, ids) != len(ids) {
		t.Errorf("%d of %d calls were served within 30 s of the end of the load", having[call.Delivered](w, ids), len(ids))
	}
}

// The leader has the mail certified, and its parcels get nowhere.
func TestSwampedMembersEachOfferOnlyOnceInVain(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	leader, members, offers := w.nodes[0], w.nodes[1:seats], 0
	w.runStrained(swamped, 2*time.Second, members...)
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		if isOffer(m) && among(members, from.Key) {
			offers++
		}
		return from != leader || parcelIn(m) == nil
	}
	ids := w.burst(members[1], 20, 3)
	w.runStrained(swamped, time.Minute, members...)
	if vain := offers - having[call.Delivered](w, ids); vain > len(members) {
		t.Errorf("the members made %d offers that brought no receipt", vain)
	}
	if w.runRelieved(30*time.Second, members...); having[call.Delivered](w, ids) != len(ids) {
		t.Errorf("%d of %d calls were served within 30 s of the end of the load", having[call.Delivered](w, ids), len(ids))
	}
}

// All but one of the leaders go quiet for a while, so a member with a backlog finds itself leading. Then they are back.
func TestALoadedMemberThatNoLongerLeadsGivesUpItsBacklog(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	leader, deputy := w.nodes[0], w.nodes[1]
	w.runBusy(deputy, 2*time.Second)
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		return !is[*peer.Confirm](m) || from != leader || to != deputy.Key
	}
	w.turn(deputy, core.Lost{Peer: leader.Key})
	if w.run(0); w.status(deputy).Leader != deputy.Key {
		t.Fatal("the deputy does not lead")
	}
	w.runBusy(deputy, 15*time.Second)
	w.pass = nil
	ids := w.burst(deputy, 400, 3)
	w.send(leader.Key, deputy.Key, &peer.Confirm{Leader: leader.Key})
	w.runBusy(deputy, time.Minute)
	if got := w.status(deputy).Counters.Forwarded; got < 300 || having[call.Delivered](w, ids) != len(ids) {
		t.Errorf("it passed on %d calls of %d, and %d were served", got, len(ids), having[call.Delivered](w, ids))
	}
}

func TestCreditThatWasEarnedOnAnIdleMachineIsNotSpentOnAFullOne(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	member := w.nodes[2]
	w.pass = dropping[*peer.Forward]()
	w.runBusy(member, 2*time.Second)
	if w.burst(member, 200, 3); w.status(member).Counters.Forwarded > 20 {
		t.Errorf("it gave a silent leader %d calls", w.status(member).Counters.Forwarded)
	}
}

// Its batches wait for seconds, so the least window also sets the least that a section carries, however much CPU that leaves unused.
func TestALeaderAtItsLeastWindowStillWorksOffABacklog(t *testing.T) {
	t.Parallel()
	w := newRealNetwork(t, 1, 1).warm()
	members := w.nodes[:realSeats]
	w.runLoaded(w.nodes, 2*load.Busy, 5*time.Second)
	var ids []call.ID
	for _, n := range members[1:] {
		ids = append(ids, w.callFrom(1, n, w.runs(20, 1, 1)...)...)
	}
	if w.runLoaded(w.nodes, 2*load.Busy, 100*time.Second); w.passedOver(members) > 0 || having[call.Delivered](w, ids) != len(ids) {
		t.Errorf("%d members passed their leader over, and %d of %d calls were served", w.passedOver(members), having[call.Delivered](w, ids), len(ids))
	}
}

// A client that waits gives its question to further members, and hangs up once one has answered. Here it does not, as if the first were a liar.
func TestOnFullMachinesAQuestionIsLeftForAWhileToTheFirstMemberThatPollsForIt(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0).warm()
	members, s := w.nodes[:seats], w.writer(0)
	w.runStrained(2*load.Busy, 2*time.Second, members...)
	pollers := map[*node]bool{}
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		if is[*peer.AskMarks](m) {
			pollers[from] = true
		}
		return true
	}
	request := w.marks(members[0], s.secret, call.Question{Streams: []mail.Stream{s.stream}})
	var last call.ID
	for _, n := range members {
		last = w.call(n, request)
		w.runStrained(2*load.Busy, timeout, members...)
	}
	if len(pollers) != 1 {
		t.Errorf("%d members polled for one question", len(pollers))
	}
	if w.runStrained(2*load.Busy, busyTimeout, members...); w.signersOf(last, request) <= 2*seats/3 {
		t.Errorf("two timeouts later the last call has the words of %d members", w.signersOf(last, request))
	}
}

// Its connections hold, and nothing comes from it for a minute and a half.
func TestSwampedMembersWaitLongerBeforeTheyEvictOneThatMayBeStarved(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0).warm()
	members, starved, prepared := w.nodes[:seats-1], w.nodes[seats-1], false
	w.runStrained(swamped, time.Minute, members...)
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		prepared = prepared || from != starved && is[*peer.Ballot](m)
		return from != starved
	}
	if w.runStrained(swamped, 80*time.Second, members...); prepared {
		t.Error("they began a handover")
	}
	if w.runStrained(swamped, 2*time.Minute, members...); !prepared {
		t.Error("they never began one")
	}
}

// The reports take 9 s to reach the leader that has asked for them, as they do to be copied by one that is starved.
func TestOnFullMachinesASlowLeaderDoesNotHaveEachMemberReportToEach(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0).warm()
	members, before := w.nodes[:seats], w.status(w.nodes[0]).Ref
	w.runStrained(2*load.Busy, 4*time.Second, members...)
	var sealed time.Time
	closers := map[*node]bool{}
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		if is[*peer.Close](m) {
			if closers[from] = true; sealed.IsZero() {
				sealed = w.now
			}
		}
		return !is[*peer.Report](m) || w.now.Sub(sealed) > 9*time.Second
	}
	w.turn(members[seats-1], core.Leave{})
	for start := w.now; w.status(members[0]).Ref == before && w.now.Sub(start) < time.Minute; {
		w.runStrained(2*load.Busy, time.Second, members...)
	}
	if len(closers) != 1 || w.status(members[0]).Ref == before {
		t.Errorf("%d members gathered reports, and the key is %v", len(closers), w.status(members[0]).Ref)
	}
}

// One member holds a little more than the throttle's window beyond the others, as all do on full machines after a few seconds of mail.
func TestOnFullMachinesMembersCopyEachOtherOnlyForAHeavyDifference(t *testing.T) {
	t.Parallel()
	for runs, want := range map[int]bool{2: false, 9: true} {
		c, copying := newClosing(t), false
		for nonce := range byte(runs) {
			c.tell(c.victim, c.holders[1].Key, c.large(9+nonce, heavyRun))
		}
		c.runStrained(2*load.Busy, 2*time.Second, c.nodes...)
		c.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
			level, ok := m.(*peer.Level)
			copying = copying || ok && level.Stage >= peer.Copying
			return true
		}
		c.want()
		if c.runStrained(2*load.Busy, time.Minute, c.nodes...); copying != want || !c.handedOver() {
			t.Errorf("with %d runs: copying is %v, and the handover %v", runs, copying, c.handedOver())
		}
	}
}

// Half of the members are starved, and hear no Levels. The others cannot seal the key without them.
func TestAStarvedMemberHoldsBackItsRequestToCloseNoLongerThanABusyOne(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0).warm()
	starved := w.nodes[1:3]
	w.runStrained(5*time.Second, 2*time.Second, starved...)
	asked := false
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		asked = asked || is[*peer.Ready](m) && among(starved, from.Key)
		return !is[*peer.Level](m) || !among(starved, to)
	}
	w.turn(w.nodes[seats-1], core.Leave{})
	if w.runStrained(5*time.Second, 20*time.Second, starved...); !asked {
		t.Error("after 20 s neither has asked to close")
	}
}

// The machines are strained until the seal. Then the members have little to do, and wait little, but every step comes seconds late.
func TestMembersRememberTheStrainWhileTheirKeyIsSealed(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0).warm()
	members, before, sealed := w.nodes[:seats], w.status(w.nodes[0]).Ref, false
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		sealed = sealed || is[*peer.Report](m)
		return !is[*peer.Report](m)
	}
	w.runStrained(2*load.Busy, 4*time.Second, members...)
	w.turn(members[seats-1], core.Leave{})
	for start := w.now; !sealed && w.now.Sub(start) < time.Minute; {
		w.runStrained(2*load.Busy, time.Second, members...)
	}
	w.runStrained(2*load.Calm, 30*time.Second, members...)
	w.pass, w.delays = nil, func(*node, quorum.PublicKey) []time.Duration { return []time.Duration{5 * time.Second} }
	if w.runStrained(2*load.Calm, 2*time.Minute, members...); w.status(members[0]).Ref == before {
		t.Error("two minutes later the key is still sealed")
	}
}

// Followers on a full machine often feel less than a strain, and the destination's leader would have all their offers.
func TestALoadedMemberOffersOnlyAFewOutboxesInItsTurn(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	coordinator, member := w.nodes[0], w.nodes[2]
	w.runStrained(load.Busy/3, 2*time.Second, w.nodes[1:seats]...)
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return parcelIn(m) == nil }
	w.burst(coordinator, 40, 3)
	for w.status(member).Counters.Takeovers == 0 && w.status(member).OldestHeld < time.Minute {
		w.runStrained(load.Busy/3, timeout, w.nodes[1:seats]...)
	}
	if got := w.status(member).Counters.Takeovers; got == 0 || got > 12 {
		t.Errorf("it offered %d of the 40 outboxes that their coordinator was offering too", got)
	}
}

// The members have been swamped for a minute when they seal their key. Its first leader then does nothing more, and the load ends.
func TestAHandoverWaitsOutNoBackoffThatHasEnded(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0).warm()
	members, before := w.nodes[:seats], w.status(w.nodes[0]).Ref
	var leader *node
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		if leader == nil && is[*peer.Close](m) {
			leader = from
		}
		return from != leader || is[*peer.Close](m)
	}
	w.runStrained(swamped, time.Minute, members...)
	w.turn(members[seats-1], core.Leave{})
	for start := w.now; leader == nil && w.now.Sub(start) < time.Minute; {
		w.runStrained(swamped, time.Second, members...)
	}
	w.runStrained(swamped, 2*time.Second, members...)
	w.runRelieved(25*time.Second, members...)
	for _, n := range members[:seats-1] {
		if n != leader && w.status(n).Ref == before {
			t.Fatal("25 s after the end of the load the key is still sealed")
		}
	}
}

// The leader's proposal is lost at the end of a minute in which it was swamped.
func TestARoundWaitsOutNoBackoffThatHasEnded(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0).warm()
	leader := w.nodes[0]
	w.runStrained(swamped, time.Minute, leader)
	w.pass = dropping[*peer.Propose]()
	id := w.post(leader)
	w.runStrained(swamped, 6*time.Second, leader)
	w.pass = nil
	if w.runRelieved(10*time.Second, leader); !has[call.Accepted](w, id) {
		t.Error("10 s after the end of the load the call has no certificate")
	}
}

// As TestABusyMemberMovesItsBacklogToAnotherLeaderALittleAtATime, but the leader was given the whole backlog before the machine became full.
func TestABacklogFromBeforeTheStrainMovesALittleAtATimeToo(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	leader, member := w.nodes[0], w.nodes[2]
	w.stall(peer.Full)
	ids := w.burst(member, 200, 3)
	w.runBusy(member, 2*time.Second)
	moved := record[*peer.Forward](w, member)
	for start := w.now; w.status(member).Leader == leader.Key && w.now.Sub(start) < time.Minute; {
		w.runBusy(member, timeout)
	}
	if w.runBusy(member, 2*busyTimeout); len(*moved) == 0 || len(*moved) > 30 {
		t.Errorf("it gave the deputy %d of %d calls within two timeouts", len(*moved), len(ids))
	}
}
