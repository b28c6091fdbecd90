package gateway

import (
	"context"
	"errors"
	"sync"

	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
)

// loggedBucket has the keys whose receipts a log has had. Those may be told after a start, before the log is read.
var loggedBucket = []byte("logged")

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
	err = r.journal.db.View(func(tx *boltfile.Tx) error {
		for key := range waiting {
			e, stage := r.keyLog.keys.Get(r.scope + key)
			if stage >= keylog.Arrived {
				delete(waiting, key)
			}
			if stage != keylog.Arrived || tx.Bucket(recordBucket).Get([]byte(key)) == nil {
				continue
			}
			if tx.Bucket(loggedBucket).Get([]byte(key)) == nil {
				unnoted = append(unnoted, key)
			}
			for _, kind := range []keylog.AnswerKind{keylog.ReplyKind, keylog.ConfirmationKind} {
				if len(tx.Bucket(bucketOf(kind)).Get(answerKey(e.Receipt.ID, e.To))) > len(awaited) {
					r.noteAnswer(keylog.Answer{Pair: e.Pair(), ID: e.Receipt.ID, Kind: kind})
				}
			}
		}
		return nil
	})
	return unnoted, err
}

func (j *journal) noteLogged(keys []string) error {
	return j.db.Update(func(tx *boltfile.Tx) (err error) {
		for _, key := range keys {
			if tx.Bucket(recordBucket).Get([]byte(key)) != nil { // it may have been deleted meanwhile
				err = errors.Join(err, tx.Bucket(loggedBucket).Put([]byte(key), []byte{1}))
			}
		}
		return err
	})
}
