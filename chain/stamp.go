package chain

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// MaxPath is the length of the longest Path: four levels of batches, of 65,536 digests each.
const MaxPath = 64

// Path leads from a digest up to the root of a Merkle tree. Paths through nested trees are joined by appending.
type Path []quorum.Hash

// Code implements the canonical encoding.
func (p *Path) Code(c *wire.Coder) { wire.List(c, (*[]quorum.Hash)(p), MaxPath) }

// Root returns where p leads from a digest.
func (p Path) Root(n *Network, digest quorum.Hash) quorum.Hash {
	for _, other := range p {
		digest = joinHashes(n, digest, other)
	}
	return digest
}

// NewTree returns the root over one or more digests, and the path of each.
func NewTree(n *Network, digests []quorum.Hash) (quorum.Hash, []Path) {
	paths := make([]Path, len(digests))
	var root func(from, to, depth int) quorum.Hash
	root = func(from, to, depth int) quorum.Hash {
		if to-from == 1 {
			paths[from] = slices.Grow(paths[from], depth)
			return digests[from]
		}
		middle := (from + to) / 2
		left, right := root(from, middle, depth+1), root(middle, to, depth+1)
		for i := from; i < middle; i++ {
			paths[i] = append(paths[i], right)
		}
		for i := middle; i < to; i++ {
			paths[i] = append(paths[i], left)
		}
		return joinHashes(n, left, right)
	}
	return root(0, len(digests), 0), paths
}

// Cosignature is one anchor's word that it saw a root at a time, by its own clock.
type Cosignature struct {
	Time time.Time
	Endorsement
}

// NewCosignature signs a root with an anchor's key.
func NewCosignature(n *Network, anchor *quorum.Secret, root quorum.Hash, now time.Time) Cosignature {
	w := Cosignature{Time: Millis(now)}
	w.Endorsement = Endorsement{anchor.Public(), n.Sign(anchor, w.digest(n, cosigning, root))}
	return w
}

// Code implements the canonical encoding.
func (w *Cosignature) Code(c *wire.Coder) {
	c.Time(&w.Time)
	w.Endorsement.Code(c)
}

// Anchors sign for the first purpose. The second marks a stamp as older than their upgrade: see Stamp.Former.
const cosigning, formerCosigning quorum.Purpose = "cosignature-2", "cosignature"

func (w *Cosignature) digest(n *Network, purpose quorum.Purpose, root quorum.Hash) quorum.Hash {
	return n.Digest(purpose, &root, timeValue(&w.Time))
}

func (w *Cosignature) signed(n *Network, purpose quorum.Purpose, root quorum.Hash) bool {
	return n.Signed(w.Key, w.digest(n, purpose, root), w.Signature)
}

// Saw reports whether w is signed for a root. Its key need not be an anchor's.
func (w *Cosignature) Saw(n *Network, root quorum.Hash) bool {
	return w.signed(n, cosigning, root) || w.signed(n, formerCosigning, root)
}

// Stamp is the anchors' word that a digest existed by some time.
type Stamp struct {
	Path         Path // from the digest to the root of its batch
	Cosignatures []Cosignature
}

// Code implements the canonical encoding.
func (s *Stamp) Code(c *wire.Coder) {
	s.Path.Code(c)
	wire.List(c, &s.Cosignatures, quorum.MaxSeats)
}

// Time returns the latest of the anchors' times, so one honest anchor keeps the others from backdating.
func (s *Stamp) Time() (latest time.Time) {
	for _, w := range s.Cosignatures {
		if w.Time.After(latest) {
			latest = w.Time
		}
	}
	return latest
}

// ID is what the anchors log of a digest's stamp. It is the same for the whole batch. It covers the
// signatures, so an entry in a log is of no use to someone who gets the anchors' keys later.
func (s *Stamp) ID(n *Network, digest quorum.Hash) quorum.Hash {
	return n.Digest("stamp", new(s.Path.Root(n, digest)), &Stamp{Cosignatures: s.Cosignatures})
}

