package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/lanternet/lanternet/internal/protocol/keylog"
)

// reconciler follows an identity's delivered keys until the log has their receipts. It then notes that in the journal,
// which gets a record if another copy has sent the message. And it has the log mark the answers that the journal has. No caller waits for either.
type reconciler struct {
	*keeper
	scope   string
	journal *journal
	wake    chan struct{}

	mu   sync.Mutex
	keys []string
}

func (r *reconciler) add(keys ...string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.keys = append(r.keys, keys...)
	signal(r.wake)
}

func (r *reconciler) take() (keys []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	keys, r.keys = r.keys, nil
	return keys
}

// run works until ctx ends. It pauses after each commit, since posts wait for the same file.
func (r *reconciler) run(ctx context.Context) error {
	waiting := map[string]bool{}
	for {
		ended, change := ctx.Err() != nil, r.keyLog.keys.NextChange()
		for _, key := range r.take() {
			waiting[key] = true
		}
		unnoted, err := r.sift(waiting)
		for batch := range slices.Chunk(unnoted, moveBatch) {
			err = cmp.Or(err, r.journal.noteLogged(batch))
			if pause(ctx, firstPause) != nil { // the next start finds any further batches again
				break
			}
		}
		if err != nil || ended {
			return err
		}
		if len(waiting) == 0 {
			change = nil
		}
		select {
		case <-r.wake:
		case <-change:
		case <-ctx.Done():
		}
	}
}

// sift takes from a set the keys that the log has as arrived or spent. It returns those that the journal is to note.
func (r *reconciler) sift(waiting map[string]bool) (unnoted []keylog.Entry, err error) {
	err = r.journal.view(func(b books) error {
		for key := range waiting {
			e, stage := r.keyLog.keys.Get(r.scope + key)
			if stage >= keylog.Arrived {
				delete(waiting, key)
			}
			if stage != keylog.Arrived {
				continue
			}
			known, err := b.read(key)
			if errors.Is(err, errSpent) || !validKey.MatchString(key) {
				continue
			}
			if err != nil || !known.Logged {
				unnoted = append(unnoted, e)
			}
			for kind := range keylog.AnswerKind(answerKinds) {
				if b.answer(e.Receipt.ID, e.To, kind) != nil {
					r.noteAnswer(keylog.Answer{Pair: e.Pair(), ID: e.Receipt.ID, Kind: kind})
				}
			}
		}
		return nil
	})
	return unnoted, err
}

func (j *journal) noteLogged(entries []keylog.Entry) error {
	return j.change(func(b books) (err error) {
		for _, e := range entries {
			_, key := keylog.SplitScope(e.Key)
			r, unread := b.read(key)
			switch {
			case isUnused(r, unread):
				r = &record{Key: key, note: note{Logged: true}}
				r.adopt(&e)
				err = errors.Join(err, b.add(r, e.Receipt.Verified))
			case unread == nil: // or it has been deleted meanwhile
				if r.Logged = true; r.State == unknown {
					r.adopt(&e)
				}
				err = errors.Join(err, b.write(r))
			}
		}
		return err
	})
}
