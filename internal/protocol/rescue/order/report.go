package order

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// MaxHeads is eight times the sections of the target.
	MaxHeads = 1 << 16
	// MaxNeighbours allows for a section whose neighbours have all split further than it has.
	MaxNeighbours = 4 * chain.MaxDepth
)

// Question asks a node for its Report.
type Question struct {
	Nonce quorum.Hash
	// Heads also asks an anchor for its newest key of every section.
	Heads bool
	// Describe also asks for a key, with a page of the steps to it from keys of generation Since or later.
	Describe *chain.Ref
	Since    uint64
	// Page also asks an anchor for a page of its operator's drafts.
	Page *PageName
}

// Code implements the canonical encoding.
func (q *Question) Code(c *wire.Coder) {
	q.Nonce.Code(c)
	c.Bool(&q.Heads)
	wire.Optional(c, &q.Describe)
	c.Uint(&q.Since)
	wire.Optional(c, &q.Page)
}

// Report is a node's word on how its section stands.
type Report struct {
	Node        quorum.PublicKey
	Key         chain.Ref
	Neighbours  []chain.Ref
	Serving     bool
	Waiting     bool         // for some members, before it can go on
	Forgot      bool         // it knows that its disk is an old or an empty one
	Unconfirmed bool         // it helps to make no key until a neighbour has confirmed this one
	Started     time.Time    // its process
	Missing     quorum.Seats // it has not heard from these members
	Root        quorum.Hash  // from which its state has grown
	Decided     quorum.Hash  // the statement on which it has decided, if Key has expired
	Link        *chain.Link  // with that statement, once a quorum has signed it
}

// Code implements the canonical encoding.
func (r *Report) Code(c *wire.Coder) {
	r.Node.Code(c)
	r.Key.Code(c)
	wire.List(c, &r.Neighbours, MaxNeighbours)
	c.Bool(&r.Serving)
	c.Bool(&r.Waiting)
	c.Bool(&r.Forgot)
	c.Bool(&r.Unconfirmed)
	c.Time(&r.Started)
	r.Missing.Code(c)
	r.Root.Code(c)
	r.Decided.Code(c)
	wire.Optional(c, &r.Link)
}

// Description is what a node holds of one key. All of it can be checked against the key's ID.
type Description struct {
	Key    chain.Key
	Census *chain.Census
	Moves  chain.Moves
	Steps  []chain.Step // newest first
}

// Code implements the canonical encoding.
func (d *Description) Code(c *wire.Coder) {
	d.Key.Code(c)
	wire.Optional(c, &d.Census)
	d.Moves.Code(c)
	wire.List(c, &d.Steps, chain.PageLinks)
}

// Answer answers a Question.
type Answer struct {
	Report      Report
	Signature   quorum.Signature
	Heads       []chain.Ref
	Live        []chain.Ref  // those of the heads that have not expired
	Description *Description // nil if the node does not trust that key
	Page        *Page
}

// Code implements the canonical encoding.
func (a *Answer) Code(c *wire.Coder) {
	a.Report.Code(c)
	a.Signature.Code(c)
	wire.List(c, &a.Heads, MaxHeads)
	wire.List(c, &a.Live, MaxHeads)
	wire.Optional(c, &a.Description)
	wire.Optional(c, &a.Page)
}

// Digest returns what the node signs. It covers an anchor's heads, since any member may say where that anchor listens.
func (a *Answer) Digest(n *chain.Network, nonce quorum.Hash) quorum.Hash {
	return n.Digest("survey", &nonce, &a.Report, (*heads)(&a.Heads), (*heads)(&a.Live))
}

type heads []chain.Ref

// Code implements the canonical encoding.
func (h *heads) Code(c *wire.Coder) { wire.List(c, (*[]chain.Ref)(h), MaxHeads) }
