package journey

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// subject is what a peer's message means for one followed stream.
type subject struct {
	stream, number int64
	kind           Kind
	again          bool // it repeats what was late or lost
}

// exchange names a round or a parcel, by the node that began it.
type exchange struct {
	by quorum.PublicKey
	id uint64
}

// opening is the first message of an exchange, whose answers do not name its streams.
type opening struct {
	subjects []subject
	voters   quorum.Seats
	at       time.Time
}

// subjects finds the followed streams in peers' messages.
type subjects struct {
	sample   Sample
	openings map[exchange]opening
}

func newSubjects(sample Sample) subjects { return subjects{sample, map[exchange]opening{}} }

// of returns the subjects of a message from one node to another.
func (s *subjects) of(message peer.Message, from, to quorum.PublicKey, now time.Time) []subject {
	switch m := message.(type) {
	case *peer.Forward:
		return s.ofMessages(forward, m.Messages)
	case *peer.Propose:
		return s.ofProposal(m, from, now)
	case *peer.Vote:
		return s.answers(exchange{to, m.Round})
	case *peer.Packet:
		return s.ofPacket(m, now)
	case *peer.Greeting:
		return s.answers(exchange{to, m.Token})
	case *peer.Certified:
		return s.ofAttestation(certified, &m.Attestation)
	case *peer.Receipt:
		return s.ofAttestation(receipt, &m.Attestation)
	case *peer.Delivered:
		return s.ofAttestation(delivered, &m.Receipt)
	}
	return nil
}

func (s *subjects) add(to []subject, kind Kind, stream *mail.Stream, number uint64, again bool) []subject {
	if name, followed := s.sample.Name(stream); followed {
		return append(to, subject{name, int64(number), kind, again})
	}
	return to
}

func (s *subjects) ofMessages(kind Kind, messages []mail.Message) []subject {
	if len(messages) == 0 {
		return nil
	}
	last := &messages[len(messages)-1]
	return s.add(nil, kind, &last.Stream, last.Number(), false)
}

func (s *subjects) ofAttestation(kind Kind, a *mail.Attestation) []subject {
	return s.add(nil, kind, &a.Stream, a.Position.Number, false)
}

// ofProposal takes a proposal with other voters than the round's first for a repeat.
func (s *subjects) ofProposal(m *peer.Propose, coordinator quorum.PublicKey, now time.Time) (found []subject) {
	if m.Reader {
		return nil
	}
	first, known := s.openings[exchange{coordinator, m.Round}]
	if known && first.voters == m.Voters {
		return first.subjects
	}
	for i := range m.Items {
		item, kind := &m.Items[i], outboxProposal
		if item.Box == mail.Inbox {
			kind = inboxProposal
		}
		found = s.add(found, kind, &item.Stream, item.Position.Number, known)
	}
	if !known && len(found) > 0 {
		s.openings[exchange{coordinator, m.Round}] = opening{found, m.Voters, now}
	}
	return found
}

func (s *subjects) ofPacket(m *peer.Packet, now time.Time) []subject {
	p, ok := peer.DecodeAs[*peer.Parcel](m.Body)
	if !ok {
		return nil
	}
	found := s.add(nil, parcel, &p.Stream, p.Number, len(p.Messages) == 0)
	if len(found) > 0 {
		s.openings[exchange{p.From.Key, p.Token}] = opening{subjects: found, at: now}
	}
	return found
}

// answers returns the subjects of an answer. Each kind of answer comes right after the kind that it answers.
func (s *subjects) answers(to exchange) []subject {
	found := slices.Clone(s.openings[to].subjects)
	for i := range found {
		found[i].kind++
	}
	return found
}

func (s *subjects) forget(before time.Time) {
	maps.DeleteFunc(s.openings, func(_ exchange, o opening) bool { return o.at.Before(before) })
}
