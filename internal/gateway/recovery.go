package gateway

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/dossier"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/internal/protocol/sent"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// The gateway may be lost after a delivery, and before the log has its receipt. No caller has had a 200. A copy gets
// the receipt from the section, which keeps that of each stream's last message. All messages after the one in question
// have claims, and the log gets a stream's receipts in order. So claims lead back from that last message to the one.

// recoveryTime is how long the members have to show a receipt.
const recoveryTime = 10 * time.Second

func placeOf(s *client.Sending, e *mail.Envelope) *keylog.Place {
	p := &keylog.Place{Stream: s.Message.Stream.Nonce, After: s.Message.After.Hash, Position: s.Position}
	p.Rank = s.Message.Rank
	if p.IsFile() {
		p.First = s.Message.Number()
	}
	if e != nil && !e.Sent.IsZero() {
		p.Sent = uint64(e.Sent.UnixMilli())
	}
	return p
}

// receiptOf returns what a delivery says of the message at a position, which is that delivery's or leads to it.
func receiptOf(d *client.Delivery, at mail.Position) *keylog.Receipt {
	return (*keylog.Receipt)(sent.Summarize(&dossier.Dossier{Receipt: &d.Receipt, Key: d.Key, Made: d.At}, at))
}

// coveredBy returns the claims that lead to a delivery, with their receipts.
func coveredBy(d *client.Delivery, claims []keylog.Entry) (covered []keylog.Entry) {
	byID := map[quorum.Hash]keylog.Entry{}
	for _, e := range claims {
		byID[e.Place.Position.Hash] = e
	}
	for e := byID[d.ID()]; e.Place != nil; {
		at := e.Place
		e.Receipt, e.Place = receiptOf(d, at.Position), nil
		covered, e = append(covered, e), byID[at.After]
	}
	return covered
}

// placedClaims returns the identity's claims that name their messages.
func (v *keyView) placedClaims() []keylog.Entry {
	return slices.DeleteFunc(v.keyLog.keys.ClaimsUpTo(math.MaxUint64).Entries, func(e keylog.Entry) bool {
		scope, _ := keylog.SplitScope(e.Key)
		return scope != v.scope || e.Place == nil || e.Place.IsFile()
	})
}

// streamOf returns the stream of a claim that has a place.
func (v *keyView) streamOf(claim *keylog.Entry) mail.Stream {
	stream := v.signer
	stream.Recipient, stream.Nonce = client.Identity(claim.To).Address(), claim.Place.Stream
	return stream
}

// recoverReceipt gives the log a claimed key's receipt, if the section shows one. Otherwise the key stays unknown.
func (v *keyView) recoverReceipt(ctx context.Context, key string) error {
	e, stage := v.inLog(key)
	if stage != keylog.Claimed || e.Place == nil || e.Place.IsFile() {
		return nil
	}
	asking, cancel := context.WithTimeout(ctx, recoveryTime)
	defer cancel()
	delivery, none := v.client.ReceiptFrom(asking, v.streamOf(&e), e.Place.Position.Number)
	if none != nil || !delivery.Receipt.Attestation.Lock.IsZero() { // only a post that repeats the letter can unlock it
		return context.Cause(ctx)
	}
	if err := v.reread(ctx); err != nil { // a copy that runs may have gone on
		return err
	}
	covered := coveredBy(&delivery, v.placedClaims())
	return v.awaitKeys(ctx, v.chores.add(func(c *chores) { c.receipts = append(c.receipts, covered...) }))
}

// recoverAll does that at the start for the keys that only the log has, since their receipts expire within hours.
func (v *keyView) recoverAll(ctx context.Context) error {
	if err := v.awaitKeys(ctx, v.chores.add(func(*chores) {})); err != nil {
		return err
	}
	claims, ended := v.placedClaims(), map[[8]byte]bool{}
	slices.SortFunc(claims, func(a, b keylog.Entry) int { return cmp.Compare(a.Place.Number(), b.Place.Number()) })
	for _, e := range claims {
		_, key := keylog.SplitScope(e.Key)
		if r, err := v.journal.get(key); ended[e.Place.Stream] || err == nil && r.State == pending {
			continue
		}
		if err := v.recoverReceipt(ctx, key); err != nil {
			return err
		}
		_, stage := v.inLog(key)
		ended[e.Place.Stream] = stage == keylog.Claimed
	}
	return nil
}
