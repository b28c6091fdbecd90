package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/relay"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/quorum"
)

const realLap = realSeats * timeout / 2

// orphan has the first member of a real network get so many messages accepted for each of some sections, and stop.
func (w *network) orphan(count int, sections ...int) (left []*writer) {
	sender := identityUnder(w.status(w.nodes[0]).Ref.Prefix)
	for _, section := range sections {
		recipient := identityUnder(w.status(w.nodes[section*realSeats]).Ref.Prefix)
		for i := range count {
			s := w.between(sender, recipient, i)
			update := stream.Update{Stream: s.stream, Messages: s.write(1, 1)}
			w.hostileAcceptance(w.nodes[0], w.nodes[1:realSeats], update, s.at)
			left = append(left, s)
		}
	}
	w.nodes[0].machine = nil
	return left
}

// Three distant sections are cut off. Afterwards the relays still lose every packet that does not go wide.
func TestATurnCostsOneOfferForEachDarkSectionAndAboutOneWidestPacket(t *testing.T) {
	t.Parallel()
	w := newRealNetwork(t, 3, 1).warm()
	source, dark := w.nodes[:realSeats], w.nodes[5*realSeats:]
	const messages = 4 // for each dark section
	left := w.orphan(messages, 5, 6, 7)
	offers, widths := map[uint64]bool{}, map[uint64]int{}
	dials := map[[2]quorum.PublicKey]int{} // with the offers that each would carry straight into the dark
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if packet, ok := m.(*peer.Packet); ok && slices.Contains(source, from) {
			if isOffer(m) && among(dark, to) {
				dials[[2]quorum.PublicKey{from.Key, to}]++
			} else if isOffer(m) {
				offers[packet.Salt] = true
			} else if packet.Attempt > 0 {
				widths[packet.Salt]++
			}
		}
		return slices.Contains(dark, from) == among(dark, to)
	}
	w.run(5*time.Second + realLap)
	copies := 0
	for _, width := range widths {
		copies += width * width
	}
	if len(dials) > 3*(realSeats-1) {
		t.Errorf("the members dialled the dark sections %d times", len(dials))
	}
	for _, carried := range dials {
		if carried > messages {
			t.Fatalf("a member made %d offers of %d messages to one in the dark", carried, messages)
		}
	}
	if turns := realSeats - 1; len(offers) > 3*turns || copies > 11*11*turns {
		t.Errorf("%d turns cost %d offers, and %d copies of wide packets at a hop", turns, len(offers), copies)
	}
	w.pass = losingRelayed(source, dark, relay.FirstGuarded)
	w.meetsDeadline(left, noWait)
}

// losingRelayed loses the packets that some sources give to any but their destinations, up to some attempt.
func losingRelayed(sources, destinations []*node, passes int) func(*node, quorum.PublicKey, peer.Message) bool {
	return func(from *node, to quorum.PublicKey, m peer.Message) bool {
		packet, ok := m.(*peer.Packet)
		if !ok || len(packet.Body) == 0 || !slices.Contains(sources, from) {
			return true
		}
		return packet.Attempt >= passes || among(destinations, to)
	}
}

func TestOneHolderFindsADestinationThatOnlyTheWidestQuestionReaches(t *testing.T) {
	t.Parallel()
	w := newRealNetwork(t, 2, 1).warm()
	source, holder := w.nodes[:realSeats], w.nodes[realSeats-1]
	left, relays := w.orphan(1, 3), losingRelayed(source, w.nodes[3*realSeats:], relay.FirstWidest)
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		idle := from != holder && slices.Contains(source, from)
		return relays(from, to, m) && (!idle || !is[*peer.Packet](m))
	}
	w.meetsDeadline(left, noWait)
}

func TestAHolderFindsADestinationWhoseAnswersTakeFiveTimeouts(t *testing.T) {
	t.Parallel()
	w := newRealNetwork(t, 2, 1).warm()
	source := w.nodes[:realSeats]
	left, relays := w.orphan(1, 3), losingRelayed(source, w.nodes[3*realSeats:], relay.FirstGuarded)
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if is[*peer.Answer](m) && among(source, to) {
			w.delayed = append(w.delayed, delayedFrame{frame{from.Key, to, peer.Encode(m)}, w.now.Add(5 * timeout)})
			return false
		}
		return relays(from, to, m)
	}
	w.meetsDeadline(left, noWait)
}
