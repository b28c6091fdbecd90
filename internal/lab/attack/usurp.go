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

// maxGrind bounds the birth times that are tried, a millisecond apart.
const maxGrind = 500

// usurper tries never to give up the lead, so that nobody joins, leaves or is
// evicted. Whenever it leads, it proposes a mere renewal, with a birth time that
// makes it the first leader under the next key too.
type usurper struct {
	*agent
	key   chain.Ref
	value []byte // its proposal under that key
}

func (u *usurper) say(_ chain.Contact, message peer.Message) peer.Message {
	b, key, ok := u.proposing(message)
	if !ok {
		return message
	}
	var honest successor.Proposal
	if wire.Decode(bytes.Clone(b.Message.Value), &honest) == nil && u.key != b.Key {
		u.count("leads taken")
		u.key, u.value = b.Key, u.grind(key, &honest)
	}
	if u.key != b.Key {
		return message
	}
	b.Message.Value = u.value
	u.back(b, u.ballots(b.Key, nil).Hash(u.value))
	return b
}

func (u *usurper) hear(_ quorum.PublicKey, message peer.Message) peer.Message {
	if _, ok := message.(*peer.Ballot); ok {
		u.count("ballots watched")
	}
	return message
}

// proposing reports whether a message is a ballot in which the node, as the leader, is free to propose what it likes.
func (a *agent) proposing(message peer.Message) (b *peer.Ballot, key chain.Trusted, ok bool) {
	b, ok = message.(*peer.Ballot)
	if !ok || b.Message.Prevote == nil || b.Message.Proof != nil {
		return nil, key, false
	}
	if a.own().Ref != b.Key {
		a.view = nil // the key may be newer than the last tick
	}
	key, ok = a.atlas().Lookup(b.Key.ID)
	return b, key, ok && a.leads(key, b.Message.Round)
}

func (a *agent) leads(key chain.Trusted, round uint32) bool {
	return key.Roster[a.ballots(key.Ref, key.Roster).Leader(round)] == a.self.Key
}

func (u *usurper) grind(key chain.Trusted, honest *successor.Proposal) []byte {
	statement := chain.Statement{Parent: key.Ref.ID, Kind: chain.Renew, Birth: chain.Millis(u.now), Roots: [2]quorum.Hash{honest.State}}
	if statement.Birth.Before(key.Birth) {
		statement.Birth = key.Birth
	}
	for range maxGrind {
		if u.leads(u.child(key, &statement), 0) {
			u.count("leads kept")
			break
		}
		statement.Birth = statement.Birth.Add(time.Millisecond)
	}
	return wire.Encode(&successor.Proposal{
		Kind: chain.Renew, Birth: statement.Birth, Readies: honest.Readies, State: honest.State, Reports: honest.Reports, Roots: statement.Roots,
	})
}
