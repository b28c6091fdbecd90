package keylog

import (
	"math"
	"slices"
)

// LostEdition is the edition of whatever no page is known to say. Any cleaning writes that again too.
const LostEdition = 0

// MarkLost gives the LostEdition to all that another set lacks, or has only from older pages.
// Nothing else may use that set.
func (s *Set) MarkLost(found *Set) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, claim := range s.claims[s.whole] {
		if found.whole != s.whole || found.claims[s.whole][key].edition < claim.edition {
			claim.edition = LostEdition
			s.claims[s.whole][key] = claim
		}
	}
	for id, receipts := range s.receipts {
		for i, e := range receipts {
			if at := indexOf(found.receipts[id], e.number); at < 0 || found.receipts[id][at].edition < e.edition {
				receipts[i].edition = LostEdition
			}
		}
	}
	for id, marks := range s.marks {
		for i, m := range marks {
			if at := indexOfMark(found.marks[id], m.Mark); at < 0 || found.marks[id][at].edition < m.edition {
				marks[i].edition = LostEdition
			}
		}
	}
	for id, b := range s.spent {
		if other := found.spent[id]; other.edition < b.edition || !slices.Equal(other.numbers, b.numbers) {
			s.spent[id] = keptBlock{b.numbers, LostEdition}
		}
	}
}

// OldestNeeded returns the edition below which no page says anything that later pages do not.
func (s *Set) OldestNeeded() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	oldest := uint64(math.MaxUint64)
	for key, claim := range s.claims[s.whole] {
		if _, stage := s.find(key); stage == Claimed {
			oldest = min(oldest, claim.edition)
		}
	}
	for _, receipts := range s.receipts {
		for _, e := range receipts {
			oldest = min(oldest, e.edition)
		}
	}
	for _, marks := range s.marks {
		for _, m := range marks {
			oldest = min(oldest, m.edition)
		}
	}
	for _, b := range s.spent {
		oldest = min(oldest, b.edition)
	}
	return min(oldest, s.edition)
}
