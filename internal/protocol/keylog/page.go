package keylog

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// logFormat follows a zero byte at the start of each page. No page of format 1 starts with that byte.
	// Format 2 lacks the places of claims. Up to format 3 a log has no spare writers, and an opening no Known.
	// Up to format 4 a claim has no origin, and a page no marks of answers. Up to format 5 a claim has no rank.
	firstMarked, firstWithKnown, firstWithAnswers, logFormat = 2, 4, 5, 6
	// PageRoom is what a page has for its contents. The rest is ample for its other fields, and the encryption.
	PageRoom = mail.MaxPayload - 116
)

// FormatError refuses a log that this build cannot read.
func FormatError(format byte, advice string) error {
	const text = "the gateway's keys in the network have format %d, and this build reads 1 to %d; %s"
	return fmt.Errorf(text, format, logFormat, advice)
}

// Identity is a public key. The alias lets a driver assign its own type.
type Identity = [32]byte

// Stage is how far a key has come. It only grows.
type Stage uint8

// The stages.
const (
	Free    Stage = iota // the log has nothing about it
	Claimed              // one signed message may leave under it
	Arrived              // that message has its receipt
	Spent                // it has been deleted
)

// Entry is what the log says of a key.
type Entry struct {
	Key     string
	Salt    uint64 // of the key's message, which it tells from any other that was signed for the key
	To      Identity
	Digest  quorum.Hash // of the content
	Receipt *Receipt    // nil in a claim
	Place   *Place      // only in a claim
}

// Pair is a sender and a recipient, whose messages are in order.
type Pair struct {
	Scope string
	To    Identity
}

// SplitScope divides a key of the log. The scope of the log's owner is empty.
func SplitScope(scoped string) (scope, key string) {
	end := strings.IndexByte(scoped, ' ') + 1
	return scoped[:end], scoped[end:]
}

// Pair returns the entry's sender and recipient.
func (e *Entry) Pair() Pair {
	scope, _ := SplitScope(e.Key)
	return Pair{scope, e.To}
}

// Code implements the canonical encoding.
func (e *Entry) Code(c *wire.Coder) {
	c.String(&e.Key, math.MaxUint8)
	c.Uint(&e.Salt)
	c.Fixed(e.To[:])
	e.Digest.Code(c)
	const hasReceipt, hasPlace, hasOrigin, hasRank = 1, 2, 3, 2 // the last is added to one of the two before it
	var rest uint8
	switch {
	case e.Receipt != nil:
		rest = hasReceipt
	case e.Place != nil && e.Place.Origin != (Origin{}):
		rest = hasOrigin
	case e.Place != nil:
		rest = hasPlace
	}
	if rest >= hasPlace && e.Place.Rank > 0 {
		rest += hasRank
	}
	wire.Small(c, &rest, hasOrigin+hasRank)
	if rest == hasReceipt {
		e.Receipt = cmp.Or(e.Receipt, new(Receipt))
		e.Receipt.Code(c)
	}
	if rest >= hasPlace {
		e.Place = cmp.Or(e.Place, new(Place))
		e.Place.Code(c)
	}
	if rest == hasOrigin || rest == hasOrigin+hasRank {
		e.Place.Origin.Code(c)
	}
	if rest > hasOrigin {
		c.Uint(&e.Place.Rank)
		c.Require(e.Place.Rank > 0, "the claim's rank is misspelt")
	}
}

// Receipt is what a verified receipt says.
type Receipt struct {
	ID       quorum.Hash `json:"id"`
	Number   uint64      `json:"number"`
	Key      string      `json:"section_key"`
	Signers  int         `json:"signers"`
	Members  int         `json:"members"`
	Verified time.Time   `json:"verified"`
}

// Code implements the canonical encoding.
func (r *Receipt) Code(c *wire.Coder) {
	r.ID.Code(c)
	c.Uint(&r.Number)
	c.String(&r.Key, math.MaxUint16)
	wire.Small(c, &r.Signers, math.MaxUint16)
	wire.Small(c, &r.Members, math.MaxUint16)
	c.Time(&r.Verified)
}

