package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/mail"
)

// Stream is the sending side of one stream, and the record of how far it got.
type Stream struct {
	from, to *App
	name     mail.Stream
	letters  []*letter
	// Each of these counts letters from the first.
	offered   uint64 // to the present node
	accepted  uint64
	delivered uint64 // has a verified receipt
	arrived   uint64 // is known to be recorded, by any means
	read      uint64
	acked     uint64 // an acknowledgement has been signed

	calls    []*exchange
	progress time.Duration // when there was last any
	slowest  time.Duration
	watching bool
	resting  bool // between a refusal and the next try
	// cheat marks a stream whose sender signs two messages for one number. It is promised no delivery.
	cheat *cheat
}

func (s *Stream) String() string { return fmt.Sprintf("%v>%v#%x", s.from, s.to, s.name.Nonce[:2]) }

// Open starts a stream.
func (a *App) Open(to *App) *Stream {
	nonce := a.w.dice.seed()
	s := &Stream{from: a, to: to, name: mail.Stream{Sender: a.secret.Public(), Recipient: to.Address, Nonce: [8]byte(nonce[:])}}
	p := &a.w.post
	if p.byName == nil {
		p.byName = map[mail.Stream]*Stream{}
	}
	p.streams, p.byName[s.name], to.incoming = append(p.streams, s), s, append(to.incoming, s)
	return s
}

// Pending returns how many messages have no verified receipt yet.
func (s *Stream) Pending() int { return int(s.head().Number - s.delivered) }

// Unread returns how many messages the recipient has yet to read.
func (s *Stream) Unread() int { return int(s.head().Number - s.read) }

// Slowest returns the longest that a message has waited to be accepted, since the last call.
func (s *Stream) Slowest() time.Duration {
	defer func() { s.slowest = 0 }()
	return s.slowest
}

func (s *Stream) head() mail.Position {
	if len(s.letters) == 0 {
		return mail.Position{}
	}
	return s.letters[len(s.letters)-1].position
}

// Send signs so many further messages of about size bytes, and sees them through.
func (s *Stream) Send(count, size int) {
	w := s.from.w
	if s.settled() == s.head().Number {
		s.progress = w.now
	}
	for range count {
		s.letters = append(s.letters, w.post.write(s, s.head(), size))
	}
	w.figures.Messages += count
	s.offer()
	s.watch()
}

// settled counts the letters that the application will not send again.
func (s *Stream) settled() uint64 {
	if s.from.w.setup.Resend {
		return s.delivered
	}
	return s.accepted
}

// offer hands the node as many new letters as half a window holds.
func (s *Stream) offer() {
	a := s.from
	if s.resting || s.offered == s.head().Number {
		return
	}
	if a.census == nil {
		s.resting = true
		a.prove(a.Address, s.resume)
		return
	}
	var messages []mail.Message
	size := 0
	for _, l := range s.letters[s.settled():] {
		if size += len(l.Payload); size > mail.WindowBytes/2 || l.Number() > s.settled()+mail.Window/2 {
			break
		}
		if l.Number() > s.offered {
			messages, s.offered = append(messages, l.Message), l.Number()
		}
	}
	if len(messages) == 0 {
		return
	}
	node, asked, last := a.server(), a.w.now, s.offered
	a.log.Debug("sim: send", "stream", s, "from", messages[0].Number(), "to", last, "node", node)
	request := call.Send{Messages: messages, Known: a.verifier.Known(a.verifier.Head(s.to.Address).Prefix)}
	s.calls = slices.DeleteFunc(s.calls, func(x *exchange) bool { return x.closed })
	s.calls = append(s.calls, a.call(node, request, func(event call.Event) {
		switch event := event.(type) {
		case call.Accepted:
			s.attested(node, &event.Attestation, mail.Outbox, last)
		case call.Delivered:
			_ = a.add(node, &event.Proof, asked) // the attestation gets its own verdict
			a.w.figures.Hops = max(a.w.figures.Hops, len(event.Path))
			for _, l := range s.letters[min(s.delivered, last):last] {
				l.crossed = len(event.Path)
			}
			s.attested(node, &event.Attestation, mail.Inbox, last)
		case call.Refused:
			s.refused(node, event.Reason)
		}
	}))
}

func (s *Stream) resume() {
	s.resting, s.progress = false, s.from.w.now
	s.offer()
}

func (s *Stream) attested(node *Node, attestation *mail.Attestation, box mail.Box, last uint64) {
	a, w := s.from, s.from.w
	a.verify(node, attestation, attestation.Verify, func(ok bool) {
		if !ok {
			return
		}
		number := attestation.Position.Number
		if attestation.Box != box || attestation.Stream != s.name || number < last {
			if !node.hostile {
				w.fail(Genuine, "%v answered message %d of %v with an attestation for something else", node, last, s)
			}
			return
		}
		if number > s.head().Number || s.letters[number-1].position != attestation.Position {
			w.fail(Genuine, "section %v attested a message %d of %v that was never sent", attestation.Key, number, s)
			return
		}
		a.log.Debug("sim: attested", "stream", s, "box", box, "number", number, "key", attestation.Key)
		before := s.settled()
		if box == mail.Outbox {
			w.checkAttestation(attestation, s.letters[min(s.accepted, number):number])
		} else if number > s.delivered {
			w.checkAttestation(attestation, s.letters[s.delivered:number])
			for _, l := range s.letters[s.delivered:number] {
				l.receipted = w.now
			}
			w.figures.Receipts += int(number - s.delivered)
			s.delivered = number
		}
		if number > s.accepted {
			s.slowest = max(s.slowest, w.now-s.letters[s.accepted].posted)
		}
		s.accepted, s.offered = max(s.accepted, number), max(s.offered, s.settled())
		if s.settled() > before {
			s.progress = w.now
		}
		s.offer()
	})
}

func (s *Stream) refused(node *Node, reason error) {
	for _, never := range []error{mail.ErrTooLarge, mail.ErrSignature, mail.ErrConflict} {
		if errors.Is(reason, never) && !node.hostile {
			s.from.w.fail(Liveness, "%v refused a good message of %v: %v", node, s, reason)
		}
	}
	s.retry(node, reason)
}

// retry starts again, at another node, from the first letter that is not settled.
func (s *Stream) retry(node *Node, reason any) {
	s.from.log.Debug("sim: retry", "stream", s, "node", node, "reason", reason)
	for _, x := range s.calls {
		x.hangUp()
	}
	s.calls, s.offered = nil, s.settled()
	s.from.shun(node)
	if !s.resting {
		s.resting = true
		s.from.w.after(backoff, s.resume)
	}
}

// watch retries whenever a node has been too quiet for too long.
func (s *Stream) watch() {
	w := s.from.w
	if s.watching || s.settled() == s.head().Number {
		return
	}
	s.watching = true
	w.after(patience/4, func() {
		if s.watching = false; !s.resting && s.settled() < s.head().Number && w.now-s.progress > patience {
			node := s.from.node
			if len(s.calls) > 0 {
				node = s.calls[len(s.calls)-1].node
			}
			s.retry(node, "no progress")
		}
		s.watch()
	})
}

// overdue returns the first letter that has not arrived. An application that resends must hold a receipt.
func (s *Stream) overdue() *letter {
	w := s.from.w
	s.arrived = max(s.arrived, s.delivered)
	if !w.setup.Resend {
		s.arrived = max(s.arrived, s.read)
		for s.arrived < s.head().Number && w.recorded(s.letters[s.arrived]) {
			s.arrived++
		}
	}
	if s.cheat != nil || s.arrived >= s.head().Number {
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
