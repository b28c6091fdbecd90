package core_test

import (
	"errors"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func TestAMemberCannotPushAnOutboxPastItsLimit(t *testing.T) {
	t.Parallel()
	for name, disguise := range map[string]func(item *peer.Item, first mail.Position){
		"plainly":                 func(*peer.Item, mail.Position) {},
		"behind an old position":  func(item *peer.Item, first mail.Position) { item.Position = first },
		"behind a worthless word": func(item *peer.Item, _ mail.Position) { item.Attestation = new(mail.Attestation) },
	} {
		w := newNetwork(t, 0)
		victim, s := w.nodes[0], w.writer(0)
		var first mail.Position
		for range 10 {
			item := peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(32, mail.MaxPayload)}, Position: s.at}
			if first.Number == 0 {
				first = s.at
			}
			disguise(&item, first)
			w.tell(victim, w.nodes[1].Key, &peer.Propose{Key: w.status(victim).Ref, Items: []peer.Item{item}})
		}
		if held := w.status(victim).Bytes; held == 0 || held > 4*mail.WindowBytes {
			t.Errorf("%s: one outbox holds %d bytes", name, held)
		}
	}
}

// A client that fails over resends to a node that is behind, and whose round then waits its turn.
func TestAResendThatAReceiptOvertakesIsNotAConflict(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	late, s := w.nodes[0], w.writer(0)
	w.pass = func(from *node, to quorum.PublicKey, _ peer.Message) bool { return from != late && to != late.Key }
	messages := s.write(3, 10)
	w.call(w.nodes[1], call.Send{Messages: messages})
	w.run(4 * time.Second)
	for nonce := range byte(8) {
		other := w.writer(1 + nonce)
		w.call(late, call.Send{Messages: other.write(1, 10)})
	}
	resend := w.call(late, call.Send{Messages: messages[:1]})
	w.tell(late, w.nodes[1].Key, &peer.Propose{Key: w.status(late).Ref, Items: []peer.Item{{
		Update:   stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: w.attest(mail.Inbox, &s)}},
		Position: s.at,
	}}})
	w.pass = nil
	w.run(20 * time.Second)
	if err := w.outcome(resend); err != nil {
		t.Errorf("a message that was delivered got: %v", err)
	}
}

// fork shows a node that a sender has signed two messages for the number after before.
func (w *network) fork(n *node, before writer) {
	other := before
	rivals := append(before.write(1, 1), other.write(1, 2)...)
	item := peer.Item{Update: stream.Update{Stream: before.stream, Evidence: stream.Evidence{Rivals: mail.Headers(rivals...)}}, Position: before.at}
	w.tell(n, w.nodes[1].Key, &peer.Propose{Key: w.status(n).Ref, Items: []peer.Item{item}})
}

func TestForkedStreamsDoNotCloseTheEntrance(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	victim := w.nodes[0]
	w.pass = func(*node, quorum.PublicKey, peer.Message) bool { return false }
	for nonce := range byte(65) {
		s := w.writer(nonce)
		item := peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(32, mail.MaxPayload)}, Position: s.at}
		w.tell(victim, w.nodes[1].Key, &peer.Propose{Key: w.status(victim).Ref, Items: []peer.Item{item}})
		w.fork(victim, w.writer(nonce))
	}
	w.pass = nil
	honest := w.writer(200)
	id := w.call(victim, call.Send{Messages: honest.write(1, 10)})
	w.run(time.Second)
	if err := w.outcome(id); err != nil {
		t.Error(err)
	}
}