// Signers returns the keys that have cosigned.
func (s *Stamp) Signers() (keys quorum.Roster) {
	for _, w := range s.Cosignatures {
		keys = append(keys, w.Key)
	}
	return keys
}

// Enough reports whether some keys include a threshold of t's anchors.
func (t *Terms) Enough(signers quorum.Roster) bool {
	absent := func(key quorum.PublicKey) bool { return !slices.Contains(signers, key) }
	return len(slices.DeleteFunc(t.Signers(), absent)) >= t.Threshold
}

// StampsEnd returns when the stamps of one of n's revisions stop counting. The latest one's do at its expiry.
// An earlier one's count for the whole overlap that its successors give, in which its anchors hand their logs over.
func (n *Network) StampsEnd(t *Terms) time.Time {
	ends := []time.Time{slices.MaxFunc([]time.Time{t.Expires, n.Latest().Expires}, time.Time.Compare)}
	for _, later := range n.revisions[t.Number:] {
		ends = append(ends, later.Retires)
	}
	return slices.MinFunc(ends, time.Time.Compare)
}

// tenure says for how long the signers of a stamp are enough of the anchors.
type tenure struct {
	until    time.Time
	revision uint64 // the last that names enough of them
}

// Ends returns when s's signers stop counting, or the zero time if they never did. It checks no signature.
func (s *Stamp) Ends(n *Network) time.Time { return s.tenure(n).until }

func (s *Stamp) tenure(n *Network) (t tenure) {
	signers := s.Signers()
	for i := range n.revisions {
		if !n.revisions[i].Enough(signers) {
			continue
		}
		t.revision = n.revisions[i].Number
		if end := n.StampsEnd(&n.revisions[i].Terms); end.After(t.until) {
			t.until = end
		}
	}
	return t
}

func (s *Stamp) check(n *Network, digest quorum.Hash) (tenure, error) {
	t, root := s.tenure(n), s.Path.Root(n, digest)
	if t.revision == 0 || slices.ContainsFunc(s.Cosignatures, func(w Cosignature) bool { return !w.Saw(n, root) }) {
		return t, fmt.Errorf("%w: the stamp is for something else, or too few anchors have signed it", ErrInvalid)
	}
	return t, nil
}

// LoggedStamp is a new stamp with the anchors' word that they have synced it to their logs.
// Only whoever asked for the stamp needs that word: without it, the stamp might never be sealed.
type LoggedStamp struct {
	Stamp
	Logged []Endorsement
}

// Code implements the canonical encoding.
func (s *LoggedStamp) Code(c *wire.Coder) {
	s.Stamp.Code(c)
	wire.List(c, &s.Logged, quorum.MaxSeats)
}

// LoggedDigest returns what an anchor signs once it has logged the stamp with an ID.
func LoggedDigest(n *Network, id quorum.Hash) quorum.Hash { return n.Digest("stamp-logged", &id) }

// Check verifies that the present anchors have stamped a digest by now, and have logged the stamp.
func (s *LoggedStamp) Check(n *Network, digest quorum.Hash, now time.Time) error {
	t, err := s.check(n, digest)
	if err != nil {
		return err
	}
	var keepers quorum.Roster
	logged := LoggedDigest(n, s.ID(n, digest))
	for _, e := range s.Logged {
		if n.Signed(e.Key, logged, e.Signature) {
			keepers = append(keepers, e.Key)
		}
	}
	switch {
	case t.revision != n.Latest().Number || !n.Latest().Enough(keepers):
		return fmt.Errorf("%w: too few of the present anchors have signed the stamp and logged it", ErrInvalid)
	case n.early(now, s.Time()):
		return fmt.Errorf("%w: the stamp is dated %v, which is ahead of this machine's clock", ErrInvalid, s.Time())
	}
	return nil
}
