package sim

import (
	"fmt"
	"time"

	"github.com/lanternet/lanternet/internal/lab/cost"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
)

// Stream is the record of one stream: what was sent, and how far it got.
type Stream struct {
	from, to *App
	name     mail.Stream
	letters  []*letter
	// Each of these counts letters from the first.
	accepted  uint64 // by the outbox's first round. With an honest sender and a quorum, that much must arrive too
	promised  uint64 // the application has been told that it is accepted
	delivered uint64 // has a verified receipt
	arrived   uint64 // is known to be recorded, by any means
	read      uint64
	salvaged  uint64 // has been had on its sender's word
	acked     uint64 // an acknowledgement has been signed

	core    *clientcore.Stream
	slowest time.Duration
	// told, unless nil, hears each result once it has been checked and recorded.
	told func(clientcore.Result)
	// cheat marks a stream whose sender signs two messages for one number. It is promised no delivery.
	cheat *cheat
}

func (s *Stream) String() string { return fmt.Sprintf("%v>%v#%x", s.from, s.to, s.name.Nonce[6:]) }

// Open starts a stream.
func (a *App) Open(to *App) *Stream {
	nonce := a.w.dice.seed()
	s := &Stream{from: a, to: to, name: mail.Stream{Sender: a.identity.Secret.Public(), Recipient: to.Address, Nonce: [8]byte(nonce[:])}}
	if a.w.setup.Ranked {
		s.core = a.machine.OpenStream(&a.identity, s.name, nil)
	} else {
		s.core = a.machine.NewStream(&a.identity, s.name)
	}
	s.core.Owner = s
	p := &a.w.post
	if p.byName == nil {
		p.byName = map[mail.Stream]*Stream{}
	}
	p.streams, p.byName[s.name], to.incoming = append(p.streams, s), s, append(to.incoming, s)
	return s
}

// Pending returns how many messages have no verified receipt yet.
func (s *Stream) Pending() int { return int(s.sent() - s.delivered) }

// Unread returns how many messages the recipient has yet to read.
func (s *Stream) Unread() int { return int(s.sent() - s.read) }

// Slowest returns the longest that a message has waited to be accepted, since the last call.
func (s *Stream) Slowest() time.Duration {
	defer func() { s.slowest = 0 }()
	return s.slowest
}

func (s *Stream) sent() uint64 { return uint64(len(s.letters)) }

// next returns the position after which to sign.
func (s *Stream) next() mail.Position {
	if len(s.letters) == 0 {
		return mail.Position{}
	}
	return s.letters[len(s.letters)-1].position
}

// has reports whether a position in a stream is that of one of the letters.
func (s *Stream) has(name mail.Stream, position mail.Position) bool {
	i := position.Number - 1
	return i < s.sent() && s.letters[i].Stream == name && s.letters[i].position == position
}

// Send signs so many further messages of about size bytes, which the application's client sees through.
func (s *Stream) Send(count, size int) {
	a, w := s.from, s.from.w
	for range count {
		l := w.post.write(s, s.next(), size)
		s.letters = append(s.letters, l)
		a.input(clientcore.Submit{Stream: s.core, Signed: clientcore.Signed{Message: l.Message, Position: l.position}})
	}
	a.owed[cost.Sign] += int64(count)
	w.figures.Messages += count
}

