package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// One stranger, at one address and within its allowance of work, shows each member of a section receipts under made-up keys
// of other sections. A neighbour then changes its key, and sends mail. Of the 512 sections only those two are running.
func TestAStrangersSearchesLeaveRoomForANeighboursNewKey(t *testing.T) {
	t.Parallel()
	for name, madeUp := range map[string]int{"for 200 sections": 200, "for 300 sections": 300} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWideNetwork(t)
			senders, victims := w.nodes[:seats], w.nodes[seats:]

			named, resident := 0, identityUnder(victims[0].Address.Prefix(wideDepth)).Public()
			besiege := func(d time.Duration) {
				for range d / time.Second {
					for range 5 {
						var releases []peer.Message
						for range 8 {
							releases = append(releases, madeUpReceipt(resident, 200+named%madeUp))
							named++
						}
						for _, n := range victims {
							w.turn(n, core.Frame{From: secret("stranger").Public(), Host: quota.HostOf("192.0.2.1:1"), Data: peer.Encode(releases...)})
						}
						w.run(200 * time.Millisecond)
					}
				}
			}
			besiege(10 * time.Second)
			before := w.status(senders[0]).Ref
			w.turn(senders[3], core.Leave{})
			if besiege(10 * time.Second); w.status(senders[0]).Ref == before {
				t.Fatal("the neighbour has not changed its key")
			}
			sender := identityUnder(before.Prefix)
			s := w.between(sender, identityUnder(victims[0].Address.Prefix(wideDepth)), 0)
			id := w.call(senders[0], call.Send{Messages: s.write(1, 1)})
			for waited := time.Duration(0); w.outcome(id) != nil; waited += time.Second {
				if besiege(time.Second); waited == 5*time.Minute {
					t.Fatalf("accepted: %v, and no receipt after %v", has[call.Accepted](w, id), waited)
				} else if waited == 30*time.Second {
					t.Error("no receipt after 30 s")
				}
			}
		})
	}
}

const wideDepth = 9

func placeOfSection(section int) address.Address {
	return address.Address{byte(section >> 1), byte(section << 7)}
}

// newWideNetwork has 512 sections, of which only the first two are running.
func newWideNetwork(t *testing.T) *network {
	params := chain.DefaultParams()
	params.MinSeats, params.SplitSeats, params.MaxSeats, params.Batch = seats-1, seats, seats+1, 0
	w := &network{TB: t, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), events: map[call.ID][]call.Event{}}
	config := genesis.Config{Name: "places", Params: params, Scheme: quorum.Ed25519(), Now: w.now}
	for i := range seats << wideDepth {
		place := placeOfSection(i / seats)
		place[2] = byte(i)
		n := w.add(place)
		config.Nodes = append(config.Nodes, genesis.Node{Secret: n.secret, Endpoint: n.Endpoint, Address: n.Address, Anchor: i == 0})
	}
	var err error
	if w.genesis, err = genesis.New(config); err != nil {
		t.Fatal(err)
	}
	w.Network, w.nodes = w.genesis.Network, w.nodes[:2*seats]
	for i, n := range w.nodes {
		if err := core.Settle(w.Network, n.store, w.genesis.Settled(i)); err != nil {
			t.Fatal(err)
		}
		w.start(n)
	}
	w.run(3 * time.Second)
	return w
}

// madeUpReceipt sets a node to search for a key of some section.
func madeUpReceipt(sender quorum.PublicKey, section int) *peer.Release {
	receipt := &mail.Attestation{Key: chain.Ref{Prefix: placeOfSection(section).Prefix(wideDepth), Generation: 1000, ID: quorum.Hash{1}}}
	receipt.Box, receipt.Stream.Sender = mail.Inbox, sender
	return &peer.Release{Update: stream.Update{Stream: receipt.Stream, Evidence: stream.Evidence{Attestation: receipt}}}
}

