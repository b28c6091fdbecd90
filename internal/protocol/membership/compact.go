package membership

import (
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// A link is kept for good, and a list of signatures is nine tenths of it. So the
// members sign it jointly as well, on messages that they send anyway: commitments
// ride on the Readies, the plan on the proposal, and shares on the LinkVotes.
// The collector waits a moment for the last shares. After that the handover goes ahead
// on the list, which the joint certificate then replaces. If a chosen signer fails, the list stays.

// compaction gathers the shares for a link. It outlives the term, which may end at the first quorum of votes.
type compaction struct {
	key      chain.Ref
	joint    *quorum.Joint
	audience []chain.Node // who may have been given the list
}

// commit returns a member's first step. One nonce serves all the leaders of a
// term, since only the proposal that is decided gets a share. It is replaced if it expires first.
func (m *Membership) commit(t *term) *quorum.Commitment {
	if cosigner, ok := m.env.Net.Cosigner(); ok && (t.nonce == nil || t.nonce.Spent()) {
		t.commitment = new(quorum.Commitment)
		t.nonce, *t.commitment = m.env.NewNonce(cosigner)
	}
	return t.commitment
}

// plan chooses the signers, among those who will stay if it can. It takes the
// oldest members, who are the likeliest to sign the next link too: a verifier pays for each new set.
func (m *Membership) plan(t *term, p *Proposal) *quorum.Plan {
	var signers quorum.Seats
	var commitments []quorum.Commitment
	gone := p.gone(t.Roster)
	for _, leavers := range []bool{false, true} {
		for seat, member := range t.Roster {
			if c := t.gathering.commitments[member]; c != nil && slices.Contains(gone, member) == leavers && signers.Len() < t.Roster.Quorum() {
				signers, commitments = signers.With(seat), append(commitments, *c)
			}
		}
	}
	if plan, ok := m.env.Net.NewPlan(signers, commitments); ok && signers.Len() == t.Roster.Quorum() {
		return &plan
	}
	return nil
}

// cosign starts gathering shares for the decided statement, and returns this member's, if it has one to give.
func (m *Membership) cosign(t *term, plan *quorum.Plan, digest quorum.Hash, next []*chain.Census) *quorum.Share {
	// The leader chose the plan, and what fewer than a quorum sign jointly is no certificate.
	if plan == nil || plan.Signers.Len() < t.Roster.Quorum() {
		return nil
	}
	joint, ok := m.env.Net.NewJoint(t.Roster, *plan, digest)
	if !ok {
		return nil
	}
	audience := slices.Clone(t.Nodes())
	for _, census := range next {
		audience = append(audience, census.Nodes()...)
	}
	if sibling, ok := m.partner(); ok {
		audience = append(audience, sibling.Nodes()...)
	}
	m.compaction = &compaction{t.Ref, joint, distinct(audience)}
	if t.nonce == nil || !plan.Signers.Has(t.Roster.Seat(m.env.Self.Key)) {
		return nil
	}
	return joint.Sign(m.env.Secret, t.nonce)
}

// collect takes the share of a vote, and hands round the certificate once it is whole.
func (m *Membership) collect(from quorum.PublicKey, vote *peer.LinkVote) {
	c := m.compaction
	if c == nil || vote.Key != c.key {
		return
	}
	if c.joint.Add(from, vote.Share); c.joint.Awaited() != 0 {
		return
	}
	m.compaction = nil
	certificate, ok := c.joint.Certificate()
	switch t := m.term; {
	case !ok:
	case t.Ref == c.key && t.link == nil && t.collects:
		m.certified(t, m.env.Net.StateKey(t.Roster, certificate))
	default:
		compact := &peer.Compact{Parent: c.key.ID, Certificate: certificate}
		m.env.Mention(c.audience, compact)
		m.trust.Compact(compact)
	}
}
