package keylog

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Set is what the pages of a log say together. Their order does not matter, and none does harm twice.
// It is safe for concurrent use.
//
// Receipts, marks and spent keys are facts, and count whoever wrote them. Claims count only in the latest term that is whole.
type Set struct {
	mu       sync.Mutex
	claims   map[Term]map[string]keptEntry // none has a receipt or is of a term before whole
	receipts map[BlockID][]keptEntry       // none is spent
	keyOf    map[quorum.Hash]string        // of those receipts, by their IDs
	spent    map[BlockID]keptBlock
	marks    map[BlockID][]keptMark // none is of a spent key
	factSize int                    // of the facts, in pages

	newest, whole Term
	edition       uint64          // the highest
	wholeEdition  uint64          // the highest in whole
	opened        map[Term]Extent // the terms after whole, with the Known of their openings
	changed       chan struct{}
}

// Whatever is kept has an edition: pages of at least that edition say all of it, so it needs no earlier page.
type (
	keptEntry struct {
		Entry
		block   BlockID
		number  int // of its key, in that block
		edition uint64
	}
	keptBlock struct {
		numbers Spans
		edition uint64
	}
)

// NewSet returns the set of a log without pages.
func NewSet() *Set {
	return &Set{
		claims: map[Term]map[string]keptEntry{}, receipts: map[BlockID][]keptEntry{}, spent: map[BlockID]keptBlock{},
		keyOf: map[quorum.Hash]string{}, opened: map[Term]Extent{}, changed: make(chan struct{}),
		marks: map[BlockID][]keptMark{},
	}
}

// Clone returns a set that shares nothing with this one, as a snapshot of the process would have.
func (s *Set) Clone() *Set {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := NewSet()
	c.keyOf, c.spent, c.opened, c.factSize = maps.Clone(s.keyOf), maps.Clone(s.spent), maps.Clone(s.opened), s.factSize
	c.newest, c.whole, c.edition, c.wholeEdition = s.newest, s.whole, s.edition, s.wholeEdition
	for t, claims := range s.claims {
		c.claims[t] = maps.Clone(claims)
	}
	for id, receipts := range s.receipts {
		c.receipts[id] = slices.Clone(receipts)
	}
	for id, marks := range s.marks {
		c.marks[id] = slices.Clone(marks)
	}
	return c
}

// Get returns how far a key has come, with its entry if it is claimed or has arrived.
func (s *Set) Get(key string) (Entry, Stage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.find(key)
}

// HasSpent reports whether all of a block's keys are spent.
func (s *Set) HasSpent(b Block) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	known := s.spent[b.ID].numbers
	return slices.Equal(known.Union(b.Numbers), known)
}

// WithReceipt returns the entry whose receipt has an ID, if there is one.
func (s *Set) WithReceipt(id quorum.Hash) (Entry, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	e, stage := s.find(s.keyOf[id])
	return e, stage == Arrived
}

func (s *Set) find(key string) (Entry, Stage) {
	id, number := Locate(key)
	if s.spent[id].numbers.Has(number) {
		return Entry{}, Spent
	}
	if i := indexOf(s.receipts[id], number); i >= 0 {
		return s.receipts[id][i].Entry, Arrived
	}
	if claim, ok := s.claims[s.whole][key]; ok {
		return claim.Entry, Claimed
	}
	return Entry{}, Free
}

func indexOf(entries []keptEntry, number int) int {
	for i := range entries {
		if entries[i].number == number {
			return i
		}
	}
	return -1
}

// NextChange returns a channel that is closed by the next merge.
func (s *Set) NextChange() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.changed
}

// Merge takes in a page that the network has in some stream.
//
// Two copies of one memory have the same term and the same stream. The network gives each place in that stream to one
// of them, and the other's letters move to a new stream, where they are no pages of the term.
func (s *Set) Merge(p Page, stream [8]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.Kind == Opening {
		p.Term.Stream = stream
	}
	inTerm := p.Kind != Termless && p.Term.Stream == stream
	if inTerm && p.Term.compare(s.newest) > 0 {
		s.newest = p.Term
	}
	if inTerm && p.Kind == Whole && p.Term.compare(s.whole) > 0 {
		s.whole, s.wholeEdition = p.Term, 0
		maps.DeleteFunc(s.claims, func(t Term, _ map[string]keptEntry) bool { return t.compare(s.whole) < 0 })
	}
	if inTerm {
		s.noteExtent(&p)
	}
	for _, b := range p.Spent {
		s.addSpent(b, p.Edition)
	}
	for _, m := range p.Marks {
		s.addMark(m, p.Edition)
	}
	for _, e := range p.Entries {
		if e.Receipt != nil {
			s.addReceipt(e, p.Edition)
		} else if inTerm && p.Term.compare(s.whole) >= 0 {
			s.addClaim(e, p.Term, p.Edition)
		}
	}
	s.edition = max(s.edition, p.Edition)
	close(s.changed)
	s.changed = make(chan struct{})
}

func (s *Set) noteExtent(p *Page) {
	maps.DeleteFunc(s.opened, func(t Term, _ Extent) bool { return t.compare(s.whole) <= 0 })
	_, seen := s.opened[p.Term]
	switch order := p.Term.compare(s.whole); {
	case order == 0:
		s.wholeEdition = max(s.wholeEdition, p.Edition)
	case order > 0 && (!seen || p.Kind == Opening):
		s.opened[p.Term] = p.Known
	}
}

