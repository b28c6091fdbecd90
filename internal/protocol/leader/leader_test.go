package leader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/atlas/atlastest"
	"github.com/lanternet/lanternet/internal/protocol/leader"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// There are two sections, whose members stand in a line by seat. Each step along it takes a tick.
const (
	seats, middle = 7, 3
	tick          = 10 * time.Millisecond
)

type member struct {
	atlastest.Node
	*leader.Leaders
	deaf bool
}

type world struct {
	*testing.T
	members []*member
	flying  []letter
	shift   int   // how many steps further along the second section stands
	places  []int // if set, where each member stands instead
}

type letter struct {
	from, to int
	due      time.Time
	message  peer.Message
}

// newWorld starts all the members but the late ones.
func newWorld(t *testing.T, late ...int) *world {
	t.Parallel()
	w := &world{T: t}
	for i, n := range atlastest.Nodes(t, 1, seats) {
		m := &member{Node: n, Leaders: leader.New(n.Env, n.Atlas), deaf: slices.Contains(late, i)}
		if !m.deaf {
			m.Changed()
		}
		w.members = append(w.members, m)
	}
	return w
}

func (w *world) settled() *world {
	w.run(time.Minute + 5*time.Second)
	return w
}

func (w *world) start(late ...int) *world {
	for _, i := range late {
		w.members[i].deaf = false
		w.members[i].Changed()
	}
	return w
}

func (w *world) place(i int) int {
	if w.places != nil {
		return w.places[i]
	}
	return i%seats + i/seats*w.shift
}

func (w *world) key(i int) quorum.PublicKey { return w.members[i].Self.Key }

func (w *world) index(key quorum.PublicKey) int {
	return slices.IndexFunc(w.members, func(m *member) bool { return m.Self.Key == key })
}

func (w *world) leaderOf(i int) int { return w.index(w.members[i].Leader().Key) }

func (w *world) run(d time.Duration) {
	for range d / tick {
		for _, m := range w.members {
			m.Now = m.Now.Add(tick)
		}
		w.flying = slices.DeleteFunc(w.flying, w.deliver)
		for from, m := range w.members {
			for _, sent := range m.Flush(w) {
				to := w.index(sent.To)
				steps := max(w.place(from)-w.place(to), w.place(to)-w.place(from))
				w.flying = append(w.flying, letter{from, to, m.Now.Add(time.Duration(steps) * tick), sent.Message})
			}
		}
	}
}

// deliver hands over a letter, and reports whether it was due.
func (w *world) deliver(l letter) bool {
	m, from := w.members[l.to], w.key(l.from)
	if due := !l.due.After(m.Now); !due || m.deaf {
		return due
	}
	switch message := l.message.(type) {
	case *peer.Ping:
		m.Ping(from, message)
	case *peer.Pong:
		m.Pong(from, message)
	case *peer.Packet:
		m.Confirm(from)
	case *peer.Confirm:
		m.Confirmed(from, message)
	case *peer.Barred:
		m.Barred(from, message)
	}
	return true
}

func (m *member) neighbour() *atlas.Section { return &m.Atlas.Neighbours()[0] }

// relay sends a packet from a member to its neighbour as a relay would, and returns where it went.
func (w *world) relay(from int) (hops []int) {
	m := w.members[from]
	for _, hop := range m.Hops(m.neighbour()) {
		if hops = append(hops, w.index(hop.Key)); m.Doubts(hop.Key) {
			m.Send(hop.Contact, &peer.Packet{Confirm: true})
		}
	}
	return hops
}

func TestAllFollowTheCentralMember(t *testing.T) {
	w := newWorld(t)
	w.run(5 * time.Second)
	for i := range seats {
		if got := w.leaderOf(i); got != middle {
			t.Errorf("member %d follows %d", i, got)
		}
	}
	if toQuorum, toMost := w.members[middle].Reach(); toQuorum != 4*tick || toMost != 6*tick {
		t.Errorf("the leader reaches a quorum in %v, and most in %v", toQuorum, toMost)
	}
}

