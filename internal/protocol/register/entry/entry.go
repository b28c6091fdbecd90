// Package entry has what members and anchors sign for the register, and the checks that need no memory.
package entry

import (
	"fmt"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Succession is a statement, with all that it takes to work out the keys that the statement makes.
type Succession struct {
	Parent    chain.Key
	Statement chain.Statement
	Yield     *chain.Step // the other half, for an absorption alone
}

// Code implements the canonical encoding.
func (s *Succession) Code(c *wire.Coder) {
	s.Parent.Code(c)
	s.Statement.Code(c)
	wire.Optional(c, &s.Yield)
}

// Children returns the keys that s makes: none for a yield, and the merged key for an absorption.
func (s *Succession) Children(n *chain.Network) ([]*chain.Key, error) {
	if (s.Yield != nil) != (s.Statement.Kind == chain.Absorb) {
		return nil, fmt.Errorf("%w: only an absorption has a yield, and it must", chain.ErrInvalid)
	}
	if s.Yield == nil {
		return s.Statement.Apply(n, &s.Parent)
	}
	if s.Parent.Prefix.Len() == 0 || s.Yield.Parent.Prefix != s.Parent.Prefix.Sibling() {
		return nil, fmt.Errorf("%w: a section can absorb only its sibling", chain.ErrInvalid)
	}
	parents, halves := [2]*chain.Key{&s.Parent, &s.Yield.Parent}, [2]*chain.Statement{&s.Statement, &s.Yield.Link.Statement}
	if chain.Side(s.Parent.Prefix) == 1 {
		parents, halves = [2]*chain.Key{parents[1], parents[0]}, [2]*chain.Statement{halves[1], halves[0]}
	}
	merged, err := chain.Merged(n, parents, halves)
	if err != nil {
		return nil, err
	}
	return []*chain.Key{merged}, nil
}

// Targets returns what checkpoints must name for s to count once its parent has expired. It returns none if s is
// not valid.
func (s *Succession) Targets(n *chain.Network) (targets []chain.Ref) {
	children, err := s.Children(n)
	if err == nil && s.Statement.Kind == chain.Yield {
		return []chain.Ref{s.Statement.HalfRef(n, s.Parent.Ref(n))}
	}
	for _, child := range children {
		targets = append(targets, child.Ref(n))
	}
	return targets
}

// Claim is a succession that is put to the anchors.
type Claim struct {
	Succession
	// Intents shows that a quorum of the parent's members has decided the statement. A refounding has none.
	Intents *quorum.Certificate
}

// Code implements the canonical encoding.
func (m *Claim) Code(c *wire.Coder) {
	m.Succession.Code(c)
	wire.Optional(c, &m.Intents)
}

// IntentDigest returns what a member signs once it has decided a statement. Such signatures make no link.
func IntentDigest(n *chain.Network, statement quorum.Hash) quorum.Hash {
	return n.Digest("register-intent", &statement)
}

// Check verifies that m is valid, and that a quorum has decided it. It does not say that the parent is genuine.
func (m *Claim) Check(n *chain.Network) error {
	if m.Intents == nil || m.Statement.Kind == chain.Refound {
		return fmt.Errorf("%w: no members have decided the statement", chain.ErrInvalid)
	}
	if _, err := m.Children(n); err != nil {
		return err
	}
	return n.Verify(m.Parent.Roster, IntentDigest(n, m.Statement.Digest(n)), m.Intents)
}

// Entry is a succession that enough anchors have signed. The parent is then genuine, and has no other successor.
type Entry struct {
	Succession
	Certificate quorum.Certificate
}

// Code implements the canonical encoding.
func (e *Entry) Code(c *wire.Coder) {
	e.Succession.Code(c)
	e.Certificate.Code(c)
}

// Check verifies e, and that the anchors who signed it have not been retired.
func (e *Entry) Check(n *chain.Network, now time.Time) error {
	if registrar, _ := n.Registrar(now, &e.Parent); registrar == nil {
		return fmt.Errorf("%w: the key is not bound", chain.ErrInvalid)
	}
	if _, err := e.Children(n); err != nil {
		return err
	}
	return n.CheckEntry(&e.Parent, e.Statement.Digest(n), &e.Certificate)
}

// Word is a dated signature about one key or one statement.
type Word struct {
	Time time.Time
	chain.Endorsement
}

// The purposes of a Word.
const (
	// Ready says that the anchor would enter the key's successor now.
	Ready quorum.Purpose = "register-ready"
	// Yielded says that the anchor holds a yield as its key's successor.
	Yielded quorum.Purpose = "register-yielded"
	// Stalled says that the member is up, holds the key's state, and asks for a refounding.
	Stalled quorum.Purpose = "register-stalled"
)

// NewWord signs a word about a key's ID or a statement's digest.
func NewWord(n *chain.Network, secret *quorum.Secret, purpose quorum.Purpose, key quorum.Hash, now time.Time) Word {
	w := Word{Time: chain.Millis(now)}
	w.Endorsement = chain.Endorsement{Key: secret.Public(), Signature: n.Sign(secret, w.digest(n, purpose, key))}
	return w
}

// Code implements the canonical encoding.
func (w *Word) Code(c *wire.Coder) {
	c.Time(&w.Time)
	w.Endorsement.Code(c)
}

func (w *Word) digest(n *chain.Network, purpose quorum.Purpose, key quorum.Hash) quorum.Hash {
	return n.Digest(purpose, &key, wire.Func(func(c *wire.Coder) { c.Time(&w.Time) }))
}

// Says reports whether w is signed for a purpose and a key, and is recent.
func (w *Word) Says(n *chain.Network, purpose quorum.Purpose, key quorum.Hash, now time.Time) bool {
	recent := now.Sub(w.Time).Abs() <= n.Params.Skew+n.Params.Silence
	return recent && n.Signed(w.Key, w.digest(n, purpose, key), w.Signature)
}

// Patience is for how long a stalled section's absent members are waited for: ten minutes, by default.
func Patience(n *chain.Network) time.Duration { return max(n.Params.Lifetime/36, n.Params.Silence) }
