package core_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A section's window, at first and at its least, in messages.
const firstWindow, leastWindow = 48, 36

// admits returns how many calls of a burst the first node takes before any receipt comes.
func (w *network) admits(count int) int {
	before := w.status(w.nodes[0]).Held
	w.burst(w.nodes[0], count, 3)
	return w.status(w.nodes[0]).Held - before
}

func TestCallsBeyondTheWindowAreToldToWaitAndAreServedLater(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	w.pass = dropping[*peer.Receipt]()
	ids := w.burst(w.nodes[2], 100, 3)
	w.run(timeout / 2)
	if accepted, waiting := having[call.Accepted](w, ids), having[call.Waiting](w, ids); accepted != firstWindow || waiting != len(ids)-firstWindow {
		t.Errorf("%d calls were accepted, and %d told to wait", accepted, waiting)
	}
	w.pass = nil
	if w.run(3 * timeout); having[call.Delivered](w, ids) != len(ids) {
		t.Errorf("%d calls were served", having[call.Delivered](w, ids))
	}
}

// The run fills the window by itself. A member whose client was told to wait for it would soon run a second round for it.
func TestAResendOfWhatHasHadItsTurnDoesNotWaitForTheWindow(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	w.pass = dropping[*peer.Vote]()
	s := w.writer(0)
	run := s.write(firstWindow, 1)
	w.call(w.nodes[0], call.Send{Messages: run})
	resend, other := w.call(w.nodes[2], call.Send{Messages: run}), w.post(w.nodes[2])
	if w.run(timeout / 2); has[call.Waiting](w, resend) || !has[call.Waiting](w, other) {
		t.Errorf("told to wait were the resend: %v, and new mail: %v", has[call.Waiting](w, resend), has[call.Waiting](w, other))
	}
}

func TestLargeMessagesTakeMoreOfTheWindow(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	for nonce := range byte(firstWindow) {
		s := w.writer(nonce)
		w.call(w.nodes[0], call.Send{Messages: s.write(1, mail.MaxPayload)})
	}
	if held := w.status(w.nodes[0]).Held; held != 6 {
		t.Errorf("the window took %d", held)
	}
}

func TestTheWindowGrowsOnlyWhileCallsWaitForIt(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	for range 5 {
		w.burst(w.nodes[0], firstWindow/2, 3)
		w.run(2 * timeout)
	}
	first := w.admits(200)
	w.run(2 * timeout)
	if second := w.admits(200); first != firstWindow || second != 200 {
		t.Errorf("the window took %d calls of the first backlog, and %d of the second", first, second)
	}
}

// Every receipt is on its way for 11 s.
func TestTheWindowNarrowsWhileTheSectionIsBusyAndMailTakesLong(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	leader := w.nodes[0]
	w.runBusy(leader, 2*time.Second)
	const seconds, delay = 100, 11
	var due [seconds + delay][]func()
	ids := w.burst(leader, 200, 3)
	for second := range seconds {
		w.pass = nil
		for _, release := range due[second] {
			release()
		}
		w.run(0)
		w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
			if is[*peer.Receipt](m) {
				due[second+delay] = append(due[second+delay], func() { w.send(from.Key, to, m) })
			}
			return !is[*peer.Receipt](m)
		}
		w.runBusy(leader, time.Second)
	}
	if having[call.Delivered](w, ids) != len(ids) {
		t.Fatalf("%d calls were served", having[call.Delivered](w, ids))
	}
	if got := w.admits(100); got != leastWindow {
		t.Errorf("the window took %d calls", got)
	}
}

// The limit for one of four sections is 64 messages, so the second window opens the breaker.
func TestMailForADarkSectionWaitsAtTheEntranceAndOtherMailDoesNot(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2)
	leader := w.nodes[0]
	w.down(3)
	dark := w.burst(leader, 300, 3)
	if w.run(10 * time.Second); having[call.Accepted](w, dark) != 2*firstWindow || having[call.Refused](w, dark) > 0 {
		t.Errorf("for the dark section %d calls were accepted, and %d refused", having[call.Accepted](w, dark), having[call.Refused](w, dark))
	}
	sibling := w.burst(leader, 1, 2)[0]
	if w.run(0); w.outcome(sibling) != nil {
		t.Errorf("mail for its sibling: %v", w.outcome(sibling))
	}
	for _, n := range w.nodes[3*seats:] {
		w.start(n)
	}
	if w.run(30 * time.Second); having[call.Delivered](w, dark) != len(dark) {
		t.Errorf("30 s after its return, %d calls were served", having[call.Delivered](w, dark))
	}
}

