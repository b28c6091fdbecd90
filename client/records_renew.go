package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/sent"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A renewal needs its recipient's section, which may be down, or may have forgotten the stream and then says nothing.
// And a command runs for seconds. So renewals wait for each other only briefly, and each is saved as it comes.

const (
	// So many renewals begin at once. One that has no answer after renewalTurn goes on, and lets another begin.
	renewalsAtOnce, renewalTurn = 32, time.Second
	// An overdue receipt has one try: a brief one among others, unless the client runs on or the user has asked for it.
	briefTry, fullTry = 2 * time.Second, completeStampTime
)

// isOverdue reports whether a receipt never had a stamp, and is so old that sections may have forgotten its stream.
func (k *keptReceipt) isOverdue(n *chain.Network, now time.Time) bool {
	return !k.was.IsStamped() && now.Sub(k.was.Ended) > (1+mail.KeptEpochs).Start(n).Sub(n.Founded)
}

// renewOne is for a receipt whose file is wanted now.
func (s *stamper) renewOne(ctx context.Context, n *chain.Network, kept *keptReceipt) error {
	due, err := s.seal(ctx, n, []*keptReceipt{kept})
	if len(due) == 0 {
		return err
	}
	err = s.renewGroup(ctx, n, due, fullTry)
	switch {
	case err == nil:
		return s.c.Stamp(ctx, kept.dossier)
	case errors.Is(err, ErrTooLate):
		return errors.Join(err, s.renewFromAfar(ctx, due))
	case kept.isOverdue(n, time.Now()) && s.c.ended(ctx) == nil:
		return ErrTooLate
	}
	return err
}

// renewGroup renews receipts that have one attestation, and leaves them without a stamp.
func (s *stamper) renewGroup(ctx context.Context, n *chain.Network, group []*keptReceipt, try time.Duration) error {
	if group[0].isOverdue(n, time.Now()) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, try)
		defer cancel()
	}
	_, err := renewUnstamped(ctx, s.c, dossiersOf(group, anyDossier))
	return err
}

// inRenewalOrder groups receipts by attestation. The order is drawn, so that the same stuck groups do not come first in
// each run. Overdue groups come last.
func inRenewalOrder(n *chain.Network, due []*keptReceipt) (groups [][]*keptReceipt) {
	byAttestation := map[quorum.Hash][]*keptReceipt{}
	for _, kept := range due {
		attested := kept.dossier.Receipt.Attestation.Position.Hash
		byAttestation[attested] = append(byAttestation[attested], kept)
	}
	var overdue [][]*keptReceipt
	for _, group := range byAttestation {
		if group[0].isOverdue(n, time.Now()) {
			overdue = append(overdue, group)
		} else {
			groups = append(groups, group)
		}
	}
	rand.Shuffle(len(groups), func(i, j int) { groups[i], groups[j] = groups[j], groups[i] })
	return append(groups, overdue...)
}

// startRenewals sets each receipt's failure, and then gives it to the channel. It closes the channel after the last.
func (s *stamper) startRenewals(
	ctx context.Context, n *chain.Network, due []*keptReceipt, try time.Duration, renewed chan<- *keptReceipt,
) {
	var running sync.WaitGroup
	turns := make(chan struct{}, renewalsAtOnce)
	for _, group := range inRenewalOrder(n, due) {
		turns <- struct{}{}
		endTurn := sync.OnceFunc(func() { <-turns })
		running.Go(func() {
			defer endTurn()
			defer time.AfterFunc(renewalTurn, endTurn).Stop()
			err := s.renewGroup(ctx, n, group, try)
			for _, kept := range group {
				kept.failure = err
				renewed <- kept
			}
		})
	}
	running.Wait()
	close(renewed)
}

// renewAll has receipts renewed. Those that have come are stamped together and saved, while the others go on.
func (s *stamper) renewAll(ctx context.Context, n *chain.Network, due []*keptReceipt, try time.Duration) (err error) {
	renewed := make(chan *keptReceipt, len(due))
	go s.startRenewals(ctx, n, due, try, renewed)
	for first := range renewed {
		some := []*keptReceipt{first}
		for len(renewed) > 0 {
			some = append(some, <-renewed)
		}
		err = errors.Join(err, s.keep(n, s.finishRenewals(ctx, n, some)))
	}
	if i := slices.IndexFunc(due, func(kept *keptReceipt) bool { return kept.failure != nil }); i >= 0 {
		err = errors.Join(err, due[i].failure)
	}
	return err
}

