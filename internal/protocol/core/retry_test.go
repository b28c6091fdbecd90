package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// relayed reports whether a message is a parcel on its first way, with its messages.
func relayed(m peer.Message) bool { return parcelIn(m) != nil && !isOffer(m) }

// Only one member of the destination hears from the source or from its own leader, which is as if the others were hostile.
func TestACoordinatorOffersALostParcelToOneMemberAfterAnother(t *testing.T) {
	t.Parallel()
	for seat := range seats {
		w := newNetwork(t, 1)
		coordinator, honest := w.nodes[0], w.nodes[seats+seat]
		w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
			return parcelIn(m) == nil || isOffer(m) && from == coordinator && to == honest.Key
		}
		id := w.post(coordinator)
		if w.run(seats*timeout + 3*timeout/2); w.outcome(id) != nil {
			t.Errorf("with only seat %d there to take it: %v", seat, w.outcome(id))
		}
	}
}

// The offer goes to the member whose turn it is by the clock, which in one second of four is the one that has crashed.
func TestADestinationThatCrashesCostsNoTimeout(t *testing.T) {
	t.Parallel()
	prompt := 0
	for second := range time.Duration(seats) {
		w := newNetwork(t, 1).warm()
		source, destination := w.nodes[0], w.nodes[seats]
		w.run(second * time.Second)
		w.pass = dropping[*peer.Certified]()
		id := w.post(source)
		w.run(0)
		destination.machine, w.pass = nil, nil
		for _, n := range slices.Concat(w.nodes[seats+1:], []*node{source}) {
			w.turn(n, core.Lost{Peer: destination.Key})
		}
		if w.run(timeout / 2); w.outcome(id) == nil {
			prompt++
		}
	}
	if prompt < seats-1 {
		t.Errorf("%d of %d calls were served within half a timeout", prompt, seats)
	}
}

// A stranger takes no frame of over 1 MiB, and a window is 2 MiB.
func TestAnOfferOfAFullWindowGoesInPartsThatFollowTheirReceipts(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		return !relayed(m) && (!is[*peer.Certified](m) || len(peer.Encode(m)) <= 1<<20)
	}
	s := w.writer(0)
	id := w.call(w.nodes[0], call.Send{Messages: s.write(mail.WindowBytes/mail.MaxPayload, mail.MaxPayload)})
	if w.run(timeout); w.outcome(id) != nil {
		t.Error(w.outcome(id))
	}
}

func TestTheMembersTakeTurnsAtWhatACoordinatorHasLeft(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	coordinator, destination := w.nodes[0], w.nodes[seats]
	w.pass = dropping[*peer.Packet]()
	const count = 20
	w.burst(coordinator, count, 3)
	w.run(0)
	coordinator.machine, w.pass = nil, nil
	recorded := w.status(destination).Counters.Recorded
	if w.run(5 * timeout); w.status(destination).Counters.Recorded > recorded {
		t.Error("the members did not leave it to the coordinator for long enough")
	}
	w.run(2 * timeout) // one lap
	var takeovers uint64
	for _, n := range w.nodes[1:seats] {
		takeovers += w.status(n).Counters.Takeovers
	}
	if got := w.status(destination).Counters.Recorded - recorded; got != count || takeovers != count {
		t.Errorf("%d of %d messages were recorded, after %d takeovers", got, count, takeovers)
	}
}

func TestABusyMemberLeavesAnOutboxToItsCoordinatorForLonger(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	member := w.nodes[2]
	w.pass = dropping[*peer.Propose]()
	w.runBusy(member, 2*time.Second)
	w.hoard(member, 1)
	w.runBusy(member, 22*time.Second)
	early := w.status(member).Counters.Takeovers
	if w.runBusy(member, 15*time.Second); early > 0 || w.status(member).Counters.Takeovers == 0 {
		t.Errorf("it took %d turns in 22 s, and %d in 37", early, w.status(member).Counters.Takeovers)
	}
}

func TestWhatOneMemberHasStuffedInDoesNotBuryWhatAnotherHasLeft(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	member, left := w.nodes[2], w.writer(1)
	w.pass = dropping[*peer.Propose]()
	w.hoard(member, 2000)
	item := peer.Item{Update: stream.Update{Stream: left.stream, Messages: left.write(1, 1)}, Position: left.at}
	w.tell(member, w.nodes[3].Key, &peer.Propose{Key: w.status(member).Ref, Items: []peer.Item{item}})
	proposals := record[*peer.Propose](w, member)
	if w.run(7 * timeout); !slices.ContainsFunc((*proposals)[0].Items, func(item peer.Item) bool { return item.Stream == left.stream }) {
		t.Error("it was not in the member's first turn")
	}
}

func TestAForgedCertificateFromTheCoordinatorSpoilsNobodysTurn(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	hostile, s := w.nodes[0], w.writer(0)
	item := peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(1, 1)}, Position: s.at}
	proposal, forged := &peer.Propose{Key: w.status(hostile).Ref, Items: []peer.Item{item}}, w.attest(mail.Outbox, &s)
	forged.Certificate.Signatures[0][0]++
	hostile.machine = nil
	for _, n := range w.nodes[1:seats] {
		w.tell(n, hostile.Key, proposal, &peer.Accepted{Attestation: *forged})
	}
	if w.run(7 * timeout); w.status(w.nodes[seats]).Counters.Recorded != 1 {
		t.Error("the message has not been recorded")
	}
}

