package core_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// The allowances, in whole windows of messages.
const (
	sectionWindows = 20
	accountWindows = 30
)

// window proposes a full window of a new stream.
func (w *network) window(to *node, nonce byte, secondHand bool) *peer.Propose {
	s := w.writer(nonce)
	item := peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(mail.Window, 0)}, Position: s.at, SecondHand: secondHand}
	return &peer.Propose{Key: w.status(to).Ref, Items: []peer.Item{item}}
}

func TestAMemberCanSpendOnlyItsOwnAllowance(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	victim, stuffer, other := w.nodes[0], w.nodes[1], w.nodes[2]
	takes := func(from *node, m *peer.Propose) bool {
		before := w.status(victim).Held
		w.tell(victim, from.Key, m)
		return w.status(victim).Held > before
	}
	for nonce := range byte(accountWindows + 1) {
		if took := takes(stuffer, w.window(victim, nonce, true)); took != (nonce < accountWindows) {
			t.Fatalf("window %d was taken: %v", nonce, took)
		}
	}
	if !takes(stuffer, w.window(victim, 100, false)) {
		t.Error("what a member passed on used up its clients' room")
	}
	if !takes(other, w.window(victim, 101, true)) {
		t.Error("one member used up another's room")
	}
	honest := w.writer(200)
	id := w.call(victim, call.Send{Messages: honest.write(1, 10)})
	if w.run(time.Second); w.outcome(id) != nil {
		t.Error(w.outcome(id))
	}
}

func TestALeadersSnapshotIsNoWayRoundTheAllowance(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	leader, victim, leaver := w.nodes[0], w.nodes[1], w.nodes[2]
	shown := attack.NewFacade(kv.NewMemory())
	for nonce := range byte(accountWindows + 3) {
		item := w.window(victim, nonce, false).Items[0]
		shown.Add(&stream.Record{Summary: stream.Summary{Stream: item.Stream, Head: item.Position}}, item.Update)
	}
	w.pass = func(*node, quorum.PublicKey, peer.Message) bool { return false }
	w.run(time.Minute / 6)
	notice := &peer.Leave{Node: leaver.Key}
	notice.Signature = w.Sign(leaver.secret, notice.Digest(w.Network, leaver.Address))
	asked := w.tell(victim, leader.Key, notice, &peer.Prepare{Key: w.status(victim).Ref, Snapshot: peer.Tree{Root: shown.Over(quorum.Hash{})}})
	for len(only[*peer.Fetch](asked)) > 0 {
		asked = w.tell(victim, leader.Key, shown.Answer(only[*peer.Fetch](asked)[0]))
	}
	if held := w.status(victim).Held; held != accountWindows*mail.Window {
		t.Errorf("the member holds %d messages", held)
	}
}

// Or a stuffer could have honest members spend their clients' room at each other.
func TestATakeoverIsProposedAsSecondHand(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	victim, stuffed, own := w.nodes[0], w.window(w.nodes[0], 0, false), w.writer(1)
	secondHand := map[mail.Stream]bool{}
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		if proposal, ok := m.(*peer.Propose); ok && from == victim {
			for _, item := range proposal.Items {
				secondHand[item.Stream] = item.SecondHand
			}
		}
		return true
	}
	w.tell(victim, w.nodes[1].Key, stuffed)
	w.call(victim, call.Send{Messages: own.write(1, 10)})
	w.run(15 * time.Second)
	if len(secondHand) != 2 || !secondHand[stuffed.Items[0].Stream] || secondHand[own.stream] {
		t.Errorf("got %v", secondHand)
	}
}

