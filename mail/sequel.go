package mail

import "github.com/lanternet/lanternet/internal/wire"

// An inbox takes nothing after a gap. If a section has lost messages that had receipts, it records the rest of their
// stream in a further inbox, a sequel. The stream's own inbox stays as it is, and takes the lost messages if they
// return. A sequel has the stream's hashes and signatures, and numbers them from 1. No outbox is a sequel.

// sequelMark takes the place of the nonce in the name of a sequel. The nonce and the base follow it.
var sequelMark = [8]byte{0xff, 's', 'e', 'q', 'u', 'e', 'l', 0xff}

// Gap is the numbers of some messages in a row. The zero Gap is none.
type Gap struct{ First, Last uint64 }

// CodeAfter encodes a flag and then the gap. Without a gap that is just the flag.
func (g *Gap) CodeAfter(c *wire.Coder, flag *bool) {
	const set, gapFollows uint8 = 1, 2
	var kind uint8
	if *flag {
		kind |= set
	}
	if *g != (Gap{}) {
		kind |= gapFollows
	}
	wire.Small(c, &kind, set|gapFollows)
	if c.Reading() {
		*flag, *g = kind&set != 0, Gap{}
	}
	if kind&gapFollows != 0 {
		c.Uint(&g.First)
		c.Uint(&g.Last)
		c.Require(0 < g.First && g.First <= g.Last, "a gap is empty")
	}
}

// IsSequel reports whether s names the rest of a stream, behind a gap.
func (s *Stream) IsSequel() bool { return s.Base.Number > 0 }

// Original returns the stream as its sender names it.
func (s *Stream) Original() Stream { return s.Sequel(Position{}) }

// Sequel returns the name of what follows a position of the original stream.
func (s *Stream) Sequel(base Position) Stream {
	sequel := *s
	sequel.Base = base
	return sequel
}

// OriginalPosition returns a position of s as the sender numbers it.
func (s *Stream) OriginalPosition(p Position) Position {
	if p == (Position{}) {
		return s.Base
	}
	return Position{s.Base.Number + p.Number, p.Hash}
}

// OwnPosition is the inverse of OriginalPosition. A position that is not beyond the base gives the zero Position.
func (s *Stream) OwnPosition(original Position) Position {
	if original.Number <= s.Base.Number {
		return Position{}
	}
	return Position{original.Number - s.Base.Number, original.Hash}
}

// CodeNonce encodes all that tells apart the streams of one sender to one recipient.
func (s *Stream) CodeNonce(c *wire.Coder) {
	if c.Reading() || !s.IsSequel() {
		c.Fixed(s.Nonce[:])
		if s.Nonce != sequelMark {
			if c.Reading() {
				s.Base = Position{}
			}
			return
		}
	} else {
		c.Fixed(sequelMark[:])
	}
	c.Fixed(s.Nonce[:])
	s.Base.Code(c)
	c.Require(s.IsSequel(), "a sequel follows nothing")
}

// Original returns a message as its sender has signed it.
func (m *Message) Original() Message {
	original := *m
	original.Stream, original.After = m.Stream.Original(), m.Stream.OriginalPosition(m.After)
	return original
}

// Renumber returns those of the original stream's messages that belong in s, as s holds them.
func (s *Stream) Renumber(original []Message) (own []Message) {
	for _, m := range original {
		if m.Number() > s.Base.Number {
			m.Stream, m.After = *s, s.OwnPosition(m.After)
			own = append(own, m)
		}
	}
	return own
}
