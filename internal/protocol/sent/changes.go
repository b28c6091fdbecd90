package sent

import (
	"cmp"
	"errors"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/dossier"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A Change is what a driver does to the ledger, in the commit that has the same turn's records.
// Each names its letter by the recipient and the number of its last part, which stay if the letter moves.
type Change interface{ Apply(*Ledger) }

// Begin comes with a letter's first part. If a record with its key awaits a message, the letter becomes that one's.
type Begin struct {
	Record
	Time time.Time
}

// Apply implements Change.
func (c Begin) Apply(l *Ledger) {
	if c.Key != "" {
		if r := l.WithKey(c.Key); r != nil && r.State == Pending && !r.IsSigned() {
			r.Number, r.Opening, r.Envelope = c.Number, c.Opening, c.Envelope
			l.Put(r)
			return
		}
	}
	l.Add(&c.Record, c.Time)
}

// Letter names a pending record whose message is signed.
type Letter struct {
	To     address.Address
	Number uint64
}

func (at Letter) edit(l *Ledger, change func(*Record)) {
	if r := l.Signed(at.To, at.Number); r != nil {
		change(r)
		l.Put(r)
	}
}

// Move comes with a letter that is signed again in another place.
type Move struct {
	Letter
	Opening *Opening
}

// Apply implements Change.
func (c Move) Apply(l *Ledger) {
	c.edit(l, func(r *Record) { r.Opening, r.Accepted = c.Opening, time.Time{} })
}

// Accept comes with an acceptance that is not a receipt.
type Accept struct {
	Letter
	Time time.Time
}

// Apply implements Change.
func (c Accept) Apply(l *Ledger) { c.edit(l, func(r *Record) { r.Accepted = c.Time }) }

// Deliver comes with a letter's receipt. The proof needs its Receipt, Key and Made.
type Deliver struct {
	Letter
	After mail.Position // of the message before its first part
	Proof *dossier.Dossier
	// Content is the content hash of the receipt's own message. The first letter of a run gives it, for Bridge.
	Content *quorum.Hash
}

// Apply implements Change.
func (c Deliver) Apply(l *Ledger) {
	c.edit(l, func(r *Record) {
		r.State, r.Ended, r.Receipt = Delivered, c.Proof.Made, Summarize(c.Proof, c.Proof.Receipt.Message)
		if r.Opening != nil {
			r.Opening.After = c.After
		}
		if l.SetProof(r, c.Proof); c.Content != nil {
			l.lengthenRun(r, c.Proof.Receipt, *c.Content)
		}
		l.Enqueue(r, ToStamp)
	})
}

// Summarize returns what a receipt says of the message at a position, which is the receipt's or leads to it.
func Summarize(d *dossier.Dossier, at mail.Position) *Summary {
	a, key := &d.Receipt.Attestation, cmp.Or(d.Key, new(chain.Key))
	return &Summary{
		ID: at.Hash, Number: at.Number, Verified: d.Made.UTC().Truncate(time.Millisecond),
		Key: a.Key.String(), Signers: a.Certificate.Signers.Len(), Members: len(key.Roster),
	}
}

// GiveUp comes with a letter that can get no receipt.
type GiveUp struct {
	Letter
	Reason error
	Time   time.Time
}

// Apply implements Change.
func (c GiveUp) Apply(l *Ledger) {
	c.edit(l, func(r *Record) {
		r.State, r.Ended, r.Reason = Unknown, c.Time, "outcome unknown: "+c.Reason.Error()
		if errors.Is(c.Reason, mail.ErrSignature) || errors.Is(c.Reason, mail.ErrTooLarge) {
			r.State, r.Reason = Refused, c.Reason.Error()
		}
	})
}

// Withdraw comes with a letter that is taken back. A record with a draft stays pending, and awaits another message.
type Withdraw struct {
	Letter
	Time time.Time
}

// Apply implements Change.
func (c Withdraw) Apply(l *Ledger) {
	c.edit(l, func(r *Record) {
		if r.Number, r.Opening = 0, nil; l.Annex(r, Draft) == nil {
			r.State, r.Ended = Withdrawn, c.Time
		}
	})
}

// Confirm comes with a recipient's confirmation, which has been checked. A record keeps the first.
type Confirm struct{ *mail.Confirmation }

// Apply implements Change.
func (c Confirm) Apply(l *Ledger) {
	r := l.WithID(c.Letter, mail.AddressOf(c.Recipient))
	if r != nil && r.Confirmation == nil {
		r.Confirmation = c.Confirmation
		l.Put(r)
	}
}

// Func is any other change.
type Func func(*Ledger)

// Apply implements Change.
func (f Func) Apply(l *Ledger) { f(l) }

// Commit makes the changes of one commit, and then applies the retention.
func Commit(store kv.Store, changes []Change, now time.Time) error {
	return With(store, func(l *Ledger) error {
		for _, change := range changes {
			change.Apply(l)
		}
		l.Trim(now)
		return nil
	})
}
