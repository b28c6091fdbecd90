package delivery

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
)

// A destination dials the source that a parcel or an inquiry names. That connection then serves all that the two say to each other,
// and a middleman who had passed its handshake on could swallow that for ever. So a source signs its endpoint.

const (
	// A signed endpoint is believed for contactLife, and its source signs it anew after resignAfter.
	contactLife, resignAfter = time.Hour, 10 * time.Minute
	// maxContacts are remembered as signed, so that a source costs one check and not one for each parcel.
	maxContacts = 1024
)

type contacts struct {
	own     chain.Contact
	signed  peer.SignedContact
	checked map[chain.Contact]time.Time // when each was signed
}

// OwnContact returns where to answer this node.
func (d *Member) OwnContact() (chain.Contact, peer.SignedContact) {
	c, self := &d.contacts, chain.Contact{Key: d.Env.Self.Key, Endpoint: d.Env.Self.Endpoint}
	if c.own != self || d.Env.Now.Sub(c.signed.At) > resignAfter {
		c.own, c.signed = self, peer.SignContact(d.Env.Net, d.Env.Secret, self.Endpoint, d.Env.Now)
	}
	return self, c.signed
}

// VetContact drops a source's endpoint unless it has lately signed that, and then only an open connection will do.
func (d *Member) VetContact(from chain.Contact, signed peer.SignedContact) chain.Contact {
	c := &d.contacts
	if from.API = ""; from.Endpoint == "" || d.Env.Now.Sub(c.checked[from]) < contactLife {
		return from
	}
	if !d.latelySigned(from, signed) {
		return chain.Contact{Key: from.Key}
	}
	if c.checked == nil || len(c.checked) >= maxContacts {
		c.checked = map[chain.Contact]time.Time{}
	}
	c.checked[from] = signed.At
	return from
}

// latelySigned takes no time that is far ahead either. A clock that was once wrong would have signed for good.
func (d *Member) latelySigned(from chain.Contact, signed peer.SignedContact) bool {
	if d.Env.Cause.Overdrawn {
		return false
	}
	d.Env.Cause.Wasted += quota.Signature
	return d.Env.Now.Sub(signed.At).Abs() < contactLife && d.Env.Net.Signed(from.Key, signed.Digest(d.Env.Net, from), signed.Signature)
}

// Facing returns those of a section's members that face one seat of another, if both stood in rows of the same length.
// So any share of the seats faces at least that share of the members.
func Facing(members []chain.Node, seat, seats int) []chain.Node {
	return members[seat*len(members)/seats : ((seat+1)*len(members)+seats-1)/seats]
}
