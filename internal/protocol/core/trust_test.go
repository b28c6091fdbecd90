package core_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func TestAnEndlessFakeBranchDoesNotKeepAFetch(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	victim, forger, key := w.nodes[0], secret("forger").Public(), w.genesis.Sections[0].Former()
	secrets, bait := w.genesis.Secrets(key), chain.Ref{Generation: 1 << 20}
	asks := only[*peer.Ask](w.tell(victim, forger, &peer.Hello{Head: bait}))
	pages := 0
	for ; len(asks) > 0 && pages < 20; pages++ {
		tell := &peer.Tell{ID: asks[0].ID, Key: bait}
		for range chain.PageLinks {
			renewal := chain.Statement{Parent: key.ID(w.Network), Birth: key.Birth}
			tell.Proof.Links = append(tell.Proof.Links, chain.Link{Statement: renewal, Certificate: w.certify(secrets, renewal.Digest(w.Network))})
			next, _ := renewal.Apply(w.Network, key)
			key = next[0]
		}
		asks = only[*peer.Ask](w.tell(victim, forger, tell))
	}
	if pages < 2 || len(asks) > 0 {
		t.Errorf("after %d pages the forger has %d further questions", pages, len(asks))
	}
}

func TestNoKeyIsTakenFromAnExpiredRoster(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	var reserve *node
	for reserve == nil {
		n := w.add(address.Address{})
		w.start(n)
		if w.run(15 * time.Second); w.status(n).Stage == call.Reserve {
			reserve = n
		}
	}
	for _, n := range w.nodes {
		n.machine = nil
	}
	w.run(3 * 7 * 24 * time.Hour)
	w.start(reserve)
	status := w.status(reserve)
	fake := chain.Key{Prefix: status.Key.Prefix.Sibling(), Generation: 1 << 20, Birth: w.now, Roster: status.Key.Roster}
	secrets := make([]*quorum.Secret, len(status.Key.Roster))
	for seat, former := range status.Key.Roster {
		secrets[seat] = w.node(former).secret
	}
	listed := w.listed(status.Ref, secrets, fake)
	for _, former := range status.Key.Roster {
		w.tell(reserve, former, listed)
	}
	if slices.Contains(w.status(reserve).Neighbours, fake.Ref(w.Network)) {
		t.Error("former members planted a key")
	}
}

// Not parallel, since it weighs the heap.
func TestParcelsUnderUnknownKeysOfManySectionsCostBoundedMemory(t *testing.T) {
	const depth = 5
	w := newNetwork(t, depth)
	victim, s := w.nodes[0], w.writer(0)
	s.stream.Recipient = victim.Address
	parcel, stranger, before := peer.Parcel{Messages: s.write(16, mail.MaxPayload)}, secret("stranger").Public(), heap()
	a := mail.Attestation{Claim: mail.Claim{Stream: s.stream, Position: s.at}}
	for i := range 5 << depth {
		a.Key = chain.Ref{Prefix: address.Address{byte(i << (8 - depth))}.Prefix(depth), Generation: 1 << 20}
		w.tell(victim, stranger, certified(stranger, uint64(i), parcel, a)...)
	}
	if grown := heap() - before; grown > 96<<20 {
		t.Errorf("the node keeps %d MiB", grown>>20)
	}
	runtime.KeepAlive(w)
}

// mailFarSection sends a message from the first section to the last, and returns how many links a node has taken in.
func (w *network) mailFarSection(n *node) uint64 {
	s := w.writer(0)
	id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	if w.run(5 * time.Second); w.outcome(id) != nil {
		w.Fatal(w.outcome(id))
	}
	counters := w.status(n).Counters
	if counters.Recorded != 1 {
		w.Fatal("the stale member has not recorded the message")
	}
	return counters.Links
}

func TestAMemberFarBehindTakesItsSectionsTable(t *testing.T) {
	t.Parallel()
	const links, last = 40, 4*seats - 1
	// The table is a link behind.
	w := newAgedNetwork(t, 2, links, last, last-1, last-2)
	if got := w.mailFarSection(w.nodes[last]); got > 1 {
		t.Errorf("it fetched %d links, though its section had the key", got)
	}
	w = newAgedNetwork(t, 2, links, last, last-1, last-2, last-3).walking()
	if got := w.mailFarSection(w.nodes[last]); got != links {
		t.Errorf("in a stale section, without the anchors' word, it took in %d links", got)
	}
}

// askVouch has a member ask another to vouch for their neighbour, and returns its answers.
func (w *network) askVouch(victim, asker *node) []peer.Message {
	status := w.status(victim)
	return w.tell(victim, asker.Key, &peer.AskVouch{By: status.Ref, For: status.Neighbours[0]})
}