func TestALeaderIsDrawnTowardsThatOfALowerNeighbourAndNotTheOtherWayRound(t *testing.T) {
	w := newWorld(t)
	w.shift = 14
	w.settled()
	for i := range w.members {
		if got := w.leaderOf(i); i < seats && got != middle || i >= seats && (got >= seats+middle || got != w.leaderOf(seats)) {
			t.Errorf("member %d follows %d", i, got)
		}
	}
}

// Five members of the second section stand together, and share the best score until the first section starts, where the other two stand.
func TestMembersThatShareAScoreAllGiveItUpOnceItIsTooGood(t *testing.T) {
	first := []int{0, 1, 2, 3, 4, 5, 6}
	w := newWorld(t, first...)
	w.places = []int{0, 0, 0, 0, 0, 0, 0, 10, 10, 10, 10, 10, 0, 0}
	before := w.settled().leaderOf(seats)
	if after := w.start(first...).settled().leaderOf(seats); before != seats || after != seats+5 {
		t.Errorf("the second section followed %d, and then %d", before, after)
	}
}

func TestANewcomerThatWouldNotLeadAnnouncesNoScore(t *testing.T) {
	const edge = seats - 1
	w := newWorld(t, edge).settled().start(edge)
	for range 10 * time.Second / tick {
		w.run(tick)
		for _, l := range w.flying {
			if ping, ok := l.message.(*peer.Ping); ok && l.from == edge && ping.Score != 0 {
				t.Fatalf("it announced %d", ping.Score)
			}
		}
	}
}

// Otherwise a node would keep a record of every hop that it has ever had.
func TestOnlyMembersHereAndNextDoorAreRemembered(t *testing.T) {
	w := newWorld(t).settled()
	m, gone, member := w.members[0], quorum.PublicKey{1}, w.key(2*seats-1)
	m.Doubts(gone)
	m.Doubts(member)
	if w.run(20 * time.Second); m.Suspected(gone) || !m.Suspected(member) {
		t.Errorf("it remembers a node that is in no section: %v, and a neighbour's member: %v",
			m.Suspected(gone), m.Suspected(member))
	}
}

func TestAHopHasTwiceAsLongAsItLastTookAndAQuarterOfASecondToConfirm(t *testing.T) {
	w := newWorld(t)
	w.shift = 10
	m := w.settled().members[middle]
	hop := m.Hops(m.neighbour())[0].Key
	w.run(2 * time.Second)
	trip := 2 * tick * time.Duration(w.place(w.index(hop))-middle)
	if m.Doubts(hop); m.Awaits(hop) != 2*trip+time.Second/4 {
		t.Errorf("with a round trip of %v it has %v", trip, m.Awaits(hop))
	}
}

func TestHelpersAreTheNearestMembersThatAnswer(t *testing.T) {
	w := newWorld(t).settled()
	m := w.members[middle]
	m.Lost(w.key(middle - 1))
	m.Enlist(3)
	helpers := map[int]bool{}
	for lane := range 100 {
		helper, _ := m.Helper(m.Atlas.Own(), lane)
		helpers[w.index(helper.Key)] = true
	}
	if len(helpers) != 3 || !helpers[middle] || !helpers[middle+1] || helpers[middle-2] == helpers[middle+2] {
		t.Errorf("the helpers are %v", helpers)
	}
}

func TestMembersThatStartTogetherAgreeOnceTheyHaveCaughtUp(t *testing.T) {
	w := newWorld(t)
	late := w.members[middle]
	late.Atlas.Unseat()
	if w.run(6 * time.Second); w.leaderOf(0) == middle {
		t.Error("a member that has not caught up leads")
	}
	late.Atlas.Activate()
	late.Atlas.Resume()
	if w.run(time.Second); w.leaderOf(0) != middle {
		t.Errorf("member 0 follows %d", w.leaderOf(0))
	}
}

