package gateway

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/boltfile"
)

const (
	// stampEvery is how long receipts gather for one batch, unless it is full.
	stampEvery = 2 * time.Second
	stampBatch = 1024
	// leastReviewed lets a review go on while every batch is full.
	leastReviewed = stampBatch / 8
	// batchTime bounds one try, so that the operator hears of anchors that are down.
	batchTime = 10 * time.Minute
	// closingTime bounds the stamping of a gateway that stops. It lets a second member be asked.
	closingTime = 15 * time.Second
	// revisionPolls is how often in a key's life an idle gateway asks for revisions: by default every five minutes.
	revisionPolls = 72
)

var (
	// unstampedBucket has, in order of delivery, the keys of the records whose receipts may need a stamp.
	unstampedBucket = []byte("unstamped")
	// reviewedKey, in formatBucket, has the reviewMark by which the other receipts are judged.
	reviewedKey = []byte("reviewed")
	// reviewFromKey, beside it, has the key of the next record to be judged, until none is left.
	reviewFromKey = []byte("review from")
)

func awaitStamp(tx *boltfile.Tx, r *record) error {
	if r.Dossier == nil {
		return nil
	}
	return queueReceipt(tx, unstampedBucket, []byte(r.Key))
}

func queueReceipt(tx *boltfile.Tx, queue, key []byte) error {
	bucket := tx.Bucket(queue)
	place, err := bucket.NextSequence()
	return errors.Join(err, bucket.Put(binary.BigEndian.AppendUint64(nil, place), key))
}

func reviewMark(n *chain.Network) []byte {
	id := n.LatestID()
	return binary.BigEndian.AppendUint64(id[:], endedTerms(n))
}

func isReviewed(tx *boltfile.Tx, n *chain.Network) bool {
	return bytes.Equal(tx.Bucket(formatBucket).Get(reviewedKey), reviewMark(n))
}

// review queues some more of the old receipts. All are judged once for each revision, since that may have retired their
// anchors before they were stamped, and again when its overlap ends. They only fill up a batch, so that new receipts,
// whose keys are running out, never wait behind more than one.
func (j *journal) review(n *chain.Network) error {
	return j.change(func(tx *boltfile.Tx) (err error) {
		marks := tx.Bucket(formatBucket)
		from := bytes.Clone(marks.Get(reviewFromKey))
		if !isReviewed(tx, n) {
			from, err = nil, marks.Put(reviewedKey, reviewMark(n))
		} else if from == nil {
			return errUnchanged
		}
		room, queued := stampBatch, tx.Bucket(unstampedBucket).Cursor()
		for place, _ := queued.Seek(nil); place != nil && room > leastReviewed; place, _ = queued.Next() {
			room--
		}
		records := tx.Bucket(recordBucket).Cursor()
		key, _ := records.Seek(from)
		for ; key != nil && room > 0; key, _ = records.Next() {
			room, err = room-1, errors.Join(err, queueReceipt(tx, unstampedBucket, bytes.Clone(key)))
		}
		if key == nil {
			return errors.Join(err, marks.Delete(reviewFromKey))
		}
		return errors.Join(err, marks.Put(reviewFromKey, bytes.Clone(key)))
	})
}

// keptReceipt is a record's receipt file, on its way to the anchors and back.
type keptReceipt struct {
	key     string
	was     []byte
	dossier *client.Dossier
	former  []byte // its file before a renewal, if a seal could have saved that
	next    []byte // the queue in which it is to wait, if it is not whole and may yet become so
}

// queued returns the first places in a queue, and their receipts.
func (j *journal) queued(queue []byte) (places [][]byte, receipts []keptReceipt, err error) {
	err = j.db.View(func(tx *boltfile.Tx) error {
		cursor := tx.Bucket(queue).Cursor()
		for place, key := cursor.Seek(nil); place != nil && len(places) < stampBatch; place, key = cursor.Next() {
			places = append(places, bytes.Clone(place))
			r, err := read(tx, key)
			if err != nil { // it has been deleted
				continue
			}
			if dossier, err := dossierIn(tx, r); err == nil {
				receipts = append(receipts, keptReceipt{key: r.Key, was: r.Dossier, dossier: dossier})
			}
		}
		return nil
	})
	return places, receipts, err
}

// keepStamps frees some places, and saves each receipt that has a stamp, unless its record has changed meanwhile.
// The receipts have been judged by a network, and stay queued if a review by another has overtaken them.
func (j *journal) keepStamps(n *chain.Network, queue []byte, places [][]byte, receipts []keptReceipt) error {
	return j.db.Update(func(tx *boltfile.Tx) (err error) {
		for _, place := range places {
			err = errors.Join(err, tx.Bucket(queue).Delete(place))
		}
		reviewed := isReviewed(tx, n)
		for _, kept := range receipts {
			r, gone := read(tx, []byte(kept.key))
			if gone != nil || !bytes.Equal(r.Dossier, kept.was) {
				continue
			}
			if kept.next != nil {
				err = errors.Join(err, queueReceipt(tx, kept.next, []byte(r.Key)))
			} else if !reviewed {
				err = errors.Join(err, awaitStamp(tx, r))
			}
			if kept.dossier.Stamp != nil {
				if r.Former == nil && kept.dossier.Stamp.Seal == nil {
					r.Former = kept.former
				}
				r.setDossier(kept.dossier)
				err = errors.Join(err, write(tx, r))
			}
		}
		return err
	})
}

