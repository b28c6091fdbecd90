package stamp

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// world runs services on a network without delay, and on the builder's clock.
type world struct {
	testing.TB
	*chaintest.Builder
	nodes          []*node
	byKey          map[quorum.PublicKey]*node
	member, leader *node
	section        []*node // the members that a sole anchor finds in its own
	rivals         []chain.Revision
	calls          call.ID
	events         map[call.ID]call.Event
	// tamper may change a message, and says whether it arrives.
	tamper func(from *node, m peer.Message) bool
}

type node struct {
	*Service
	down bool
}

func newWorld(t testing.TB) *world {
	w := &world{TB: t, Builder: chaintest.New(chaintest.Config{})}
	w.byKey, w.events = map[quorum.PublicKey]*node{}, map[call.ID]call.Event{}
	w.member = w.add(w.NewNode(address.Prefix{}).Contact, nil)
	w.leader = w.add(w.NewNode(address.Prefix{}).Contact, nil)
	w.section = []*node{w.member, w.leader}
	w.Revise(w.fourAnchors)
	w.publish()
	return w
}

func (w *world) Leader() chain.Contact            { return w.leader.env.Self }
func (w *world) RivalRevisions() []chain.Revision { return w.rivals }

// Lists names the member to its leader, and a sole anchor to its mirrors.
func (w *world) Lists(node quorum.PublicKey) bool {
	anchors := w.Network.Latest().Anchors
	return node == w.member.env.Self.Key || len(anchors) == 1 && node == anchors[0].Key
}

func (w *world) Seated() bool { return true }

func (w *world) Members() (members []chain.Node) {
	for _, n := range w.section {
		members = append(members, chain.Node{Contact: n.env.Self})
	}
	return members
}

// newSection gives a sole anchor three mirrors that hold nothing.
func (w *world) newSection() {
	w.section = nil
	for range 3 {
		w.section = append(w.section, w.add(w.NewNode(address.Prefix{}).Contact, nil))
	}
}

// oneAnchor replaces all the anchors with one.
func (w *world) oneAnchor(t *chain.Terms) {
	w.NewAnchors(t)
	t.Anchors, t.Threshold = t.Anchors[:1], 1
}

// fourAnchors replaces all the anchors, of which three then make a stamp.
func (w *world) fourAnchors(t *chain.Terms) {
	w.NewAnchors(t)
	first := t.Anchors[0]
	w.NewAnchors(t)
	t.Anchors, t.Threshold = append(t.Anchors, first), 3
}

func overlap(t *chain.Terms) { t.Retires = t.Retires.Add(7 * 24 * time.Hour) }

func (w *world) add(self chain.Contact, anchor *quorum.Secret) *node {
	n := new(node)
	w.nodes, w.byKey[self.Key] = append(w.nodes, n), n
	w.start(n, self, anchor, kv.NewMemory())
	return n
}

func (w *world) start(n *node, self chain.Contact, anchor *quorum.Secret, store kv.Store) {
	n.Service = New(&env.Env{
		Net: w.Network, Secret: w.Secret(self.Key), Anchor: anchor, Self: self, Store: store, Now: w.Now,
		Rand: rand.New(rand.NewChaCha8(self.Key)), Log: slog.New(slog.DiscardHandler),
	}, w)
}

func (w *world) restart(n *node, store kv.Store) { w.start(n, n.env.Self, n.env.Anchor, store) }

func (w *world) anchors() (all []*node) {
	for _, anchor := range w.member.env.Net.Latest().Anchors {
		all = append(all, w.byKey[anchor.Key])
	}
	return all
}

// publish starts the latest revision's anchors, and gives it to all nodes.
func (w *world) publish() {
	for _, anchor := range w.Network.Latest().Anchors {
		if w.byKey[anchor.Key] == nil {
			w.add(anchor.Contact, w.Secret(anchor.Signer))
		}
	}
	for _, n := range w.nodes {
		n.env.Net, n.env.Now = w.Network, w.Now
		n.Changed()
	}
	w.run(time.Minute)
}

