package attack

import (
	"bytes"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// tamperer is a leader that alters the successor which its node proposes, in the same way for all members.
type tamperer struct {
	*agent
	// alter reports whether it found anything to alter.
	alter func(parent chain.Trusted, p *successor.Proposal) bool
	// The last proposal, as its node made it and as it went out.
	honest, altered []byte
}

func (t *tamperer) hear(_ quorum.PublicKey, message peer.Message) peer.Message {
	if _, ok := message.(*peer.Ballot); ok {
		t.count("ballots watched")
	}
	return message
}

func (t *tamperer) say(_ chain.Contact, message peer.Message) peer.Message {
	b, parent, ok := t.proposing(message)
	if !ok || len(b.Message.Value) == 0 {
		return message
	}
	if !bytes.Equal(b.Message.Value, t.honest) {
		var p successor.Proposal
		if wire.Decode(bytes.Clone(b.Message.Value), &p) != nil || !t.alter(parent, &p) {
			return message
		}
		t.honest, t.altered = b.Message.Value, wire.Encode(&p)
	}
	b.Message.Value = t.altered
	t.back(b, t.ballots(b.Key, nil).Hash(t.altered))
	return b
}

// redate puts a key's birth nearly as far ahead or back as the members will allow.
func (a *agent) redate(parent chain.Trusted, p *successor.Proposal) bool {
	shift := a.net.Params.Skew * time.Duration(4+a.random.IntN(6)) / 10
	if a.oneIn(3) {
		shift = -shift
	}
	p.Birth = chain.Millis(a.now.Add(shift))
	if p.Birth.Before(parent.Birth) {
		p.Birth = parent.Birth
	}
	a.count("births chosen")
	return true
}

// readdress has newcomers listed at the attacker's own endpoints.
func (a *agent) readdress(_ chain.Trusted, p *successor.Proposal) bool {
	for i := range p.Joins {
		a.count("joins rewritten")
		contact := &p.Joins[i].Contact
		contact.API = a.self.API
		if a.oneIn(2) {
			contact.Endpoint = a.self.Endpoint
		}
	}
	return len(p.Joins) > 0
}
