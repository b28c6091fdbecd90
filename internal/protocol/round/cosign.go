package round

import (
	"cmp"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// stock is how many commitments a coordinator likes to hold from each member, one
	// for each round that it may have in flight.
	stock = maxYoung + 1
	// A member keeps more nonces, since each vote that is on its way may offer two.
	// If those crowded out one that has just been spent, the member would be barred.
	maxNonces = stock + 2*lateRounds
	// A member remembers so many of its votes for each coordinator, which is more than that has rounds that it may repeat.
	maxVotes = 2 * maxYoung
	// It remembers the masks of so many shares. Otherwise a signer that changed its pads before an audit would have all the others blamed.
	maxShared = 32
)

// cosigning is a round's try at a joint signature.
type cosigning struct {
	*quorum.Joint
	ask         *peer.Cosign
	commitments []quorum.Commitment // in seat order
	answered    quorum.Seats        // have voted since it was asked for
	audited     *round              // an earlier one, whose masks the signers are asked for
}

// cosign spends a commitment of each signer, if all have one.
func (r *Rounds) cosign(round *round, signers quorum.Seats) (c cosigning) {
	members := round.section.Roster.Members(signers)
	if len(members) < 2 || slices.ContainsFunc(members, func(key quorum.PublicKey) bool { return len(r.panel.member(key).offers) == 0 }) {
		return c
	}
	ask := new(peer.Cosign)
	if spoilt := r.panel.spoilt; spoilt != nil && spoilt.section.Ref == round.section.Ref {
		c.audited, ask.Audit = spoilt, &peer.Audit{Plan: spoilt.cosign.ask.Plan, Digest: spoilt.digest}
	} else {
		r.panel.spoilt = nil
	}
	for _, key := range members {
		m := r.panel.member(key)
		ask.Nonces, c.commitments, m.offers = append(ask.Nonces, m.offers[0].Nonce), append(c.commitments, m.offers[0].Commitment), m.offers[1:]
	}
	var ok bool
	if ask.Plan, ok = r.env.Net.NewPlan(signers, c.commitments); ok {
		c.Joint, _ = r.env.Net.Summed().NewJoint(round.section.Roster, ask.Plan, round.digest)
		c.ask = ask
		return c
	}
	for seat := range signers.All() {
		if _, ok := r.env.Net.NewPlan(1<<seat, c.commitments[signers.Before(seat):][:1]); !ok {
			r.bar(round, 1<<seat)
		}
	}
	return cosigning{}
}

// join finishes a round whose shares have all come, unless one is wrong.
func (r *Rounds) join(round *round) bool {
	// All this round's signers have answered, so one that has shown no masks has refused to.
	audited := round.cosign.audited
	if round.cosign.audited = nil; audited != nil && audited == r.panel.spoilt {
		r.bar(round, audited.cosign.Wrong(audited.cosign.commitments)&round.cosign.ask.Signers)
		r.panel.spoilt = nil
	}
	certificate, ok := round.cosign.Certificate()
	if !ok {
		r.panel.spoilt = cmp.Or(r.panel.spoilt, round)
		return false
	}
	r.env.Counters.JointRounds++
	r.finish(round, certificate)
	return true
}

// takeShare notes a signer's share, or that it has none.
func (r *Rounds) takeShare(round *round, from quorum.PublicKey, vote *peer.Vote) {
	if round.cosign.Joint == nil || !round.cosign.Awaited().Has(round.section.Roster.Seat(from)) {
		return
	}
	round.cosign.Add(from, vote.Share)
	if audited := round.cosign.audited; audited != nil {
		audited.cosign.Show(from, vote.Masks)
	}
	member := r.panel.member(from)
	if vote.Share != nil || !round.since.After(member.voided) {
		return
	}
	// It may have restarted, or repeated rounds have crowded out its nonces. Either
	// way its offers are void, but a prompt member has that excuse only once in a while.
	if round.repeats == 0 && r.env.Now.Sub(member.voided) < barFor {
		member.bar(r.env.Now)
	}
	member.offers, member.voided = nil, r.env.Now
}

