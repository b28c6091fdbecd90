package stream

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// leafBoxes is the most boxes that are listed rather than divided.
	leafBoxes = 16
	// MaxListed bounds one page of a leaf that cannot be divided further. Filling one takes 2^44 hashes.
	MaxListed = 4096
	// MaxCut is the most subtrees in one answer. Three answers then span a million boxes.
	MaxCut = 256
)

// Subtree is the hash of all the summaries under a prefix. It depends on
// nothing outside the prefix, so after a split the halves still compare.
type Subtree struct {
	Prefix address.Prefix
	Hash   quorum.Hash // zero if there are none
	leaf   bool
}

// Code implements the canonical encoding.
func (s *Subtree) Code(c *wire.Coder) {
	s.Prefix.Code(c)
	s.Hash.Code(c)
}

// tree caches subtrees. A write only marks its path; hashing waits until somebody compares.
//
// One owner's boxes lie close together, at the end of a long path with nothing
// on either side. So what matters most is not to read the disk along the way.
type tree struct {
	cache map[address.Prefix]cached
	depth int // of the longest prefix cached
	// leaves holds the summaries of those lately read, since every peer asks about the same few.
	leaves map[address.Prefix][][]byte
}

// maxLeaves bounds those to about 1 MB.
const maxLeaves = 512

type cached struct {
	Subtree
	stale bool // the hash is; that it is no leaf stays true while no box is dropped
}

func (t *tree) touch(slot Slot, dropped bool) {
	for n := range t.depth + 1 {
		p := slot.Prefix(n)
		delete(t.leaves, p)
		if c, ok := t.cache[p]; ok && (dropped || c.leaf) {
			delete(t.cache, p)
		} else if ok && !c.stale {
			t.cache[p] = cached{c.Subtree, true}
		}
	}
}

// Subtree returns the hash of the boxes under a prefix.
func (l *Ledger) Subtree(p address.Prefix) Subtree { return l.subtree(p, false) }

// subtree caches an empty result only for half of a real subtree, since strangers choose the other prefixes.
func (l *Ledger) subtree(p address.Prefix, half bool) Subtree {
	c, known := l.tree.cache[p]
	if known && !c.stale {
		return c.Subtree
	}
	s := Subtree{Prefix: p}
	if !known {
		s = l.asLeaf(p)
	}
	if !s.leaf {
		left, right := l.subtree(p.Child(0), true), l.subtree(p.Child(1), true)
		s.Hash = sha256.Sum256(append(append(append(make([]byte, 0, 65), 1), left.Hash[:]...), right.Hash[:]...))
	}
	if half || s.Hash != (quorum.Hash{}) {
		l.tree.cache[p], l.tree.depth = cached{Subtree: s}, max(l.tree.depth, p.Len())
	}
	return s
}

// asLeaf hashes the boxes under a prefix, unless they are too many for a leaf.
func (l *Ledger) asLeaf(p address.Prefix) Subtree {
	hash, count := sha256.New(), 0
	hash.Write([]byte{0})
	l.summaries(p, func(summary []byte) bool {
		hash.Write(summary)
		count++
		return count <= leafBoxes || p.Len() == address.MaxLen
	})
	s := Subtree{Prefix: p, leaf: count <= leafBoxes || p.Len() == address.MaxLen}
	if s.leaf && count > 0 {
		hash.Sum(s.Hash[:0])
	}
	return s
}

// divide appends the two parts into which the boxes of a subtree first fall.
func (l *Ledger) divide(cut []Subtree, s Subtree) []Subtree {
	for !s.leaf {
		left, right := l.subtree(s.Prefix.Child(0), true), l.subtree(s.Prefix.Child(1), true)
		switch {
		case left.Hash == quorum.Hash{}:
			s = right
		case right.Hash == quorum.Hash{}:
			s = left
		default:
			return append(cut, left, right)
		}
	}
	return append(cut, s)
}

// leaf returns the summaries under a prefix, if they are few.
func (l *Ledger) leaf(p address.Prefix) (summaries [][]byte, few bool) {
	if summaries, few = l.tree.leaves[p]; few {
		return summaries, true
	}
	if c, known := l.tree.cache[p]; known && !c.leaf {
		return nil, false
	}
	l.scan(p, func(summary []byte) bool {
		summaries = append(summaries, bytes.Clone(summary))
		return len(summaries) <= leafBoxes
	})
	if len(summaries) > leafBoxes {
		return nil, false
	}
	if len(l.tree.leaves) >= maxLeaves {
		clear(l.tree.leaves)
	}
	l.tree.leaves[p], l.tree.depth = summaries, max(l.tree.depth, p.Len())
	return summaries, true
}

// Mark stands for one summary in one conversation. It is salted, so it can be short.
type Mark [8]byte

// MaxMarks is the most that Marks returns.
const MaxMarks = leafBoxes

// Code implements the canonical encoding.
func (m *Mark) Code(c *wire.Coder) { c.Fixed(m[:]) }

func markOf(salt uint64, summary []byte) Mark {
	hash := sha256.Sum256(append(binary.BigEndian.AppendUint64(make([]byte, 0, 192), salt), summary...))
	return Mark(hash[:])
}

// Marks returns the marks of the boxes under a prefix, if they are few, so that a peer need not list those.
func (l *Ledger) Marks(p address.Prefix, salt uint64) (marks []Mark) {
	summaries, _ := l.leaf(p)
	for _, summary := range summaries {
		marks = append(marks, markOf(salt, summary))
	}
	return marks
}

// Unmarked leaves out of a short list the summaries that a peer has marks for.
func Unmarked(listed []Summary, salt uint64, marks []Mark) []Summary {
	if len(listed) > leafBoxes || len(marks) == 0 {
		return listed // the length of a page says whether there is another
	}
	unmarked := listed[:0]
	for i := range listed {
		if !slices.Contains(marks, markOf(salt, wire.Encode(&listed[i]))) {
			unmarked = append(unmarked, listed[i])
		}
	}
	return unmarked
}

func (l *Ledger) summaries(p address.Prefix, visit func(summary []byte) bool) {
	summaries, few := l.leaf(p)
	if !few {
		l.scan(p, visit)
	}
	for _, summary := range summaries {
		if !visit(summary) {
			return
		}
	}
}

func (l *Ledger) scan(p address.Prefix, visit func(summary []byte) bool) {
	lo, hi := span(kv.Entries, p)
	l.store.Scan(lo, hi, func(_, value []byte) bool {
		size, n := binary.Uvarint(value)
		return visit(value[n : n+int(size)])
	})
}

// Expand describes the boxes under a prefix: by their summaries if they are
// few, and otherwise by subtrees that together hold them all, in order. If it
// lists MaxListed, skip those to get more: boxes added meanwhile can only cause repeats.
func (l *Ledger) Expand(p address.Prefix, skip int) (cut []Subtree, listed []Summary) {
	root := l.Subtree(p)
	if root.leaf {
		few, _ := l.leaf(p)
		listed = slices.Grow(listed, len(few))
		l.summaries(p, func(data []byte) bool {
			if skip--; skip >= 0 {
				return true
			}
			listed = append(listed, Summary{})
			decode(data, &listed[len(listed)-1])
			return len(listed) < MaxListed
		})
		return nil, listed
	}
	for cut = l.divide(nil, root); ; {
		finer := make([]Subtree, 0, 2*len(cut))
		for _, s := range cut {
			finer = l.divide(finer, s)
		}
		if len(finer) == len(cut) || len(finer) > MaxCut {
			return cut, nil
		}
		cut = finer
	}
}
