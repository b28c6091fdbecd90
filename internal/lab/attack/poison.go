package attack

import (
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/quorum"
)

// farAhead is the generation of a made-up key. No real one will ever pass it.
const farAhead = 1 << 60

// poisoner reports a made-up key for each neighbouring section, in the table that members hand each other.
// A key is taken on the word of over a third, so this can work only beyond the assumptions.
type poisoner struct {
	*agent
	fakes []chain.Key
}

// tick makes up the keys, in the same way for the whole group, and has the members ask for tables.
func (p *poisoner) tick() {
	if p.fakes != nil || !p.seated() {
		return
	}
	own := p.own()
	var holder quorum.PublicKey
	for _, member := range own.Roster {
		if p.group[member] != nil {
			holder = member
		}
	}
	for _, section := range p.atlas().Neighbours() {
		p.fakes = append(p.fakes, chain.Key{Prefix: section.Prefix, Generation: farAhead, Birth: own.Birth, Roster: quorum.Roster{holder}})
	}
	// The group's tables must all come before the honest ones, so they are already raining down when a member asks.
	const start, rain, every = 2 * tickEvery, 600 * time.Millisecond, 5 * time.Millisecond
	for at := start; at < start+rain; at += every {
		p.after(at, func() { p.sendAll("tables sent unasked", own.Members, p.table()) })
	}
	p.after(start+rain/2, p.lure)
}

// lure names a distant key that is so far ahead that a member would rather ask its fellows than walk the chain.
func (p *poisoner) lure() {
	parcel := new(peer.Parcel)
	parcel.Attestation.Key = chain.Ref{Prefix: p.opposite(), Generation: farAhead}
	for _, member := range p.own().Members {
		parcel.Attestation.Stream.Recipient = member.Address
		p.send("lures", member.Contact, &peer.Packet{Cargo: peer.Cargo{Body: peer.Encode(parcel)}, To: member.Address, Salt: p.random.Uint64()})
	}
}

func (p *poisoner) table() *peer.Table {
	table := new(peer.Table)
	for i := range p.fakes {
		table.Heads = append(table.Heads, p.fakes[i].Ref(p.net))
	}
	return table
}

// opposite returns the section that is furthest from the attacker's.
func (p *poisoner) opposite() address.Prefix {
	far := p.home
	for i := range far {
		far[i] = ^far[i]
	}
	return p.atlas().Head(far).Prefix
}

func (p *poisoner) hear(from quorum.PublicKey, message peer.Message) peer.Message {
	switch message.(type) {
	case *peer.AskTable:
		p.send("false tables", chain.Contact{Key: from}, p.table())
	case *peer.AskKeys:
		p.send("false keys", chain.Contact{Key: from}, &peer.Keys{Keys: p.fakes})
	default:
		return message
	}
	return nil
}