// hear checks and records what the client has verified.
func (s *Stream) hear(result clientcore.Result) {
	w := s.from.w
	switch r := result.(type) {
	case clientcore.Accepted:
		s.promised += uint64(len(s.covered(r.Attestation, s.promised)))
		if r.Attestation.Box == mail.Outbox {
			w.answers.checkAttestation(r.Attestation, nil) // the letters were, with the first certificate
		}
		if !r.Attestation.Accepts() {
			w.fail(Genuine, "%v took a certificate that no quorum keeps for an acceptance of %v", s.from, s)
		}
	case clientcore.Certified:
		fresh := s.covered(r.Attestation, s.accepted)
		if len(fresh) == 0 {
			return
		}
		if r.Attestation.Box == mail.Outbox {
			w.answers.checkAttestation(r.Attestation, fresh)
		}
		s.slowest, s.accepted = max(s.slowest, w.now-fresh[0].posted), fresh[len(fresh)-1].Number()
	case clientcore.Delivered:
		fresh := s.covered(r.Attestation, s.delivered)
		if r.Attestation.Box != mail.Inbox {
			w.fail(Genuine, "%v took an acceptance for a receipt of %v", s.from, s)
		}
		w.answers.checkAttestation(r.Attestation, fresh)
		for _, l := range fresh {
			l.receipted, l.crossed = w.now, len(r.Path)
		}
		w.figures.Receipts += len(fresh)
		s.delivered += uint64(len(fresh))
	case clientcore.Abandoned:
		w.fail(Genuine, "%v gave up %v, all of whose messages are good: %v", s.from, s, r.Reason)
	}
	if s.told != nil {
		s.told(result)
	}
}

// covered returns the letters after a number that an attestation covers. There must be some.
func (s *Stream) covered(a *mail.Attestation, after uint64) []*letter {
	number := a.Position.Number
	if number <= after || !s.has(a.Stream, a.Position) {
		s.from.w.fail(Genuine, "%v took section %v's word for a message %d of %v that it was not waiting for", s.from, a.Key, number, s)
		return nil
	}
	return s.letters[after:number]
}

// overdue returns the first letter that has not arrived. An application that resends must hold a receipt.
func (s *Stream) overdue() *letter {
	w := s.from.w
	s.arrived = max(s.arrived, s.delivered)
	if !w.setup.Resend {
		s.arrived = max(s.arrived, s.read)
		for s.arrived < s.sent() && w.holdings.recorded(s.letters[s.arrived]) {
			s.arrived++
		}
	}
	if s.cheat != nil || s.arrived >= s.sent() {
		return nil
	}
	return s.letters[s.arrived]
}

// cheat is the record of a stream whose sender equivocates.
type cheat struct {
	rivals    [2]*letter
	certified *mail.Position // the one that somebody was seen to get through
}

// Equivocate opens a stream and, again and again for a while, offers rival
// first messages to random members. At most one may ever be attested or read.
func (a *App) Equivocate(to *App, span time.Duration) {
	w, s := a.w, a.Open(to)
	s.cheat = &cheat{rivals: [2]*letter{w.post.write(s, mail.Position{}, 0), w.post.write(s, mail.Position{}, 0)}}
	w.note("equivocating sender", "stream", s)
	offer := func(l *letter) {
		node := pick(w.dice, w.Members(a.Address))
		x := a.call(node, call.Send{Messages: []mail.Message{l.Message}}, func(event call.Event) {
			switch event := event.(type) {
			case call.Accepted:
				s.sawCertificate(&event.Attestation)
			case call.Delivered:
				s.sawCertificate(&event.Attestation)
			}
		})
		w.after(patience, x.hangUp)
	}
	for range 6 {
		at := w.dice.between(0, span)
		w.after(at, func() { offer(s.cheat.rivals[0]) })
		w.after(at+w.dice.between(0, w.setup.Latency), func() { offer(s.cheat.rivals[1]) })
	}
}

func (s *Stream) sawCertificate(a *mail.Attestation) {
	w := s.from.w
	if key := w.ledger.keys[a.Key.ID]; key != nil && !w.expired(key.Key) && a.Stream == s.name && certified(w.Network.Summed(), key.Roster, a.Digest(w.Network), &a.Certificate) {
		s.sawThrough(a.Position)
	}
}

func (s *Stream) sawThrough(position mail.Position) {
	if first := s.cheat.certified; first != nil && *first != position {
		s.from.w.fail(Durable, "two messages got through under one number of %v", s)
	}
	s.cheat.certified = &position
}
