package keylog

import (
	"cmp"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Place is where a claim's message was signed. A file's has no Position.
type Place struct {
	Stream   [8]byte     // its nonce
	After    quorum.Hash // of the position before
	Position mail.Position
	Rank     uint64 // with which it was saved, or zero if the claim was first written before format 6
	Origin
}

// Origin is what a copy needs besides the place and the content to sign a letter again, and in its turn.
// It is zero in most claims of plain messages, and in all that were first written before format 5.
type Origin struct {
	First uint64 // the number of a file's first part
	Sent  uint64 // the envelope's time, in milliseconds
	Order uint64 // of a stream's first letter: above that of every claim that the log had before
}

// Code implements the canonical encoding.
func (o *Origin) Code(c *wire.Coder) {
	c.Uint(&o.First)
	c.Uint(&o.Sent)
	c.Uint(&o.Order)
}

// Code implements the canonical encoding, but for the origin and the rank.
func (p *Place) Code(c *wire.Coder) {
	c.Fixed(p.Stream[:])
	p.After.Code(c)
	p.Position.Code(c)
}

// Number returns the number of the letter's first message, or zero for a file without an origin.
func (p *Place) Number() uint64 { return cmp.Or(p.First, p.Position.Number) }

// IsFile reports whether the letter has several parts.
func (p *Place) IsFile() bool { return p.Position.Number == 0 }
