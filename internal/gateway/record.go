package gateway

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/internal/protocol/sent"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// The states of a key. One that is refused was never signed, and may be tried again.
const pending, delivered, refused, unknown = sent.Pending, sent.Delivered, sent.Refused, sent.Unknown

const reasonClaimed = "outcome unknown: another copy of the gateway has or had the message on its way"

// record is what the gateway knows of one idempotency key. It is kept as the client's record with that key.
type record struct {
	Key     string
	To      client.Identity
	State   sent.State
	Reason  string
	Receipt *keylog.Receipt
	note
	draft

	kept      *sent.Record // as it was read; nil if only the log has the key
	repeats   bool         // it was posted under a key that the log has claimed for the same message
	unchecked bool         // as in message
}

// note is the gateway's own part of a record.
type note struct {
	Digest quorum.Hash // of the content
	// Contested says that a caller was told "pending" for other content, before the gateway found that the key had been used.
	Contested bool
	// Logged says that a log has had the receipt. That may then be told after a start, before the log is read.
	Logged bool
}

// Code implements the encoding.
func (n *note) Code(c *wire.Coder) {
	n.Digest.Code(c)
	c.Bool(&n.Contested)
	c.Bool(&n.Logged)
}

// draft is what a pending record's message is signed from, as often as the log takes it back.
type draft struct {
	Content []byte `json:",omitempty"`
	// Envelope is nil if the message has none. Body names the file that has the Content, if that is large.
	Envelope *mail.Envelope `json:",omitempty"`
	Body     string         `json:",omitempty"`
	Spaced   *spaced        `json:",omitempty"`
	formerUse
}

// isMessage reports whether a recipient and a digest are those of the record's message.
func (r *record) isMessage(to client.Identity, digest quorum.Hash) bool {
	return r.To == to && (r.Digest == digest || r.Spaced != nil && r.Spaced.Digest == digest)
}

// hasFile reports whether the record has its receipt file. One that another copy has delivered has not.
func (r *record) hasFile() bool { return r.kept != nil && r.kept.HasProof() }

// mayBeConfirmed reports whether a delivered message may have asked for a confirmation. The log does not say.
func (r *record) mayBeConfirmed() bool {
	return !r.hasFile() || r.kept.Envelope != nil && r.kept.Envelope.Confirm
}

// adopt makes a record say what the log does of its key.
func (r *record) adopt(e *keylog.Entry) {
	r.Contested = r.Contested || r.State == pending && r.kept != nil && !r.isMessage(e.To, e.Digest)
	r.To, r.Digest, r.Receipt = e.To, e.Digest, e.Receipt
	r.State, r.Reason = delivered, ""
	if e.Receipt == nil {
		r.State, r.Reason = unknown, reasonClaimed
	}
}

// books is one transaction of a journal.
type books struct {
	*boltfile.Tx
	*sent.Ledger
	span *logSpan
}

// read returns a key's record.
func (b books) read(key string) (*record, error) {
	kept := b.WithKey(key)
	if kept == nil {
		return nil, cmp.Or(b.checkUnspent(key), errNoSuchKey)
	}
	return b.whole(kept)
}

// recordOf returns all of a record but its draft.
func recordOf(kept *sent.Record) (*record, error) {
	r := &record{
		Key: kept.Key, To: client.Identity(kept.To), State: kept.State, Reason: kept.Reason,
		Receipt: (*keylog.Receipt)(kept.Receipt), kept: kept,
	}
	return r, wire.Decode(kept.Note, &r.note)
}

func (b books) whole(kept *sent.Record) (*record, error) {
	r, err := recordOf(kept)
	if err == nil && r.State == pending {
		err = json.Unmarshal(b.Annex(kept, sent.Draft), &r.draft)
	}
	return r, err
}

// queue returns the pending records to a recipient, or with nil to all, in order.
func (b books) queue(to *address.Address) (records []*record, err error) {
	for _, kept := range b.Pending(to) {
		if kept.Key == "" { // a journal of format 9 had its outcome, and the client is yet to find that again
			continue
		}
		r, err := b.whole(kept)
		if err != nil {
			return nil, err
		}
		records = append(records, r)
	}
	return records, nil
}

// unsigned returns the end of a recipient's queue, for which the client has no messages.
func (b books) unsigned(to client.Identity) ([]*record, error) {
	records, err := b.queue(new(to.Address()))
	for len(records) > 0 && records[0].kept.IsSigned() {
		records = records[1:]
	}
	return records, err
}

// add saves a record in the place of any other with its key. A pending one goes to the end of its recipient's queue.
func (b books) add(r *record, at time.Time) error {
	if old := b.WithKey(r.Key); old != nil {
		b.Erase(old.Serial)
	}
	r.kept = &sent.Record{Key: r.Key, Envelope: r.Envelope}
	r.fill(r.kept, at)
	b.Add(r.kept, at)
	if r.State != pending {
		return nil
	}
	encoded, err := json.Marshal(&r.draft)
	b.SetAnnex(r.kept, sent.Draft, encoded)
	return err
}

func (r *record) fill(kept *sent.Record, at time.Time) {
	kept.SetRecipient(quorum.PublicKey(r.To))
	kept.State, kept.Reason, kept.Receipt, kept.Note = r.State, r.Reason, (*sent.Summary)(r.Receipt), wire.Encode(&r.note)
	if r.State != pending && kept.Ended.IsZero() {
		kept.Ended = at
	}
	if r.Contested {
		kept.Envelope = nil
	}
}

// write saves the changes to a record. It must have been read in this transaction, or have no message in the client.
func (b books) write(r *record) error {
	kept := b.WithKey(r.Key)
	if kept == nil {
		return b.add(r, time.Now())
	}
	r.fill(kept, time.Now())
	b.Put(kept)
	return nil
}

func spentIn(bucket *boltfile.Bucket, block []byte) (numbers keylog.Spans, err error) {
	if value := bucket.Get(block); value != nil {
		err = wire.Decode(value, &numbers)
	}
	return numbers, err
}

// addSpent notes a key under its block's ID, which follows a prefix.
func addSpent(bucket *boltfile.Bucket, prefix []byte, key string) error {
	id, number := keylog.Locate(key)
	block := slices.Concat(prefix, id[:])
	numbers, err := spentIn(bucket, block)
	numbers = numbers.Union(keylog.Spans{{First: number, Last: number}})
	return errors.Join(err, bucket.Put(block, wire.Encode(&numbers)))
}

func (b books) checkUnspent(key string) error {
	id, number := keylog.Locate(key)
	numbers, err := spentIn(b.Bucket(spentBucket), id[:])
	if numbers.Has(number) {
		return errSpent
	}
	return err
}

// spend erases all that is kept under a key, and notes that the key is spent.
func (b books) spend(key string) error {
	if kept := b.WithKey(key); kept != nil {
		b.takeUpStrays(kept)
		b.Erase(kept.Serial)
	}
	err := addSpent(b.Bucket(spentBucket), nil, key)
	if bucket, prefix := b.span.spent(); prefix != nil {
		err = errors.Join(err, addSpent(b.Bucket(bucket), prefix, b.span.scope+key))
	}
	return err
}
