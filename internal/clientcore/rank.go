package clientcore

import (
	"errors"
	"slices"

	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A client cannot know that its records are the latest, so it opens new streams whenever it starts, and only finishes the old ones.
// This file is the sender's part in ordering them, and read_order.go is the reader's.
//
// The sender shows nobody a new stream until a quorum has given the same account of the streams that have had a receipt, each
// member once all that it held when first asked has one too. Their number is the stream's rank. Whatever was accepted
// before is held by an honest one of that quorum, so it is now delivered and counted, and so is all that its own rank counted.

var errUnranked = errors.New("too few members agree that the earlier mail to this recipient is delivered")

// OpenStream returns a stream that is read after all mail to its recipient that is accepted by now, and
// after all of last. That is the identity's latest stream to the recipient, or nil, and takes no more messages.
func (m *Machine) OpenStream(id *Identity, name mail.Stream, last *Stream) *Stream {
	s := m.NewStream(id, name)
	if s.unranked, s.before = true, last; last != nil {
		s.base = last.Count()
	}
	return s
}

// Base returns how many messages were submitted under earlier names than the stream's.
func (s *Stream) Base() uint64 { return s.base }

// Count returns how many messages have been submitted to the stream and to those before it.
func (s *Stream) Count() uint64 { return s.base + s.Tail().Number }

// first returns the stream whose messages are next to go.
func (s *Stream) first() *Stream {
	for before := s.before; before != nil; before = before.before {
		if len(before.queue) > 0 {
			s = before
		}
	}
	return s
}

// follow puts a stream behind the one before it, as its first message is saved or restored.
func (s *Stream) follow() {
	for ; s.before != nil && len(s.before.queue) == 0; s.before = s.before.before {
		s.m.save(s.identity, s.before.headKey(), nil)
	}
	if s.before != nil {
		s.before.next = s
	}
}

// giveWay lets the next stream go, once nothing of this one is left.
func (s *Stream) giveWay() {
	if next := s.next; next != nil && len(s.queue) == 0 {
		next.follow()
		s.m.sender.changed(next)
	}
}

// askRank learns the stream's rank, unless that is under way.
func (s *Stream) askRank() {
	if s.ranking != nil || len(s.queue) == 0 {
		return
	}
	s.ranking, s.trouble = new(scope), errUnranked
	var past call.Past
	newTally := func(roster quorum.Roster) tally {
		first := map[quorum.PublicKey]call.Word{} // of each member's words
		said := map[quorum.PublicKey]call.Past{}  // by those who owe none of what they held then
		return func(from quorum.PublicKey, answer *call.Word) bool {
			// Words may be passed on in any order. One that counts fewer streams is older, and what a later one has cleared is not in its count.
			if old, heard := first[from]; !heard || answer.Past.Count < old.Past.Count {
				first[from] = *answer
			}
			// If a member holds this very stream, a copy of the records has given it a rank, and others may count on that.
			owes := func(now call.Span) bool {
				return now.Nonce == s.name.Nonce || slices.ContainsFunc(first[from].Pending, func(then call.Span) bool {
					return then.Nonce == now.Nonce && now.Released < then.Head
				})
			}
			if delete(said, from); !slices.ContainsFunc(answer.Pending, owes) {
				said[from] = answer.Past
			}
			past = answer.Past
			agreed := 0
			for _, word := range said {
				if word == past {
					agreed++
				}
			}
			return agreed >= roster.Quorum()
		}
	}
	s.m.canvass(s.ranking, s.identity, call.Question{Box: mail.Outbox, Streams: []mail.Stream{s.name}}, newTally, func() { s.rank(past) })
}

// rank lets a stream go. If a copy of the records has had its first message delivered, that stays
// unranked and only asks for its receipt. With another rank, a member could move the stream behind later ones.
func (s *Stream) rank(past call.Past) {
	s.unranked, s.ranking, s.trouble = false, nil, nil
	if first := &s.queue[0].Message; !past.Own {
		first.SetRank(s.m.network, s.identity.Secret, past.Count)
		s.m.save(s.identity, s.messageKey(1), wire.Encode(first))
	}
	s.m.sender.changed(s)
}
