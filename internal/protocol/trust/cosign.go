package trust

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// A vouch is made once and then checked by much of the network, so it is worth a
// second exchange to sign it jointly. The list is handed round only if one of
// its signers gives no share in time.

// shareWait is a little more than the longest round trip.
const shareWait = 400 * time.Millisecond

// cosigning is the joint vouches in the making under one key of the node's section.
type cosigning struct {
	under  chain.Ref
	offers map[offerName]offer         // this node's, as a signer
	joints map[quorum.Hash]*jointVouch // by the key vouched for, as the gatherer
}

type offerName struct {
	gatherer  quorum.PublicKey
	neighbour quorum.Hash
}

// offer is a nonce that is good for one vouch, which the node has signed plainly.
type offer struct {
	neighbour chain.Ref
	nonce     *quorum.Nonce
}

type jointVouch struct {
	*quorum.Joint
	neighbour chain.Ref
	list      env.Timer // for handing round the list instead
}

func (c *cosigning) turnTo(own chain.Ref) {
	if c.under != own {
		*c = cosigning{own, map[offerName]offer{}, map[quorum.Hash]*jointVouch{}}
	}
}

func (t *Trust) commit(gatherer quorum.PublicKey, by, neighbour chain.Ref) *quorum.Commitment {
	cosigner, ok := t.env.Net.Cosigner()
	if !ok {
		return nil
	}
	nonce, commitment := t.env.NewNonce(cosigner)
	t.cosigning.turnTo(by)
	name := offerName{gatherer, neighbour.ID}
	if old, ok := t.offers[name]; ok {
		old.nonce.Discard()
	}
	t.offers[name] = offer{neighbour, nonce}
	return &commitment
}

// planJoint asks the signers of a list to sign again, as one, and reports whether it could.
func (t *Trust) planJoint(v *vouching, signers quorum.Seats) bool {
	own := t.atlas.Own()
	var commitments []quorum.Commitment
	for seat := range signers.All() {
		if v.commitments[seat] == nil {
			return false
		}
		commitments = append(commitments, *v.commitments[seat])
	}
	plan, ok := t.env.Net.NewPlan(signers, commitments)
	if !ok {
		return false
	}
	joint, _ := t.env.Net.Summed().NewJoint(own.Roster, plan, chain.VouchDigest(t.env.Net, v.by.ID, v.ref)) // the plan fits the roster
	j := &jointVouch{Joint: joint, neighbour: v.ref}
	t.joints[v.ref.ID] = j
	t.env.Set(&j.list, shareWait+min(4*t.env.Lag(), firstTurn), func() { t.publish(v.ref) })
	for _, signer := range own.Roster.Members(signers) {
		t.env.Send(chain.Contact{Key: signer}, &peer.VouchPlan{For: v.ref.ID, Plan: plan})
	}
	return true
}

// VouchPlan gives this node's share, once.
func (t *Trust) VouchPlan(from quorum.PublicKey, m *peer.VouchPlan) {
	name := offerName{from, m.For}
	offer, ok := t.offers[name]
	if !ok {
		return
	}
	delete(t.offers, name)
	defer offer.nonce.Discard()
	own, serving := t.atlas.Serving()
	if !serving || own.Ref != t.under || !t.atlas.Counts(offer.neighbour) {
		return
	}
	if joint, ok := t.env.Net.Summed().NewJoint(own.Roster, m.Plan, chain.VouchDigest(t.env.Net, own.Ref.ID, offer.neighbour)); ok {
		if share := joint.Sign(t.env.Secret, offer.nonce); share != nil {
			t.env.Promise(chain.Contact{Key: from}, &peer.VouchShare{For: m.For, Share: *share})
		}
	}
}

// VouchShare takes a signer's share, and hands round the vouch once it is whole.
func (t *Trust) VouchShare(from quorum.PublicKey, m *peer.VouchShare) {
	own := t.atlas.Own()
	joint, ok := t.joints[m.For]
	if !ok || own.Ref != t.under {
		return
	}
	if joint.Add(from, &m.Share); joint.Awaited() != 0 {
		return
	}
	delete(t.joints, m.For)
	if certificate, ok := joint.Certificate(); ok {
		t.env.Stop(&joint.list)
		t.keep(joint.neighbour, certificate)
		t.publish(joint.neighbour)
	}
}
