package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// hotNetwork is four sections, which all send to the last.
type hotNetwork struct {
	*network
	members   []*node // of the last; the first leads
	senders   []*quorum.Secret
	recipient *quorum.Secret
}

func newHotNetwork(t *testing.T) *hotNetwork {
	w := &hotNetwork{network: newNetwork(t, 2).warm(), recipient: application("recipient", 3)}
	w.members = w.nodes[3*seats:]
	for section := range byte(4) {
		w.senders = append(w.senders, application("sender", section))
	}
	return w
}

// sendFrom calls a section's leader with so many messages on a new stream.
func (w *hotNetwork) sendFrom(section, count int) call.ID {
	s := w.between(w.senders[section], w.recipient, int(w.calls))
	return w.call(w.nodes[section*seats], call.Send{Messages: s.write(count, 1)})
}

// recorders sends a message from each section, and returns who gave the receipts.
func (w *hotNetwork) recorders() (nodes []*node) {
	w.Helper()
	for section := range w.senders {
		id := w.sendFrom(section, 1)
		w.run(0)
		if err := w.outcome(id); err != nil {
			w.Fatalf("the call in section %d got %v", section, err)
		}
		path := w.events[id][len(w.events[id])-1].(call.Delivered).Path
		nodes = append(nodes, w.node(path[len(path)-1].Node))
	}
	return nodes
}

// heat sends three windows in a second, which call for four coordinators, and lets the relays hear of those.
func (w *hotNetwork) heat() {
	w.run(timeout)
	for range 3 {
		w.sendFrom(3, mail.Window)
	}
	w.run(0)
	w.recorders()
	w.recorders()
}

// helped returns a distant or neighbouring source whose mail a member other than the leader records, and that member.
func (w *hotNetwork) helped() (int, *node) {
	recorders := w.recorders()
	source := slices.IndexFunc(recorders, func(n *node) bool { return n != w.members[0] })
	return source, recorders[source]
}

func distinct(nodes []*node) int {
	set := map[*node]bool{}
	for _, n := range nodes {
		set[n] = true
	}
	return len(set)
}

func TestAHotSectionSharesItsParcelsUntilItCools(t *testing.T) {
	t.Parallel()
	w := newHotNetwork(t)
	cold := distinct(w.recorders())
	w.heat()
	seen := 0
	w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
		if to == w.members[0].Key && parcelIn(m) != nil {
			seen++
		}
		return true
	}
	hot := distinct(w.recorders())
	if seen > 1 {
		t.Errorf("the leader had %d parcels, and not just its share", seen)
	}
	w.run(5 * time.Second)
	w.recorders() // for which the relays ask the leader again
	w.run(timeout)
	w.recorders()
	if cooled := distinct(w.recorders()); cold != 1 || hot != seats || cooled != 1 {
		t.Errorf("the leader had a crew of %d at first, %d while it was hot, and %d afterwards", cold, hot, cooled)
	}
}

func TestAHotSectionThatIsSlowToConfirmKeepsItsLanes(t *testing.T) {
	t.Parallel()
	w := newHotNetwork(t)
	w.heat()
	before := w.recorders()
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		return !is[*peer.Confirm](m) || !among(w.members, from.Key) || among(w.members, to)
	}
	for range 3 {
		w.heat()
	}
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		if packet, ok := m.(*peer.Packet); ok && from == w.members[0] && packet.Hops > 0 {
			t.Error("a parcel went by other members")
		}
		return !is[*peer.Confirm](m)
	}
	if !slices.Equal(w.recorders(), before) {
		t.Error("the parcels went to other members")
	}
}

// The helper confirms packets, and records nothing.
func TestASourceLeavesAHelperThatLosesItsParcels(t *testing.T) {
	t.Parallel()
	w := newHotNetwork(t)
	w.heat()
	source, liar := w.helped()
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		return from != liar || !is[*peer.Greeting](m)
	}
	for range 4 { // a new lane is drawn by lot
		id := w.sendFrom(source, 1)
		if w.run(0); w.outcome(id) == nil {
			return
		}
		for range 3 {
			w.sendFrom(3, mail.Window)
			w.sendFrom(3, mail.Window)
			w.run(timeout)
		}
		if err := w.outcome(id); err != nil {
			t.Fatalf("the call got %v", err)
		}
	}
	t.Error("every parcel went to the same helper")
}

// slowHelper heats a network, and then holds back the receipts for one source. It returns a function that sends a
// message from there, one that lets a receipt go by its place in the queue, and to whom the source has made offers.
func slowHelper(t *testing.T) (w *hotNetwork, send func(), answer func(int), offered *[]*node, helper *node) {
	w, offered = newHotNetwork(t), new([]*node)
	w.heat()
	section, helper := w.helped()
	source := w.nodes[section*seats]
	var held []peer.Message
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if from == source && isOffer(m) {
			*offered = append(*offered, w.node(to))
		}
		if is[*peer.Receipt](m) {
			held = append(held, m)
		}
		return !is[*peer.Receipt](m)
	}
	send = func() { w.sendFrom(section, 1) }
	return w, send, func(i int) { w.send(helper.Key, source.Key, held[i]) }, offered, helper
}

func TestAQueueAtAHelperIsNotTakenForLossUntilFourTimeouts(t *testing.T) {
	t.Parallel()
	w, send, answer, offered, _ := slowHelper(t)
	for range 10 {
		send()
	}
	for i := range 9 {
		w.run(timeout / 2)
		if waited := time.Duration(i+1) * timeout / 2; (len(*offered) > 0) != (waited >= 4*timeout) {
			t.Fatalf("%d offers after %v", len(*offered), waited)
		}
		answer(i)
	}
}

func TestAParcelThatIsOvertakenIsOfferedToItsHelperAfterOneTimeout(t *testing.T) {
	t.Parallel()
	w, send, answer, offered, helper := slowHelper(t)
	send()
	w.run(timeout / 2)
	send()
	w.run(0)
	answer(1)
	w.run(timeout / 2)
	if !slices.Equal(*offered, []*node{helper}) {
		t.Errorf("there were %d offers, and not one to the helper", len(*offered))
	}
}

// Either of the two sections between will do for the way from the first to the last.
func TestAParcelTakesTheNearerOfTwoWays(t *testing.T) {
	t.Parallel()
	for _, remote := range []int{1, 2} {
		w := newNetwork(t, 2)
		far := w.nodes[remote*seats:][:seats]
		w.delays = func(from *node, to quorum.PublicKey) []time.Duration {
			if among(far, from.Key) != among(far, to) {
				return []time.Duration{100 * time.Millisecond}
			}
			return []time.Duration{time.Millisecond}
		}
		w.start(w.nodes[0]) // so that it measures anew
		w.run(10 * time.Second)
		id := w.post(w.nodes[0])
		w.run(100 * time.Millisecond)
		if err := w.outcome(id); err != nil {
			t.Errorf("with section %d far away, the call got %v in 100 ms", remote, err)
		}
	}
}
