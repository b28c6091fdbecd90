package chain

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// In a network that keeps a register, the anchors record each key's one successor before its members sign the link.
// A key says itself whether it is bound so, and to whose register, and that never changes in its life. A link can
// bind its children otherwise. So the register is turned on, turned off or given to other anchors one key at a time,
// and nothing is ever copied from one register to the next.

// Register returns what new keys should have as theirs: zero if the latest revision keeps no register, and otherwise
// the number of the first revision from which on the same anchors have kept it.
func (n *Network) Register() (number uint64) {
	for i := len(n.revisions) - 1; i >= 0; i-- {
		if r := &n.revisions[i]; !r.Register || !r.SameAnchors(n.Latest()) {
			break
		}
		number = uint64(i + 1)
	}
	return number
}

// Current reports whether a key with some register need not be rebound. After rival revisions, nodes may differ on
// the first revision that has kept it, so any number will do from which on the anchors have been the same.
func (n *Network) Current(register uint64) bool {
	latest := n.Latest()
	if !latest.Register || register == 0 || register > latest.Number {
		return !latest.Register && register == 0
	}
	return !slices.ContainsFunc(n.revisions[register-1:], func(r Revision) bool { return !r.SameAnchors(latest) })
}

// Registrar returns the terms of the anchors that keep a key's register, and the ID of those terms. That is the last
// revision with the same anchors. It returns nil if the key is not Bound, or names a revision that n lacks.
func (n *Network) Registrar(now time.Time, key *Key) (*Terms, quorum.Hash) {
	first := n.registerOf(key)
	if first == nil {
		return nil, quorum.Hash{}
	}
	last := int(first.Number) - 1
	for last+1 < len(n.revisions) && n.revisions[last+1].SameAnchors(first) {
		last++
	}
	for i := last + 1; i < len(n.revisions); i++ {
		if !now.Before(n.revisions[i].Retires) {
			return nil, quorum.Hash{}
		}
	}
	return &n.revisions[last].Terms, n.revisionIDs[last]
}

// Bound reports whether a key's members sign only the link that its register has. That ends when a revision retires
// the anchors that keep the register, since anchors that are lost would otherwise stop the key for good.
func (n *Network) Bound(now time.Time, key *Key) bool {
	registrar, _ := n.Registrar(now, key)
	return registrar != nil || key.Register > n.Latest().Number
}

// registerOf returns the revision that a key names, if n has it. That revision need not keep a register itself: the
// key's members may have had a rival that does, and only these anchors can then unbind the key.
func (n *Network) registerOf(key *Key) *Terms {
	if key.Register == 0 || key.Register > n.Latest().Number {
		return nil
	}
	return &n.revisions[key.Register-1].Terms
}

// EntryDigest returns what an anchor signs to enter a statement in the register.
func EntryDigest(n *Network, statement quorum.Hash) quorum.Hash {
	return n.Digest("register-entry", &statement)
}

// CheckEntry verifies that enough anchors of a key's register have entered a statement. Their revision need not be in
// force any more.
func (n *Network) CheckEntry(parent *Key, statement quorum.Hash, entry *quorum.Certificate) error {
	terms := n.registerOf(parent)
	if terms == nil {
		return fmt.Errorf("%w: the key is in no known register", ErrInvalid)
	}
	return invalid(n.VerifyAtLeast(terms.Threshold, terms.Signers(), EntryDigest(n, statement), entry))
}

// ByAnchors reports whether l's certificate is the anchors', and not that of its parent's members.
func (l *Link) ByAnchors() bool { return l.Entered || l.Kind == Refound }

// These are added to the kind in the encoding of a statement that rebinds, and of a link that is Entered.
// Other statements encode as they did before there was a register, since their digests are signed.
const rebinds, entered = 16, 32

// codeKind codes the kind, and what goes with it. Entered is nil for a statement by itself.
func (s *Statement) codeKind(c *wire.Coder, isEntered *bool) {
	coded := int(s.Kind)
	if s.Rebind != nil {
		coded += rebinds
	}
	if isEntered != nil && *isEntered {
		coded += entered
	}
	c.Require(s.Kind <= LastKind, "the kind of link is unknown")
	wire.Small(c, &coded, entered+rebinds+int(LastKind))
	if c.Reading() {
		s.Kind = Kind(coded % rebinds)
		c.Require(s.Kind <= LastKind && (coded < entered || isEntered != nil), "the kind of link is unknown")
		if coded&rebinds != 0 {
			s.Rebind = new(uint64)
		}
		if isEntered != nil {
			*isEntered = coded >= entered
		}
	}
	if s.Rebind != nil {
		c.Uint(s.Rebind)
	}
	c.Require(s.Rebind == nil || s.Kind != Yield && s.Kind != Refound, "a link of this kind cannot rebind")
	c.Require(coded < entered || s.Kind != Refound, "a refounding has no entry for a certificate")
}