// All of them may be overruling the leader, and each has a breaker of its own.
func TestAMemberThatDoesNotLeadTakesLessMailForADarkSection(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	w.down(1)
	w.stall(peer.Blocked)
	ids := w.burst(w.nodes[2], 200, 3)
	if w.run(10 * time.Second); having[call.Accepted](w, ids) > firstWindow {
		t.Errorf("the member accepted %d calls", having[call.Accepted](w, ids))
	}
}

func TestMailForABusySectionCountsAsOverdueFromTheStart(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2)
	w.burst(w.nodes[0], 200, 3) // which widens the window
	w.run(5 * time.Second)
	destination := w.nodes[3*seats]
	w.runBusy(destination, 2*time.Second)
	id := w.post(w.nodes[0])
	if w.runBusy(destination, 3*time.Second); w.outcome(id) != nil {
		t.Fatal(w.outcome(id))
	}
	if got := w.admits(200); got != 64 {
		t.Errorf("%d calls for the busy section were taken", got)
	}
}

// One host calls the leader with many streams, and one member forwards many more under addresses that it makes up.
func TestNeitherAHostNorAMemberCanCrowdOthersOutOfTheQueue(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	leader, hostile, attacker, far := w.nodes[0], w.nodes[1], application("attacker", 0), application("far", 3)
	var order []mail.Stream
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		if parcel := parcelIn(m); parcel != nil && from == leader {
			order = append(order, parcel.Stream)
		}
		return true
	}
	calling := func(from quota.Host, s *writer) core.Input {
		w.calls++
		return core.Call{ID: w.calls, Host: from, Request: call.Send{Messages: s.write(1, 1)}}
	}
	forwarding := func(member *node, host uint64, s *writer) core.Input {
		return core.Frame{From: member.Key, Data: peer.Encode(&peer.Forward{Messages: s.write(1, 1), Host: host})}
	}
	var inputs []core.Input
	for i := range 100 {
		inputs = append(inputs, calling(host(1), w.between(attacker, far, i)))
	}
	direct, forwarded := w.writer(0), w.writer(1)
	inputs = append(inputs, calling(host(2), &direct))
	for i := range 200 {
		inputs = append(inputs, forwarding(hostile, uint64(i), w.between(attacker, far, 100+i)))
	}
	w.turn(leader, append(inputs, forwarding(w.nodes[2], 1000, &forwarded))...)
	for name, s := range map[string]mail.Stream{"host": direct.stream, "member": forwarded.stream} {
		if ahead := slices.Index(order, s); ahead < 0 || ahead > 6 {
			t.Errorf("the other %s's stream has place %d in the first window", name, ahead)
		}
	}
}

// The member has a receipt for the first message that the next key does not admit. So the handover
// puts its outbox back to what the others hold, which is that message and not the client's.
func TestACallWhoseMessageAHandoverRollsBackJoinsTheQueueAgain(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	member, s := w.nodes[1], w.writer(0)
	key, first := w.status(member).Ref, peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(1, 1)}, Position: s.at}
	receipted := &stream.Record{Summary: stream.Summary{Stream: s.stream, Head: s.at, Released: s.at}}
	stream.Open(w.Network, member.store).Set(receipted.Slot(), receipted)
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		if proposal, ok := m.(*peer.Propose); ok {
			return proposal.Key != key
		}
		return !is[*peer.Forward](m)
	}
	w.start(member)
	w.run(10 * time.Second)
	for _, n := range []*node{w.nodes[0], w.nodes[2], w.nodes[3]} {
		w.tell(n, member.Key, &peer.Propose{Key: key, Items: []peer.Item{first}})
	}
	id := w.call(member, call.Send{Messages: s.write(1, 1)})
	w.run(timeout)
	w.turn(w.nodes[3], core.Leave{})
	if w.run(20 * time.Second); w.status(member).Ref == key || w.outcome(id) != nil {
		t.Errorf("there was a handover: %v, and the call got: %v", w.status(member).Ref != key, w.outcome(id))
	}
}

func TestCallsThatWaitTakeBoundedMemory(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	var id call.ID
	for nonce := range byte(10) {
		s := w.writer(nonce)
		id = w.call(w.nodes[0], call.Send{Messages: s.write(32, mail.MaxPayload)})
	}
	if !errors.Is(w.outcome(id), mail.ErrOverloaded) {
		t.Errorf("with 18 MiB of one host's waiting, its call got: %v", w.outcome(id))
	}
}
