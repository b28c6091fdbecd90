package gateway

import (
	"context"
	"errors"
	"sync"

	"github.com/lanternet/lanternet/internal/protocol/keylog"
)

// reconciler follows an identity's delivered keys until the log has their receipts. It then notes that in the journal,
// and has the log mark the answers that the journal has. No caller waits for either.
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
		if err == nil && len(unnoted) > 0 {
			err = r.journal.noteLogged(unnoted)
			_ = pause(ctx, firstPause) // the next round sees the end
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
func (r *reconciler) sift(waiting map[string]bool) (unnoted []string, err error) {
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
			if err != nil {
				continue // it has been deleted, or only the log has it
			}
			if !known.Logged {
				unnoted = append(unnoted, key)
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

func (j *journal) noteLogged(keys []string) error {
	return j.change(func(b books) (err error) {
		for _, key := range keys {
			if r, gone := b.read(key); gone == nil { // it may have been deleted meanwhile
				r.Logged = true
				err = errors.Join(err, b.write(r))
			}
		}
		return err
	})
}
