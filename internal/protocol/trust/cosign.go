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

func (vs *Vouches) commit(gatherer quorum.PublicKey, by, neighbour chain.Ref) *quorum.Commitment {
	cosigner, ok := vs.env.Net.Cosigner()
	if !ok {
		return nil
	}
	nonce, commitment := vs.env.NewNonce(cosigner)
	vs.cosigning.turnTo(by)
	name := offerName{gatherer, neighbour.ID}
	if old, ok := vs.offers[name]; ok {
		old.nonce.Discard()
	}
	vs.offers[name] = offer{neighbour, nonce}
	return &commitment
}

// planJoint asks the signers of a list to sign again, as one, and reports whether it could.
func (vs *Vouches) planJoint(v *vouching, signers quorum.Seats) bool {
	own := vs.atlas.Own()
	var commitments []quorum.Commitment
	for seat := range signers.All() {
		if v.commitments[seat] == nil {
			return false
		}
		commitments = append(commitments, *v.commitments[seat])
	}
	plan, ok := vs.env.Net.NewPlan(signers, commitments)
	if !ok {
		return false
	}
	joint, _ := vs.env.Net.Summed().NewJoint(own.Roster, plan, chain.VouchDigest(vs.env.Net, v.by.ID, v.ref)) // the plan fits the roster
	j := &jointVouch{Joint: joint, neighbour: v.ref}
	vs.joints[v.ref.ID] = j
	vs.env.Set(&j.list, shareWait+min(4*vs.env.Lag(), firstTurn), func() { vs.publish(v.ref) })
	for _, signer := range own.Roster.Members(signers) {
		vs.env.Send(chain.Contact{Key: signer}, &peer.VouchPlan{For: v.ref.ID, Plan: plan})
	}
	return true
}

// VouchPlan gives this node's share, once.
func (vs *Vouches) VouchPlan(from quorum.PublicKey, m *peer.VouchPlan) {
	name := offerName{from, m.For}
	offer, ok := vs.offers[name]
	if !ok {
		return
	}
	delete(vs.offers, name)
	defer offer.nonce.Discard()
	own, serving := vs.atlas.Serving()
	if !serving || own.Ref != vs.under || !vs.atlas.Counts(offer.neighbour) {
		return
	}
	if joint, ok := vs.env.Net.Summed().NewJoint(own.Roster, m.Plan, chain.VouchDigest(vs.env.Net, own.Ref.ID, offer.neighbour)); ok {
		if share := joint.Sign(vs.env.Secret, offer.nonce); share != nil {
			vs.env.Promise(chain.Contact{Key: from}, &peer.VouchShare{For: m.For, Share: *share})
		}
	}
}

// VouchShare takes a signer's share, and hands round the vouch once it is whole.
func (vs *Vouches) VouchShare(from quorum.PublicKey, m *peer.VouchShare) {
	own := vs.atlas.Own()
	joint, ok := vs.joints[m.For]
	if !ok || own.Ref != vs.under {
		return
	}
	if joint.Add(from, &m.Share); joint.Awaited() != 0 {
		return
	}
	delete(vs.joints, m.For)
	if certificate, ok := joint.Certificate(); ok {
		vs.env.Stop(&joint.list)
		vs.keep(joint.neighbour, certificate)
		vs.publish(joint.neighbour)
	}
}
