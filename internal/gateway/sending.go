package gateway

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
)

// maxHanded lets the first messages of a batch be claimed and sent while the others are signed.
const maxHanded = 256

// attempt is a posted message, and what was known of its key when it came.
type attempt struct {
	posted, known *record
	err           error
	unchecked     bool // as in record
}

func (a *attempt) isNew() bool { return isUnused(a.known, a.err) || a.posted.repeats }

// isPending reports whether the same message is on its way already.
func (a *attempt) isPending() bool {
	return a.err == nil && a.known.State == pending && a.matches(a.known)
}

func (a *attempt) matches(r *record) bool { return a.posted.isMessage(r.To, r.Digest) }

// send sends a message unless its key has been used, and waits for the key's outcome until patience ends.
func (s *sender) send(ctx, patience context.Context, posted *record) (*record, error) {
	s.keys.freshen(ctx, patience)
	a := s.prepare(ctx, posted)
	if a.isNew() {
		if err := s.submit(posted); err != nil {
			return nil, err
		}
	}
	return s.conclude(ctx, patience, &a)
}

// prepare looks a message's key up. A new message is saved without a reading of the log, but not refused without one.
// Nor does one that repeats a claim wait for a reading. While the log cannot be read, a post's answer is unchecked.
func (s *sender) prepare(ctx context.Context, posted *record) attempt {
	a := attempt{posted: posted, unchecked: s.keys.learnOfCopies(ctx, posted.Key)}
	a.known, a.err = s.keys.current(posted.Key)
	s.admitRepeat(&a, nil)
	if !a.isNew() || s.keys.keyLog.isFull() && !posted.repeats {
		if a.known, a.err = s.keys.lookUp(ctx, posted.Key); errors.Is(a.err, errNoLookUp) {
			a.known, a.err = s.keys.current(posted.Key)
			a.unchecked = true
		}
		s.admitRepeat(&a, nil)
	}
	return a
}

// prepareAll looks keys up at once, so that they share a reading of the log. Either all see the first reading, or none.
func (s *sender) prepareAll(ctx context.Context, records []*record) []attempt {
	wasRead, attempts := s.keys.keyLog.wasRead.Load(), make([]attempt, len(records))
	var group sync.WaitGroup
	for i, posted := range records {
		group.Go(func() { attempts[i] = s.prepare(ctx, posted) })
	}
	group.Wait()
	if !wasRead && s.keys.keyLog.wasRead.Load() {
		return s.prepareAll(ctx, records)
	}
	return attempts
}

// conclude waits for the outcome of an attempt, which has been submitted if it is new.
func (s *sender) conclude(ctx, patience context.Context, a *attempt) (*record, error) {
	r, err := a.known, a.err
	if a.isNew() || a.isPending() {
		r, err = s.follow(ctx, patience, a.posted.Key)
	}
	if errors.Is(err, errNoLookUp) {
		r, err = s.keys.current(a.posted.Key)
		a.unchecked = true
	}
	switch {
	case errors.Is(err, errSpent):
		return nil, problem{err, http.StatusUnprocessableEntity}
	case err == nil && !a.matches(r):
		return nil, errKeyInUse
	case err == nil:
		r.unchecked = a.unchecked
	}
	return r, err
}

// submit sends one recipient's messages in order, except those whose keys the journal has already.
func (s *sender) submit(records ...*record) error {
	if len(records) == 0 {
		return nil
	}
	full := s.keys.keyLog.staysFull(s.keys.open)
	// The wait for the turn counts, so callers behind a file wait side by side.
	patience, cancel := context.WithTimeoutCause(context.Background(), roomWait, errBacklog)
	defer cancel()
	to := records[0].To
	defer s.turns.take(to)()
	turn := s.turns.of(to)
	fresh, err := s.journal.begin(records...)
	s.keys.chores.noteUnoffered(s.keys.scope, fresh)
	switch {
	case err != nil || len(fresh) == 0:
		return s.journal.mustSave(err)
	case full && !slices.ContainsFunc(fresh, func(r *record) bool { return r.repeats }):
		return s.refuse(errLogFull, fresh...)
	case len(fresh) <= turn.room:
		turn.unsent, turn.room = append(turn.unsent, fresh...), turn.room-len(fresh)
		return nil
	case len(turn.unsent) > 0:
		return s.refuse(errBacklog, fresh...)
	}
	return s.hand(patience, fresh)
}

// hand gives the client the end of a recipient's queue, up to maxHanded under one sync.
// If the client will not have a message, that is refused with all after it, so that a repeat keeps their order.
func (s *sender) hand(patience context.Context, records []*record) error {
	for len(records) > 0 {
		first, err := s.queue(patience, records[0])
		if err != nil {
			return s.refuse(err, records...)
		}
		handed := []held{{records[0], first, s}}
		for _, r := range records[1:min(len(records), maxHanded)] {
			sending, err := s.queue(expired(errBacklog), r)
			if err != nil {
				break // room comes only once those before it are let go
			}
			handed = append(handed, held{r, sending, s})
		}
		if err := s.saveAndWatch(handed); err != nil {
			return err
		}
		records = records[len(handed):]
	}
	return nil
}

// refuse ends records that the client has not taken.
func (s *sender) refuse(reason error, records ...*record) error {
	s.keys.chores.noteEnded(s.keys.scope, records)
	return s.journal.mustSave(s.journal.refuse(reason, records...))
}
