package gateway

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/patience"
	"github.com/lanternet/lanternet/mail"
)

// A rollback takes the log's newest pages away, and brings back pages that were cleaned since. Only a new reader sees
// which. So the gateway reads the mailbox afresh, writes what only its keySet still says, and drops what has returned.

// lostEdition is the edition of whatever no page is known to say. Any cleaning writes that again too.
const lostEdition = 0

// surveyQuiet is how long a survey first waits for a letter before it asks whether there are more.
const surveyQuiet = time.Second

// rollbackState is how far a log has come after a rollback.
type rollbackState uint8

const (
	intact    rollbackState = iota
	rewriting               // what has the lostEdition
	dropping                // the oldest letters, while nothing needs them
)

// noteRollback has the log restored, since only the keySet may still have some of its pages.
func (l *keyLog) noteRollback(client.Rollback) {
	l.rolledBack.Store(true)
	signal(l.room)
}

// restore writes again about so many bytes of what a rollback has lost, and reports whether it has.
// It does not wait for room, since a key that the log lacks can be sent twice.
func (l *keyLog) restore(ctx context.Context, size int) (wrote bool, err error) {
	if l.rolledBack.Swap(false) {
		found, err := l.survey(ctx)
		if err != nil {
			return false, err
		}
		l.keys.markLost(found)
		l.rollback = rewriting
	}
	if l.rollback != rewriting {
		return false, nil
	}
	if facts := l.keys.factsUpTo(lostEdition); !facts.isEmpty() {
		err = l.writeAs(ctx, termless, facts.first(size))
	} else if !l.keys.claimsUpTo(lostEdition).isEmpty() {
		err = l.commit(ctx, func() contents { return l.keys.claimsUpTo(lostEdition).first(size) })
	} else {
		l.rollback = dropping
		return false, nil
	}
	if errors.Is(err, errLogFull) || errors.Is(err, errNotWritten) {
		return errors.Is(err, errNotWritten), nil
	}
	return true, err
}

// hasReturnedLetters reports whether a rollback has left letters that can be dropped without writing anything again.
func (l *keyLog) hasReturnedLetters() bool {
	if l.rollback != dropping {
		return false
	}
	needed := l.keys.oldestNeeded()
	if !slices.ContainsFunc(l.letters.all, func(letter logLetter) bool { return letter.edition < needed }) {
		l.rollback = intact
	}
	return l.rollback == dropping
}

// survey lists the letters anew with a new reader, and returns what they say. It may miss some. A restored section is
// slow to call a drain complete, and what is missed is only written twice.
func (m *logMailbox) survey(ctx context.Context) (found *keySet, err error) {
	if m.reader, err = m.newReader(); err != nil {
		return nil, err
	}
	m.letters, m.heads, m.missed, found = newLetterList(), map[mail.Stream]uint64{}, 0, newKeySet()
	// Any member can say that there is more, so the wait grows until the drain ends by itself.
	for quiet, more := surveyQuiet, true; more && err == nil; quiet *= 2 {
		flowing, cancel := patience.WithTimeout(ctx, quiet)
		_, err = m.drain(flowing, new([]formerPage), func(p page, stream [8]byte) {
			found.merge(p, stream)
			patience.Renew(flowing, 0)
		})
		if more = err != nil && flowing.Err() != nil; more {
			more, err = m.reader.HasMore(ctx, m.heads)
		}
		cancel()
	}
	if errors.Is(err, client.ErrIncomplete) {
		err = nil
	}
	return found, err
}

// markLost gives the lostEdition to all that another set lacks, or has only from older pages. Nothing else uses that set.
func (s *keySet) markLost(found *keySet) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, claim := range s.claims[s.whole] {
		if found.whole != s.whole || found.claims[s.whole][key].edition < claim.edition {
			claim.edition = lostEdition
			s.claims[s.whole][key] = claim
		}
	}
	for id, receipts := range s.receipts {
		for i, e := range receipts {
			if at := indexOf(found.receipts[id], e.number); at < 0 || found.receipts[id][at].edition < e.edition {
				receipts[i].edition = lostEdition
			}
		}
	}
	for id, marks := range s.marks {
		for i, m := range marks {
			if at := indexOfMark(found.marks[id], m.answerMark); at < 0 || found.marks[id][at].edition < m.edition {
				marks[i].edition = lostEdition
			}
		}
	}
	for id, b := range s.spent {
		if other := found.spent[id]; other.edition < b.edition || !slices.Equal(other.numbers, b.numbers) {
			s.spent[id] = keptBlock{b.numbers, lostEdition}
		}
	}
}

// oldestNeeded returns the edition below which no page says anything that later pages do not.
func (s *keySet) oldestNeeded() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	oldest := uint64(math.MaxUint64)
	for key, claim := range s.claims[s.whole] {
		if _, stage := s.find(key); stage == claimed {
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