func TestTheDeputyTakesOverAtOnceFromALeaderThatCrashes(t *testing.T) {
	w := newWorld(t).settled()
	w.members[middle].deaf = true
	for _, i := range []int{0, 1, 2, 4, 5, 6} {
		if w.members[i].Lost(w.key(middle)); w.leaderOf(i) != middle-1 {
			t.Errorf("member %d follows %d", i, w.leaderOf(i))
		}
	}
	w.run(time.Minute)
	w.members[middle].deaf = false
	if w.run(16 * time.Second); w.leaderOf(0) != middle {
		t.Errorf("with the leader back, member 0 follows %d", w.leaderOf(0))
	}
}

func TestAllLeaveASilentLeaderThatOneHasChecked(t *testing.T) {
	w := newWorld(t).settled()
	w.members[middle].deaf = true
	w.members[0].Failover.CheckIfQuiet(w.key(middle))
	w.run(time.Second)
	for _, i := range []int{0, 1, 2, 4, 5, 6} {
		if silent := w.members[i].Failover.TakeSilent(); w.leaderOf(i) != middle-1 || len(silent) != 1 {
			t.Errorf("member %d follows %d, and has found %d silent", i, w.leaderOf(i), len(silent))
		}
	}
}

func TestALeaderWhoseLineMayBeFullIsNotLeft(t *testing.T) {
	w := newWorld(t).settled()
	m := w.members[0]
	m.Failover.Stored(64 << 10)
	w.members[middle].deaf = true
	w.run(time.Second)
	m.Failover.CheckIfQuiet(w.key(middle))
	if w.run(time.Second); w.leaderOf(0) != middle {
		t.Errorf("member 0 follows %d", w.leaderOf(0))
	}
}

func TestTheWordThatALeaderIsSilentDeposesNobody(t *testing.T) {
	w := newWorld(t).settled()
	for from := 1; from < seats; from++ {
		w.members[0].Barred(w.key(from), &peer.Barred{Leader: w.key(middle), Silent: true})
	}
	if w.run(time.Second); w.leaderOf(0) != middle || len(w.members[0].Failover.TakeSilent()) > 0 {
		t.Errorf("member 0 follows %d", w.leaderOf(0))
	}
}

func TestALeaverGivesUpTheLeadAtOnce(t *testing.T) {
	w := newWorld(t).settled()
	w.members[middle].Failover.Retire()
	for _, wait := range []time.Duration{seats * tick, time.Minute} {
		w.run(wait)
		for i := range seats {
			if w.leaderOf(i) == middle {
				t.Errorf("member %d still follows it after %v", i, wait)
			}
		}
	}
}

func TestALeaderThatFailsIsPassedOverForTwiceAsLongEachTime(t *testing.T) {
	w := newWorld(t).settled()
	for _, bar := range []time.Duration{time.Minute, 2 * time.Minute, 4 * time.Minute} {
		w.members[0].Failed(w.key(middle))
		w.members[0].Failed(w.key(middle)) // for a second call that it left undone at the same time
		w.run(bar - time.Second)
		during, others := w.leaderOf(0), w.leaderOf(1)
		if w.run(2 * time.Second); during != middle-1 || others != middle || w.leaderOf(0) != middle {
			t.Errorf("for %v the member followed %d and the others %d, and then it followed %d", bar, during, others, w.leaderOf(0))
		}
	}
}

func TestABoastIsNotEnoughToLead(t *testing.T) {
	w := newWorld(t).settled()
	m, liar := w.members[0], seats-1
	w.members[liar].deaf = true
	m.Confirmed(w.key(liar), &peer.Confirm{Leader: w.key(liar)}) // unasked
	m.Ping(w.key(liar), &peer.Ping{Score: 1})
	if w.run(5 * time.Second); w.leaderOf(0) != middle {
		t.Errorf("the member follows %d", w.leaderOf(0))
	}
}

