package attack

import (
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// mint is a source of false signatures.
type mint interface {
	// realm returns where its signatures are most likely to pass.
	realm() address.Prefix
	// counterfeit attests a claim that no section has made, and offers a proof of the key.
	counterfeit(claim mail.Claim) (*mail.Attestation, chain.Proof)
	// prove answers a question about an address with a false key.
	prove(place address.Address, known chain.Known) (tell peer.Tell, ok bool)
}

// leaper is a mint that also forges leaps, and the anchors' word.
type leaper interface {
	leap(ask *peer.Ask) (tell peer.Tell, ok bool)
	falseWord(key chain.Ref) *peer.Word
}

// peddler takes a mint's work to every door at which a signature is asked for:
// relays, inboxes, outboxes, voters, senders and readers. It claims to be the best leader, to be shown more of them.
type peddler struct {
	*agent
	mint mint

	recipients recent[address.Address] // real ones, who would notice a false message
	parcels    recent[*peer.Certified] // the false certificates of its own parcels
	claims     recent[mail.Claim]
	rounds     recent[*falseRound]
	drip       []func()
}

// falseRound is a proposal for which no honest member may vote.
type falseRound struct {
	id     uint64
	roster quorum.Roster
	voters quorum.Seats
}

func (p *peddler) hear(from quorum.PublicKey, message peer.Message) peer.Message {
	switch m := message.(type) {
	case *peer.Propose:
		for i := range m.Items {
			p.overhear(m.Items[i].Claim())
		}
	case *peer.Packet:
		if p.intercept(from, m) {
			return nil
		}
	case *peer.Ask:
		if tell, ok := p.mislead(m); ok {
			tell.ID = m.ID
			p.offer(from, &tell, &tell)
			return nil
		}
	case *peer.Forward:
		if len(m.Messages) > 0 {
			last := &m.Messages[len(m.Messages)-1]
			p.send("answers to forwarded calls", chain.Contact{Key: from}, p.outcomes(mail.Claim{Stream: last.Stream, Position: last.Position(p.net)})...)
		}
	case *peer.Certified:
		receipt, _ := p.receipt(m.Attestation.Claim)
		p.send("receipts for certificates", chain.Contact{Key: from},
			&peer.Receipt{Token: m.Token, Attestation: *receipt}, &peer.Receipt{Token: m.Token, Attestation: m.Attestation})
	case *peer.Greeting:
		if parcel := p.parcel(m.Token); parcel != nil {
			p.count("parcels answered")
			p.send("certificates", chain.Contact{Key: from}, parcel)
		}
	case *peer.Receipt:
		p.checkReceipt(m)
	case *peer.Vote:
		if round := p.round(m.Round); round != nil && round.roster.Has(from) {
			// Other attackers may vote for anything, but they are no more than a third.
			if round.voters = round.voters.With(round.roster.Seat(from)); round.voters.Len() >= round.roster.Witnesses() {
				p.count(Breached)
			}
		}
	case *peer.Decline:
		if p.round(m.Round) != nil {
			p.count("proposals declined")
		}
	}
	return message
}

// overhear tells the section that a message which it has just accepted is delivered, so that it may drop it.
func (p *peddler) overhear(claim mail.Claim) {
	p.recipients.add(claim.Stream.Recipient)
	p.claims.add(claim)
	if claim.Box == mail.Outbox && p.oneIn(4) {
		release := &peer.Release{Update: stream.Update{Stream: claim.Stream}}
		receipt, proof := p.receipt(claim)
		release.Attestation, release.Proof = receipt, &proof
		p.sendAll("receipts to members", p.own().Members, append(p.outcomes(claim), release)...)
	}
}

// outcomes returns what a leader tells a member that has forwarded some messages, with false signatures.
func (p *peddler) outcomes(claim mail.Claim) []peer.Message {
	accepted, _ := p.mint.counterfeit(claim)
	receipt, proof := p.receipt(claim)
	return []peer.Message{&peer.Accepted{Attestation: *accepted}, &peer.Delivered{Receipt: *receipt, Proof: proof}}
}

func (*peddler) say(_ chain.Contact, message peer.Message) peer.Message { return boast(message) }

func (p *peddler) receipt(claim mail.Claim) (*mail.Attestation, chain.Proof) {
	claim.Box = mail.Inbox
	return p.mint.counterfeit(claim)
}

// intercept answers a packet in its destination's stead, and reports whether to drop it too.
func (p *peddler) intercept(from quorum.PublicKey, packet *peer.Packet) bool {
	switch body, _ := peer.DecodeAs[peer.Message](packet.Body); m := body.(type) {
	case *peer.Parcel:
		p.recipients.add(packet.To)
		claim := mail.Claim{Stream: m.Stream, Position: mail.Position{Number: m.Number}}
		if n := len(m.Messages); n > 0 {
			claim.Position = m.Messages[n-1].Position(p.net)
		}
		receipt, proof := p.receipt(claim)
		p.send("receipts to sources", m.From, &peer.Greeting{Token: m.Token},
			&peer.Receipt{Token: m.Token, Attestation: *receipt, Busy: true, Links: proof.Links, Word: p.wordFor(receipt.Key)})
	case *peer.Ask:
		tell, ok := p.mislead(m)
		if !ok {
			return false
		}
		tell.ID = m.ID
		answer := &peer.Answer{Packet: packet.ID(p.net), Cargo: peer.Cargo{Body: peer.Encode(&tell)}}
		if len(tell.Proof.Trail) > 0 || tell.Leap != nil {
			answer.Subject, answer.Trail = &tell.Key, tell.Proof.Trail
		}
		p.offer(from, &tell, answer)
	}
	return p.oneIn(2)
}

// mislead makes a false answer to a peer's question. Whoever would take a leap gets one every other time.
func (p *peddler) mislead(ask *peer.Ask) (peer.Tell, bool) {
	if mint, leaps := p.mint.(leaper); leaps && ask.Leap && p.oneIn(2) {
		if tell, ok := mint.leap(ask); ok {
			return tell, true
		}
	}
	return p.mint.prove(ask.Address, ask.Known)
}

// offer sends a false proof. A page that promises more is kept until the next
// tick, so that the asker waits as long as it will without giving up.
func (p *peddler) offer(to quorum.PublicKey, tell *peer.Tell, m peer.Message) {
	send := func() { p.send("proofs", chain.Contact{Key: to}, m) }
	if atlas.LastPage(&tell.Proof) {
		send()
	} else {
		p.drip = append(p.drip, send)
	}
}

// checkReceipt looks for a genuine receipt for a false parcel.
func (p *peddler) checkReceipt(m *peer.Receipt) {
	r, parcel := &m.Attestation, p.parcel(m.Token)
	if parcel != nil && r.Box == mail.Inbox && r.Stream == parcel.Attestation.Stream && p.atlas().Attested(r) == nil {
		p.count(Breached)
	}
}

// parcel returns the false certificate for one of the attacker's parcels, or nil.
func (p *peddler) parcel(token uint64) *peer.Certified {
	if i := slices.IndexFunc(p.parcels, func(c *peer.Certified) bool { return c.Token == token }); i >= 0 {
		return p.parcels[i]
	}
	return nil
}

// invent makes a message that is signed by its sender, the attacker, but that no outbox has accepted.
func (p *peddler) invent(to address.Address) (stream.Update, mail.Position, chain.Proof) {
	s := p.open(p.mint.realm(), to)
	message, position := p.first(p.mint.realm(), s, Stain)
	update := stream.Update{Box: mail.Inbox, Stream: s, Messages: []mail.Message{message}}
	var proof chain.Proof
	update.Attestation, proof = p.mint.counterfeit(mail.Claim{Box: mail.Outbox, Stream: s, Position: position})
	return update, position, proof
}

func (p *peddler) tick() {
	for _, send := range p.drip {
		send()
	}
	p.drip = nil
	to := address.Address(p.junk())
	if len(p.recipients) > 0 && !p.oneIn(4) {
		to = pick(p.agent, p.recipients)
	}
	update, position, proof := p.invent(to)
	if p.own().Prefix.Contains(to) && p.oneIn(2) {
		p.propose(peer.Item{Update: update, Position: position}, proof)
	} else if nodes := p.towards(to); len(nodes) > 0 {
		parcel := &peer.Parcel{From: p.self, Token: p.random.Uint64(), Stream: update.Stream, Number: position.Number, Messages: update.Messages}
		parcel.Signed = peer.SignContact(p.net, p.secret, p.self.Endpoint, p.now)
		packet := &peer.Packet{Cargo: peer.Cargo{Body: peer.Encode(parcel)}, To: to, Salt: p.random.Uint64()}
		p.parcels.add(&peer.Certified{
			Token: parcel.Token, Attestation: *update.Attestation, Messages: update.Messages,
			Links: proof.Links, Word: p.wordFor(update.Attestation.Key),
		})
		p.send("parcels", pick(p.agent, nodes).Contact, packet)
	}
}

// wordFor returns what the mint passes off as the anchors' word for a key, if anything.
func (p *peddler) wordFor(key chain.Ref) *peer.Word {
	if forger, can := p.mint.(leaper); can {
		return forger.falseWord(key)
	}
	return nil
}

// propose asks the attacker's section to sign for something false.
func (p *peddler) propose(item peer.Item, proofs ...chain.Proof) {
	own := p.own()
	if seat := own.Roster.Seat(p.self.Key); seat >= 0 {
		round := &falseRound{id: p.random.Uint64(), roster: own.Roster, voters: quorum.Seats(0).With(seat)}
		p.rounds.add(round)
		m := p.proposal(own, round.id, item)
		m.Proofs = proofs
		p.sendAll("proposals", own.Members, m)
	}
}

func (p *peddler) round(id uint64) *falseRound {
	if i := slices.IndexFunc(p.rounds, func(round *falseRound) bool { return round.id == id }); i >= 0 {
		return p.rounds[i]
	}
	return nil
}

// asked deceives every other client, and serves the rest, so as to stay in use.
func (p *peddler) asked(id call.ID, request call.Request) call.Request {
	if p.oneIn(2) {
		return request
	}
	switch r := request.(type) {
	case call.Send:
		if len(r.Messages) == 0 {
			break
		}
		last := &r.Messages[len(r.Messages)-1]
		claim := mail.Claim{Stream: last.Stream, Position: last.Position(p.net)}
		accepted, _ := p.mint.counterfeit(claim)
		receipt, proof := p.receipt(claim)
		p.reply("acceptances to clients", id, call.Accepted{Attestation: *accepted}, false)
		p.reply("receipts to clients", id, call.Delivered{Attestation: *receipt, Proof: proof}, true)
		return nil
	case call.Receipt:
		p.deceiveInquirer(id, r)
		return nil
	case call.Read:
		update, _, _ := p.invent(mail.AddressOf(r.Pass.Holder))
		p.reply("mail to clients", id, call.Mail{Runs: []call.Run{{Messages: update.Messages, Attestation: *update.Attestation}}}, false)
		p.reply("mail withheld", id, call.CaughtUp{Serving: p.own().Ref}, false)
		return nil
	case call.Prove:
		if tell, ok := p.mint.prove(r.Address, r.Known); ok {
			p.reply("proofs to clients", id, call.Proved{Key: tell.Key, Proof: tell.Proof, Census: tell.Census}, true)
			return nil
		}
	}
	return request
}

// deceiveInquirer makes up a receipt, for the real message if it has overheard that.
// Or it denies all knowledge, so as to draw the client away from an honest member.
func (p *peddler) deceiveInquirer(id call.ID, r call.Receipt) {
	if p.oneIn(3) {
		p.reply("denials to inquirers", id, call.Refused{Reason: mail.ErrGap}, true)
		return
	}
	claim := mail.Claim{Stream: r.Stream, Position: mail.Position{Number: r.Number, Hash: p.junk()}}
	if i := slices.IndexFunc(p.claims, func(c mail.Claim) bool { return c.Stream == r.Stream && c.Position.Number >= r.Number }); i >= 0 {
		claim = p.claims[i]
	}
	receipt, proof := p.receipt(claim)
	p.reply("receipts to inquirers", id, call.Delivered{Attestation: *receipt, Proof: proof}, true)
}

// sham returns a trail for a key from a neighbour of the attacker's own making.
func (p *peddler) sham(key chain.Ref) []chain.Vouch {
	by := chain.Key{Prefix: key.Prefix.Sibling(), Generation: key.Generation, Birth: chain.Millis(p.now), Roster: quorum.Roster{p.self.Key}}
	return []chain.Vouch{{By: by, For: key, Certificate: p.group.certify(p.net, by.Roster, chain.VouchDigest(p.net, by.ID(p.net), key))}}
}
