package clientcore

import (
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// A cursor and its skips say exactly which of a stream's letters an identity has had.

// NeverHad counts a stream's letters, after one number and up to another, that have not been yielded to an identity.
func (m *Machine) NeverHad(id *Identity, stream mail.Stream, after, to uint64) uint64 {
	at := m.inboxOf(id).cursors[stream]
	count := beyond(to, max(after, at.yielded.Number))
	for _, skip := range slices.Concat(at.pastSkips, at.skips) {
		count += beyond(min(to, skip.to), max(after, skip.after))
	}
	return count
}

// skipsBefore returns the Skips of a stream's next letter. An onlooker's tell whoever acknowledges that letter what has
// left the mailbox, which may include letters that the onlooker has yielded.
func (in *inbox) skipsBefore(stream mail.Stream, acked uint64) []Skip {
	skips := in.cursors[stream].skips
	if in.identity.Acking != AsNobody || acked == 0 {
		return skips
	}
	gone := []Skip{{0, acked}}
	for _, skip := range skips {
		if skip.to > acked {
			gone = append(gone, Skip{max(skip.after, acked), skip.to})
		}
	}
	return gone
}

// savedSkip is a skip that its stream's cursor has passed for good.
type savedSkip struct {
	stream mail.Stream
	Skip
}

// Code implements the canonical encoding.
func (s *savedSkip) Code(c *wire.Coder) {
	s.stream.Code(c)
	c.Uint(&s.after)
	c.Uint(&s.to)
}

// passSkips saves what an acknowledgement has passed of a stream's skips.
func (in *inbox) passSkips(stream mail.Stream, at *cursor) {
	for len(at.skips) > 0 && at.skips[0].to <= at.acked.Number {
		saved := wire.Encode(&savedSkip{stream, at.skips[0]})
		in.m.save(in.identity, kv.Key(tableSkip, saved), saved)
		at.pastSkips, at.skips = append(at.pastSkips, at.skips[0]), at.skips[1:]
	}
}

func (in *inbox) restoreSkip(r Record) error {
	var saved savedSkip
	err := wire.Decode(r.Value, &saved)
	at := in.cursors[saved.stream]
	at.pastSkips = append(at.pastSkips, saved.Skip)
	in.cursors[saved.stream] = at
	return err
}
