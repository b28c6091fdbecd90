package gateway

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// logFormat follows a zero byte at the start of each page. No page of format 1 starts with that byte.
	// Format 2 lacks the places of claims. Up to format 3 a log has no spare writers, and an opening no Known.
	// Up to format 4 a claim has no origin, and a page no marks of answers.
	firstMarked, firstWithKnown, firstWithAnswers, logFormat = 2, 4, 5, 5
	// pageRoom is what a page has for its contents. The rest of a letter is ample for its other fields.
	pageRoom = client.MaxPlaintext - 64
)

func logFormatError(format byte, advice string) error {
	const text = "the gateway's keys in the network have format %d, and this build reads 1 to %d; %s"
	return fmt.Errorf(text, format, logFormat, advice)
}

// stage is how far a key has come. It only grows.
type stage uint8

const (
	free    stage = iota // the log has nothing about it
	claimed              // one signed message may leave under it
	arrived              // that message has its receipt
	spent                // it has been deleted
)

// entry is what the log says of a key.
type entry struct {
	Key     string
	Salt    uint64 // of the key's message, which it tells from any other that was signed for the key
	To      client.Identity
	Digest  quorum.Hash // of the content
	Receipt *receipt    // nil in a claim
	Place   *place      // only in a claim
}

// pair is a sender and a recipient, whose messages are in order.
type pair struct {
	scope string
	to    client.Identity
}

func (e *entry) pair() pair {
	scope, _ := splitScope(e.Key)
	return pair{scope, e.To}
}

// Code implements the canonical encoding.
func (e *entry) Code(c *wire.Coder) {
	c.String(&e.Key, math.MaxUint8)
	c.Uint(&e.Salt)
	c.Fixed(e.To[:])
	e.Digest.Code(c)
	const hasReceipt, hasPlace, hasOrigin = 1, 2, 3
	var rest uint8
	switch {
	case e.Receipt != nil:
		rest = hasReceipt
	case e.Place != nil && e.Place.origin != (origin{}):
		rest = hasOrigin
	case e.Place != nil:
		rest = hasPlace
	}
	wire.Small(c, &rest, hasOrigin)
	switch rest {
	case hasReceipt:
		e.Receipt = cmp.Or(e.Receipt, new(receipt))
		e.Receipt.Code(c)
	case hasPlace, hasOrigin:
		e.Place = cmp.Or(e.Place, new(place))
		e.Place.Code(c)
	}
	if rest == hasOrigin {
		e.Place.origin.Code(c)
	}
}

// Code implements the canonical encoding.
func (r *receipt) Code(c *wire.Coder) {
	r.ID.Code(c)
	c.Uint(&r.Number)
	c.String(&r.Key, math.MaxUint16)
	wire.Small(c, &r.Signers, math.MaxUint16)
	wire.Small(c, &r.Members, math.MaxUint16)
	c.Time(&r.Verified)
}

// term is one copy's turn to make claims. It belongs to the stream in which it was opened.
type term struct {
	Count  uint64
	Stream [8]byte // its nonce
}

func (t term) compare(other term) int {
	return cmp.Or(cmp.Compare(t.Count, other.Count), bytes.Compare(t.Stream[:], other.Stream[:]))
}

// extent is a whole term's pages up to some edition.
type extent struct {
	Term    term
	Edition uint64
}

// Code implements the canonical encoding.
func (e *extent) Code(c *wire.Coder) {
	c.Uint(&e.Term.Count)
	c.Fixed(e.Term.Stream[:])
	c.Uint(&e.Edition)
}

// pageKind is what a page does for its term.
type pageKind uint8

const (
	termless  pageKind = iota // it has only receipts, marks and spent keys, which any copy may write
	opening                   // it opens a term, whose Stream is that of its own letter
	restating                 // more of the claims with which the term begins are to come
	whole                     // the term's pages so far have all claims that count
)

// contents are what a page says of keys.
type contents struct {
	Entries []entry
	Spent   []block
	Marks   []answerMark
}

func (c contents) isEmpty() bool { return len(c.Entries)+len(c.Spent)+len(c.Marks) == 0 }

func (c contents) and(more contents) contents {
	return contents{
		slices.Concat(c.Entries, more.Entries), slices.Concat(c.Spent, more.Spent), slices.Concat(c.Marks, more.Marks),
	}
}

// split returns the contents of one page or more, with the entries in order and the spent keys last.
func (c contents) split() (pages []contents) {
	for first := true; first || !c.isEmpty(); first = false {
		var next contents
		room := pageRoom
		next.Marks, c.Marks = cut(c.Marks, &room)
		next.Entries, c.Entries = cut(c.Entries, &room)
		if len(c.Entries) == 0 {
			next.Spent, c.Spent = cut(c.Spent, &room)
		}
		pages = append(pages, next)
	}
	return pages
}

// first returns the contents of as many pages as take about some bytes.
func (c contents) first(size int) (part contents) {
	pages := c.split()
	for _, page := range pages[:min(len(pages), 1+size/pageRoom)] {
		part = part.and(page)
	}
	return part
}

// cut takes as many values as fit in some room.
func cut[T any, P interface {
	*T
	wire.Value
}](values []T, room *int) (taken, rest []T) {
	for i := range values {
		size := len(wire.Encode(P(&values[i])))
		if size > *room {
			return values[:i], values[i:]
		}
		*room -= size
	}
	return values, nil
}

// page is what one letter of the log says.
type page struct {
	Edition uint64 // is above that of every page that its writer knew
	Kind    pageKind
	Term    term
	Known   extent // in an opening: what the log had before it
	contents
}

// Code implements the canonical encoding, between the mark and Known.
func (p *page) Code(c *wire.Coder) {
	c.Uint(&p.Edition)
	wire.Small(c, &p.Kind, whole)
	c.Uint(&p.Term.Count)
	c.Fixed(p.Term.Stream[:])
	wire.List(c, &p.Entries, mail.MaxPayload)
	wire.List(c, &p.Spent, mail.MaxPayload)
}

func (p *page) encode() []byte { return wire.Join([]byte{0, logFormat}, p.in(logFormat)) }

// in returns the page as some format has it.
func (p *page) in(format byte) wire.Value {
	return wire.Func(func(c *wire.Coder) {
		p.Code(c)
		if p.Kind == opening && format >= firstWithKnown {
			p.Known.Code(c)
		}
		if format >= firstWithAnswers {
			wire.List(c, &p.Marks, mail.MaxPayload)
		}
	})
}

func isMarked(payload []byte) bool { return len(payload) >= 2 && payload[0] == 0 }

// decodePage reads a page that is marked.
func decodePage(payload []byte) (p page, err error) {
	if format := payload[1]; format < firstMarked || format > logFormat {
		return p, logFormatError(format, "run a later build")
	}
	if err := wire.Decode(payload[2:], p.in(payload[1])); err != nil {
		return p, fmt.Errorf("a page of the gateway's keys in the network is damaged: %w", err)
	}
	return p, nil
}