func TestAMemberCannotSeemNearByAnsweringPingsInAdvance(t *testing.T) {
	w := newWorld(t)
	m, far := w.members[0], w.key(seats-1)
	for range 300 {
		m.Pong(far, &peer.Pong{})
		w.run(tick)
	}
	if got := m.Trip(far); got != 2*(seats-1)*tick {
		t.Errorf("the round trip is %v", got)
	}
}

func TestPacketsGoToTheNeighboursLeader(t *testing.T) {
	w := newWorld(t)
	if first, second := w.relay(0), w.relay(1); len(first) != 2 || !slices.Equal(first, second) {
		t.Errorf("knowing nobody there, two relays chose %v and %v", first, second)
	}
	if hops := w.settled().relay(middle); !slices.Equal(hops, []int{seats + middle}) {
		t.Errorf("the leader's packets go to %v", hops)
	}
}

// Otherwise it would name the wrong landmark, lose the lead by that, and win it back by its rival's, over and over.
func TestAMemberThatBecomesACandidateAsksAfterAnOldHopAtOnce(t *testing.T) {
	w := newWorld(t, seats+middle).settled()
	w.relay(0)
	w.start(seats + middle).settled()
	before := w.members[0].Hops(w.members[0].neighbour())[0].Key
	for i := 1; i < seats; i++ {
		w.members[0].Failed(w.key(i))
	}
	w.run(time.Second)
	if hops := w.members[0].Hops(w.members[0].neighbour()); before == w.key(w.leaderOf(seats)) || hops[0].Key != w.key(w.leaderOf(seats)) {
		t.Errorf("packets go to %d, and went to %d", w.index(hops[0].Key), w.index(before))
	}
}

func TestAHopConfirmsOnePacketInATimeout(t *testing.T) {
	w := newWorld(t).settled()
	m, confirmations := w.members[middle], 0
	for range 1000 {
		if hop := w.key(seats + middle); m.Doubts(hop) {
			confirmations++
			m.Send(chain.Contact{Key: hop}, &peer.Packet{Confirm: true})
		}
		w.run(tick)
	}
	if confirmations < 9 || confirmations > 10 {
		t.Errorf("%d packets were confirmed in 10 s", confirmations)
	}
}

func TestAHopThatConfirmsNothingIsLeft(t *testing.T) {
	w := newWorld(t).settled()
	w.members[seats+middle].deaf = true
	var hops []int
	for range 15 {
		hops = w.relay(middle)
		w.run(100 * time.Millisecond)
	}
	if len(hops) != 1 || hops[0] == seats+middle {
		t.Errorf("after 1.5 s packets go to %v", hops)
	}
}

func TestANeighbourIsDarkOnlyWhileNobodyThereAnswers(t *testing.T) {
	w := newWorld(t).settled()
	m := w.members[middle]
	for _, deaf := range []bool{true, false} {
		for _, other := range w.members[seats:] {
			other.deaf = deaf
		}
		for range 50 {
			if !m.Dark(m.neighbour()) {
				w.relay(middle)
			}
			w.run(100 * time.Millisecond)
		}
		if m.Dark(m.neighbour()) != deaf {
			t.Errorf("the neighbour is cut off: %v, but dark: %v", deaf, !deaf)
		}
	}
}

func TestLeadersThatFailOneAfterAnotherArePassedOverTogether(t *testing.T) {
	w := newWorld(t).settled()
	failed := map[int]bool{}
	for range 3 {
		failed[w.leaderOf(0)] = true
		w.members[0].Failed(w.key(w.leaderOf(0)))
		w.run(10 * time.Second)
	}
	for range 20 {
		if w.run(10 * time.Second); failed[w.leaderOf(0)] {
			t.Fatalf("member %d is back", w.leaderOf(0))
		}
	}
	// The lead goes by lot now, so one that is no longer demoted may show only once others have failed too.
	for len(failed) < seats {
		leader := w.leaderOf(0)
		if failed[leader] {
			t.Fatalf("member %d is back, though only %d have been tried", leader, len(failed))
		}
		failed[leader] = true
		w.members[0].Failed(w.key(leader))
		w.run(time.Second)
	}
}
