package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// These tests are of what may keep a member from carrying the accepted mail that it holds.

// Half of the sender's section is lost while the destination is cut off. The others do not restart, and so begin rounds that never end.
func TestARoundThatCannotEndKeepsNobodyFromCarryingAcceptedMail(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		size             int
		resent, handover bool
	}{
		"control":                   {size: 1},
		"the client sends it again": {size: 1, resent: true},
		"larger than an offer":      {size: mail.MaxPayload},
		"just after a handover":     {size: 1, handover: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1).warm()
			source, destination, s := w.nodes[:seats], w.nodes[seats:], w.writer(0)
			w.part(source)
			messages, key := s.write(14, c.size), w.status(source[0]).Ref
			w.hostileAcceptance(source[3], source[:3], stream.Update{Stream: s.stream, Messages: messages}, s.at)
			if c.handover {
				apart := w.pass
				w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
					return apart(from, to, m) && !is[*peer.Propose](m)
				}
				w.turn(source[3], core.Leave{})
				if w.run(2 * time.Second); w.status(source[0]).Ref == key {
					t.Fatal("the key has not changed")
				}
			}
			stop(source[2:])
			for _, n := range source[:2] {
				if c.resent {
					w.call(n, call.Send{Messages: messages})
				}
			}
			w.run(20 * time.Second)
			w.pass = nil
			if w.run(30 * time.Second); w.recordedAt(destination, &s) < 3 {
				t.Errorf("%d of the destination's members have the accepted messages", w.recordedAt(destination, &s))
			}
		})
	}
}

// Just after a handover a hostile member gives the others a certificate for the first message of an accepted run, which would do for their turns.
// Once the old key has stopped counting, the section loses its quorum.
func TestACertificateForLessDoesNotKeepAcceptedMailFromANewOne(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	source, destination, s := w.nodes[:seats], w.nodes[seats:], w.writer(0)
	liar, key := source[2], w.status(source[0]).Ref
	w.part(source)
	apart, messages := w.pass, s.write(2, 1)
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		return apart(from, to, m) && (from != liar || !is[*peer.Accepted](m))
	}
	w.hostileAcceptance(liar, source[:2], stream.Update{Stream: s.stream, Messages: messages}, s.at)
	w.turn(source[3], core.Leave{})
	for w.status(source[0]).Ref == key {
		w.run(10 * time.Millisecond)
	}
	less := w.hostileRound(liar, source[:2], stream.Update{Stream: s.stream}, messages[1].After)
	for _, n := range source[:2] {
		w.tell(n, liar.Key, &peer.Accepted{Attestation: *less})
	}
	w.run(w.Params.Grace + time.Minute)
	stop(source[2:])
	w.pass = nil
	if w.run(30 * time.Second); w.recordedAt(destination, &s) < 3 {
		t.Errorf("%d of the destination's members have the accepted messages", w.recordedAt(destination, &s))
	}
}

// Two members report. One has a receipt under a key that has expired, so that the leader joins the reports' records again.
// The other has a record that seems to add nothing, and so is not checked, with something in it that no voter could copy.
func TestARecordThatWasNotCheckedStopsNoHandover(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"control", "a mark without a certificate", "a forked head without messages"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			const size = 7
			w := &network{TB: t, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), events: map[call.ID][]call.Event{}}
			config := genesis.Config{Name: "core", Params: chain.DefaultParams(), Scheme: quorum.Ed25519(), Now: w.now, Links: 1}
			p := &config.Params
			p.MinSeats, p.SplitSeats, p.MaxSeats = size-1, size, size+1
			p.Renewal, p.Lifetime, p.Grace, p.Skew = 2*time.Minute, 8*time.Minute, 20*time.Second, 20*time.Second
			for i := range 2 * size {
				n := w.add(address.Address{byte(i / size << 7), byte(i)})
				config.Nodes = append(config.Nodes, genesis.Node{Secret: n.secret, Endpoint: n.Endpoint, Address: n.Address, Anchor: i == 0})
			}
			w.found(config)
			home, old, s := w.nodes[:size], w.genesis.Sections[1].Key, w.writer(0)
			id := w.call(home[0], call.Send{Messages: s.write(1, 1)})
			if w.run(10 * time.Second); w.outcome(id) != nil {
				t.Fatal(w.outcome(id))
			}
			stop(w.nodes[size:])
			delivered := s
			if update := (stream.Update{Stream: s.stream, Messages: s.write(1, 1)}); way == "a forked head without messages" {
				w.hostileAcceptance(home[6], home[:6], update, s.at)
				for _, n := range home {
					w.fork(n, delivered)
				}
			} else {
				w.hostileRound(home[6], home[:6], update, s.at)
			}
			w.run(old.Expiry(w.Network).Add(p.Skew).Sub(w.now))

			roster := w.status(home[0]).Key.Roster // the hostile ones have the first seats
			home = slices.SortedFunc(slices.Values(home), func(a, b *node) int { return roster.Seat(b.Key) - roster.Seat(a.Key) })
			facades := map[*node]*attack.Facade{}
			show := func(n *node, summary stream.Summary, shown stream.Update) {
				facades[n] = attack.NewFacade(kv.NewMemory())
				facades[n].Add(&stream.Record{Summary: summary}, shown)
			}
			show(home[5], stream.Summary{Stream: s.stream, Head: s.at, Released: s.at}, stream.Update{Evidence: stream.Evidence{Attestation: w.attest(mail.Inbox, &s)}})
			switch way {
			case "a mark without a certificate":
				show(home[6], stream.Summary{Stream: s.stream, Head: s.at, Released: mail.Position{Number: 1}, Certified: s.at}, stream.Update{})
			case "a forked head without messages":
				show(home[6], stream.Summary{Stream: s.stream, Head: mail.Position{Number: 3}, Released: delivered.at, Certified: s.at, Forked: true}, stream.Update{})
			}
			before := w.status(home[0]).Ref
			w.delays = func(_ *node, to quorum.PublicKey) []time.Duration { // the hostile ones are nearer
				if among(home[5:], to) {
					return []time.Duration{0}
				}
				return []time.Duration{10 * time.Millisecond}
			}
			w.pass = func(from *node, to quorum.PublicKey, message peer.Message) bool {
				for _, n := range home[5:] {
					facade := facades[n]
					if facade == nil || to != n.Key {
						continue
					}
					switch m := message.(type) {
					case *peer.Close:
						root := facade.Over(quorum.Hash{})
						w.send(to, from.Key, &peer.Report{Key: m.Key, State: peer.Tree{Root: root}, Signature: w.Sign(n.secret, peer.ReportDigest(w.Network, m.Key.ID, root))})
					case *peer.Fetch:
						w.send(to, from.Key, facade.Answer(m))
						return false
					}
				}
				return facades[from] == nil || !is[*peer.Report](message) && !is[*peer.Ballot](message)
			}
			if w.run(2 * p.Renewal); w.status(home[0]).Ref == before {
				t.Error("there has been no handover")
			}
		})
	}
}