func TestTheMembersOfferWhatIsOverdueWithItsCoordinatorsCertificate(t *testing.T) {
	t.Parallel()
	for _, waits := range []bool{true, false} { // for a client that has gone, no second round brings them the certificate
		w := newNetwork(t, 1)
		w.down(1)
		if id := w.post(w.nodes[0]); !waits {
			w.turn(w.nodes[0], core.Call{ID: id, Request: call.Hangup{}})
		}
		w.run(20 * time.Second)
		for i, n := range w.nodes[1:seats] {
			if c := w.status(n).Counters; c.Takeovers == 0 || c.Rounds > 0 {
				t.Errorf("member %d took %d turns, and ran %d rounds for them", 1+i, c.Takeovers, c.Rounds)
			}
		}
	}
}

// The certificate takes up to 3 s to get round, in which six more members have their turns.
func TestAMemberThatHasAnOutboxCertifiedInItsTurnSparesTheOthersThat(t *testing.T) {
	t.Parallel()
	w := newRealNetwork(t, 1, 1)
	stop(w.nodes[realSeats:])
	for _, n := range w.nodes[:realSeats] {
		w.hoard(n, 1)
	}
	w.run(20 * time.Second)
	var rounds uint64
	for _, n := range w.nodes[:realSeats] {
		rounds += w.status(n).Counters.Rounds
	}
	if rounds == 0 || rounds > 7 {
		t.Errorf("the members ran %d rounds", rounds)
	}
}

// The relays pass on questions, but no parcels. In the second case one of them also makes up the destination's members.
func TestASourceFindsADistantSectionsMembersAndOffersToThemDirect(t *testing.T) {
	t.Parallel()
	for _, lie := range []bool{false, true} {
		w := newNetwork(t, 2)
		source := w.nodes[0]
		w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
			if answer, ok := m.(*peer.Answer); ok && to == source.Key && lie {
				if tell, ok := peer.DecodeAs[*peer.Tell](answer.Body); ok && tell.Census != nil {
					tell.Census.Members, lie = tell.Census.Members[:1], false
					tell.Census.Members[0] = from.Node
					answer.Body = peer.Encode(tell)
				}
			}
			return parcelIn(m) == nil || slices.Index(w.nodes, w.node(to))/seats == 3 && slices.Index(w.nodes, from)/seats%3 == 0
		}
		id := w.post(source)
		if w.run(3 * timeout); w.outcome(id) != nil || lie {
			t.Errorf("the call got %v, and a relay has yet to lie: %v", w.outcome(id), lie)
		}
	}
}

// The members that the source has found all leave, one after another.
func TestASourceFindsThemAgainOnceThoseThatItKnewHaveGone(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2)
	source, gone := w.nodes[0], slices.Clone(w.nodes[3*seats:])
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		return parcelIn(m) == nil || from.Address[0]>>6 == 3 || from == source && !among(w.nodes[:3*seats], to)
	}
	w.post(source)
	w.run(5 * time.Second)
	for _, old := range gone {
		w.replace(old)
	}
	id := w.post(source)
	if w.run(10 * time.Second); w.outcome(id) != nil {
		t.Error(w.outcome(id))
	}
}

// replace has a newcomer join a member's section, which is one of four, and the member leave.
func (w *network) replace(old *node) {
	n := w.add(address.Address{})
	config := core.Config{Network: w.Network, Secret: n.secret, Endpoint: n.Endpoint, Within: old.Address.Prefix(2)}
	var err error
	if n.machine, err = core.New(config, n.store, w.now); err != nil {
		w.Fatal(err)
	}
	w.turn(n)
	w.run(30 * time.Second)
	w.turn(old, core.Leave{})
	if w.run(30 * time.Second); w.status(n).Stage != call.Member {
		w.Fatalf("the newcomer is %v", w.status(n).Stage)
	}
	n.Address, old.machine = w.status(n).Node.Address, nil
}

// A coordinator accepts a message and sits on it. All the while it
// publishes certificates and receipts for mail of its own, as if it were hard at work.
func TestNothingThatAMemberSaysPutsOffTheOthersTurns(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	liar, honest, key := w.nodes[0], w.nodes[1:seats], w.status(w.nodes[0]).Ref
	tell := func(messages ...peer.Message) {
		for _, n := range honest {
			w.tell(n, liar.Key, messages...)
		}
	}
	propose := func(nonce byte) *writer {
		s := w.writer(nonce)
		tell(&peer.Propose{Key: key, Items: []peer.Item{{Update: stream.Update{Stream: s.stream, Messages: s.write(1, 1000)}, Position: s.at}}})
		return &s
	}
	victim, delivered := propose(0), false
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		release, ok := m.(*peer.Release)
		delivered = delivered || ok && release.Stream == victim.stream
		return true
	}
	var opening []peer.Message
	for nonce := range byte(100) {
		bait := propose(1 + nonce)
		tell(append(opening, &peer.Accepted{Attestation: *w.attest(mail.Outbox, bait)})...)
		opening = []peer.Message{&peer.Release{Update: stream.Update{Stream: bait.stream, Evidence: stream.Evidence{Attestation: w.attest(mail.Inbox, bait)}}}}
		w.run(300 * time.Millisecond)
	}
	if !delivered {
		t.Error("the message has had no receipt in 30 s")
	}
}