func TestAForkedStreamIsCarriedAsFarAsItWasAccepted(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	entrance, s := w.nodes[0], w.writer(0)
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[*peer.Packet](m) }
	accepted := w.call(entrance, call.Send{Messages: s.write(1, 10)})
	w.run(100 * time.Millisecond)
	w.pass = func(*node, quorum.PublicKey, peer.Message) bool { return false }
	before := s
	doomed := w.call(entrance, call.Send{Messages: s.write(1, 10)})
	w.fork(entrance, before)
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		return !is[*peer.Propose](m) || m.(*peer.Propose).Key.Prefix.Bit(0) == 1
	}
	w.run(time.Minute)
	if err := w.outcome(accepted); err != nil {
		t.Errorf("the accepted message: %v", err)
	}
	if status := w.status(entrance); status.Held != 0 || len(w.events[doomed]) != 1 {
		t.Errorf("%d messages are still held, and the forked one got %v", status.Held, w.events[doomed])
	}
}

func heap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// Not parallel, since it weighs the heap.
func TestFloodsCostBoundedMemory(t *testing.T) {
	const limit = 64 << 20
	padding := &peer.Answer{Cargo: peer.Cargo{Body: make([]byte, 1<<20)}}
	for name, flood := range map[string]func(w *network, victim *node, i int) []peer.Message{
		"answers that are all trail": func(w *network, victim *node, i int) []peer.Message {
			trail, neighbour := make([]chain.Vouch, chain.MaxDepth-1), w.nodes[seats].Address
			for i := range trail { // the relay waits for its section to vouch for the last signer
				trail[i].By = chain.Key{Prefix: neighbour.Prefix(1), Roster: make(quorum.Roster, quorum.MaxSeats)}
			}
			for k := range 20 {
				packet := &peer.Packet{Cargo: peer.Cargo{Body: []byte{1}}, To: neighbour, Salt: uint64(i<<8 | k)}
				answer := &peer.Answer{Packet: packet.ID(w.Network), Subject: &chain.Ref{}, Trail: trail}
				for _, send := range w.turn(victim, core.Frame{From: w.nodes[1].Key, Data: peer.Encode(packet)}).Sends {
					w.tell(victim, send.To.Key, answer)
				}
			}
			return []peer.Message{padding}
		},
		"small packets in large frames": func(w *network, _ *node, i int) []peer.Message {
			return []peer.Message{padding, &peer.Packet{Cargo: peer.Cargo{Body: []byte{1}}, To: w.nodes[seats].Address, Salt: uint64(i)}}
		},
		"a message that waits among many that do not": func(w *network, victim *node, _ int) []peer.Message {
			future := chain.Ref{Prefix: victim.Address.Prefix(1), Generation: 1 << 20}
			ballot := &peer.Ballot{Key: future}
			ballot.Message.Value = make([]byte, 512<<10)
			frame := []peer.Message{ballot, padding}
			for range 1000 {
				frame = append(frame, &peer.Pong{})
			}
			return frame
		},
		"one good parcel, again and again": func(w *network, victim *node, i int) []peer.Message {
			s := w.writer(0)
			s.stream.Recipient = victim.Address
			parcel := peer.Parcel{Messages: s.write(16, mail.MaxPayload)}
			return certified(secret("stranger").Public(), uint64(i), parcel, *w.attest(mail.Outbox, &s))
		},
		"parcels whose certificates never come": func(w *network, victim *node, i int) []peer.Message {
			s := w.writer(0)
			s.stream.Recipient = victim.Address
			parcel := peer.Parcel{Messages: s.write(16, mail.MaxPayload)}
			return certified(secret("stranger", i).Public(), uint64(i), parcel, *w.attest(mail.Outbox, &s))[:1]
		},
	} {
		w := newNetwork(t, 1)
		victim, before := w.nodes[0], heap()
		for i := range 200 {
			w.tell(victim, secret("stranger").Public(), flood(w, victim, i)...)
			w.flying = nil
		}
		if grown := heap() - before; grown > limit {
			t.Errorf("%s: the node keeps %d MiB", name, grown>>20)
		}
		runtime.KeepAlive(w)
	}
}

