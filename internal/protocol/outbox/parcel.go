package outbox

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// directBytes bounds the messages that go straight to a stranger, which takes no larger frame. The rest follow their receipt.
	directBytes = 768 << 10
	// maxGreetings are answered for one parcel: those of two rival leaders, each twice if it has a gap. Each
	// member that it was offered to has as many of its own, or a hostile leader could use up that one's.
	maxGreetings = 4
	// maxOffers of one errand are remembered. A greeting for an older one comes too late.
	maxOffers = 8
)

// parcel is one attempt to get an outbox's messages, up to some number, into the inbox.
type parcel struct {
	errand      *errand
	token       uint64
	number      uint64
	left        time.Time       // when it was relayed, unless it is an offer
	offer       bool            // it has no messages with it
	withheld    bool            // it is an offer that has not been sent: see search.go
	inquiry     bool            // it only asks whether there is room for them
	piece       bool            // it is a small part of an outbox, for a destination that is throttled
	divided     bool            // it was too large for such a one, and a piece has followed
	to          []chain.Contact // to whom it was offered
	certificate *mail.Attestation
	greetings   []greeting
	answered    int // of those
}

type greeting struct {
	from  quorum.PublicKey
	after uint64
	knows chain.Ref
}

func (o *Outbox) newParcel(e *errand, number uint64) *parcel {
	p := &parcel{errand: e, token: o.Env.Rand.Uint64(), number: number}
	e.parcels, o.parcels[p.token] = append(e.parcels, p), p
	return p
}

func (o *Outbox) forgetParcels(e *errand, which func(*parcel) bool) {
	e.parcels = slices.DeleteFunc(e.parcels, func(p *parcel) bool {
		if !which(p) {
			return false
		}
		delete(o.parcels, p.token)
		return true
	})
}

// label returns a parcel as it travels, so far without messages.
func (o *Outbox) label(p *parcel) *peer.Parcel {
	self, signed := o.OwnContact()
	return &peer.Parcel{
		From: self, Signed: signed, Token: p.token, Stream: p.errand.stream, Number: p.number, Accepted: p.errand.kept,
		Knows: o.Atlas.Head(p.errand.stream.Recipient).Ref,
	}
}

// relay sends a parcel section by section.
func (o *Outbox) relay(e *errand, p *parcel) {
	entry := o.Ledger.Get(mail.Outbox, e.stream)
	if e.relayed >= p.number {
		e.relayed = 0 // its round has started again under a new key, and the destination may have changed too
	}
	m := o.label(p)
	m.Messages, e.relayed = o.Ledger.First(entry, e.relayed, p.number, 3*mail.WindowBytes), p.number
	p.left = o.Env.Now
	o.Relay.Post(e.stream.Recipient, m, o.laneNumber(e))
}

// Greeting takes a destination's request for a parcel's certificate. Only those whom the parcel has passed know its token.
func (o *Outbox) Greeting(from quorum.PublicKey, m *peer.Greeting) {
	p, ok := o.parcels[m.Token]
	if !ok {
		return
	}
	addressee := func(node quorum.PublicKey) int {
		return slices.IndexFunc(p.to, func(c chain.Contact) bool { return c.Key == node })
	}
	alike := 0
	for _, g := range p.greetings {
		if addressee(g.from) == addressee(from) {
			alike++
		}
	}
	if g := (greeting{from, m.After, m.Knows}); alike < maxGreetings && !slices.Contains(p.greetings, g) {
		p.greetings = append(p.greetings, g)
		o.present(p)
		if p.offer && len(p.to) == 0 {
			o.probeGreeted(p)
		}
	}
}

// seal gives a parcel its certificate.
func (o *Outbox) seal(p *parcel, a *mail.Attestation) {
	p.certificate = a
	o.present(p)
}

// present answers a parcel's greetings, once it has a certificate. Nothing large goes direct unasked.
func (o *Outbox) present(p *parcel) {
	if p.certificate == nil || o.parcels[p.token] != p {
		return
	}
	e := p.errand
	for _, g := range p.greetings[p.answered:] {
		m := &peer.Certified{Token: p.token, Attestation: *p.certificate, Budget: max(e.prompt.Sub(o.Env.Now), 0)}
		m.Messages = o.Ledger.First(o.Ledger.Get(mail.Outbox, e.stream), g.after, p.certificate.Position.Number, directBytes)
		m.Messages = e.withEarlier(g.after, m.Messages)
		m.Links = o.Atlas.LinksSince(e.stream.Recipient, g.knows, p.certificate.Key)
		if n := len(m.Messages); n == 0 || m.Messages[n-1].Number() == p.certificate.Position.Number {
			o.Env.Send(chain.Contact{Key: g.from}, m)
		}
	}
	p.answered = len(p.greetings)
}

// reach returns the furthest position of an outbox whose messages can go direct.
func (o *Outbox) reach(entry *stream.Entry) mail.Position { return o.within(entry, directBytes) }

// within returns the position at which an outbox's messages pass a size, or its head.
func (o *Outbox) within(entry *stream.Entry, size int) mail.Position {
	if entry.Bytes <= int64(size) {
		return entry.Head
	}
	run := o.Ledger.First(entry, 0, entry.Head.Number, size)
	position, _ := o.Ledger.Position(entry, entry.Released.Number+uint64(len(run)))
	return position
}

// earnings returns the leave for further offers that a receipt for a parcel earns. That is none if the first attempt
// was only late. A loaded member takes that to be so of another's attempt if the destination had the messages.
func (o *Outbox) earnings(p *parcel) (earned int) {
	lacked := slices.ContainsFunc(p.greetings, func(g greeting) bool { return g.after < p.number })
	if !p.offer || p.errand.state == watched && o.Env.Loaded() && !lacked {
		return 0
	}
	for _, other := range p.errand.parcels {
		if other.offer {
			earned++
		}
	}
	return earned + offerGain
}
