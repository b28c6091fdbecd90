package chain

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Kind says how a key is succeeded.
type Kind uint8

// The kinds of statement.
const (
	Renew  Kind = iota // the same section, with a later birth
	Change             // other members or reserves
	Commit             // a change that also binds the section to merge with its sibling
	Split              // two sections, one bit longer
	Merge              // one half of a merge; the sibling's link is the other
)

func (k Kind) String() string {
	if k > Merge {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return [...]string{"renew", "change", "commit", "split", "merge"}[k]
}

// Statement names the one successor of a key.
type Statement struct {
	Parent quorum.Hash
	Kind   Kind
	Birth  time.Time
	// Children has one entry for Change and Commit, and two for Split.
	Children []Diff
	// Half is set for Merge alone.
	Half *Half
}

// Diff says how a child differs from its parent. The child's roster is the
// kept members, in order, and then the added ones.
type Diff struct {
	Kept   quorum.Seats
	Added  quorum.Roster
	Census quorum.Hash
}

// Half is what one side brings to a merge. It names no child: if it did, any
// change on the other side would leave this one sealed for a key that can never be.
type Half struct {
	Pledges [2]quorum.Hash // of the side ending in 0, then of the side ending in 1
	Ready   []Node         // those that hold both sides' state, and may be seated
	Others  []Node
}

// Link is a statement certified under its parent key.
type Link struct {
	Statement
	Certificate quorum.Certificate
}

// Code implements the canonical encoding. The kind decides which fields follow.
func (s *Statement) Code(c *wire.Coder) {
	s.Parent.Code(c)
	wire.Small(c, &s.Kind, Merge)
	c.Time(&s.Birth)
	if c.Reading() {
		if n := s.Kind.diffs(); n > 0 {
			s.Children = make([]Diff, n)
		}
		if s.Kind == Merge {
			s.Half = new(Half)
		}
	}
	for i := range s.Children {
		s.Children[i].Code(c)
	}
	if s.Half != nil {
		s.Half.Code(c)
	}
}

func (k Kind) diffs() int {
	switch k {
	case Change, Commit:
		return 1
	case Split:
		return 2
	}
	return 0
}

// Code implements the canonical encoding.
func (d *Diff) Code(c *wire.Coder) {
	d.Kept.Code(c)
	d.Added.Code(c)
	d.Census.Code(c)
}

// Code implements the canonical encoding.
func (h *Half) Code(c *wire.Coder) {
	h.Pledges[0].Code(c)
	h.Pledges[1].Code(c)
	wire.List(c, &h.Ready, MaxNodes)
	wire.List(c, &h.Others, MaxNodes)
}

// Code implements the canonical encoding.
func (l *Link) Code(c *wire.Coder) {
	l.Statement.Code(c)
	l.Certificate.Code(c)
}

// Digest returns what members sign to make s a link.
func (s *Statement) Digest(n *Network) quorum.Hash { return n.Digest("link", s) }

// NewDiff describes next against its parent's roster. Members that stay must
// come first in next, in their old order.
func NewDiff(n *Network, parent quorum.Roster, next *Census) Diff {
	diff := Diff{Census: next.Hash(n)}
	for _, member := range next.Members {
		if seat := parent.Seat(member.Key); seat >= 0 {
			diff.Kept = diff.Kept.With(seat)
		} else {
			diff.Added = append(diff.Added, member.Key)
		}
	}
	return diff
}

// Apply checks that s may follow parent and returns the keys that it makes:
// two for a split, none for half of a merge, and otherwise one. Prefixes are
// derived and never stated, so no statement can claim a foreign one.
func (s *Statement) Apply(n *Network, parent *Key) ([]*Key, error) {
	return s.children(n, n.named(parent), s.Digest(n))
}

// children is Apply for a caller that has done the hashing.
func (s *Statement) children(n *Network, parent Trusted, digest quorum.Hash) ([]*Key, error) {
	if problem := s.problem(parent); problem != "" {
		return nil, fmt.Errorf("%w: link from section %v: %s", ErrInvalid, parent.Prefix, problem)
	}
	next := *parent.Key
	next.Generation, next.Birth, next.Origins = parent.Generation+1, Millis(s.Birth), []quorum.Hash{digest}
	if s.Kind == Renew {
		return []*Key{&next}, nil
	}
	if s.Kind == Commit {
		next.Pledge = next.Origins[0]
	}
	var children []*Key
	for i, diff := range s.Children {
		child, kept := next, parent.Roster.Members(diff.Kept)
		child.Roster, child.Census = slices.Concat(kept, diff.Added), diff.Census
		if s.Kind == Split {
			child.Prefix = parent.Prefix.Child(i)
		}
		if len(kept) != diff.Kept.Len() || !child.Roster.Valid() || len(child.Roster) > n.Params.MaxSeats {
			return nil, fmt.Errorf("%w: link from section %v: impossible roster", ErrInvalid, parent.Prefix)
		}
		children = append(children, &child)
	}
	return children, nil
}

func (s *Statement) problem(parent Trusted) string {
	switch {
	case s.Kind > Merge || len(s.Children) != s.Kind.diffs() || (s.Half != nil) != (s.Kind == Merge):
		return "its fields do not fit its kind"
	case s.Parent != parent.Ref.ID:
		return "it names another parent"
	case s.Birth.Before(parent.Birth):
		return "it is older than its parent"
	case parent.Pledged() && (s.Kind == Split || s.Kind == Commit):
		return "the section is committed to merge"
	case s.Kind == Split && parent.Prefix.Len() == MaxDepth:
		return "the prefix cannot grow"
	case (s.Kind == Commit || s.Kind == Merge) && parent.Prefix.Len() == 0:
		return "there is no sibling"
	case s.Kind == Merge && (!parent.Pledged() || s.Half.Pledges[Side(parent.Prefix)] != parent.Pledge):
		return "the section made no such commitment"
	case s.Kind == Merge && len(s.Half.Ready) == 0:
		return "nobody is ready"
	}
	return ""
}

// Side returns the last bit of a prefix that is not empty.
func Side(p address.Prefix) int { return p.Bit(p.Len() - 1) }

// Merged returns the key that two halves of a merge make, with its census.
// Both arrays hold the side ending in 0 first.
func Merged(n *Network, parents [2]*Key, halves [2]*Statement) (*Key, *Census, error) {
	prefix := parents[0].Prefix.Parent()
	for side, half := range halves {
		if _, err := half.Apply(n, parents[side]); err != nil {
			return nil, nil, err
		}
		if half.Kind != Merge || parents[side].Prefix != prefix.Child(side) || half.Half.Pledges != halves[0].Half.Pledges {
			return nil, nil, fmt.Errorf("%w: links into section %v are not halves of one merge", ErrInvalid, prefix)
		}
	}
	seen := map[quorum.PublicKey]bool{}
	ready := interleave(halves[0].Half.Ready, halves[1].Half.Ready, seen)
	others := interleave(halves[0].Half.Others, halves[1].Half.Others, seen)
	seats := min(len(ready), n.Params.MaxSeats)
	census := &Census{Members: ready[:seats:seats], Reserves: slices.Concat(ready[seats:], others)}
	census.Reserves = census.Reserves[:min(len(census.Reserves), MaxNodes-seats)]
	birth := halves[0].Birth
	if halves[1].Birth.After(birth) {
		birth = halves[1].Birth
	}
	return &Key{
		Prefix:     prefix,
		Generation: max(parents[0].Generation, parents[1].Generation) + 1,
		Birth:      Millis(birth),
		Roster:     census.Roster(),
		Census:     census.Hash(n),
		Origins:    []quorum.Hash{halves[0].Digest(n), halves[1].Digest(n)},
	}, census, nil
}

// interleave takes from each side in turn, so that neither is favoured for
// seats. It skips repeats, since two sealed halves must always make a key.
func interleave(left, right []Node, seen map[quorum.PublicKey]bool) []Node {
	var nodes []Node
	for i := range max(len(left), len(right)) {
		for _, side := range [][]Node{left, right} {
			if i < len(side) && !seen[side[i].Key] {
				seen[side[i].Key] = true
				nodes = append(nodes, side[i])
			}
		}
	}
	return nodes
}
