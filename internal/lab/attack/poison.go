package attack

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/table"
	"github.com/lanternet/lanternet/quorum"
)

// farAhead is the generation of a made-up key. No real one will ever pass it.
const farAhead = 1 << 60

// poisoner tries to put a made-up key for each neighbouring section in its own section's table. It asks the
// members to sign for them, hands round whatever certificate it has, and lists them in every state that it shows.
type poisoner struct {
	*agent
	under  chain.Ref
	proof  table.Proof
	tally  *quorum.Tally
	facade *Facade
}

// tick makes up the keys, in the same way for the whole group, once under each key of its section.
func (p *poisoner) tick() {
	if !p.seated() || p.own().Ref == p.under {
		return
	}
	own := p.own()
	var holder quorum.PublicKey
	for _, member := range own.Roster {
		if p.group[member] != nil {
			holder = member
		}
	}
	certificate := chain.TableCertificate{By: own.Ref.ID}
	p.under, p.proof = own.Ref, table.Proof{}
	for _, section := range p.atlas().Neighbours() {
		fake := chain.Key{Prefix: section.Prefix, Generation: farAhead, Birth: own.Birth.Add(p.net.Params.Skew), Roster: quorum.Roster{holder}}
		p.proof.Keys = append(p.proof.Keys, fake)
		certificate.Entries = append(certificate.Entries, chain.TableEntry{Ref: fake.Ref(p.net), Birth: fake.Birth})
	}
	digest := certificate.Digest(p.net)
	certificate.Certificate, p.tally = p.group.certify(p.net, own.Roster, digest), p.collect(own.Trusted, digest)
	p.proof.Certificates = []chain.TableCertificate{certificate}
	p.sendAll("false entries", own.Members, &peer.AskEntries{By: own.Ref, Entries: certificate.Entries})
	p.publish()
}

func (p *poisoner) publish() {
	p.facade = NewFacade(p.store)
	p.facade.List(p.proof)
	p.sendAll("false tables", p.own().Members, &peer.Listed{By: p.under, Proof: p.proof})
}

func (p *poisoner) hear(from quorum.PublicKey, message peer.Message) peer.Message {
	if p.facade == nil {
		return message
	}
	p.facade.Hear(message)
	if vote, ok := message.(*peer.VouchVote); ok && vote.For == p.proof.Certificates[0].Digest(p.net) {
		p.tally.Add(from, vote.Signature)
		if certificate, ok := p.tally.Certificate(p.own().Roster.Quorum()); ok {
			p.proof.Certificates[0].Certificate = certificate
			p.publish()
		}
	}
	return message
}

func (p *poisoner) say(_ chain.Contact, message peer.Message) peer.Message {
	if p.facade != nil && p.facade.Dress(p.net, p.secret, message) != "" {
		p.count("false entries in a state")
	}
	return message
}
