package handover

import (
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/internal/protocol/term"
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
func (l *linker) commit() *quorum.Commitment {
	if cosigner, ok := l.env.Net.Cosigner(); ok && (l.nonce == nil || l.nonce.Spent()) {
		l.commitment = new(quorum.Commitment)
		l.nonce, *l.commitment = l.env.NewNonce(cosigner)
	}
	return l.commitment
}

// plan chooses the signers, among those who will stay if it can. It prefers those that vote on mail, who are near
// the member that needs the link first. Of equals it takes the oldest, who are the likeliest to sign the next link too:
// a verifier pays for each new set.
func (l *linker) plan(p *successor.Proposal, offered map[quorum.PublicKey]*quorum.Commitment) *quorum.Plan {
	var signers quorum.Seats
	var commitments []quorum.Commitment
	members := l.term.Roster
	gone := p.Gone(members)
	var willing, staying quorum.Seats
	for seat, member := range members {
		if offered[member] != nil {
			willing = willing.With(seat)
		}
		if !slices.Contains(gone, member) {
			staying = staying.With(seat)
		}
	}
	for _, preferred := range []quorum.Seats{willing & staying & l.leaders.Panel, willing & staying, willing} {
		for seat := range (preferred &^ signers).All() {
			if signers.Len() < members.Quorum() {
				signers, commitments = signers.With(seat), append(commitments, *offered[members[seat]])
			}
		}
	}
	if plan, ok := l.env.Net.NewPlan(signers, commitments); ok && signers.Len() == members.Quorum() {
		return &plan
	}
	return nil
}

// cosign starts gathering shares for the decided statement, and returns this member's, if it has one to give.
func (l *linker) cosign(plan *quorum.Plan, digest quorum.Hash, next []*chain.Census) *quorum.Share {
	t := l.term
	// The leader chose the plan, and what fewer than a quorum sign jointly is no certificate.
	if plan == nil || plan.Signers.Len() < t.Roster.Quorum() {
		return nil
	}
	joint, ok := l.env.Net.NewJoint(t.Roster, *plan, digest)
	if !ok {
		return nil
	}
	audience := slices.Clone(t.Nodes())
	for _, census := range next {
		audience = append(audience, census.Nodes()...)
	}
	if sibling, ok := l.merge.Partner(); ok {
		audience = append(audience, sibling.Nodes()...)
	}
	l.compaction = &compaction{t.Ref, joint, term.Distinct(audience)}
	if l.nonce == nil || !plan.Signers.Has(t.Roster.Seat(l.env.Self.Key)) {
		return nil
	}
	return joint.Sign(l.env.Secret, l.nonce)
}

// addShare takes the share of a vote, and hands round the certificate once it is whole.
func (l *linker) addShare(from quorum.PublicKey, vote *peer.LinkVote) {
	c := l.compaction
	if c == nil || vote.Key != c.key {
		return
	}
	c.joint.Add(from, vote.Share)
	if c.joint.Awaited() != 0 {
		return
	}
	l.compaction = nil
	certificate, ok := c.joint.Certificate()
	switch t := l.term; {
	case !ok:
	case t.Ref == c.key && t.Link == nil && l.collects:
		l.certified(l.env.Net.StateKey(t.Roster, certificate))
	default:
		compact := &peer.Compact{Parent: c.key.ID, Certificate: certificate}
		l.env.Mention(c.audience, compact)
		l.trust.Compact(compact)
	}
}
