package clientcore

import (
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// announcement is a rank that a message is about to get. Once a quorum has stored it, all later mail is ranked above it,
// whoever sees the message.
type announcement struct {
	stream  *Stream
	message mail.Position
	rank    uint64
	floor   uint64 // members name no rank up to this
}

// make has a quorum store the rank. Members without an outbox of the pair store nothing. If they are a quorum, it goes on
// with false, and the rank to follow was a liar's.
func (a announcement) make(sc *scope, then func(stored bool)) {
	s := a.stream
	question := call.Question{Box: mail.Outbox, Streams: []mail.Stream{s.name}, Floor: a.floor}
	question.Announces = mail.Announce(s.m.network, s.identity.Secret, a.message, a.rank)
	var stored, lower quorum.Seats
	var needless bool
	s.m.quorumRead(sc, s.identity, question, func(roster quorum.Roster) tally {
		stored, lower = 0, 0
		return func(from quorum.PublicKey, word *call.Word) bool {
			if top := word.Past.Top.Rank; top >= a.rank {
				stored = stored.With(roster.Seat(from))
			} else if top == 0 {
				lower = lower.With(roster.Seat(from))
			}
			needless = lower.Len() >= roster.Quorum()
			return needless || stored.Len() >= roster.Quorum()
		}
	}, func() {
		s.identity.history.raise(a.rank)
		then(!needless)
	}).ranks = s
}