// A stuffer can plant an outbox whose round is neither won nor lost, and whatever shared that round would wait with it.
func TestATakeoverSharesNoRoundWithAClientsMail(t *testing.T) {
	t.Parallel()
	takeovers := 0
	for seat := range seats { // one of them leads, and so serves its calls at once
		w := newNetwork(t, 1)
		victim, stuffed := w.nodes[seat], w.window(w.nodes[seat], 0, false)
		planted := func(item peer.Item) bool { return item.Stream == stuffed.Items[0].Stream }
		taken := false
		w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
			if proposal, ok := m.(*peer.Propose); ok && from == victim && slices.ContainsFunc(proposal.Items, planted) {
				if taken, takeovers = true, takeovers+1; len(proposal.Items) > 1 {
					t.Fatal("a client's message shares the takeover's round")
				}
			}
			return true
		}
		w.tell(victim, w.nodes[(seat+1)%seats].Key, stuffed)
		// A call comes whenever the member wakes, and so also in the turn in which it takes the outbox over.
		for own, end := w.writer(1), w.now.Add(15*time.Second); !taken && w.now.Before(end); w.run(0) {
			w.now = victim.wakeAt
			w.call(victim, call.Send{Messages: own.write(1, 10)})
		}
	}
	if takeovers == 0 {
		t.Error("no member has taken the outbox over")
	}
}

// Nothing is delivered here. Mail that finds room but cannot go yet waits, and only mail that finds none is refused.
func TestOneCoordinatorMayUseTheWholeAllowanceAndAnotherItsShare(t *testing.T) {
	t.Parallel()
	for brought, refused := range map[byte]bool{sectionWindows - 2: false, sectionWindows: true} {
		w := newRealNetwork(t, 1, 1)
		member := w.nodes[0]
		w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[*peer.Packet](m) }
		for nonce := range brought {
			w.tell(member, w.nodes[1].Key, w.window(member, nonce, false))
		}
		s, next := w.writer(100), w.writer(101)
		share := w.call(member, call.Send{Messages: s.write(sectionWindows*mail.Window/realSeats, 0)})
		w.run(10 * time.Millisecond)
		beyond := w.call(member, call.Send{Messages: next.write(1, 0)})
		if !has[call.Accepted](w, share) || errors.Is(w.outcome(beyond), mail.ErrOverloaded) != refused {
			t.Errorf("after another's %d windows, the member's share got %v, and one message more: %v", brought, w.events[share], w.outcome(beyond))
		}
	}
}

// A forked outbox counts against no allowance, or a cheating sender could fill an honest leader's. So it must not carry junk into a handover.
func TestAForkIsNoWayRoundTheAllowance(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"forked with its messages", "forked afterwards", "forked beforehand", "in a snapshot"} {
		w := newNetwork(t, 1)
		hostile, victim, leaver := w.nodes[0], w.nodes[1], w.nodes[2]
		w.pass = func(*node, quorum.PublicKey, peer.Message) bool { return false }
		junk := w.window(victim, 0, false)
		item := junk.Items[0]
		cheat := w.writer(0)
		item.Rivals = mail.Headers(cheat.write(1, 1)[0], item.Messages[0])
		forked := &peer.Propose{Key: junk.Key, Items: []peer.Item{item}}
		fork := &peer.Propose{Key: junk.Key, Items: []peer.Item{item}}
		fork.Items[0].Messages = nil
		switch way {
		case "forked with its messages":
			w.tell(victim, hostile.Key, forked)
		case "forked afterwards":
			w.tell(victim, hostile.Key, junk, fork)
		case "forked beforehand":
			w.tell(victim, hostile.Key, fork, junk)
		default:
			shown := attack.NewFacade(kv.NewMemory())
			shown.Add(&stream.Record{Summary: stream.Summary{Stream: item.Stream, Head: item.Position, Forked: true}}, item.Update)
			w.run(time.Minute / 6)
			notice := &peer.Leave{Node: leaver.Key}
			notice.Signature = w.Sign(leaver.secret, notice.Digest(w.Network, leaver.Address))
			asked := w.tell(victim, hostile.Key, notice, &peer.Prepare{Key: junk.Key, Snapshot: peer.Tree{Root: shown.Over(quorum.Hash{})}})
			for len(only[*peer.Fetch](asked)) > 0 {
				fetch := only[*peer.Fetch](asked)[0]
				if slices.ContainsFunc(fetch.Boxes, func(want peer.Want) bool { return want.End.Number > want.After }) {
					t.Error("it has fetched the forked messages")
				}
				asked = w.tell(victim, hostile.Key, shown.Answer(fetch))
			}
		}
		if e := stream.Open(w.Network, victim.store).Get(mail.Outbox, item.Stream); !e.Forked || e.Held() > 0 {
			t.Errorf("%s: the outbox holds %d messages, and is forked: %v", way, e.Held(), e.Forked)
		}
	}
}
