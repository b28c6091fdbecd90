package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/patience"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/mail"
)

// A rollback takes the log's newest pages away, and brings back pages that were cleaned since. Only a new reader sees
// which. So the gateway reads the mailbox afresh, writes what only its memory has, and drops what has returned.

// surveyQuiet is how long a survey first waits for a letter before it asks whether there are more.
const surveyQuiet = time.Second

// rollbackState is how far a log has come after a rollback.
type rollbackState uint8

const (
	intact    rollbackState = iota
	rewriting               // what has the keylog.LostEdition
	dropping                // the oldest letters, while nothing needs them
)

// noteRollback has the log restored, since only the keylog.Set may still have some of its pages.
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
		l.keys.MarkLost(found)
		l.rollback = rewriting
	}
	if l.rollback != rewriting {
		return false, nil
	}
	if facts := l.keys.FactsUpTo(keylog.LostEdition); !facts.IsEmpty() {
		err = l.writeAs(ctx, keylog.Termless, facts.First(size))
	} else if !l.keys.ClaimsUpTo(keylog.LostEdition).IsEmpty() {
		err = l.commit(ctx, func() keylog.Contents { return l.keys.ClaimsUpTo(keylog.LostEdition).First(size) })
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
	needed := l.keys.OldestNeeded()
	if !slices.ContainsFunc(l.letters.all, func(letter logLetter) bool { return letter.edition < needed }) {
		l.rollback = intact
	}
	return l.rollback == dropping
}

// survey lists the letters anew with a new reader, and returns what they say. It may miss some. A restored section is
// slow to call a drain complete, and what is missed is only written twice.
func (m *logMailbox) survey(ctx context.Context) (found *keylog.Set, err error) {
	if m.reader, err = m.newReader(); err != nil {
		return nil, err
	}
	m.letters, m.heads, m.missed, found = newLetterList(), map[mail.Stream]uint64{}, 0, keylog.NewSet()
	// Any member can say that there is more, so the wait grows until the drain ends by itself.
	for quiet, more := surveyQuiet, true; more && err == nil; quiet *= 2 {
		flowing, cancel := patience.WithTimeout(ctx, quiet)
		_, err = m.drain(flowing, new([]formerPage), func(p keylog.Page, stream [8]byte) {
			found.Merge(p, stream)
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
