package gateway

import (
	"cmp"
	"context"
	"errors"
	"maps"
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

	// recall adds the keys that an earlier run has left unlogged. It does so once.
	recall func() error

	mu   sync.Mutex
	keys []string // that are yet to be looked at
	// waiting are those whose receipts the log lacked at the last look.
	waiting map[string]bool
}

func newReconciler(k *keeper, scope string, j *journal) *reconciler {
	r := &reconciler{keeper: k, scope: scope, journal: j, wake: make(chan struct{}, 1), waiting: map[string]bool{}}
	r.recall = sync.OnceValue(func() error {
		return j.eachDelivered(func(known *record) {
			if !known.Logged && !j.span.follows(known) {
				r.add(known.Key)
			}
		})
	})
	return r
}

func (r *reconciler) add(keys ...string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.keys = append(r.keys, keys...)
	signal(r.wake)
}

// followed returns the keys whose receipts the log may lack.
func (r *reconciler) followed() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.AppendSeq(slices.Clone(r.keys), maps.Keys(r.waiting))
}

// takeArrived returns the entries of the keys whose receipts the log has, and whether others are left.
// It drops those that the log has as spent.
func (r *reconciler) takeArrived() (arrived []keylog.Entry, left bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, key := range r.keys {
		r.waiting[key] = true
	}
	r.keys = nil
	maps.DeleteFunc(r.waiting, func(key string, _ bool) bool {
		e, stage := r.keyLog.keys.Get(r.scope + key)
		if stage == keylog.Arrived {
			arrived = append(arrived, e)
		}
		return stage >= keylog.Arrived
	})
	return arrived, len(r.waiting) > 0
}

// run works until ctx ends. It pauses after each commit, since posts wait for the same file.
func (r *reconciler) run(ctx context.Context) error {
	for {
		ended, change := ctx.Err() != nil, r.keyLog.keys.NextChange()
		arrived, left := r.takeArrived()
		unnoted, err := r.sift(arrived)
		for batch := range slices.Chunk(unnoted, moveBatch) {
			err = cmp.Or(err, r.journal.noteLogged(batch))
			if pause(ctx, firstPause) != nil { // the next start finds any further batches again
				break
			}
		}
		if err != nil || ended {
			return err
		}
		if !left {
			change = nil
		}
		select {
		case <-r.wake:
		case <-change:
		case <-ctx.Done():
		}
	}
}

// sift returns those of some receipts' entries that the journal is to note, and has their answers marked.
func (r *reconciler) sift(arrived []keylog.Entry) (unnoted []keylog.Entry, err error) {
	err = r.journal.view(func(b books) error {
		for _, e := range arrived {
			_, key := keylog.SplitScope(e.Key)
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