func TestOneFrameCannotAskForUnboundedAnswers(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	s := w.writer(0)
	w.call(w.nodes[0], call.Send{Messages: s.write(16, mail.MaxPayload)})
	var fetches []peer.Message
	for range 200 {
		fetches = append(fetches, &peer.Fetch{Boxes: []peer.Want{{Slot: stream.SlotOf(mail.Outbox, s.stream), End: s.at}}})
	}
	if pieces := len(only[*peer.Fetched](w.tell(w.nodes[0], w.nodes[1].Key, fetches...))); pieces == 0 || pieces > 16 {
		t.Errorf("one turn queued %d pieces of 1 MiB", pieces)
	}
}

// A relay that sees a packet can race a copy ahead, with its hops all but used up.
func TestASpentCopyDoesNotSuppressAPacket(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	var hops []int
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		if packet, ok := m.(*peer.Packet); ok {
			hops = append(hops, packet.Hops)
		}
		return false
	}
	packet := peer.Packet{Cargo: peer.Cargo{Body: []byte{1}}, To: w.nodes[seats].Address, Attempt: 1, Hops: peer.MaxHops - 1}
	w.tell(w.nodes[0], secret("hostile").Public(), &packet)
	hops, packet.Hops = nil, 1
	w.tell(w.nodes[0], secret("honest").Public(), &packet)
	if len(hops) == 0 || hops[0] != 2 {
		t.Errorf("the honest copy went on with hops %v", hops)
	}
}

func TestAMemberThatIsCutOffDoesNotCallAMailboxEmpty(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	s, member := w.writer(0), w.nodes[seats]
	w.call(w.nodes[0], call.Send{Messages: s.write(1, 10)})
	w.run(time.Second)
	w.pass = func(from *node, to quorum.PublicKey, _ peer.Message) bool {
		return (from == member) == (to == member.Key)
	}
	id := w.call(member, call.Read{Pass: mail.NewPass(w.Network, application("recipient", 3), member.Key, w.now)})
	if w.run(time.Minute); !errors.Is(w.outcome(id), mail.ErrUnavailable) || len(w.events[id]) != 1 {
		t.Errorf("the reader got %d events, and: %v", len(w.events[id]), w.outcome(id))
	}
}

func TestAReaderIsNotServedWhatItHasSeen(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	s, member := w.writer(0), w.nodes[seats]
	w.call(w.nodes[0], call.Send{Messages: s.write(3, 10)})
	w.run(time.Second)
	for seen, want := range [][]uint64{{1, 2, 3}, {2, 3}, {3}, nil, nil} {
		pass := mail.NewPass(w.Network, application("recipient", 3), member.Key, w.now)
		other := call.CursorAt(w.writer(0xff).stream, 9)
		id := w.call(member, call.Read{Pass: pass, Seen: call.Seen{other, call.CursorAt(s.stream, uint64(seen))}})
		w.run(time.Second)
		var got []uint64
		for _, event := range w.events[id] {
			if served, ok := event.(call.Mail); ok {
				for _, m := range served.Runs[0].Messages {
					got = append(got, m.Number())
				}
			}
		}
		if !slices.Equal(got, want) || len(w.events[id]) == 0 || errors.Is(w.outcome(id), mail.ErrSignature) {
			t.Errorf("having seen %d, the reader got %v in %d events", seen, got, len(w.events[id]))
		}
	}
}

// With a black hole on the usual path, each retry used to carry one large message and no more (seed 959).
func TestAFullWindowGetsPastABlackHoleInTime(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
		packet, ok := m.(*peer.Packet)
		return !ok || packet.Attempt > 0 || isOffer(m) && to != w.nodes[seats].Key
	}
	const size = 20 << 10
	s := w.writer(0)
	id := w.call(w.nodes[0], call.Send{Messages: s.write(mail.WindowBytes/size, size)})
	w.run(30 * time.Second)
	if err := w.outcome(id); err != nil {
		t.Error(err)
	}
}