// One host takes all places for searches, the last for a section about which a fellow then asks too. Other hosts push searches out.
func TestStrangersCannotEndASearchThatAnotherHasJoined(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		hosts   int
		distant bool // it is no fellow, but another stranger
	}{"control": {}, "ten hosts": {10, false}, "300 hosts": {300, false}, "ten hosts, for a distant node": {10, true}, "300 hosts, for a distant node": {300, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const wanted = 500
			w := newWideNetwork(t)
			n, asker := w.nodes[seats], w.nodes[seats+1].Key
			if c.distant {
				asker = secret("distant").Public()
			}
			resident := identityUnder(n.Address.Prefix(wideDepth)).Public()
			name := func(from, section int) {
				at := quota.HostOf(fmt.Sprintf("198.51.%d.%d:1", from>>8, from&255))
				w.turn(n, core.Frame{From: secret("stranger", from).Public(), Host: at, Data: peer.Encode(madeUpReceipt(resident, section))})
				w.run(12 * time.Millisecond)
			}
			for section := range 255 {
				name(0, 2+section*2+1)
			}
			var asks []uint64
			w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
				ask, ok := m.(*peer.Ask)
				if packet, routed := m.(*peer.Packet); routed {
					ask, ok = peer.DecodeAs[*peer.Ask](packet.Body)
				}
				if ok && from == n && placeOfSection(wanted).Prefix(wideDepth).Contains(ask.Address) {
					asks = append(asks, ask.ID)
				}
				return true
			}
			name(0, wanted)
			w.turn(n, core.Frame{From: asker, Host: host(1), Data: peer.Encode(madeUpReceipt(resident, wanted))})
			for from := range c.hosts {
				name(1+from, 6+from%240*2+from/240*391) // those that the first host has lost come last
			}
			// A search numbers its questions in order. The poll that makes up for a lost one starts afresh, and nothing waits for it.
			before := len(asks)
			w.run(6 * time.Second)
			if !slices.ContainsFunc(asks[before:], func(id uint64) bool { return id-asks[0] < uint64(len(asks)) }) {
				t.Error("the search has ended, though its key is still wanted")
			}
		})
	}
}

func identityUnder(p address.Prefix) *quorum.Secret {
	for i := 0; ; i++ {
		if s := secret("resident", i); p.Contains(mail.AddressOf(s.Public())) {
			return s
		}
	}
}

// Just before the first section changes its key, a stranger names a made-up key of it, with the longest prefix that a section may have, to each member
// of the second. They ask the stranger about it, and it tells them again and again, each time just in time, to ask about one bit more.
func TestAStrangerCannotKeepTheSearchForAKeyToItself(t *testing.T) {
	t.Parallel()
	for name, widens := range map[string]bool{"control, it does not answer": false, "it widens the question": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, stranger := newNetwork(t, 1).warm(), secret("stranger").Public()
			w.run(time.Minute)
			before, asked := w.status(w.nodes[0]).Ref, map[*node]*peer.Ask{}
			w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				if ask, ok := m.(*peer.Ask); ok && to == stranger {
					asked[from] = ask
				}
				return true
			}
			for _, n := range w.nodes[seats:] {
				w.tell(n, stranger, &peer.Hello{Head: chain.Ref{Prefix: address.Address{}.Prefix(chain.MaxDepth), Generation: 1 << 20}})
			}
			w.turn(w.nodes[seats-1], core.Leave{})
			if w.run(time.Second); w.status(w.nodes[0]).Ref == before || len(asked) != seats {
				t.Fatalf("the key is %v, and %d members have asked the stranger, so the test would prove nothing", w.status(w.nodes[0]).Ref, len(asked))
			}
			id, sent := w.post(w.nodes[0]), w.now
			for bits := chain.MaxDepth - 1; w.outcome(id) != nil && w.now.Sub(sent) < 10*time.Minute; bits-- {
				for _, n := range w.nodes[seats:] {
					if widens && bits >= 0 {
						w.tell(n, stranger, &peer.Tell{ID: asked[n].ID, Proof: chain.Proof{Widen: new(address.Address{}.Prefix(bits))}})
					}
				}
				w.run(1400 * time.Millisecond)
			}
			if took := w.now.Sub(sent); took > 30*time.Second {
				t.Errorf("between two healthy sections the message took %v", took)
			}
		})
	}
}

