package gateway

import (
	"context"
	"errors"
	"slices"

	"github.com/lanternet/lanternet/client"
)

// A renewal needs the recipient's section, which may be down for long. A stamp must come while the receipt's key
// lives. So renewals have a queue and a goroutine of their own.

// lapsedBucket is like unstampedBucket, for the receipts whose keys have expired before they were whole.
var lapsedBucket = []byte("lapsed")

// keepRenewing serves that queue until ctx ends.
func (s *stamper) keepRenewing(ctx context.Context) {
	for ctx.Err() == nil {
		switch count, err := s.renewBatch(ctx); {
		case ctx.Err() != nil:
		case err != nil:
			s.log.Warn("some receipts have no stamp, and could not be renewed", "reason", err)
			_ = pause(ctx, stampEvery) // the loop sees the end
		case count == 0:
			select {
			case <-s.lapsed:
			case <-ctx.Done():
			}
		}
	}
}

// renewBatch returns how many places it has dealt with.
func (s *stamper) renewBatch(ctx context.Context) (count int, err error) {
	n := s.network()
	places, receipts, err := s.journal.queued(lapsedBucket)
	if err != nil || len(places) == 0 {
		return 0, err
	}
	receipts = slices.DeleteFunc(receipts, func(kept keptReceipt) bool { return isWhole(n, kept.dossier) })
	ctx, cancel := context.WithTimeout(ctx, batchTime)
	defer cancel()
	stamping := s.client.Stamp(ctx, dossiersOf(receipts, func(d *client.Dossier) bool {
		return !hasExpired(n, d) || !d.NeedsStamp(n) // Founders can be asked at any time.
	})...)
	var lapsed []*keptReceipt
	for i := range receipts {
		if hasLapsed(n, receipts[i].dossier) {
			lapsed = append(lapsed, &receipts[i])
		}
	}
	sealing, renewing := s.renew(ctx, n, lapsed)
	unanswered := ctx.Err() != nil || sealing != nil || errors.Is(renewing, context.DeadlineExceeded)
	err = errors.Join(stamping, sealing, renewing)
	for i, kept := range receipts {
		hopeless := !unanswered && slices.Contains(lapsed, &receipts[i])
		if err != nil && !hopeless && !isWhole(n, kept.dossier) {
			receipts[i].next = lapsedBucket
		}
	}
	return len(places), errors.Join(err, s.journal.mustSave(s.journal.keepStamps(n, lapsedBucket, places, receipts)))
}