// nonces are those that a member has offered to one coordinator. They live in memory alone.
type nonces struct {
	next    uint8
	offered []offered
	votes   []cast   // the latest, so that a proposal that comes again is not signed again
	shared  []shared // the latest sessions, whose masks an audit may ask for
}

type shared struct {
	key     chain.Ref
	session peer.Audit
	*quorum.Joint
}

type cast struct {
	digest quorum.Hash
	vote   *peer.Vote
}

type offered struct {
	name  uint8
	nonce *quorum.Nonce
}

// vote signs a round: plainly, which always counts, and with a share if asked for one.
func (r *Rounds) vote(coordinator quorum.PublicKey, m *peer.Propose, digest quorum.Hash) *peer.Vote {
	roster := r.atlas.Own().Roster
	seat, mine := roster.Seat(r.env.Self.Key), r.nonces[coordinator]
	if mine == nil {
		mine = &nonces{next: uint8(r.env.Rand.Uint32())}
		r.nonces[coordinator] = mine
	}
	if i := slices.IndexFunc(mine.votes, func(c cast) bool { return c.digest == digest && c.vote.Round == m.Round }); i >= 0 {
		return mine.votes[i].vote
	}
	vote := &peer.Vote{
		Round: m.Round, Signature: r.env.Sign(digest), Waited: r.env.Cause.Waited, Busy: r.env.Gauge.Utilization(),
	}
	mine.votes = append(mine.votes[max(0, len(mine.votes)+1-maxVotes):], cast{digest, vote})
	cosigner, ok := r.env.Net.Cosigner()
	if !ok {
		return vote
	}
	offers := 0
	if c := m.Cosign; c != nil && c.Signers.Has(seat) {
		if nonce := mine.take(c.Nonces[c.Signers.Before(seat)]); nonce != nil {
			if joint, ok := r.env.Net.Summed().NewJoint(roster, c.Plan, digest); ok {
				vote.Share = joint.Sign(r.env.Secret, nonce)
				mine.remember(shared{m.Key, peer.Audit{Plan: c.Plan, Digest: digest}, joint})
			}
			nonce.Discard()
		}
		if a := c.Audit; vote.Share != nil && a != nil && a.Signers.Has(seat) {
			if joint := mine.recall(*a); joint != nil {
				vote.Masks = joint.Masks(r.env.Secret)
			} else if joint, ok := r.env.Net.Summed().NewJoint(roster, a.Plan, a.Digest); ok {
				vote.Masks = joint.Masks(r.env.Secret)
			}
		}
		offers++
	}
	if m.Short.Has(seat) {
		offers++
	}
	for range offers {
		nonce, commitment := r.env.NewNonce(cosigner)
		vote.Offers = append(vote.Offers, peer.Offer{Nonce: mine.offer(nonce), Commitment: commitment})
	}
	return vote
}

func (n *nonces) remember(s shared) {
	n.shared = append(slices.Delete(n.shared, 0, max(0, len(n.shared)+1-maxShared)), s)
}

// recall returns the attempt in which the member gave a share, or nil. An audit may take several rounds, so that is then the last to be forgotten.
func (n *nonces) recall(session peer.Audit) *quorum.Joint {
	i := slices.IndexFunc(n.shared, func(s shared) bool { return s.session == session })
	if i < 0 {
		return nil
	}
	s := n.shared[i]
	n.shared = append(slices.Delete(n.shared, i, i+1), s)
	return s.Joint
}

// offer keeps a nonce, and returns its name.
func (n *nonces) offer(nonce *quorum.Nonce) uint8 {
	n.next++
	// Names come round again, and one that was never spent would be mistaken for this.
	if old := n.take(n.next); old != nil {
		old.Discard()
	}
	if len(n.offered) == maxNonces {
		n.take(n.offered[0].name).Discard()
	}
	n.offered = append(n.offered, offered{n.next, nonce})
	return n.next
}

// take removes a nonce, or returns nil.
func (n *nonces) take(name uint8) *quorum.Nonce {
	i := slices.IndexFunc(n.offered, func(o offered) bool { return o.name == name })
	if i < 0 {
		return nil
	}
	nonce := n.offered[i].nonce
	n.offered = slices.Delete(n.offered, i, i+1)
	return nonce
}
