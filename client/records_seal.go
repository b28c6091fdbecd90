package client

import (
	"context"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/sent"
	"github.com/lanternet/lanternet/mail"
)

// A stamp ends when its anchors retire, unless a revision seals it. Once the receipt's key has expired too, only a
// renewal helps. A renewal has a later date, so the seal is asked for first, and the former receipt is kept.

// stampHasEnded reports whether a stamped receipt is no proof without a seal that it lacks.
func stampHasEnded(n *chain.Network, d *Dossier) bool {
	now := time.Now()
	if d.Stamp == nil || now.Before(d.Stamp.Stamp.Ends(n)) || n.Latest().Expired(now) {
		return false
	}
	finding, err := d.Verify(n)
	return err == nil && !now.Before(finding.Expiry)
}

// endedTerms counts terms whose stamps have ended. It grows as an overlap ends, which brings no new revision.
func endedTerms(n *chain.Network) (count uint64) {
	all := []*chain.Terms{n.FormerAnchors()}
	for _, revision := range n.Revisions() {
		all = append(all, &revision.Terms)
	}
	for _, terms := range all {
		if terms != nil && !time.Now().Before(n.StampsEnd(terms)) {
			count++
		}
	}
	return count
}

// seal asks for the seals of lapsed receipts whose stamps have ended. It returns those that only a renewal can help.
func (s *stamper) seal(ctx context.Context, n *chain.Network, lapsed []*keptReceipt) (due []*keptReceipt, err error) {
	var ended []*keptReceipt
	for _, kept := range lapsed {
		if d := kept.dossier; stampHasEnded(n, d) && !d.NeedsStamp(n) {
			ended, kept.former = append(ended, kept), d.File()
		} else {
			due = append(due, kept)
		}
	}
	err = s.c.Stamp(ctx, dossiersOf(ended, anyDossier)...)
	n = s.network()
	for _, kept := range ended {
		if err == nil && stampHasEnded(n, kept.dossier) {
			due = append(due, kept)
		}
	}
	return due, err
}

// renewFromAfar renews receipts whose messages their section no longer recounts, by the hashes of later records.
func (s *stamper) renewFromAfar(ctx context.Context, left []*keptReceipt) error {
	var receipts []*mail.Receipt
	err := s.c.Records.view(func(l *sent.Ledger) error {
		var records []*sent.Record
		left = slices.DeleteFunc(left, func(kept *keptReceipt) bool {
			r := l.Get(kept.was.Serial)
			if r != nil && r.HasProof() {
				records = append(records, r)
			}
			return r == nil || !r.HasProof()
		})
		receipts = l.Bridge(records)
		return nil
	})
	if err != nil {
		return err
	}
	var bridged, originals []*Dossier
	for i, kept := range left {
		d := *kept.dossier
		if d.Receipt = receipts[i]; len(d.Receipt.Later) > len(kept.dossier.Receipt.Later) {
			bridged, originals = append(bridged, &d), append(originals, kept.dossier)
		}
	}
	err = s.c.Renew(ctx, bridged...)
	n := s.network()
	for i, d := range bridged {
		if !hasExpired(n, d) && d.Receipt.Connects(n) == nil {
			*originals[i] = *d
		}
	}
	return err
}

// sealedFormer returns the receipt that a record had before its renewal, if the seal has come after all, or else nil.
func (s *stamper) sealedFormer(ctx context.Context, r *sent.Record) *Dossier {
	if r.Former == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, completeStampTime)
	defer cancel()
	former, err := ParseDossier(r.Former)
	if err != nil || s.c.Stamp(ctx, former) != nil {
		return nil
	}
	if finding, err := former.Verify(s.network()); err != nil || !finding.Sealed {
		return nil
	}
	return former
}