func TestVouchesBecomeJointOrStayGood(t *testing.T) {
	t.Parallel()
	for _, spoilt := range []bool{false, true} {
		w := newNetwork(t, 1)
		w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
			if share, ok := m.(*peer.VouchShare); ok && spoilt {
				share.Share[0] ^= 1
			}
			return true
		}
		for _, n := range w.nodes[:seats] {
			w.start(n) // vouches are kept in memory alone
		}
		w.run(5 * time.Second)
		for i, n := range w.nodes[:seats] {
			vouches := only[*peer.Vouched](w.askVouch(n, w.nodes[(i+1)%seats]))
			if len(vouches) != 1 || vouches[0].Check(w.Network) != nil || vouches[0].Certificate.Joint == spoilt {
				t.Errorf("with spoilt shares %v, member %d has %+v", spoilt, i, vouches)
			}
		}
	}
}

func TestACommitmentToAVouchGetsOneShareForItsGatherer(t *testing.T) {
	t.Parallel()
	w, a := newNetwork(t, 1), newAuditor(t)
	w.Scheme = a
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		return !is[*peer.Vouched](m) && !is[*peer.VouchVote](m)
	}
	victim, hostile, other := w.nodes[0], w.nodes[1], w.nodes[2]
	w.start(victim)
	w.run(time.Second)
	for range 3 {
		vote := only[*peer.VouchVote](w.askVouch(victim, hostile))[0]
		plan := func() *peer.VouchPlan {
			_, mine := a.Cosigner.NewNonce(hostile.secret)
			plan, _ := w.NewPlan(1<<seats-1, []quorum.Commitment{*vote.Commitment, mine})
			return &peer.VouchPlan{For: vote.For, Plan: plan}
		}
		forFake := plan()
		forFake.For[0] ^= 1
		if shares := only[*peer.VouchShare](slices.Concat(w.tell(victim, other.Key, plan()), w.tell(victim, hostile.Key, forFake))); len(shares) > 0 {
			t.Fatal("a share went to another member, or for another key")
		}
		if shares := only[*peer.VouchShare](w.tell(victim, hostile.Key, plan(), plan())); len(shares) != 1 {
			t.Fatalf("two plans got %d shares", len(shares))
		}
	}
}

// In seed 7086 of the simulator, the asker had got some of those links elsewhere meanwhile.
func TestALateAnswerBringsNoLinksUntilAskedAgain(t *testing.T) {
	t.Parallel()
	w := newAgedNetwork(t, 2, 5, 0)
	forwarder, asker, far, start := w.nodes[0], secret("asker").Public(), w.genesis.Sections[3], w.now
	var tells []*peer.Tell
	w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
		if tell, ok := m.(*peer.Tell); ok && to == asker {
			tells = append(tells, tell)
		}
		return !is[*peer.Answer](m) || w.now.Sub(start) > 2*time.Second
	}
	known := chain.Known{Scope: far.Key.Prefix, Heads: []chain.Ref{far.Former().Ref(w.Network)}}
	w.tell(forwarder, asker, &peer.Ask{Address: far.Key.Prefix.First(), Known: known, Forward: true})
	w.run(5 * time.Second)
	w.tell(forwarder, asker, &peer.Ask{Address: far.Key.Prefix.First(), Known: known})
	if len(tells) != 2 || !tells[0].Late || len(tells[0].Proof.Links) != 0 || len(tells[1].Proof.Links) != 5 {
		t.Fatalf("the answers were %+v", tells)
	}

	// A node that is told so asks again at once, but cannot be kept at it.
	bait := chain.Ref{Generation: 1 << 20}
	first := only[*peer.Ask](w.tell(w.nodes[1], asker, &peer.Hello{Head: bait}))[0]
	w.run(2 * time.Second)
	late := &peer.Tell{ID: first.ID, Key: bait, Late: true}
	if asks := only[*peer.Ask](w.tell(w.nodes[1], asker, late, late)); len(asks) != 1 {
		t.Errorf("two late answers led to %d questions", len(asks))
	}
}

// In seed 1797 a relay sent a parcel on after 16 s, and its receipt brought links that had long since come.
// Nobody confirms the packet. The other way is to two members, since the neighbour's next leader is not known.
func TestAPacketIsSentAnotherWayOnceAndNotWhenItIsOld(t *testing.T) {
	t.Parallel()
	for waited, want := range map[time.Duration][2]int{0: {1, 3}, time.Second: {3, 3}, 10 * time.Second: {3, 3}} {
		w := newNetwork(t, 1)
		var hops []quorum.PublicKey
		w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
			if packet, ok := m.(*peer.Packet); ok && len(packet.Body) > 0 {
				hops = append(hops, to)
			}
			return !is[*peer.Packet](m)
		}
		w.tell(w.nodes[0], secret("upstream").Public(), &peer.Packet{Cargo: peer.Cargo{Body: []byte{0}}, To: address.Address{0xff}})
		w.run(waited)
		before := len(hops)
		for _, hop := range hops {
			w.turn(w.nodes[0], core.Lost{Peer: hop})
		}
		atOnce := len(hops)
		if w.run(20 * time.Second); [2]int{before, atOnce} != want || len(hops) > atOnce {
			t.Errorf("the packet was sent %d times in %v, %d once its hops were lost, and %d in all", before, waited, atOnce, len(hops))
		}
	}
}
