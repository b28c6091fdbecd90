package core_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// traffic counts the parcels that relays send, with their messages and without, and passes them on to another filter.
type traffic struct{ parcels, offers int }

func (w *network) watch(pass func(from *node, to quorum.PublicKey, m peer.Message) bool) *traffic {
	seen := new(traffic)
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if isOffer(m) {
			seen.offers++
		} else if parcelIn(m) != nil {
			seen.parcels++
		}
		return pass(from, to, m)
	}
	return seen
}

// parcelIn returns the parcel that a message holds, or nil.
func parcelIn(m peer.Message) *peer.Parcel {
	if packet, ok := m.(*peer.Packet); ok {
		parcel, _ := peer.DecodeAs[*peer.Parcel](packet.Body)
		return parcel
	}
	return nil
}

func isOffer(m peer.Message) bool {
	parcel := parcelIn(m)
	return parcel != nil && len(parcel.Messages) == 0
}

func TestSilentRelaysAreGoneRound(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2).warm()
	s, hops := w.writer(0), map[quorum.PublicKey]bool{}
	send := func(limit time.Duration, pass func(*node, quorum.PublicKey, peer.Message) bool) traffic {
		seen, id := w.watch(pass), w.call(w.nodes[0], call.Send{Messages: s.write(1, 10)})
		if w.run(limit); w.outcome(id) != nil {
			t.Fatalf("message %d: %v", s.at.Number, w.outcome(id))
		}
		return *seen
	}
	if seen := send(2*time.Second, func(_ *node, to quorum.PublicKey, m peer.Message) bool {
		hops[to] = hops[to] || parcelIn(m) != nil
		return true
	}); seen != (traffic{parcels: 2}) {
		t.Errorf("when healthy: %+v", seen)
	}
	silence := func(_ *node, to quorum.PublicKey, m peer.Message) bool { return !hops[to] || is[*peer.Ping](m) }
	if seen := send(time.Second, silence); seen.offers > 0 {
		t.Errorf("with both hops silent: %+v", seen)
	}
	if seen := send(time.Second, silence); seen != (traffic{parcels: 2}) {
		t.Errorf("once that is known: %+v", seen)
	}
}

// The next relay drops it. If that went unconfirmed, a stranger could have honest ones passed over until it was offered its own.
func TestAPacketOnItsLastHopCostsNoRelayItsPlace(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	relay, stranger, hops := w.nodes[0], secret("stranger").Public(), map[quorum.PublicKey]bool{}
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if packet, ok := m.(*peer.Packet); ok && from == relay && len(packet.Body) > 0 {
			hops[to] = true
		}
		return true
	}
	for salt := range uint64(3) {
		w.tell(relay, stranger, &peer.Packet{Cargo: peer.Cargo{Body: []byte{1}}, To: w.nodes[seats].Address, Hops: peer.MaxHops - 1, Salt: salt})
		w.run(3 * time.Second)
	}
	if len(hops) != 1 {
		t.Errorf("the packets went to %d relays", len(hops))
	}
}

func TestAParcelThatIsOnlySlowIsNotSentAgain(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2).warm()
	s, bodies := w.writer(0), 0
	countBodies := func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		if certificate, ok := m.(*peer.Certified); ok {
			bodies += len(certificate.Messages)
		}
		return true
	}
	seen := w.watch(func(from *node, to quorum.PublicKey, m peer.Message) bool {
		return countBodies(from, to, m) && (from.Address[0] == 0 || !is[*peer.Vote](m))
	})
	id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 10)})
	w.run(2500 * time.Millisecond)
	slow := *seen
	seen = w.watch(countBodies)
	if w.run(2 * time.Second); w.outcome(id) != nil || slow.parcels != 2 || seen.parcels+bodies > 0 || slow.offers+seen.offers > 8 {
		t.Errorf("%+v, then %+v, and %d messages went direct: %v", slow, *seen, bodies, w.outcome(id))
	}
}

func TestAReceiptThatComesWithAProposalAnswersTheCall(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	coordinator, s := w.nodes[0], w.writer(0)
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[*peer.Packet](m) }
	id := w.call(coordinator, call.Send{Messages: s.write(1, 10)})
	w.run(time.Second)
	w.tell(coordinator, w.nodes[1].Key, &peer.Propose{Key: w.status(coordinator).Ref, Items: []peer.Item{{
		Update:   stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: w.attest(mail.Inbox, &s)}},
		Position: s.at,
	}}})
	if err := w.outcome(id); err != nil {
		t.Error(err)
	}
}

func TestAMadeUpKeyDoesNotHoldUpARealOne(t *testing.T) {
	t.Parallel()
	w := newAgedNetwork(t, 2, 2, 1)
	stale, forger, s := w.nodes[1], w.nodes[2], w.writer(0)
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		return to != forger.Key && (from != stale || !is[*peer.Packet](m))
	}
	other := w.writer(1)
	other.write(1, 10)
	fake := &peer.Release{Update: stream.Update{Stream: other.stream}}
	fake.Attestation = w.attest(mail.Inbox, &other)
	fake.Attestation.Key.ID[0]++
	fake.Attestation.Key.Generation += 9
	w.tell(stale, forger.Key, fake)
	w.run(6 * time.Second)

	w.call(w.nodes[0], call.Send{Messages: s.write(1, 10)})
	w.run(300 * time.Millisecond)
	genuine := &peer.Release{Update: stream.Update{Stream: s.stream}}
	genuine.Attestation = w.attest(mail.Inbox, &s)
	w.send(w.nodes[0].Key, stale.Key, genuine)
	if w.run(100 * time.Millisecond); w.status(stale).Held > 0 {
		t.Error("the receipt still waits for its key")
	}
}

func TestAskingForAReceiptSetsOffNoWork(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	member, s := w.nodes[1], w.writer(0)
	// The sender claims to know a newer key, for which a resend would have the receipt signed again.
	newer := w.status(w.nodes[seats]).Ref
	newer.Generation++
	ask := func(number uint64) error {
		pass := mail.NewPass(w.Network, s.secret, member.Key, w.now)
		return w.outcome(w.call(member, call.Receipt{Stream: s.stream, Number: number, Known: chain.Known{Heads: []chain.Ref{newer}}, Pass: pass}))
	}
	w.call(w.nodes[0], call.Send{Messages: s.write(1, 10)})
	w.run(5 * time.Second)
	rival := s
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[*peer.Packet](m) }
	w.call(w.nodes[0], call.Send{Messages: s.write(1, 10)})
	w.run(time.Second)
	for number, want := range map[uint64]error{1: nil, 2: mail.ErrPending, 3: mail.ErrGap} {
		if err := ask(number); !errors.Is(err, want) {
			t.Errorf("message %d: got %v, want %v", number, err, want)
		}
	}
	if w.run(time.Second); w.status(member).Counters.Rounds > 0 {
		t.Error("the member ran a round")
	}
	if err := w.outcome(w.call(member, call.Send{Messages: rival.write(1, 11)})); !errors.Is(err, mail.ErrConflict) || ask(1) != nil {
		t.Errorf("after a fork (%v): %v", err, ask(1))
	}
}
