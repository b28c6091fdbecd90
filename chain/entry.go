package chain

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// A section agrees on a table of the keys that it trusts, as part of the state that each
// of its keys names. A key enters the table by a TableCertificate, whose signers have each
// walked its chain, so that the section's other members and its clients need not.

const (
	// TableKind is the first byte of an entry's place in the tree of a section's state.
	TableKind = 1
	// MaxTableEntries bounds a TableCertificate, to about 8 KB.
	MaxTableEntries = 128
)

// TableEntry names a key in a section's table. Its encoding is the value of its record in the tree.
type TableEntry struct {
	Ref
	Birth time.Time
}

// Entry returns the entry that names a key.
func (t Trusted) Entry() TableEntry { return TableEntry{t.Ref, t.Birth} }

// Code implements the canonical encoding.
func (e *TableEntry) Code(c *wire.Coder) {
	e.Ref.Code(c)
	c.Time(&e.Birth)
	c.Require(e.Prefix.Len() <= MaxDepth, "a section's prefix is too long")
}

// Compare orders the entries for one address: the later born wins. A forger could
// choose any generation, but no birth beyond the skew.
func (e TableEntry) Compare(other TableEntry) int {
	return cmp.Or(e.Birth.Compare(other.Birth), cmp.Compare(e.Generation, other.Generation), bytes.Compare(e.ID[:], other.ID[:]))
}

// Equal reports whether two entries say the same.
func (e TableEntry) Equal(other TableEntry) bool {
	return e.Ref == other.Ref && e.Birth.Equal(other.Birth)
}

// TablePlace returns the key of the record that holds the entry for a prefix: the kind, the
// prefix's first four bytes, its length, and zeros. So the entries under a prefix follow its own.
func TablePlace(p address.Prefix) (place [33]byte) {
	first := p.First()
	place[0] = TableKind
	copy(place[1:], first[:MaxDepth/8])
	place[1+MaxDepth/8] = byte(p.Len())
	return place
}

// TableCertificate is a section's word that some keys are genuine. It counts only
// for that section's own members and clients, and only under its present key.
type TableCertificate struct {
	By          quorum.Hash // the ID of the signing key
	Entries     []TableEntry
	Certificate quorum.Certificate
}

// Code implements the canonical encoding.
func (t *TableCertificate) Code(c *wire.Coder) {
	t.codeStatement(c)
	t.Certificate.Code(c)
}

func (t *TableCertificate) codeStatement(c *wire.Coder) {
	t.By.Code(c)
	wire.List(c, &t.Entries, MaxTableEntries)
}

// Digest returns what members sign.
func (t *TableCertificate) Digest(n *Network) quorum.Hash {
	return n.Digest("table", wire.Func(t.codeStatement))
}

// Check verifies that a quorum of a key signed t. It does not say that the key is the caller's own, or live.
func (t *TableCertificate) Check(n *Network, by Trusted) error {
	if t.By != by.Ref.ID {
		return fmt.Errorf("%w: the table certificate is not under key %v", ErrInvalid, by.Ref)
	}
	if err := n.certified(by.Roster, t.Digest(n), &t.Certificate); err != nil {
		return fmt.Errorf("table certificate under key %v: %w", by.Ref, err)
	}
	return nil
}
