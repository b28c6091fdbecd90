package core_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/quorum"
)

// auditor is the real scheme, which fails a test if any commitment gets a second share.
type auditor struct {
	quorum.Scheme
	quorum.Cosigner
	t        testing.TB
	offered  map[*quorum.Nonce]quorum.Commitment
	answered map[quorum.Commitment]bool
}

func newAuditor(t testing.TB) *auditor {
	scheme := quorum.Ed25519()
	return &auditor{scheme, scheme.(quorum.Cosigner), t, map[*quorum.Nonce]quorum.Commitment{}, map[quorum.Commitment]bool{}}
}

func (a *auditor) Summed() quorum.Scheme {
	scheme := a.Cosigner.Summed()
	return &auditor{scheme, scheme.(quorum.Cosigner), a.t, a.offered, a.answered}
}

func (a *auditor) NewNonce(secret *quorum.Secret) (*quorum.Nonce, quorum.Commitment) {
	nonce, commitment := a.Cosigner.NewNonce(secret)
	a.offered[nonce] = commitment
	return nonce, commitment
}

func (a *auditor) Share(secret *quorum.Secret, nonce *quorum.Nonce, session *quorum.Session) (quorum.Share, bool) {
	share, ok := a.Cosigner.Share(secret, nonce, session)
	if commitment := a.offered[nonce]; ok {
		if a.answered[commitment] || !a.VerifyShare(session, secret.Public(), commitment, share, a.Masks(secret, session)) {
			a.t.Fatalf("commitment %x got a second share, or one made with another nonce", commitment[:8])
		}
		a.answered[commitment] = true
	}
	return share, ok
}

// The attack is played twice on the same keys, disks, clocks and entropy, as it would be on twins.
func TestNoCommitmentGetsTwoShares(t *testing.T) {
	t.Parallel()
	a := newAuditor(t)
	a.milk(newNetwork(t, 0))
	a.milk(newNetwork(t, 0))
	if len(a.answered) < 200 {
		t.Errorf("only %d of %d commitments were answered", len(a.answered), len(a.offered))
	}
}

// milk has a coordinator name old and new offers in ever different sessions,
// while its victim crashes and goes back to an old disk.
func (a *auditor) milk(w *network) {
	w.Scheme = a
	victim, hostile, s, random := w.nodes[0], w.nodes[1], w.writer(0), rand.New(rand.NewPCG(1, 2))
	item := peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(1, 1)}, Position: s.at}
	key, backup, offers := w.status(victim).Ref, victim.store.Clone(), []peer.Offer{{}}
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		if vote, ok := m.(*peer.Vote); ok {
			offers = append(offers, vote.Offers...)
		}
		return !is[*peer.Marked](m) // or the victim would find out, and sign no more
	}
	round := uint64(0) // a member answers a round that it knows from memory
	propose := func() peer.Message {
		round++
		offer := offers[max(0, len(offers)-1-random.IntN(12))]
		_, other := a.Cosigner.NewNonce(hostile.secret)
		plan, _ := w.NewPlan(1<<seats-1, []quorum.Commitment{offer.Commitment, other})
		cosign := &peer.Cosign{Plan: plan, Nonces: slices.Repeat([]byte{offer.Nonce}, seats)}
		return &peer.Propose{Key: key, Round: round, Items: []peer.Item{item}, Voters: plan.Signers, Short: plan.Signers, Cosign: cosign}
	}
	for life, proposals := range []int{20, 20, 20, 20, 20, 150} { // in the last, the names come round
		if life%2 == 1 {
			victim.store = backup.Clone()
		}
		w.start(victim)
		for range proposals {
			m := propose()
			w.tell(victim, hostile.Key, m, m, propose()) // the first wait until it has caught up
			w.run(10 * time.Millisecond)
		}
	}
}

// joint counts the nodes that hold a joint certificate on their newest link.
func (w *network) joint() (count int) {
	for _, n := range w.nodes {
		if n.machine == nil {
			continue
		}
		if w.events[w.call(n, call.History{})][0].(call.Steps).Steps[0].Link.Certificate.Joint {
			count++
		}
	}
	return count
}

// handOver has the last node leave, and fails unless the others go on under a new key.
func (w *network) handOver(meanwhile func()) {
	before, leaver := w.status(w.nodes[0]).Ref, w.nodes[seats-1]
	w.turn(leaver, core.Leave{})
	w.run(time.Second)
	meanwhile()
	w.run(10 * time.Second)
	if after := w.status(w.nodes[0]); after.Ref.Generation != before.Generation+1 || after.Stage != call.Member {
		w.Fatalf("the section went from %v to %v, and the node is %v", before, after.Ref, after.Stage)
	}
	leaver.machine = nil
}

func TestALinkEndsUpJointThoughOneMemberAloneGetsAllTheShares(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
		if vote, ok := m.(*peer.LinkVote); ok && to != w.nodes[0].Key {
			vote.Share = nil
		}
		return true
	}
	if w.handOver(func() {}); w.joint() != seats-1 {
		t.Errorf("%d hold a joint certificate", w.joint())
	}
}

