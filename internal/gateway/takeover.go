package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/patience"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/internal/protocol/sent"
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
	a.known.Reason = s.outOfTurn(&claim, func(key string) bool { return ahead[key] || s.hasState(key, pending, delivered) })
	a.posted.repeats = a.known.Reason == ""
}

// hasState reports whether the journal has a key in one of some states. It has a delivery before the log does.
func (s *sender) hasState(key string, states ...sent.State) bool {
	r, err := s.journal.get(key)
	return err == nil && slices.Contains(states, r.State)
}

// claimOf returns what the log says of a record's key, if that is a claim for the same message, and names its place.
func (s *sender) claimOf(r *record) (claim keylog.Entry, claimed bool) {
	e, stage := s.keys.inLog(r.Key)
	same := stage == keylog.Claimed && r.isMessage(e.To, e.Digest)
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
	for r, claim := s.nextClaimed(to, nil); r != nil; r, claim = s.nextClaimed(to, r) {
		reason := s.outOfTurn(&claim, func(key string) bool { return s.hasState(key, delivered) })
		if reason == "" {
			s.takeOver(r, &claim)
		}
		if s.keys.open.Err() != nil {
			return
		}
		body := r.Body
		if claim.Receipt != nil {
			s.keys.reconciler.add(r.Key)
		}
		if s.journal.mustSave(s.journal.endRepeat(r, &claim, reason)) != nil {
			return // the gateway is closed
		}
		s.dropBody(r.Key, body)
		if claim.Receipt != nil {
			s.keys.chores.add(func(c *chores) { c.receipts = append(c.receipts, claim) })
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

// takeOver sends a claimed record's letter, and gives the claim its receipt. Like any saved message, the letter outlasts
// an outage and a full mailbox. It gets no receipt only if it can never have one, or the gateway closes.
func (s *sender) takeOver(r *record, claim *keylog.Entry) {
	delivery, err := repeat(s.keys.open, s.client, claim, r, s.bodies())
	for errors.Is(err, context.DeadlineExceeded) && !s.followsAGap(claim, err) {
		delivery, err = repeat(s.keys.open, s.client, claim, r, s.bodies())
	}
	if err != nil {
		s.log.Warn("a message that another copy had claimed has no receipt", "key", r.Key, "reason", err)
		return
	}
	claim.Receipt, claim.Place = receiptOf(&delivery, delivery.Receipt.Message), nil
}

// followsAGap reports whether a claim's letter is late because the message before it has never arrived, as when that
// one's key was deleted instead of being posted again. It says so only once it has ruled out all other causes.
func (s *sender) followsAGap(claim *keylog.Entry, late error) bool {
	at := claim.Place
	if _, logged := s.keys.keyLog.keys.WithReceipt(at.After); logged || at.Number() == 1 {
		return false
	}
	if errors.Is(late, mail.ErrMailboxFull) || errors.Is(late, mail.ErrOverloaded) {
		return false
	}
	ctx, cancel := context.WithTimeout(s.keys.open, recoveryTime)
	defer cancel()
	stream := s.keys.streamOf(claim)
	for _, section := range []address.Address{s.client.Identity().Address(), stream.Recipient} {
		if count, err := s.client.Headcount(ctx, section); err != nil || count.Short() {
			return false
		}
	}
	_, none := s.client.ReceiptFrom(ctx, stream, at.Number()-1)
	return none != nil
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
	case !r.isMessage(claim.To, claim.Digest):
		return client.Delivery{}, errKeyInUse
	case r.Envelope == nil:
		return original.Repeat(ctx, c, r.Content)
	case at.Sent == 0:
		return client.Delivery{}, errNoOrigin
	}
	envelope := *r.Envelope
	if r.Digest != claim.Digest {
		envelope.Type = r.Spaced.Type
	}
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
	for _, e := range s.keys.keyLog.keys.ClaimsOf(claim.Pair()) {
		_, key := keylog.SplitScope(e.Key)
		r := rival{cmp.Or(e.Place, new(keylog.Place)), key, e.Salt}
		rivals, orders[r.Stream] = append(rivals, r), max(orders[r.Stream], r.Order)
	}
	at := claim.Place
	rivals = slices.DeleteFunc(rivals, func(r rival) bool {
		if r.Stream == at.Stream {
			return r.Number() == 0 || r.Number() >= at.Number()
		}
		sending, signed := s.sendings.Load(r.key)
		own := signed && sending.(*client.Sending).Message.Salt == r.salt
		return at.Number() > 1 || own || orders[r.Stream] > at.Order
	})
	inOrder := func(a, b rival) int {
		byStream := cmp.Compare(orders[a.Stream], orders[b.Stream])
		return cmp.Or(byStream, cmp.Compare(a.Number(), b.Number()), cmp.Compare(a.key, b.key))
	}
	if len(rivals) == 0 {
		return "", false
	}
	// The message just before was let on its way by this same rule, so a long backlog needs one look for each.
	if last := slices.MaxFunc(rivals, inOrder); last.Stream == at.Stream && onItsWay(last.key) {
		return "", false
	}
	slices.SortFunc(rivals, inOrder)
	if i := slices.IndexFunc(rivals, func(r rival) bool { return !onItsWay(r.key) }); i >= 0 {
		return rivals[i].key, true
	}
	return "", false
}