// finishRenewals has renewed receipts stamped, and tries those again that their section no longer recounts. It returns
// the receipts that are whole.
func (s *stamper) finishRenewals(ctx context.Context, n *chain.Network, tried []*keptReceipt) (whole []keptReceipt) {
	var renewed, far []*keptReceipt
	for _, kept := range tried {
		if kept.failure == nil {
			renewed = append(renewed, kept)
		} else if errors.Is(kept.failure, ErrTooLate) {
			far = append(far, kept)
		}
	}
	finish := func(some []*keptReceipt, err error) {
		for _, kept := range some {
			if kept.failure = errors.Join(kept.failure, err); isWhole(n, kept.dossier) {
				kept.failure, whole = nil, append(whole, *kept)
			}
		}
	}
	finish(renewed, s.c.Stamp(ctx, dossiersOf(renewed, anyDossier)...))
	if len(far) > 0 {
		finish(far, s.renewFromAfar(ctx, slices.Clone(far)))
	}
	return whole
}

// isHopeless reports whether a lapsed receipt's try was its last: it was refused, or it is overdue and has had no
// answer while other mail got receipts.
func (s *stamper) isHopeless(n *chain.Network, kept *keptReceipt) bool {
	if !errors.Is(kept.failure, context.DeadlineExceeded) {
		return true
	}
	checked := s.c.store.lastCheck()
	return hasLapsed(n, kept.dossier) && kept.isOverdue(n, checked) && time.Since(checked) < time.Minute
}

// keepRenewing serves the queue of lapsed receipts until ctx ends.
func (s *stamper) keepRenewing(ctx context.Context) {
	for ctx.Err() == nil && s.c.ctx.Err() == nil {
		switch count, err := s.renewBatch(ctx, fullTry); {
		case ctx.Err() != nil, s.c.ctx.Err() != nil:
		case err != nil:
			s.c.config.Log.Warn("some receipts have no stamp, and could not be renewed", "reason", err)
			pause(ctx, stampEvery)
		case count == 0:
			select {
			case <-s.lapsed:
			case <-ctx.Done():
			}
		}
	}
}

// renewBatch returns how many receipts it has dealt with.
func (s *stamper) renewBatch(ctx context.Context, try time.Duration) (count int, err error) {
	n := s.network()
	receipts, err := s.queued(sent.ToRenew)
	if err == nil && len(receipts) == stampBatch {
		err = s.requeue(n, receipts)
	}
	if err != nil || len(receipts) == 0 {
		return 0, err
	}
	lacking := notWhole(n, receipts)
	ctx, cancel := context.WithTimeout(ctx, batchTime)
	defer cancel()
	stamping := s.c.Stamp(ctx, dossiersOf(lacking, func(d *Dossier) bool {
		return !hasExpired(n, d) || !d.NeedsStamp(n) // Founders can be asked at any time.
	})...)
	lapsed := slices.DeleteFunc(slices.Clone(lacking), func(kept *keptReceipt) bool { return !hasLapsed(n, kept.dossier) })
	due, sealing := s.seal(ctx, n, lapsed)
	err = errors.Join(stamping, sealing, s.renewAll(ctx, n, due, try))
	answered := s.c.ended(ctx) == nil && sealing == nil
	for _, kept := range lacking {
		hopeless := answered && slices.Contains(lapsed, kept) && s.isHopeless(n, kept)
		if err != nil && !hopeless && !isWhole(n, kept.dossier) {
			kept.next = sent.ToRenew
		}
	}
	return len(receipts), errors.Join(err, s.keep(n, receipts))
}

// requeue puts a batch behind the others before it is tried, since the client may end before the batch does.
func (s *stamper) requeue(n *chain.Network, receipts []keptReceipt) error {
	receipts = slices.Clone(receipts)
	for i := range receipts {
		receipts[i].next = sent.ToRenew
	}
	return s.keep(n, receipts)
}

// lastCheck returns when the client last had a receipt, or the zero time.
func (s *store) lastCheck() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.checked == nil {
		return time.Time{}
	}
	return *s.checked
}