func TestALinkKeepsItsListIfAShareIsSpoilt(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	parent := w.status(w.nodes[0]).Ref.ID
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		if vote, ok := m.(*peer.LinkVote); ok && from == w.nodes[1] {
			vote.Share = new(quorum.Share)
		}
		return true
	}
	w.handOver(func() {})
	forged := w.CertifyFor(w.genesis.Secrets(w.genesis.Sections[0].Key), quorum.Hash{})
	if w.tell(w.nodes[0], w.nodes[1].Key, &peer.Compact{Parent: parent, Certificate: forged}); w.joint() != 0 {
		t.Errorf("%d hold a joint certificate", w.joint())
	}
}

func TestAMemberThatRestartsAfterSealingGivesNoSecondShare(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	a := newAuditor(t)
	w.Scheme = a
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[*peer.LinkVote](m) }
	w.handOver(func() {
		if len(a.answered) != seats-1 {
			t.Fatalf("%d shares were made", len(a.answered))
		}
		w.start(w.nodes[0])
		w.run(time.Second)
		w.pass = nil
	})
}

func TestAMemberThatSpoilsItsVotesDoesNotForceLists(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*peer.Vote){
		"a wrong share":      func(v *peer.Vote) { v.Share = new(quorum.Share) },
		"no share":           func(v *peer.Vote) { v.Share = nil },
		"no offer":           func(v *peer.Vote) { v.Offers = nil },
		"offers of no point": func(v *peer.Vote) { v.Offers = []peer.Offer{{Commitment: quorum.Commitment{2}}} },
		"nothing right":      func(v *peer.Vote) { v.Signature, v.Share = quorum.Signature{}, nil },
	} {
		for spoiler := 1; spoiler < seats; spoiler++ {
			w := newNetwork(t, 0)
			w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
				if vote, ok := m.(*peer.Vote); ok && from == w.nodes[spoiler] {
					spoil(vote)
				}
				return true
			}
			s := w.writer(0)
			for range 20 {
				id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
				if w.run(time.Second); w.outcome(id) != nil {
					t.Fatalf("%s from node %d: %v", name, spoiler, w.outcome(id))
				}
			}
			if c := w.status(w.nodes[0]).Counters; c.Rounds < 20 || c.Rounds-c.JointRounds > 4 {
				t.Errorf("%s from node %d: %d of %d rounds were joint", name, spoiler, c.JointRounds, c.Rounds)
			}
		}
	}
}

func TestANonceOutlastsTheOffersOfVotesOnTheirWay(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	member, coordinator, s := w.nodes[0], w.nodes[1], w.writer(0)
	item := peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(1, 1)}, Position: s.at}
	var votes []*peer.Vote
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		if vote, ok := m.(*peer.Vote); ok {
			votes = append(votes, vote)
		}
		return true
	}
	m := &peer.Propose{Key: w.status(member).Ref, Items: []peer.Item{item}, Voters: 1<<seats - 1, Short: 1<<seats - 1}
	for range 20 {
		w.tell(member, coordinator.Key, m)
		m.Round++
	}
	w.run(time.Second)
	first := votes[0].Offers[0]
	plan, _ := w.NewPlan(m.Voters, []quorum.Commitment{first.Commitment})
	m.Cosign = &peer.Cosign{Plan: plan, Nonces: slices.Repeat([]byte{first.Nonce}, seats)}
	w.tell(member, coordinator.Key, m)
	if w.run(time.Second); votes[len(votes)-1].Share == nil {
		t.Error("the member has forgotten its first offer, and would be barred")
	}
}

func TestWrongVotesDoNotPutOffARepeat(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	var first *peer.Propose
	w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
		propose, ok := m.(*peer.Propose)
		if ok && first == nil {
			first = propose
		}
		return !ok || to == w.nodes[1].Key
	}
	s := w.writer(0)
	w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	w.nodes[3].machine, w.pass = nil, nil // node 2 is needed, and its proposal was lost
	for range 15 {
		w.send(w.nodes[3].Key, w.nodes[0].Key, &peer.Vote{Round: first.Round})
		w.run(100 * time.Millisecond)
	}
	if w.status(w.nodes[0]).Counters.Rounds == 0 {
		t.Error("the round is still open")
	}
}

func TestAMissingShareCostsOneList(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	s := w.writer(0)
	send := func() (lists uint64) {
		id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
		if w.run(time.Second); w.outcome(id) != nil {
			t.Fatal(w.outcome(id))
		}
		c := w.status(w.nodes[0]).Counters
		return c.Rounds - c.JointRounds
	}
	var before uint64
	for range 5 {
		before = send()
	}
	spoilt := false
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		if vote, ok := m.(*peer.Vote); ok && !spoilt && vote.Share != nil && from != w.nodes[0] {
			vote.Share, spoilt = nil, true
		}
		return true
	}
	if got := send() - before; !spoilt || got != 1 {
		t.Errorf("with a share missing, %d rounds were lists", got)
	}
}
