package peer

import (
	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// MaxReads bounds those in one message.
const MaxReads = 1024

// Read says when a mailbox was last read.
type Read struct {
	Reader uint64 // the start of its address
	At     mail.Epoch
}

// Code implements the canonical encoding.
func (r *Read) Code(c *wire.Coder) {
	c.Uint(&r.Reader)
	r.At.Code(c)
}

// AskReads has a fellow note reads, and asks for a page of its record if that counts from before some epoch.
type AskReads struct {
	Prefix address.Prefix
	Before mail.Epoch
	From   uint64
}

// Code implements the canonical encoding.
func (m *AskReads) Code(c *wire.Coder) {
	m.Prefix.Code(c)
	m.Before.Code(c)
	c.Uint(&m.From)
}

// Reads tells the other members of reads that the sender has served, or answers an AskReads.
type Reads struct {
	Reads []Read
	// An answer says from when the record counts, where the page begins, and where the next does unless it is the last.
	Since      mail.Epoch
	From, Next uint64
}

// Code implements the canonical encoding.
func (m *Reads) Code(c *wire.Coder) {
	wire.List(c, &m.Reads, MaxReads)
	m.Since.Code(c)
	c.Uint(&m.From)
	c.Uint(&m.Next)
}
