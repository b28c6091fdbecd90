package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/internal/patience"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/mail"
)

// A claim grants its key to one signed letter, which only a lost disk may have had. The claim has that letter's place,
// salt and time, and a repeated post has its content. So any copy can sign the same letter again, as if it had been
// restored from a backup of that disk.

// takeOver sends an attempt's message if its key is unknown, and updates the attempt. After a failure the key stays
// unknown.
func (s *sender) takeOver(ctx context.Context, a *attempt) {
	if a.err != nil || a.known.State != unknown || !a.matches(a.known) {
		return
	}
	claim, stage := s.keys.inLog(a.posted.Key)
	if stage != keylog.Claimed || claim.Place == nil || claim.Place.Number() == 0 {
		return
	}
	if earlier, found := s.firstBefore(&claim); found {
		const text = "outcome unknown: another copy of the gateway has or had the message on its way, behind that of " +
			"the key %s; post that again first, or delete it"
		a.known.Reason = fmt.Sprintf(text, earlier)
		return
	}
	delivery, err := repeat(ctx, s.client, &claim, a.posted, s.bodies())
	if err != nil {
		s.log.Warn("a message that another copy had claimed has no receipt", "key", a.posted.Key, "reason", err)
		return
	}
	claim.Receipt, claim.Place = receiptOf(&delivery, delivery.Receipt.Message), nil
	a.err = s.keys.awaitKeys(ctx, s.keys.chores.add(func(c *chores) { c.receipts = append(c.receipts, claim) }))
	if a.err == nil {
		a.known, a.err = s.keys.current(a.posted.Key)
	}
}

// takeOverQueue is takeOver for the end of a recipient's queue, which was posted before the log had been read.
// The records stay pending meanwhile, and new posts wait behind them, so that no free key overtakes a claimed one.
// The caller has the recipient's turn.
func (s *sender) takeOverQueue(to client.Identity, count int) error {
	var records []*record
	err := s.journal.db.View(func(tx *boltfile.Tx) (err error) {
		records, err = lastQueued(tx, to, count)
		return err
	})
	if err != nil {
		return s.journal.mustSave(err)
	}
	if !slices.ContainsFunc(records, func(r *record) bool { return s.claimed(r) != nil }) {
		return s.signAnew(to, count)
	}
	turn := s.turns.of(to)
	turn.unsent, turn.room = slices.Clip(records), maxBatch
	go func() {
		for _, r := range records {
			if known := s.claimed(r); known != nil {
				s.takeOver(s.keys.open, &attempt{posted: r, known: known})
			}
		}
		defer s.turns.take(to)()
		if s.keys.open.Err() == nil && s.signAnew(to, len(s.turns.of(to).unsent)) == nil { // or the gateway is closed
			for _, r := range records {
				s.dropBody(r.Key, r.Body)
			}
		}
	}()
	return nil
}

// claimed returns what the log says of a record's key, if that is a claim for the same message, and otherwise nil.
func (s *sender) claimed(r *record) *record {
	e, stage := s.keys.inLog(r.Key)
	if stage != keylog.Claimed || e.To != r.To || e.Digest != r.Digest {
		return nil
	}
	known := &record{Key: r.Key}
	known.adopt(&e)
	return known
}

var errNoOrigin = errors.New("its claim is from an earlier release, and lacks the envelope's time")

// repeat sends a claim's letter, whose content and envelope a record has. It ends after recoveryTime without progress.
func repeat(
	ctx context.Context, c *client.Client, claim *keylog.Entry, r *record, large bodies,
) (client.Delivery, error) {
	ctx, cancel := patience.WithTimeout(ctx, recoveryTime)
	defer cancel()
	at := claim.Place
	original := client.Original{
		To: claim.To, Nonce: at.Stream, Salt: claim.Salt, ID: at.Position.Hash,
		After: mail.Position{Number: at.Number() - 1, Hash: at.After},
	}
	switch {
	case r.Digest != claim.Digest:
		return client.Delivery{}, errKeyInUse
	case r.Envelope == nil:
		return original.Repeat(ctx, c, r.Content)
	case at.Sent == 0:
		return client.Delivery{}, errNoOrigin
	}
	envelope := *r.Envelope
	envelope.Sent = time.UnixMilli(int64(at.Sent))
	if r.Body == "" {
		return original.RepeatPost(ctx, c, envelope, bytes.NewReader(r.Content))
	}
	body, err := large.open(r)
	if err != nil {
		return client.Delivery{}, err
	}
	defer body.Close()
	return original.RepeatPost(ctx, c, envelope, body)
}

// firstBefore returns the key of the earliest claim whose message may be due before that of a claim with a place.
// A client begins a stream only once its earlier ones to that recipient have ended. So streams go in the order of their
// first claims, and one that has begun goes before those that have not.
func (s *sender) firstBefore(claim *keylog.Entry) (key string, found bool) {
	type rival struct {
		*keylog.Place
		key string
	}
	var rivals []rival
	orders := map[[8]byte]uint64{} // by stream
	for _, e := range s.keys.keyLog.keys.ClaimsUpTo(math.MaxUint64).Entries {
		if e.Pair() == claim.Pair() {
			_, key := keylog.SplitScope(e.Key)
			r := rival{cmp.Or(e.Place, new(keylog.Place)), key}
			rivals, orders[r.Stream] = append(rivals, r), max(orders[r.Stream], r.Order)
		}
	}
	at := claim.Place
	rivals = slices.DeleteFunc(rivals, func(r rival) bool {
		if r.Stream == at.Stream {
			return r.Number() == 0 || r.Number() >= at.Number()
		}
		_, own := s.salts.Load(r.key)
		return at.Number() > 1 || own || orders[r.Stream] > at.Order
	})
	if len(rivals) == 0 {
		return "", false
	}
	return slices.MinFunc(rivals, func(a, b rival) int {
		return cmp.Or(cmp.Compare(orders[a.Stream], orders[b.Stream]), cmp.Compare(a.Number(), b.Number()))
	}).key, true
}
