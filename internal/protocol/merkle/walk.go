package merkle

import (
	"bytes"
	"slices"

	"github.com/lanternet/lanternet/quorum"
)

// MaxMissing is the most nodes that a walk waits for at a time.
const MaxMissing = 512

// maxChangedBytes bounds what Changes returns, so that the list fits a frame.
const maxChangedBytes = 3 << 20

// Difference is a key whose value differs between two trees. A value is empty where the key is absent.
type Difference struct {
	Key      Key
	From, To []byte
}

// Walk finds the differences between a tree that is in the store and one that
// may still have to be fetched. When it has ended, the store has all of the
// second tree within the range, and that part is well formed.
type Walk struct {
	store   Store
	within  Range
	shift   int
	todo    []pair
	blocked []pair
	// SkipAbsent lets the walk leave out keys that only the first tree has, so its cost follows the second's size.
	SkipAbsent bool
}

type pair struct {
	from, to subtree
	at       position
}

// Walk starts a comparison within a range. Walks with different salts visit
// the keys in different orders, so that they seldom wait for the same nodes.
func (s Store) Walk(from, to quorum.Hash, within Range, salt uint8) *Walk {
	return &Walk{store: s, within: within, shift: int(salt), todo: []pair{{from: rooted(from), to: rooted(to)}}}
}

// Next returns a few differences, or none if the walk has ended or must wait for Missing nodes.
func (w *Walk) Next() ([]Difference, error) {
	for len(w.todo) > 0 && len(w.blocked) < MaxMissing {
		p := w.todo[len(w.todo)-1]
		w.todo = w.todo[:len(w.todo)-1]
		if w.alike(p) {
			continue
		}
		if _, present := w.store.Node(p.to.hash); p.to.stored() && !present {
			w.blocked = append(w.blocked, p)
			continue
		}
		if differences, err := w.visit(p); len(differences) > 0 || err != nil {
			return differences, err
		}
	}
	return nil, nil
}

// Some is Next until it has found so many differences.
func (w *Walk) Some(count int) (found []Difference, err error) {
	for len(found) < count {
		differences, err := w.Next()
		if len(differences) == 0 {
			return found, err
		}
		found = append(found, differences...)
	}
	return found, nil
}

func (w *Walk) alike(p pair) bool {
	same := p.from.ref == p.to.ref && len(p.to.unsaved) == 0
	return same || w.SkipAbsent && p.to.count == 0 || !w.within.overlaps(p.at.span())
}

func (w *Walk) visit(p pair) ([]Difference, error) {
	if max(p.from.count, p.to.count) <= leafRecords {
		return w.compare(p)
	}
	from, err := w.store.split(p.from, p.at)
	if err != nil {
		return nil, err
	}
	to, err := w.store.split(p.to, p.at)
	if err != nil {
		return nil, err
	}
	for i := range radix {
		if digit := (i + w.shift) % radix; from[digit].count+to[digit].count > 0 {
			w.todo = append(w.todo, pair{from[digit], to[digit], p.at.child(digit)})
		}
	}
	return nil, nil
}

func (w *Walk) compare(p pair) (differences []Difference, err error) {
	from, err := w.store.records(p.from, p.at)
	if err != nil {
		return nil, err
	}
	to, err := w.store.records(p.to, p.at)
	if err != nil {
		return nil, err
	}
	for _, r := range to {
		d := Difference{Key: r.Key, To: r.Value}
		if i, ok := find(from, r.Key); ok {
			d.From = from[i].Value
		}
		differences = append(differences, d)
	}
	for _, r := range from {
		if _, ok := find(to, r.Key); !ok {
			differences = append(differences, Difference{Key: r.Key, From: r.Value})
		}
	}
	return slices.DeleteFunc(differences, func(d Difference) bool { return bytes.Equal(d.From, d.To) || !w.within.contains(d.Key) }), nil
}

// Missing returns the nodes that the walk is waiting for.
func (w *Walk) Missing() []quorum.Hash {
	hashes := make([]quorum.Hash, len(w.blocked))
	for i, p := range w.blocked {
		hashes[i] = p.to.hash
	}
	return hashes
}

// Resume looks again for the missing nodes, after some have been added to the store.
func (w *Walk) Resume() { w.todo, w.blocked = append(w.todo, w.blocked...), nil }

// Ended reports whether Next has returned every difference.
func (w *Walk) Ended() bool { return len(w.todo)+len(w.blocked) == 0 }

// Compare passes each difference between two trees in the store to accept, and reports whether it accepted all.
func (s Store) Compare(from, to quorum.Hash, within Range, accept func(Difference) bool) bool {
	for w := s.Walk(from, to, within, 0); ; {
		differences, err := w.Next()
		if len(differences) == 0 {
			return err == nil && w.Ended()
		}
		if slices.ContainsFunc(differences, func(d Difference) bool { return !accept(d) }) {
			return false
		}
	}
}

// Changes returns what Update needs to turn one tree into another, unless that is more than limit.
func (s Store) Changes(from, to quorum.Hash, limit int) ([]Record, bool) {
	var changes []Record
	size := 0
	whole := s.Compare(from, to, Everything, func(d Difference) bool {
		changes = append(changes, Record{d.Key, d.To})
		size += len(d.Key) + len(d.To)
		return len(changes) <= limit && size <= maxChangedBytes
	})
	if !whole {
		return nil, false
	}
	slices.SortFunc(changes, func(a, b Record) int { return a.Key.Compare(b.Key) })
	return changes, true
}
