package gateway

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// keySet is what the pages of a log say together. Their order does not matter, and none does harm twice.
// It is safe for concurrent use.
//
// Receipts, marks and spent keys are facts, and count whoever wrote them. Claims count only in the latest term that is whole.
type keySet struct {
	mu       sync.Mutex
	claims   map[term]map[string]keptEntry // none has a receipt or is of a term before whole
	receipts map[blockID][]keptEntry       // none is spent
	keyOf    map[quorum.Hash]string        // of those receipts, by their IDs
	spent    map[blockID]keptBlock
	marks    map[blockID][]keptMark // none is of a spent key
	factSize int                    // of the facts, in pages

	newest, whole term
	edition       uint64          // the highest
	wholeEdition  uint64          // the highest in whole
	opened        map[term]extent // the terms after whole, with the Known of their openings
	changed       chan struct{}
}

// Whatever is kept has an edition: pages of at least that edition say all of it, so it needs no earlier page.
type (
	keptEntry struct {
		entry
		number  int // of its key, in its block
		edition uint64
	}
	keptBlock struct {
		numbers spans
		edition uint64
	}
)

func newKeySet() *keySet {
	return &keySet{
		claims: map[term]map[string]keptEntry{}, receipts: map[blockID][]keptEntry{}, spent: map[blockID]keptBlock{},
		keyOf: map[quorum.Hash]string{}, opened: map[term]extent{}, changed: make(chan struct{}),
		marks: map[blockID][]keptMark{},
	}
}

// get returns how far a key has come, with its entry if it is claimed or has arrived.
func (s *keySet) get(key string) (entry, stage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.find(key)
}

// withReceipt returns the entry whose receipt has an ID, if there is one.
func (s *keySet) withReceipt(id quorum.Hash) (entry, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	e, stage := s.find(s.keyOf[id])
	return e, stage == arrived
}

func (s *keySet) find(key string) (entry, stage) {
	id, number := locate(key)
	if s.spent[id].numbers.has(number) {
		return entry{}, spent
	}
	if i := indexOf(s.receipts[id], number); i >= 0 {
		return s.receipts[id][i].entry, arrived
	}
	if claim, ok := s.claims[s.whole][key]; ok {
		return claim.entry, claimed
	}
	return entry{}, free
}

func indexOf(entries []keptEntry, number int) int {
	for i := range entries {
		if entries[i].number == number {
			return i
		}
	}
	return -1
}

// nextChange returns a channel that is closed by the next merge.
func (s *keySet) nextChange() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.changed
}

