package keylog

import (
	"bytes"
	"math"
	"slices"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// The network drops an answer once it is acknowledged, and then only one journal has it. So the log gets a mark first,
// by which any other copy of the gateway knows that the answer has come. A key's marks go when the key is deleted.

// MaxMarks bounds a key's marks. A file has no ID before its receipt, so any answer of its recipient may be to it.
const MaxMarks = 16

// AnswerKind tells replies from confirmations.
type AnswerKind uint8

// The kinds of answers.
const (
	ReplyKind AnswerKind = iota
	ConfirmationKind
)

func (k AnswerKind) String() string { return [...]string{"reply", "confirmation"}[k] }

// Answer names what a letter answers, if the letter comes from that message's recipient.
type Answer struct {
	Pair
	ID   quorum.Hash
	Kind AnswerKind
}

// Mark says that a key's message has been answered, if the message's ID starts so.
type Mark struct {
	Block  BlockID
	Number int // of the key, in its block
	Kind   AnswerKind
	ID     [8]byte
}

// MarkOf returns the mark of an answer to a key's message.
func MarkOf(key string, id quorum.Hash, kind AnswerKind) Mark {
	block, number := Locate(key)
	return Mark{block, number, kind, [8]byte(id[:])}
}

// Code implements the canonical encoding.
func (m *Mark) Code(c *wire.Coder) {
	c.Fixed(m.Block[:])
	wire.Small(c, &m.Number, blockSize-1)
	wire.Small(c, &m.Kind, ConfirmationKind)
	c.Fixed(m.ID[:])
}

func compareMarks(a, b Mark) int { return bytes.Compare(wire.Encode(&a), wire.Encode(&b)) }

type keptMark struct {
	Mark
	edition uint64
}

func indexOfMark(marks []keptMark, m Mark) int {
	return slices.IndexFunc(marks, func(kept keptMark) bool { return kept.Mark == m })
}

func (s *Set) addMark(m Mark, edition uint64) {
	marks := s.marks[m.Block]
	if i := indexOfMark(marks, m); i >= 0 {
		marks[i].edition = max(marks[i].edition, edition)
	} else if !s.spent[m.Block].numbers.Has(m.Number) {
		s.marks[m.Block] = append(marks, keptMark{m, edition})
		s.factSize += len(wire.Encode(&m))
	}
}

// dropMarks forgets those of some spent keys.
func (s *Set) dropMarks(spent Block) {
	s.marks[spent.ID] = slices.DeleteFunc(s.marks[spent.ID], func(m keptMark) bool {
		gone := spent.Numbers.Has(m.Number)
		if gone {
			s.factSize -= len(wire.Encode(&m.Mark))
		}
		return gone
	})
	if len(s.marks[spent.ID]) == 0 {
		delete(s.marks, spent.ID)
	}
}

// Lacks reports whether a mark is news. That of a spent key is not.
func (s *Set) Lacks(m Mark) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return indexOfMark(s.marks[m.Block], m) < 0 && !s.spent[m.Block].numbers.Has(m.Number)
}

// HasMark reports whether some page has a mark, whose key is not spent.
func (s *Set) HasMark(m Mark) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return indexOfMark(s.marks[m.Block], m) >= 0
}

func (s *Set) countMarks(key string) (count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	block, number := Locate(key)
	for _, m := range s.marks[block] {
		if m.Number == number {
			count++
		}
	}
	return count
}

// MarkFiles makes marks due for answers that may be to files, whose claims have no IDs.
func (r *Replica) MarkFiles(answers []Answer) {
	for _, claim := range r.set.ClaimsUpTo(math.MaxUint64).Entries {
		if claim.Place == nil || !claim.Place.IsFile() {
			continue
		}
		room := MaxMarks - r.set.countMarks(claim.Key)
		for _, a := range answers {
			if room > 0 && a.Pair == claim.Pair() {
				r.marks[MarkOf(claim.Key, a.ID, a.Kind)] = true
				room--
			}
		}
	}
}

// MarkKnown makes marks due for the answers whose IDs a receipt or a claim has. It returns the others.
func (r *Replica) MarkKnown(answers []Answer) (others []Answer) {
	var unlogged map[quorum.Hash]Entry
	for _, a := range answers {
		e, found := r.set.WithReceipt(a.ID)
		if !found {
			if unlogged == nil {
				unlogged = r.unloggedByID()
			}
			e, found = unlogged[a.ID]
		}
		if !found {
			others = append(others, a)
		} else if e.Pair() == a.Pair {
			r.marks[MarkOf(e.Key, a.ID, a.Kind)] = true
		}
	}
	return others
}

// unloggedByID returns the claims that have IDs, and the receipts that are yet to be written.
func (r *Replica) unloggedByID() map[quorum.Hash]Entry {
	entries := map[quorum.Hash]Entry{}
	for _, e := range r.set.ClaimsUpTo(math.MaxUint64).Entries {
		if e.Place != nil && !e.Place.IsFile() {
			entries[e.Place.Position.Hash] = e
		}
	}
	for _, e := range r.Receipts {
		entries[e.Receipt.ID] = e
	}
	return entries
}
