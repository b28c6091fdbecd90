package order

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// MaxPages bounds those of one topic at an anchor. It allows for twice the sections of the target.
	MaxPages     = 1024
	maxPageBytes = 256 << 10
)

// Topic says which command's drafts a page has.
type Topic uint8

// The topics.
const (
	Rescues Topic = iota
	Checkpoints
)

// PageName is the place of a page at an anchor.
type PageName struct {
	Topic  Topic
	Number uint32
}

// Code implements the canonical encoding.
func (p *PageName) Code(c *wire.Coder) {
	wire.Small(c, &p.Topic, Checkpoints)
	wire.Small(c, &p.Number, MaxPages-1)
}

// Page has some drafts that an operator has signed. That operator's anchor shows it to the other operators.
// The anchor does not read the body, and nobody trusts it: each draft is checked like one from a file.
type Page struct {
	PageName
	Posted    time.Time // the same for all pages of one posting
	Body      []byte
	Signature quorum.Signature // by the anchor's key
}

// Code implements the canonical encoding.
func (p *Page) Code(c *wire.Coder) {
	p.PageName.Code(c)
	c.Time(&p.Posted)
	c.Bytes(&p.Body, maxPageBytes)
	p.Signature.Code(c)
}

// Digest returns what the operator signs.
func (p Page) Digest(n *chain.Network) quorum.Hash {
	p.Signature = quorum.Signature{}
	return n.Digest("posting", &p)
}