// merge takes in a page that the network has in some stream.
//
// Two copies of one memory have the same term and the same stream. The network gives each place in that stream to one
// of them, and the other's letters move to a new stream, where they are no pages of the term.
func (s *keySet) merge(p page, stream [8]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.Kind == opening {
		p.Term.Stream = stream
	}
	inTerm := p.Kind != termless && p.Term.Stream == stream
	if inTerm && p.Term.compare(s.newest) > 0 {
		s.newest = p.Term
	}
	if inTerm && p.Kind == whole && p.Term.compare(s.whole) > 0 {
		s.whole, s.wholeEdition = p.Term, 0
		maps.DeleteFunc(s.claims, func(t term, _ map[string]keptEntry) bool { return t.compare(s.whole) < 0 })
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

func (s *keySet) noteExtent(p *page) {
	maps.DeleteFunc(s.opened, func(t term, _ extent) bool { return t.compare(s.whole) <= 0 })
	_, seen := s.opened[p.Term]
	switch order := p.Term.compare(s.whole); {
	case order == 0:
		s.wholeEdition = max(s.wholeEdition, p.Edition)
	case order > 0 && (!seen || p.Kind == opening):
		s.opened[p.Term] = p.Known
	}
}

// extent returns how far it has the newest term that is whole.
func (s *keySet) extent() extent {
	s.mu.Lock()
	defer s.mu.Unlock()
	return extent{s.whole, s.wholeEdition}
}

// isDecided reports whether every later term must carry a key's entry on, given the extent before the last reading.
// Whoever opens a term reads the log afterwards, and so finds each claim that was there before the opening.
func (s *keySet) isDecided(key string, read extent) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, stage := s.find(key); stage != claimed {
		return stage == arrived
	}
	lacks := func(e extent) bool { return e.Term != s.whole || e.Edition < s.claims[s.whole][key].edition }
	return !lacks(read) && !slices.ContainsFunc(slices.Collect(maps.Values(s.opened)), lacks)
}

func (s *keySet) addClaim(e entry, in term, edition uint64) {
	if _, stage := s.find(e.Key); stage > claimed {
		return
	}
	if s.claims[in] == nil {
		s.claims[in] = map[string]keptEntry{}
	}
	s.claims[in][e.Key] = keptEntry{entry: e, edition: max(edition, s.claims[in][e.Key].edition)}
}

func (s *keySet) addReceipt(e entry, edition uint64) {
	id, number := locate(e.Key)
	if i := indexOf(s.receipts[id], number); i >= 0 {
		s.receipts[id][i].edition = max(s.receipts[id][i].edition, edition)
	} else if !s.spent[id].numbers.has(number) {
		s.receipts[id] = append(s.receipts[id], keptEntry{e, number, edition})
		s.keyOf[e.Receipt.ID] = e.Key
		s.factSize += len(wire.Encode(&e))
	}
	for _, claims := range s.claims {
		delete(claims, e.Key)
	}
}

func (s *keySet) addSpent(b block, edition uint64) {
	old, known := s.spent[b.ID]
	both := old.numbers.union(b.Numbers)
	switch pageHasAll, oldHasAll := slices.Equal(both, b.Numbers), slices.Equal(both, old.numbers); {
	case pageHasAll && oldHasAll:
		edition = max(edition, old.edition)
	case oldHasAll:
		edition = old.edition
	case !pageHasAll:
		edition = min(edition, old.edition)
	}
	s.spent[b.ID] = keptBlock{both, edition}
	if s.factSize += len(wire.Encode(&block{b.ID, both})); known {
		s.factSize -= len(wire.Encode(&block{b.ID, old.numbers}))
	}
	s.receipts[b.ID] = slices.DeleteFunc(s.receipts[b.ID], func(e keptEntry) bool {
		gone := b.Numbers.has(e.number)
		if gone {
			delete(s.keyOf, e.Receipt.ID)
			s.factSize -= len(wire.Encode(&e.entry))
		}
		return gone
	})
	if len(s.receipts[b.ID]) == 0 {
		delete(s.receipts, b.ID)
	}
	s.dropMarks(b)
}

// head returns the newest term, the newest that is whole, and the highest edition.
func (s *keySet) head() (newest, whole term, edition uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.newest, s.whole, s.edition
}

// upTo returns all that needs a page up to some edition.
func (s *keySet) upTo(edition uint64) contents {
	return s.claimsUpTo(edition).and(s.factsUpTo(edition))
}

// claimsUpTo returns the claims that count, of those that need a page up to some edition.
func (s *keySet) claimsUpTo(edition uint64) (c contents) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, claim := range s.claims[s.whole] {
		if _, stage := s.find(key); stage == claimed && claim.edition <= edition {
			c.Entries = append(c.Entries, claim.entry)
		}
	}
	slices.SortFunc(c.Entries, func(a, b entry) int { return strings.Compare(a.Key, b.Key) })
	return c
}

// factsUpTo returns the facts that need a page up to some edition.
func (s *keySet) factsUpTo(edition uint64) (c contents) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, entries := range s.receipts {
		for _, e := range entries {
			if e.edition <= edition {
				c.Entries = append(c.Entries, e.entry)
			}
		}
	}
	for id, b := range s.spent {
		if b.edition <= edition {
			c.Spent = append(c.Spent, block{id, b.numbers})
		}
	}
	for _, marks := range s.marks {
		for _, m := range marks {
			if m.edition <= edition {
				c.Marks = append(c.Marks, m.answerMark)
			}
		}
	}
	return c
}

// fitsIn reports whether all that it says takes fewer than so many bytes.
func (s *keySet) fitsIn(room int) bool {
	s.mu.Lock()
	room -= s.factSize
	s.mu.Unlock()
	return s.claimsFitIn(room)
}

// claimsFitIn is fitsIn for the claims alone.
func (s *keySet) claimsFitIn(room int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, claim := range s.claims[s.whole] {
		if room <= 0 {
			break
		}
		if _, stage := s.find(claim.Key); stage == claimed {
			room -= len(wire.Encode(&claim.entry))
		}
	}
	return room > 0
}
