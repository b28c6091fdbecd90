package clientcore

import (
	"time"

	"github.com/lanternet/lanternet/mail"
)

// Repeated is what is known of the ranks that another client has given a message.
type Repeated struct {
	// Rank is the first: a liar may have kept that signature, so the repeat goes above it. Any later one is known to a
	// quorum, as is that of a message which was saved as mail.Unranked. With 0 the signer's clock is taken to have been
	// as far ahead as nodes allow.
	Rank uint64
	// Guessed says that the message's place may depend on a guess that its signer has shown.
	Guessed bool
}

// shown returns the highest rank that the signer may have shown to a liar alone, by a clock that is at most at
// some time.
func (r Repeated) shown(latest time.Time) uint64 {
	switch r.Rank {
	case 0:
		return mail.RankAt(latest)
	case mail.Unranked:
		return 0
	}
	return r.Rank
}

// RestoreSigned resumes a stream as Restore would, if some messages were all that it had without receipts.
// The first is unranked.
func (m *Machine) RestoreSigned(id *Identity, messages []Signed, known Repeated, now time.Time) *Stream {
	first := &messages[0].Message
	s := m.OpenStream(id, first.Stream, nil)
	s.delivered, s.accepted, s.unranked = first.After, first.After.Number, true
	s.guessing, s.guessed, s.floor = repeating, known.Guessed, known.shown(now.Add(m.network.Params.Skew))
	for _, signed := range messages {
		s.push(signed, nil)
	}
	s.follow()
	m.sender.changed(s)
	return s
}
