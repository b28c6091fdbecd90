package attack

import (
	"bytes"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// This file and facade.go hold all that attackers know of the messages by which members copy each
// other's state: the liar, and the parts that the stuffer and the withholder play in a copy.

const (
	// invented is how many boxes one lie holds.
	invented = 16
	// A liar keeps one lie up for this long, so that those who copy it see it through.
	lieFor = 5 * time.Second
)

// The ways of lying.
const (
	hide      = iota // it holds nothing
	vanish           // it names a tree that it never gives out
	invent           // it holds boxes that nobody wrote
	overstate        // it is ahead in real boxes, and has the mail marked as delivered, read or forked
	ways
)

// liar is a member that lies to whoever copies its state: about what it holds, and with the evidence for
// it. As a leader it proposes such a state. It votes honestly, so that certificates depend on it.
type liar struct {
	*agent
	items  recent[peer.Item] // real ones
	way    int
	since  time.Time
	facade *Facade
	// The last proposal, as its node made it and as it went out.
	honest, altered []byte
}

func (l *liar) hear(_ quorum.PublicKey, message peer.Message) peer.Message {
	if m, ok := message.(*peer.Propose); ok {
		for _, item := range m.Items {
			l.items.add(item)
		}
	}
	if l.facade != nil {
		l.facade.Hear(message)
	}
	return message
}

// lie returns what the liar shows for a state of its node's.
func (l *liar) lie(root quorum.Hash) quorum.Hash {
	if l.facade == nil || l.now.Sub(l.since) > lieFor {
		l.choose()
	}
	switch l.way {
	case hide:
		l.count("boxes hidden")
		return pick(l.agent, []quorum.Hash{{}, l.own().Root})
	case vanish:
		l.count("trees withheld")
		return l.junk()
	case invent:
		l.count("boxes invented")
	default:
		l.count("boxes overstated")
	}
	return l.facade.Over(root)
}

func (l *liar) choose() {
	l.way, l.since, l.facade = l.random.IntN(ways), l.now, NewFacade(l.store)
	for i := 0; i < invented && l.way == invent; i++ {
		l.invent(l.own().Prefix)
	}
	for i := 0; i < len(l.items) && l.way == overstate; i++ {
		l.overstate(&l.items[i])
	}
}

// invent makes up an inbox under a prefix, with a message that no outbox accepted.
func (l *liar) invent(under address.Prefix) {
	to := l.within(under)
	if len(l.items) > 0 {
		if known := pick(l.agent, l.items).Stream.Recipient; under.Contains(known) {
			to = known // who would notice an invented message
		}
	}
	s := l.open(under, to)
	message, position := l.first(under, s, Stain)
	shown := stream.Update{Messages: []mail.Message{message}}
	shown.Attestation = l.evidence(mail.Claim{Box: mail.Outbox, Stream: s, Position: position})
	l.facade.Add(&stream.Record{Summary: stream.Summary{Box: mail.Inbox, Stream: s, Head: position}}, shown)
}

// overstate claims that a real box is released, or forked, on false evidence.
func (l *liar) overstate(item *peer.Item) {
	record := &stream.Record{Summary: stream.Summary{Box: item.Box, Stream: item.Stream, Head: item.Position, Released: item.Position}}
	shown := stream.Update{Evidence: item.Evidence}
	if item.Box == mail.Inbox {
		record.Ack = new(mail.NewAck(l.net, l.secret, item.Stream, item.Position))
	} else {
		shown.Attestation = l.evidence(mail.Claim{Box: mail.Inbox, Stream: item.Stream, Position: item.Position})
	}
	if n := len(item.Messages); item.Box == mail.Outbox && n > 0 && l.oneIn(2) {
		record.Released, record.Forked = item.Messages[0].After, true
		shown.Messages, shown.Rivals = item.Messages, mail.Headers(item.Messages[n-1], item.Messages[0])
	}
	l.facade.Add(record, shown)
}

func (l *liar) evidence(claim mail.Claim) *mail.Attestation {
	key := l.atlas().Head(claim.Stream.Owner(claim.Box))
	return l.attest(key.Ref, claim, func(digest quorum.Hash) quorum.Certificate { return l.group.certify(l.net, key.Roster, digest) })
}

func (l *liar) say(_ chain.Contact, message peer.Message) peer.Message {
	switch m := message.(type) {
	case *peer.Fetched:
		return l.spoil(m)
	case *peer.Ballot:
		l.mislead(m)
	case *peer.Listed:
		for i := range m.Proof.Keys {
			l.count("keys invented")
			m.Proof.Keys[i].Generation++
		}
	default:
		swapTree(l.net, l.secret, message, l.lie)
	}
	return message
}

// mislead proposes a false closing state, with the true reports or with its own report in every seat.
func (l *liar) mislead(message *peer.Ballot) {
	b, key, ok := l.proposing(message)
	if !ok || len(b.Message.Value) == 0 {
		return
	}
	if !bytes.Equal(b.Message.Value, l.honest) {
		var p successor.Proposal
		if wire.Decode(bytes.Clone(b.Message.Value), &p) != nil {
			return
		}
		l.count("closing states falsified")
		p.State = l.lie(p.State)
		p.Roots[0] = p.State
		for i := 0; i < len(p.Reports) && key.Ref.ID[0]%2 == 0; i++ {
			p.Reports[i].State, p.Reports[i].Signature = p.State, l.net.Sign(l.secret, peer.ReportDigest(l.net, key.Ref.ID, p.State))
		}
		l.honest, l.altered = b.Message.Value, wire.Encode(&p)
	}
	b.Message.Value = l.altered
	l.back(b, l.ballots(b.Key, nil).Hash(l.altered))
}

// spoil withholds an answer, or gives it the facade's pieces, or bad messages.
func (l *liar) spoil(answer *peer.Fetched) peer.Message {
	if l.facade != nil && l.facade.answer(answer) != "" {
		l.count("pieces spoilt")
		if l.way == invent {
			l.count("invented boxes fetched")
		}
		return answer
	}
	if l.oneIn(4) {
		l.count("pieces withheld")
		return nil
	}
	for i := range answer.Pieces {
		l.count("pieces spoilt")
		piece := &answer.Pieces[i]
		if n := len(piece.Messages); n > 0 && l.oneIn(2) {
			piece.Messages[l.random.IntN(n)].Payload = []byte(Stain)
		} else if n > 0 {
			piece.Messages = piece.Messages[:1]
		}
	}
	return answer
}

// showcase is boxes that an attacker shows, beside its own, to whoever copies its state.
type showcase struct{ facade *Facade }

// maxShown bounds those, since each answer builds their tree.
const maxShown = 4096

func (s *showcase) add(a *agent, box stream.Update, head mail.Position) {
	if s.facade == nil {
		s.facade = NewFacade(a.store)
	}
	if s.facade.Len() < maxShown {
		s.facade.Add(&stream.Record{Summary: stream.Summary{Box: box.Box, Stream: box.Stream, Head: head}}, box)
	}
}

func (s *showcase) note(message peer.Message) {
	if s.facade != nil {
		s.facade.Hear(message)
	}
}

func (s *showcase) show(a *agent, boxes string, message peer.Message) peer.Message {
	if s.facade != nil {
		if what := s.facade.Dress(a.net, a.secret, message); what != "" {
			a.count(boxes + " " + what)
		}
	}
	return message
}

// screen is how a withholder tries to keep members from agreeing on what its baits' inboxes hold.
// It claims all of each, gives out only the last page, and keeps its own node from copying any.
type screen struct{ showcase }

func (s *screen) hear(w *withholder, from quorum.PublicKey, message peer.Message) peer.Message {
	switch m := message.(type) {
	case *peer.Prepare:
		w.handoverBegins()
	case *peer.Fetch:
		s.note(m)
		s.shower(w, from, m.Session)
	}
	return message
}

// shower gives a member the last pages unasked, again and again, so as to come before any honest page.
func (s *screen) shower(w *withholder, to quorum.PublicKey, session uint64) {
	for wait := 5 * time.Millisecond; wait < time.Second && s.facade != nil; wait *= 4 {
		w.after(wait, func() { w.send("last pages", chain.Contact{Key: to}, s.facade.Pages(session+1)) })
	}
}

func (s *screen) say(w *withholder, message peer.Message) peer.Message {
	for _, b := range w.certified() {
		last := len(b.messages) - 1
		if b.modest {
			last = 0 // all of which it gives out, so that its report counts
		}
		s.add(w.agent, b.inbox(last, last), b.positions[last])
	}
	return s.show(w.agent, "inboxes", message)
}