// Extent returns how far it has the newest term that is whole.
func (s *Set) Extent() Extent {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Extent{s.whole, s.wholeEdition}
}

// isDecided reports whether every later term must carry a key's entry on, given the extent before the last reading.
// Whoever opens a term reads the log afterwards, and so finds each claim that was there before the opening.
func (s *Set) isDecided(key string, read Extent) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, stage := s.find(key); stage != Claimed {
		return stage == Arrived
	}
	lacks := func(e Extent) bool { return e.Term != s.whole || e.Edition < s.claims[s.whole][key].edition }
	return !lacks(read) && !slices.ContainsFunc(slices.Collect(maps.Values(s.opened)), lacks)
}

func (s *Set) addClaim(e Entry, in Term, edition uint64) {
	if _, stage := s.find(e.Key); stage > Claimed {
		return
	}
	if s.claims[in] == nil {
		s.claims[in] = map[string]keptEntry{}
	}
	id, number := Locate(e.Key)
	s.claims[in][e.Key] = keptEntry{e, id, number, max(edition, s.claims[in][e.Key].edition)}
}

func (s *Set) addReceipt(e Entry, edition uint64) {
	id, number := Locate(e.Key)
	if i := indexOf(s.receipts[id], number); i >= 0 {
		s.receipts[id][i].edition = max(s.receipts[id][i].edition, edition)
	} else if !s.spent[id].numbers.Has(number) {
		s.receipts[id] = append(s.receipts[id], keptEntry{e, id, number, edition})
		s.keyOf[e.Receipt.ID] = e.Key
		s.factSize += len(wire.Encode(&e))
	}
	for _, claims := range s.claims {
		delete(claims, e.Key)
	}
}

func (s *Set) addSpent(b Block, edition uint64) {
	old, known := s.spent[b.ID]
	both := old.numbers.Union(b.Numbers)
	switch pageHasAll, oldHasAll := slices.Equal(both, b.Numbers), slices.Equal(both, old.numbers); {
	case pageHasAll && oldHasAll:
		edition = max(edition, old.edition)
	case oldHasAll:
		edition = old.edition
	case !pageHasAll:
		edition = min(edition, old.edition)
	}
	s.spent[b.ID] = keptBlock{both, edition}
	if s.factSize += len(wire.Encode(&Block{b.ID, both})); known {
		s.factSize -= len(wire.Encode(&Block{b.ID, old.numbers}))
	}
	s.receipts[b.ID] = slices.DeleteFunc(s.receipts[b.ID], func(e keptEntry) bool {
		gone := b.Numbers.Has(e.number)
		if gone {
			delete(s.keyOf, e.Receipt.ID)
			s.factSize -= len(wire.Encode(&e.Entry))
		}
		return gone
	})
	if len(s.receipts[b.ID]) == 0 {
		delete(s.receipts, b.ID)
	}
	s.dropMarks(b)
}

// Head returns the newest term, the newest that is whole, and the highest edition.
func (s *Set) Head() (newest, whole Term, edition uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.newest, s.whole, s.edition
}

// UpTo returns all that needs a page up to some edition.
func (s *Set) UpTo(edition uint64) Contents {
	return s.ClaimsUpTo(edition).And(s.FactsUpTo(edition))
}

// ClaimsUpTo returns the claims that count, of those that need a page up to some edition.
func (s *Set) ClaimsUpTo(edition uint64) (c Contents) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, claim := range s.claims[s.whole] {
		if _, stage := s.find(key); stage == Claimed && claim.edition <= edition {
			c.Entries = append(c.Entries, claim.Entry)
		}
	}
	slices.SortFunc(c.Entries, func(a, b Entry) int { return strings.Compare(a.Key, b.Key) })
	return c
}

// ClaimsOf returns the claims of a pair that count, in no order.
func (s *Set) ClaimsOf(pair Pair) (claims []Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, claim := range s.claims[s.whole] {
		if claim.Pair() == pair && !s.spent[claim.block].numbers.Has(claim.number) {
			claims = append(claims, claim.Entry)
		}
	}
	return claims
}

// FactsUpTo returns the facts that need a page up to some edition.
func (s *Set) FactsUpTo(edition uint64) (c Contents) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, entries := range s.receipts {
		for _, e := range entries {
			if e.edition <= edition {
				c.Entries = append(c.Entries, e.Entry)
			}
		}
	}
	for id, b := range s.spent {
		if b.edition <= edition {
			c.Spent = append(c.Spent, Block{id, b.numbers})
		}
	}
	for _, marks := range s.marks {
		for _, m := range marks {
			if m.edition <= edition {
				c.Marks = append(c.Marks, m.Mark)
			}
		}
	}
	slices.SortFunc(c.Entries, compareReceipts)
	slices.SortFunc(c.Spent, func(a, b Block) int { return compareBlockIDs(a.ID, b.ID) })
	slices.SortFunc(c.Marks, compareMarks)
	return c
}

// FitsIn reports whether all that it says takes fewer than so many bytes.
func (s *Set) FitsIn(room int) bool {
	s.mu.Lock()
	room -= s.factSize
	s.mu.Unlock()
	return s.ClaimsFitIn(room)
}

// ClaimsFitIn is fitsIn for the claims alone.
func (s *Set) ClaimsFitIn(room int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, claim := range s.claims[s.whole] {
		if room <= 0 {
			break
		}
		if _, stage := s.find(claim.Key); stage == Claimed {
			room -= len(wire.Encode(&claim.Entry))
		}
	}
	return room > 0
}