// The leader of a section on the way confirms parcels and drops them, so mail gets through only by offers. It also
// keeps the source's members searching for a made-up key of the destination, with one small frame in five seconds.
func TestASearchForAMadeUpKeyDoesNotHideADestinationsMembers(t *testing.T) {
	t.Parallel()
	for name, keys := range map[string]int{"control": 0, "one made-up key": 1, "a hundred": 100} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 2).warm()
			source, liar, s := w.nodes[:seats], w.nodes[2*seats], w.writer(0)
			w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				if to != liar.Key || parcelIn(m) == nil {
					return true
				}
				w.send(liar.Key, from.Key, &peer.Confirm{Leader: liar.Key})
				return false
			}
			lie := new(peer.Release)
			lie.Stream, lie.Attestation = s.stream, &mail.Attestation{Claim: mail.Claim{Box: mail.Inbox, Stream: s.stream}}
			lie.Attestation.Key = chain.Ref{Prefix: s.stream.Recipient.Prefix(2), Generation: 1 << 20}
			var id call.ID
			for second := 0; second < 660; second += 5 {
				for _, n := range source {
					w.send(liar.Key, n.Key, slices.Repeat([]peer.Message{lie}, keys)...)
				}
				if second == 60 {
					id = w.call(source[0], call.Send{Messages: s.write(1, 1)})
				}
				if w.run(5 * time.Second); second == 85 && w.outcome(id) == nil {
					return
				}
			}
			t.Errorf("the message had no receipt in 30 s; after ten minutes it is accepted: %v, and delivered: %v", has[call.Accepted](w, id), has[call.Delivered](w, id))
		})
	}
}

// All the members of a distant section have been replaced since the source last wrote to it. The leader of a section on the way
// drops parcels, and answers narrow questions about that section itself: with the key that the source knows, and that key's census.
func TestARelayCannotKeepASourceOnAnOldCensus(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ answers, moves bool }{
		"control, it only drops parcels":                 {},
		"it answers with the old census":                 {answers: true},
		"and each time with a new move of a past member": {answers: true, moves: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 2).warm()
			source, liar, gone := w.nodes[seats:2*seats], w.nodes[3*seats], slices.Clone(w.nodes[2*seats:3*seats]) // the first section has the anchor
			old := w.status(gone[0])
			move := chain.Move{Listed: old.Census.Members[slices.Index(old.Key.Roster, gone[0].Key)]}
			for _, n := range gone {
				w.replace(n)
			}
			w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				packet, ok := m.(*peer.Packet)
				if !ok || to != liar.Key || len(packet.Body) == 0 {
					return true
				}
				w.send(liar.Key, from.Key, &peer.Confirm{Leader: liar.Key})
				ask, asks := peer.DecodeAs[*peer.Ask](packet.Body)
				if asks && c.answers && packet.Attempt == 0 {
					tell := &peer.Tell{ID: ask.ID, Key: old.Ref, Census: &old.Census}
					if c.moves {
						move.Number++
						move.Endpoint = fmt.Sprint("nowhere:", move.Number)
						move.Signature = w.Sign(gone[0].secret, move.Digest(w.Network))
						tell.Moves = chain.Moves{move}
					}
					w.send(liar.Key, from.Key, &peer.Answer{Packet: packet.ID(w.Network), Cargo: peer.Cargo{Body: peer.Encode(tell)}})
					return false
				}
				return asks
			}
			for _, n := range source { // so that each has met the leader on its way
				w.tell(n, source[0].Key, &peer.Packet{Cargo: peer.Cargo{Body: []byte{1}}, To: liar.Address})
			}
			w.run(5 * time.Second)
			id := w.call(source[0], call.Send{Messages: w.between(application("sender", 1), application("recipient", 2), 0).write(1, 1)})
			if w.run(30 * time.Second); w.outcome(id) != nil {
				w.run(10 * time.Minute)
				t.Errorf("the message had no receipt in 30 s; after ten minutes it is accepted: %v, and delivered: %v", has[call.Accepted](w, id), has[call.Delivered](w, id))
			}
		})
	}
}

// Eight hosts ask about a section that is down, as often as they may. A ninth asks about one that is up.
func TestEightHostsCannotTakeAllPlacesForRoutedQuestions(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 3).warm()
	n, dark, live := w.nodes[1], w.nodes[5*seats:6*seats], w.nodes[6*seats]
	stop(dark)
	ask := func(from int, about *node) call.ID {
		w.calls++
		w.turn(n, core.Call{ID: w.calls, Host: host(from), Request: call.Prove{Address: about.Address}})
		return w.calls
	}
	waiting := 0
	for i := range 8 * 32 {
		if len(w.events[ask(1+i%8, dark[0])]) == 0 {
			waiting++
		}
	}
	if waiting < 256 {
		t.Fatalf("only %d questions hold a place, so the test would prove nothing", waiting)
	}
	id := ask(9, live)
	if w.run(time.Second); !has[call.Proved](w, id) {
		t.Errorf("the ninth host gets %+v", w.events[id])
	}
}
