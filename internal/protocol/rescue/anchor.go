package rescue

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// vote is the successor of one expired key that an anchor has signed for. It binds the anchor until the order ends,
// under other orders too. After that it does not, or votes that were split could never be mended.
type vote struct {
	statement quorum.Hash
	until     time.Time
}

// Code implements the canonical encoding.
func (v *vote) Code(c *wire.Coder) {
	v.statement.Code(c)
	c.Time(&v.until)
}

// Petition signs a checkpoint, if this node is an anchor and an order allows it.
func (r *Rescue) Petition(from quorum.PublicKey, m *peer.Petition) {
	if !r.atlas.Anchor() || !r.takeFromPeer(&m.Entry) {
		return
	}
	r.atlas.Accept(&m.Proof)
	parent, known := r.atlas.Lookup(m.Next.Parent)
	if !known || !r.allows(m, parent) || !r.makes(m, parent) {
		return
	}
	if m.Next.Kind == chain.Refound && m.Entry.RefoundsEarly(r.env.Net) && !r.countPetitioner(from, &m.Entry) {
		return
	}
	if permitted := r.register.Permits(parent, &m.Next); !permitted {
		return
	}
	n, place := r.env.Net, kv.Key(kv.Self, []byte("rescue vote "), parent.Ref.ID[:])
	var last vote
	voted := kv.Load(r.env.Store, place, &last)
	if last.statement != m.Next.Digest(n) && r.env.Now.Before(last.until) {
		return
	}
	if !voted && r.expiredUnused(m) {
		r.neverLive[m.Next.Digest(n)] = true
	}
	r.env.Store.Put(place, wire.Encode(&vote{m.Next.Digest(n), timer.Later(last.until, m.Entry.Until(n))}))
	signed := peer.VouchVote{For: m.For.ID, Signature: n.Sign(r.env.Anchor, chain.CheckpointDigest(n, m.For))}
	r.env.Promise(chain.Contact{Key: from}, &peer.AnchorVote{VouchVote: signed})
}

// allows reports whether the order, and all that the anchor knows, let a petition's statement succeed a key.
func (r *Rescue) allows(m *peer.Petition, parent chain.Trusted) bool {
	n, digest := r.env.Net, m.Next.Digest(r.env.Net)
	if !m.Entry.Covers(n, parent) || r.env.Now.Before(parent.Expiry(n)) {
		return false
	}
	if accepted, ok := r.atlas.Successor(parent.Ref.ID); ok {
		return accepted.Digest(n) == digest
	}
	for _, head := range r.atlas.Heads(parent.Prefix) {
		if head.Ref != parent.Ref && !slices.Contains(head.Origins, digest) {
			return false // The section has gone on.
		}
	}
	if named := m.Entry.Next; named != nil && named.Parent == parent.Ref.ID {
		return named.Digest(n) == digest
	}
	// A key that was live at the drafting may have got its successor since, unseen by the anchors.
	neverLive := slices.ContainsFunc(parent.Origins, func(origin quorum.Hash) bool { return r.neverLive[origin] })
	stopped := parent.Interim() || neverLive || !m.Entry.Issued.Before(parent.Expiry(n))
	return stopped && m.Next.Kind != chain.Refound
}

// expiredUnused reports whether the successor that an order names has expired while the order gathered signatures,
// and cannot have counted without the anchors' votes. An anchor that has restarted may have forgotten its vote.
func (r *Rescue) expiredUnused(m *peer.Petition) bool {
	n, named := r.env.Net, m.Entry.Next
	if named == nil || named.Parent != m.Next.Parent || r.started.After(m.Entry.Issued) {
		return false
	}
	if _, accepted := r.atlas.Successor(named.Parent); accepted || named.Kind == chain.Yield {
		return false // A merged key is born with the other half.
	}
	return !named.Birth.Before(m.Entry.Settled(n)) && !r.env.Now.Before(order.Settled(n, named.Birth))
}

// countPetitioner notes a survivor's word that the key has no successor, and reports whether enough have given that.
func (r *Rescue) countPetitioner(from quorum.PublicKey, entry *order.Entry) bool {
	roster, seats := entry.Key.Roster, r.petitioners[entry.Signed.For]
	if seat := roster.Seat(from); seat >= 0 && !entry.Absent.Has(seat) {
		seats = seats.With(seat)
		r.petitioners[entry.Signed.For] = seats
	}
	return seats.Len() >= order.Vouching(roster, entry.Absent)
}

// makes reports whether a petition's statement makes what is to be signed for, and has a quorum's certificate
// unless it is a refounding.
func (r *Rescue) makes(m *peer.Petition, parent chain.Trusted) bool {
	n, digest := r.env.Net, m.Next.Digest(r.env.Net)
	switch m.Next.Kind {
	case chain.Refound:
		interim, err := m.Next.Apply(n, parent.Key)
		return err == nil && interim[0].Ref(n) == m.For
	case chain.Yield:
		i := slices.IndexFunc(m.Proof.Links, func(link chain.Link) bool { return link.Digest(n) == digest })
		return i >= 0 && m.For == m.Next.HalfRef(n, parent.Ref) && m.Proof.Links[i].Certified(n, parent.Key) == nil
	default:
		made := func(key chain.Trusted) bool { return key.Ref == m.For && slices.Contains(key.Origins, digest) }
		if key, accepted := r.atlas.Lookup(m.For.ID); accepted {
			return made(key)
		}
		_, candidate := r.atlas.Unproved(made)
		if !candidate && m.Next.Kind == chain.Absorb && parent.Allows(chain.Absorb) {
			r.trust.Poll(parent.Prefix.Sibling().First(), nil) // The anchor may lack the key that has yielded.
		}
		return candidate
	}
}
