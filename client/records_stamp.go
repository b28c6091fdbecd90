package client

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/sent"
)

const (
	// stampEvery is how long receipts gather for one batch under KeepStamped, unless it is full.
	stampEvery = 2 * time.Second
	stampBatch = 1024
	// batchTime bounds one try, so that the operator hears of anchors that are down.
	batchTime = 10 * time.Minute
	// stampingsInALife is how often in a key's life receipts are stamped otherwise, and an idle KeepStamped asks for
	// revisions: by default every five minutes.
	stampingsInALife = 72
)

// stamper keeps the receipts of a directory's records good as proof: it has them stamped, sealed and renewed.
type stamper struct {
	c         *Client
	unstamped chan struct{} // has an element if a receipt may wait for its stamp
	lapsed    chan struct{} // likewise, for its renewal
}

// wake puts an element into a channel that holds one.
func wake(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// pause reports whether ctx has outlasted a wait.
func pause(ctx context.Context, wait time.Duration) bool {
	select {
	case <-time.After(wait):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// keptReceipt is a record's receipt file, on its way to the anchors and back.
type keptReceipt struct {
	was     *sent.Record
	dossier *Dossier
	former  []byte     // its file before a renewal, if a seal could have saved that
	next    sent.Queue // in which it is to wait, if it is not whole and may yet become so
	failure error      // of its renewal, or of the stamp for that
}

func receiptIn(l *sent.Ledger, r *sent.Record) keptReceipt {
	d := &Dossier{Confirmation: r.Confirmation}
	if p := l.Proof(r); p != nil { // or else the ledger fails
		d.setProof(p)
	}
	if o := r.Opening; o != nil {
		d.Opening = &Opening{After: o.After, Seed: o.Seed, Salt: o.Salt, Envelope: r.Envelope}
	}
	return keptReceipt{was: r, dossier: d}
}

// queued returns the first receipts of a queue.
func (s *stamper) queued(q sent.Queue) (receipts []keptReceipt, err error) {
	err = s.c.Records.view(func(l *sent.Ledger) error {
		for _, r := range l.Queued(q, stampBatch) {
			receipts = append(receipts, receiptIn(l, r))
		}
		return nil
	})
	return receipts, err
}

// keep saves each receipt that has a stamp, unless its record has changed meanwhile, and puts it in its next queue.
// The receipts have been judged by a network, and are queued again if a review by another has overtaken them.
func (s *stamper) keep(n *chain.Network, receipts []keptReceipt) error {
	mark := reviewMark(n)
	return s.c.Records.commit(sent.Func(func(l *sent.Ledger) {
		for _, kept := range receipts {
			r := l.Get(kept.was.Serial)
			if r == nil || !r.HasProofOf(kept.was) {
				continue
			}
			if kept.next == sent.NotQueued && r.Key != "" && l.IsReviewedOtherwise(mark) {
				kept.next = sent.ToStamp
			}
			if kept.dossier.Stamp != nil {
				if r.Former == nil && kept.dossier.Stamp.Seal == nil {
					r.Former = kept.former
				}
				l.SetProof(r, kept.dossier.proof())
			}
			l.Enqueue(r, kept.next)
			l.Put(r)
		}
	}))
}

// network has all the revisions that the client knows.
func (s *stamper) network() (n *chain.Network) {
	s.c.Verifier(func(v *chain.Verifier) { n = v.Network() })
	return n
}

// reviewMark changes with each revision, since that may have retired a receipt's anchors before it was stamped.
// It changes again when the revision's overlap ends.
func reviewMark(n *chain.Network) []byte {
	id := n.LatestID()
	return binary.BigEndian.AppendUint64(id[:], endedTerms(n))
}

// review queues more of the old receipts that have keys, if they are yet to be judged by a network.
func (s *stamper) review(n *chain.Network) error {
	mark, due := reviewMark(n), false
	err := s.c.Records.view(func(l *sent.Ledger) error {
		due = l.IsReviewDue(mark)
		return nil
	})
	if err != nil || !due {
		return err
	}
	return s.c.Records.commit(sent.Func(func(l *sent.Ledger) { l.Review(mark, stampBatch) }))
}

// keepStamping has every receipt stamped while its key lives, since its file may be asked for only years later.
func (s *stamper) keepStamping(ctx context.Context) {
	for wait := stampEvery; pause(ctx, wait); {
		count, err := s.stampBatch(ctx)
		wait = stampEvery
		switch {
		case ctx.Err() != nil, s.c.ctx.Err() != nil:
		case err != nil:
			s.c.config.Log.Warn("some receipts have no stamp, and are proof only until their keys expire", "reason", err)
		case count == stampBatch:
			wait = 0
		case count == 0:
			s.awaitNews(ctx)
		}
	}
}

// awaitNews returns once there may be a new receipt, or a new revision.
func (s *stamper) awaitNews(ctx context.Context) {
	every := max(s.network().Params.Lifetime/stampingsInALife, stampEvery)
	select {
	case <-s.unstamped:
	case <-ctx.Done():
	case <-time.After(every):
		ctx, cancel := context.WithTimeout(ctx, completeStampTime)
		defer cancel()
		// Revisions come with any key. The next poll tries again.
		_, _ = s.c.Section(ctx, s.c.Identity().Address())
	}
}

// stampAll empties both queues, unless something fails.
func (s *stamper) stampAll(ctx context.Context) error {
	for {
		count, err := s.stampBatch(ctx)
		if err == nil && count == 0 {
			count, err = s.renewBatch(ctx, briefTry)
		}
		if err != nil || count == 0 || ctx.Err() != nil {
			return err
		}
	}
}

// stampBatch returns how many receipts it has dealt with. It leaves lapsed ones to renewBatch.
func (s *stamper) stampBatch(ctx context.Context) (count int, err error) {
	n := s.network()
	if err := s.review(n); err != nil {
		return 0, err
	}
	receipts, err := s.queued(sent.ToStamp)
	if err != nil || len(receipts) == 0 {
		return 0, err
	}
	lacking := notWhole(n, receipts)
	ctx, cancel := context.WithTimeout(ctx, batchTime)
	defer cancel()
	err = s.c.Stamp(ctx, dossiersOf(lacking, func(d *Dossier) bool { return !hasExpired(n, d) })...)
	for _, kept := range lacking {
		if hasLapsed(n, kept.dossier) {
			kept.next = sent.ToRenew
		} else if err != nil && !isWhole(n, kept.dossier) {
			kept.next = sent.ToStamp
		}
	}
	defer wake(s.lapsed)
	return len(receipts), errors.Join(err, s.keep(n, receipts))
}

func notWhole(n *chain.Network, receipts []keptReceipt) (lacking []*keptReceipt) {
	for i := range receipts {
		if !isWhole(n, receipts[i].dossier) {
			lacking = append(lacking, &receipts[i])
		}
	}
	return lacking
}

func dossiersOf(receipts []*keptReceipt, which func(*Dossier) bool) (dossiers []*Dossier) {
	for _, kept := range receipts {
		if which(kept.dossier) {
			dossiers = append(dossiers, kept.dossier)
		}
	}
	return dossiers
}

func anyDossier(*Dossier) bool { return true }

// isWhole reports whether a receipt has all that may be out of reach later: its stamp, and its founders' proofs.
func isWhole(n *chain.Network, d *Dossier) bool {
	if d.NeedsStamp(n) || stampHasEnded(n, d) {
		return false
	}
	_, err := d.Verify(n)
	return !errors.Is(err, ErrUnprovenFounders)
}

func hasExpired(n *chain.Network, d *Dossier) bool {
	return d.Key == nil || !time.Now().Before(d.Key.Expiry(n))
}

// hasLapsed reports whether only a renewal can still make a receipt whole.
func hasLapsed(n *chain.Network, d *Dossier) bool { return hasExpired(n, d) && !isWhole(n, d) }

// complete gives a record's receipt whatever it lacks of its proof, its stamp and its seal, and keeps those.
func (s *stamper) complete(ctx context.Context, kept keptReceipt) (*Dossier, error) {
	d := kept.dossier
	if former := s.sealedFormer(ctx, kept.was); former != nil {
		former.Confirmation = d.Confirmation
		return former, nil
	}
	had, proofs := d.Stamp, len(d.Founders)
	err := s.c.Complete(ctx, d)
	n := s.network()
	if hasLapsed(n, d) {
		if failure := s.renewOne(ctx, n, &kept); !errors.Is(failure, ErrTooLate) {
			err = failure
		}
	}
	if err != nil {
		return nil, err
	}
	if d.Stamp == had && len(d.Founders) == proofs {
		return d, nil
	}
	if !isWhole(n, d) {
		kept.next = sent.ToStamp
	}
	return d, s.keep(n, []keptReceipt{kept})
}