// sealing returns the change that seals the present heads of some anchors.
func sealing(anchors ...*node) func(*chain.Terms) {
	var heads []chain.LogHead
	for _, n := range anchors {
		heads = append(heads, n.archive.own.head())
	}
	return func(t *chain.Terms) { t.Logs = heads }
}

func (w *world) run(d time.Duration) {
	end := w.Now.Add(d)
	for w.settle(); w.Now.Before(end); w.settle() {
		w.Advance(min(100*time.Millisecond, end.Sub(w.Now)))
	}
}

func (w *world) settle() {
	for _, n := range w.nodes {
		n.env.Now = w.Now
	}
	for busy := true; busy; {
		busy = false
		for _, n := range w.nodes {
			n.env.RunTimers(func() {})
			for _, reply := range n.env.Replies {
				w.events[reply.Call] = reply.Event
			}
			n.env.Replies = nil
			for _, frame := range n.env.Frames(w.Now) {
				busy = true
				w.deliver(n, w.byKey[frame.To.Key], frame)
			}
		}
	}
}

func (w *world) deliver(from, to *node, frame env.Frame) {
	if to == nil || from.down || to.down {
		return
	}
	messages, err := peer.Decode(frame.Data)
	if err != nil {
		w.Fatal(err)
	}
	for _, m := range messages {
		if _, promise := m.(*peer.StampLogged); promise && !frame.Durable {
			w.Fatal("an anchor confirms a stamp before it has synced")
		}
		if _, promise := m.(*peer.Mirrored); promise && !frame.Durable {
			w.Fatal("a mirror confirms a stamp before it has synced")
		}
		if revised, ok := m.(*peer.Revised); ok { // as package trust does
			for i := range revised.Revisions {
				to.env.Net, _ = to.env.Net.Revise(&revised.Revisions[i])
			}
		}
		if w.tamper == nil || w.tamper(from, m) {
			to.Receive(from.env.Self.Key, m)
		}
	}
}

type stamped struct {
	call   call.ID
	digest quorum.Hash
	chain.Stamp
}

func (w *world) request() *stamped {
	w.calls++
	s := &stamped{call: w.calls, digest: sha256.Sum256(fmt.Append(nil, w.calls))}
	w.member.Stamp(s.call, call.Stamp{Digest: s.digest})
	return s
}

func (w *world) await(id call.ID) call.Event {
	w.Helper()
	w.settle()
	for end := w.Now.Add(time.Minute); w.events[id] == nil; w.run(100 * time.Millisecond) {
		if w.Now.After(end) {
			w.Fatal("a call is never answered")
		}
	}
	return w.events[id]
}

func (w *world) collect(s *stamped) *stamped {
	w.Helper()
	answer, _ := w.await(s.call).(call.Stamped)
	if err := answer.Stamp.Check(w.member.env.Net, s.digest, w.Now); err != nil {
		w.Fatalf("%v: %v", w.events[s.call], err)
	}
	s.Stamp = answer.Stamp.Stamp
	return s
}

// stamps makes so many, one after another.
func (w *world) stamps(count int) (all []*stamped) {
	w.Helper()
	for range count {
		all = append(all, w.collect(w.request()))
		w.run(time.Second)
	}
	return all
}

// dating returns what a client can show, once it has asked for a stamp's seal.
func (w *world) dating(s *stamped) chain.Dating {
	w.Helper()
	w.calls++
	w.member.Seal(w.calls, call.Seal{Digest: s.digest, Stamp: s.Stamp})
	answer, _ := w.await(w.calls).(call.Sealing)
	dating, err := answer.Timestamp.Check(w.Network, s.digest)
	if err != nil || !dating.By.Equal(s.Time()) {
		w.Fatalf("%+v: %v", dating, err)
	}
	return dating
}

func (w *world) wantSealed(all []*stamped) {
	w.Helper()
	if i := slices.IndexFunc(all, func(s *stamped) bool { return !w.dating(s).Sealed() }); i >= 0 {
		w.Fatalf("stamp %d of %d has no seal", i, len(all))
	}
}

func stop(nodes ...*node) {
	for _, n := range nodes {
		n.down = true
	}
}
