package gateway

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/boltfile"
)

const (
	// stampEvery is how long receipts gather for one batch, unless it is full.
	stampEvery = 2 * time.Second
	stampBatch = 1024
	// batchTime bounds one try, so that the operator hears of anchors that are down.
	batchTime = 10 * time.Minute
	// closingTime bounds the stamping of a gateway that stops. It lets a second member be asked.
	closingTime = 15 * time.Second
)

// unstampedBucket has, in order of delivery, the keys of the records whose receipts wait for a stamp.
var unstampedBucket = []byte("unstamped")

func awaitStamp(tx *boltfile.Tx, r *record) error {
	if r.Dossier == nil {
		return nil
	}
	bucket := tx.Bucket(unstampedBucket)
	place, err := bucket.NextSequence()
	return errors.Join(err, bucket.Put(binary.BigEndian.AppendUint64(nil, place), []byte(r.Key)))
}

// openUnstamped makes that bucket, with the receipts that a journal had before there were stamps.
func openUnstamped(tx *boltfile.Tx) error {
	if bucket, err := tx.CreateBucketIfNotExists(unstampedBucket); err != nil || bucket.Sequence() > 0 {
		return err
	}
	return eachRecord(tx, awaitStamp)
}

// keptReceipt is a record's receipt file, on its way to the anchors and back.
type keptReceipt struct {
	key     string
	was     []byte
	dossier *client.Dossier
	again   bool // it has no stamp, and there is still time
}

// unstamped returns the first places in that bucket, and those of their receipts that still lack a stamp.
func (j *journal) unstamped() (places [][]byte, receipts []keptReceipt, err error) {
	err = j.db.View(func(tx *boltfile.Tx) error {
		cursor := tx.Bucket(unstampedBucket).Cursor()
		for place, key := cursor.Seek(nil); place != nil && len(places) < stampBatch; place, key = cursor.Next() {
			places = append(places, bytes.Clone(place))
			r, err := read(tx, key)
			if err != nil { // it has been deleted
				continue
			}
			if dossier, err := dossierIn(tx, r); err == nil && dossier.Stamp == nil {
				receipts = append(receipts, keptReceipt{key: r.Key, was: r.Dossier, dossier: dossier})
			}
		}
		return nil
	})
	return places, receipts, err
}

// keepStamps frees some places, and saves each receipt that has a stamp, unless its record has changed meanwhile.
func (j *journal) keepStamps(places [][]byte, receipts []keptReceipt) error {
	return j.db.Update(func(tx *boltfile.Tx) (err error) {
		for _, place := range places {
			err = errors.Join(err, tx.Bucket(unstampedBucket).Delete(place))
		}
		for _, kept := range receipts {
			r, gone := read(tx, []byte(kept.key))
			switch {
			case gone != nil || !bytes.Equal(r.Dossier, kept.was):
			case kept.again:
				err = errors.Join(err, awaitStamp(tx, r))
			case kept.dossier.Stamp != nil:
				r.setDossier(kept.dossier)
				err = errors.Join(err, write(tx, r))
			}
		}
		return err
	})
}

// keepStamping has every receipt stamped while its key lives, since its file may be asked for only years later.
func (g *Gateway) keepStamping(ctx context.Context) {
	for wait := stampEvery; pause(ctx, wait) == nil; {
		count, err := g.stampBatch(ctx)
		wait = stampEvery
		switch {
		case ctx.Err() != nil:
		case err != nil:
			g.log.Warn("some receipts have no stamp, and are proof only until their keys expire", "reason", err)
		case count == stampBatch:
			wait = 0
		case count == 0:
			select {
			case <-g.unstamped:
			case <-ctx.Done():
			}
		}
	}
}

// stampRest is for a gateway that stops, since it may not run again while the receipts' keys live.
func (g *Gateway) stampRest() {
	ctx, cancel := context.WithTimeout(context.Background(), closingTime)
	defer cancel()
	for {
		count, err := g.stampBatch(ctx)
		if err != nil && !errors.Is(err, errClosed) {
			g.log.Warn("some receipts have no stamp: start the gateway again before their keys expire", "reason", err)
		}
		if err != nil || count == 0 {
			return
		}
	}
}

// stampBatch returns how many places it has dealt with.
func (g *Gateway) stampBatch(ctx context.Context) (count int, err error) {
	places, receipts, err := g.journal.unstamped()
	if err != nil || len(places) == 0 {
		return 0, err
	}
	dossiers := make([]*client.Dossier, len(receipts))
	for i, kept := range receipts {
		dossiers[i] = kept.dossier
	}
	ctx, cancel := context.WithTimeout(ctx, batchTime)
	defer cancel()
	err = g.client.Stamp(ctx, dossiers...)
	for i, d := range dossiers {
		receipts[i].again = d.Stamp == nil && d.Key != nil && time.Now().Before(d.Key.Expiry(g.config.Client.Network))
	}
	err = errors.Join(err, g.mustSave(g.journal.keepStamps(places, receipts)))
	return len(places), err
}

// complete gives a record's receipt whatever it lacks of its proof, its stamp and its seal, and keeps those.
func (g *Gateway) complete(ctx context.Context, r *record, dossier *client.Dossier) error {
	had, proofs := dossier.Stamp, len(dossier.Founders)
	if err := g.client.Complete(ctx, dossier); err != nil || dossier.Stamp == had && len(dossier.Founders) == proofs {
		return err
	}
	return g.mustSave(g.journal.keepStamps(nil, []keptReceipt{{key: r.Key, was: r.Dossier, dossier: dossier}}))
}