// Term is one copy's turn to make claims. It belongs to the stream in which it was opened.
type Term struct {
	Count  uint64
	Stream [8]byte // its nonce
}

func (t Term) compare(other Term) int {
	return cmp.Or(cmp.Compare(t.Count, other.Count), bytes.Compare(t.Stream[:], other.Stream[:]))
}

// Extent is a whole term's pages up to some edition.
type Extent struct {
	Term    Term
	Edition uint64
}

// Code implements the canonical encoding.
func (e *Extent) Code(c *wire.Coder) {
	c.Uint(&e.Term.Count)
	c.Fixed(e.Term.Stream[:])
	c.Uint(&e.Edition)
}

// PageKind is what a page does for its term.
type PageKind uint8

// The kinds of pages.
const (
	Termless  PageKind = iota // it has only receipts, marks and spent keys, which any copy may write
	Opening                   // it opens a term, whose Stream is that of its own letter
	Restating                 // more of the claims with which the term begins are to come
	Whole                     // the term's pages so far have all claims that count
)

// Contents are what a page says of keys.
type Contents struct {
	Entries []Entry
	Spent   []Block
	Marks   []Mark
}

// IsEmpty reports whether the contents say nothing.
func (c Contents) IsEmpty() bool { return len(c.Entries)+len(c.Spent)+len(c.Marks) == 0 }

// And joins two contents.
func (c Contents) And(more Contents) Contents {
	return Contents{
		slices.Concat(c.Entries, more.Entries), slices.Concat(c.Spent, more.Spent), slices.Concat(c.Marks, more.Marks),
	}
}

// split returns the contents of one page or more, with the entries in order and the spent keys last.
func (c Contents) split() (pages []Contents) {
	for first := true; first || !c.IsEmpty(); first = false {
		var next Contents
		room := PageRoom
		next.Marks, c.Marks = cut(c.Marks, &room)
		next.Entries, c.Entries = cut(c.Entries, &room)
		if len(c.Entries) == 0 {
			next.Spent, c.Spent = cut(c.Spent, &room)
		}
		pages = append(pages, next)
	}
	return pages
}

// First returns the contents of as many pages as take about some bytes.
func (c Contents) First(size int) (part Contents) {
	pages := c.split()
	for _, page := range pages[:min(len(pages), 1+size/PageRoom)] {
		part = part.And(page)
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

// Page is what one letter of the log says.
type Page struct {
	Edition uint64 // is above that of every page that its writer knew
	Kind    PageKind
	Term    Term
	Known   Extent // in an opening: what the log had before it
	Contents
}

// Code implements the canonical encoding, between the mark and Known.
func (p *Page) Code(c *wire.Coder) {
	c.Uint(&p.Edition)
	wire.Small(c, &p.Kind, Whole)
	c.Uint(&p.Term.Count)
	c.Fixed(p.Term.Stream[:])
	wire.List(c, &p.Entries, mail.MaxPayload)
	wire.List(c, &p.Spent, mail.MaxPayload)
}

// Encode returns the payload of the page's letter.
func (p *Page) Encode() []byte { return wire.Join([]byte{0, logFormat}, p.in(logFormat)) }

// in returns the page as some format has it.
func (p *Page) in(format byte) wire.Value {
	return wire.Func(func(c *wire.Coder) {
		p.Code(c)
		if p.Kind == Opening && format >= firstWithKnown {
			p.Known.Code(c)
		}
		if format >= firstWithAnswers {
			wire.List(c, &p.Marks, mail.MaxPayload)
		}
	})
}

// IsMarked reports whether a payload names its format, as all do but those of format 1.
func IsMarked(payload []byte) bool { return len(payload) >= 2 && payload[0] == 0 }

// DecodePage reads a page that is marked.
func DecodePage(payload []byte) (p Page, err error) {
	if format := payload[1]; format < firstMarked || format > logFormat {
		return p, FormatError(format, "run a later build")
	}
	if err := wire.Decode(payload[2:], p.in(payload[1])); err != nil {
		return p, fmt.Errorf("a page of the gateway's keys in the network is damaged: %w", err)
	}
	return p, nil
}