// stamper keeps a journal's receipts good as proof: it has them stamped, sealed and renewed.
type stamper struct {
	client    *client.Client
	journal   *journal
	log       *slog.Logger
	unstamped chan struct{} // has an element if a receipt may wait for its stamp
	lapsed    chan struct{} // likewise, for its renewal
}

func newStamper(j *journal, log *slog.Logger) *stamper {
	return &stamper{journal: j, log: log, unstamped: make(chan struct{}, 1), lapsed: make(chan struct{}, 1)}
}

// keepStamping has every receipt stamped while its key lives, since its file may be asked for only years later.
func (s *stamper) keepStamping(ctx context.Context) {
	for wait := stampEvery; pause(ctx, wait) == nil; {
		count, err := s.stampBatch(ctx)
		wait = stampEvery
		switch {
		case ctx.Err() != nil:
		case err != nil:
			s.log.Warn("some receipts have no stamp, and are proof only until their keys expire", "reason", err)
		case count == stampBatch:
			wait = 0
		case count == 0:
			s.awaitNews(ctx)
		}
	}
}

// awaitNews returns once there may be a new receipt, or a new revision.
func (s *stamper) awaitNews(ctx context.Context) {
	every := max(s.network().Params.Lifetime/revisionPolls, stampEvery)
	select {
	case <-s.unstamped:
	case <-ctx.Done():
	case <-time.After(every):
		ctx, cancel := context.WithTimeout(ctx, closingTime)
		defer cancel()
		// Revisions come with any key. The next poll tries again.
		_, _ = s.client.Section(ctx, s.client.Identity().Address())
	}
}

// network has all the revisions that the client knows.
func (s *stamper) network() (n *chain.Network) {
	s.client.Verifier(func(v *chain.Verifier) { n = v.Network() })
	return n
}

// stampRest is for a gateway that stops, since it may not run again while the receipts' keys live.
func (s *stamper) stampRest() {
	ctx, cancel := context.WithTimeout(context.Background(), closingTime)
	defer cancel()
	for {
		count, err := s.stampBatch(ctx)
		if err == nil && count == 0 {
			count, err = s.renewBatch(ctx)
		}
		if err != nil && !errors.Is(err, errClosed) {
			s.log.Warn("some receipts have no stamp: start the gateway again before their keys expire", "reason", err)
		}
		if err != nil || count == 0 || ctx.Err() != nil {
			return
		}
	}
}

// stampBatch returns how many places it has dealt with. It leaves lapsed receipts to keepRenewing.
func (s *stamper) stampBatch(ctx context.Context) (count int, err error) {
	n := s.network()
	if err := s.journal.mustSave(s.journal.review(n)); err != nil {
		return 0, err
	}
	places, receipts, err := s.journal.queued(unstampedBucket)
	if err != nil || len(places) == 0 {
		return 0, err
	}
	receipts = slices.DeleteFunc(receipts, func(kept keptReceipt) bool { return isWhole(n, kept.dossier) })
	ctx, cancel := context.WithTimeout(ctx, batchTime)
	defer cancel()
	err = s.client.Stamp(ctx, dossiersOf(receipts, func(d *client.Dossier) bool { return !hasExpired(n, d) })...)
	for i, kept := range receipts {
		if hasLapsed(n, kept.dossier) {
			receipts[i].next = lapsedBucket
		} else if err != nil && !isWhole(n, kept.dossier) {
			receipts[i].next = unstampedBucket
		}
	}
	defer signal(s.lapsed)
	return len(places), errors.Join(err, s.journal.mustSave(s.journal.keepStamps(n, unstampedBucket, places, receipts)))
}

func dossiersOf(receipts []keptReceipt, which func(*client.Dossier) bool) (dossiers []*client.Dossier) {
	for _, kept := range receipts {
		if which(kept.dossier) {
			dossiers = append(dossiers, kept.dossier)
		}
	}
	return dossiers
}

// isWhole reports whether a receipt has all that may be out of reach later: its stamp, and its founders' proofs.
func isWhole(n *chain.Network, d *client.Dossier) bool {
	if d.NeedsStamp(n) || stampHasEnded(n, d) {
		return false
	}
	_, err := d.Verify(n)
	return !errors.Is(err, client.ErrUnprovenFounders)
}

func hasExpired(n *chain.Network, d *client.Dossier) bool {
	return d.Key == nil || !time.Now().Before(d.Key.Expiry(n))
}

// hasLapsed reports whether only a renewal can still make a receipt whole.
func hasLapsed(n *chain.Network, d *client.Dossier) bool { return hasExpired(n, d) && !isWhole(n, d) }

// complete gives a record's receipt whatever it lacks of its proof, its stamp and its seal, and keeps those.
func (s *stamper) complete(ctx context.Context, r *record, dossier *client.Dossier) error {
	if former := s.sealedFormer(ctx, r); former != nil {
		former.Confirmation = dossier.Confirmation
		*dossier = *former
		return nil
	}
	kept := keptReceipt{key: r.Key, was: r.Dossier, dossier: dossier}
	had, proofs := dossier.Stamp, len(dossier.Founders)
	err := s.client.Complete(ctx, dossier)
	n := s.network()
	if hasLapsed(n, dossier) {
		if failure := errors.Join(s.renew(ctx, n, []*keptReceipt{&kept})); !errors.Is(failure, client.ErrTooLate) {
			err = failure
		}
	}
	if err != nil || dossier.Stamp == had && len(dossier.Founders) == proofs {
		return err
	}
	if !isWhole(n, dossier) {
		kept.next = unstampedBucket
	}
	return s.journal.mustSave(s.journal.keepStamps(n, nil, nil, []keptReceipt{kept}))
}
