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
	"github.com/lanternet/lanternet/internal/patience"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/mail"
)

// A claim grants its key to one signed letter, which only a lost disk may have had. The claim has that letter's place,
// salt, rank and time, and a repeated post has its content. So any copy can sign the same letter again, as if it had been
// restored from a backup of that disk.

// admitRepeat lets an attempt be submitted if the log has a claim for its message, and that is in turn. The log then
// takes the message back, and takeOverQueue repeats the claim. Ahead has the keys that are submitted just before.
func (s *sender) admitRepeat(a *attempt, ahead map[string]bool) {
	claim, claimed := s.claimOf(a.posted)
	if !claimed || a.err != nil || a.known.State != unknown {
		return
	}
	a.known.Reason = s.outOfTurn(&claim, func(key string) bool {
		r, err := s.journal.get(key)
		return ahead[key] || err == nil && r.State == pending
	})
	a.posted.repeats = a.known.Reason == ""
}

// claimOf returns what the log says of a record's key, if that is a claim for the same message, and names its place.
func (s *sender) claimOf(r *record) (claim keylog.Entry, claimed bool) {
	e, stage := s.keys.inLog(r.Key)
	same := stage == keylog.Claimed && e.To == r.To && e.Digest == r.Digest
	return e, same && e.Place != nil && e.Place.Number() > 0
}

// outOfTurn says which key is due before a claim's, if there is one that is not on its way already.
func (s *sender) outOfTurn(claim *keylog.Entry, onItsWay func(key string) bool) (reason string) {
	earlier, found := s.firstBefore(claim, onItsWay)
	if !found {
		return ""
	}
	return fmt.Sprintf("%s, behind that of the key %s; post that again first, or delete it", reasonClaimed, earlier)
}

// takeOverQueue has the claims among a recipient's unsigned records repeated, and the others signed anew.
// The records stay pending meanwhile, and new posts wait behind them, so that no free key overtakes a claimed one.
// No caller's wait has a part in it. The caller has the recipient's turn.
func (s *sender) takeOverQueue(to client.Identity) error {
	var records []*record
	err := s.journal.view(func(b books) (err error) {
		records, err = b.unsigned(to)
		return err
	})
	if err != nil {
		return s.journal.mustSave(err)
	}
	switch turn := s.turns.of(to); {
	case turn.repeating:
		turn.unsent = records
	case slices.ContainsFunc(records, s.isClaimed):
		turn.unsent, turn.room, turn.repeating = records, maxBatch, true
		go s.repeatClaims(to)
	default:
		return s.signAnew(to)
	}
	return nil
}

func (s *sender) isClaimed(r *record) bool {
	_, claimed := s.claimOf(r)
	return claimed
}

// repeatClaims ends each claimed record as soon as it has been repeated. The log gets its receipt meanwhile.
func (s *sender) repeatClaims(to client.Identity) {
	repeated := map[string]bool{}
	for r, claim := s.nextClaimed(to, nil); r != nil; r, claim = s.nextClaimed(to, r) {
		reason := s.outOfTurn(&claim, func(key string) bool { return repeated[key] })
		if reason == "" {
			s.takeOver(r, &claim)
		}
		if s.keys.open.Err() != nil {
			return
		}
		body := r.Body
		if s.journal.mustSave(s.journal.endRepeat(r, &claim, reason)) != nil {
			return // the gateway is closed
		}
		s.dropBody(r.Key, body)
		if repeated[r.Key] = claim.Receipt != nil; claim.Receipt != nil {
			s.keys.chores.add(func(c *chores) { c.receipts = append(c.receipts, claim) })
			s.keys.reconciler.add(r.Key)
		}
	}
}

// nextClaimed takes a record that has ended from a recipient's turn, and returns the next that is to be repeated.
// Once there is none, it has the rest signed anew.
func (s *sender) nextClaimed(to client.Identity, ended *record) (*record, keylog.Entry) {
	defer s.turns.take(to)()
	turn := s.turns.of(to)
	turn.unsent = slices.DeleteFunc(turn.unsent, func(r *record) bool { return ended != nil && r.Key == ended.Key })
	for _, r := range turn.unsent {
		if claim, claimed := s.claimOf(r); claimed {
			return r, claim
		}
	}
	rest := turn.unsent
	if turn.repeating = false; s.signAnew(to) == nil { // or the gateway is closed
		for _, r := range rest {
			s.dropBody(r.Key, r.Body)
		}
	}
	return nil, keylog.Entry{}
}

// takeOver sends a claimed record's letter, and gives the claim its receipt if one comes.
func (s *sender) takeOver(r *record, claim *keylog.Entry) {
	delivery, err := repeat(s.keys.open, s.client, claim, r, s.bodies())
	if err != nil {
		s.log.Warn("a message that another copy had claimed has no receipt", "key", r.Key, "reason", err)
		return
	}
	claim.Receipt, claim.Place = receiptOf(&delivery, delivery.Receipt.Message), nil
}

// endRepeat gives a pending record the outcome of its claim.
func (j *journal) endRepeat(queued *record, e *keylog.Entry, reason string) error {
	r := *queued
	r.adopt(e)
	r.Reason = cmp.Or(reason, r.Reason)
	return j.change(func(b books) error { return b.write(&r) })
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
		To: claim.To, Nonce: at.Stream, Salt: claim.Salt, ID: at.Position.Hash, Rank: at.Rank, Held: true,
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
func (s *sender) firstBefore(claim *keylog.Entry, onItsWay func(key string) bool) (key string, found bool) {
	type rival struct {
		*keylog.Place
		key  string
		salt uint64
	}
	var rivals []rival
	orders := map[[8]byte]uint64{} // by stream
	for _, e := range s.keys.keyLog.keys.ClaimsUpTo(math.MaxUint64).Entries {
		if e.Pair() == claim.Pair() {
			_, key := keylog.SplitScope(e.Key)
			r := rival{cmp.Or(e.Place, new(keylog.Place)), key, e.Salt}
			rivals, orders[r.Stream] = append(rivals, r), max(orders[r.Stream], r.Order)
		}
	}
	at := claim.Place
	rivals = slices.DeleteFunc(rivals, func(r rival) bool {
		if onItsWay(r.key) {
			return true
		}
		if r.Stream == at.Stream {
			return r.Number() == 0 || r.Number() >= at.Number()
		}
		sending, signed := s.sendings.Load(r.key)
		own := signed && sending.(*client.Sending).Message.Salt == r.salt
		return at.Number() > 1 || own || orders[r.Stream] > at.Order
	})
	if len(rivals) == 0 {
		return "", false
	}
	return slices.MinFunc(rivals, func(a, b rival) int {
		return cmp.Or(cmp.Compare(orders[a.Stream], orders[b.Stream]), cmp.Compare(a.Number(), b.Number()))
	}).key, true
}
