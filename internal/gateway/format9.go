package gateway

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/internal/protocol/sent"
	"github.com/lanternet/lanternet/internal/sentimport"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Up to format 9 a journal kept records and queues of its own, and committed them apart from the client's. Only their
// order tied a key to its message. A migration moves the records into the client's ledger, and then aligns the pending
// ones with the client's messages. It goes on after a crash.

// The buckets of format 9. Each earlier format only lacks some.
var (
	recordBucket       = []byte("records")       // by idempotency key
	queueBucket        = []byte("queues")        // by recipient and place: the keys of the pending records
	endedBucket        = []byte("ended")         // by recipient: the mark of the last outcome
	loggedBucket       = []byte("logged")        // by key
	runBucket          = []byte("runs")          // by the hash of an attested position: the last hashes up to it
	replyBucket        = []byte("replies")       // by answerKey. A single byte stands for one that has not come
	confirmationBucket = []byte("confirmations") // likewise

	// leftBuckets are emptied once the records have been moved.
	leftBuckets = [][]byte{
		loggedBucket, runBucket, replyBucket, confirmationBucket, []byte("run-uses"), []byte("unstamped"), []byte("lapsed"),
	}
)

// These are in the formatBucket.
var (
	// unitedKey says that the file has the client's records. Up to format 4 the client had a file of its own, which a
	// backup could have from another moment than the journal.
	unitedKey  = []byte("united")
	alignedKey = []byte("aligned") // the migration is complete
)

// moveBatch bounds a transaction, whose time grows with the square of its writes.
const moveBatch = 1024

// oldRecord is a record of format 9.
type oldRecord struct {
	Key     string
	To      client.Identity
	Digest  quorum.Hash
	State   string
	Reason  string          `json:",omitempty"`
	Place   uint64          // in its recipient's queue
	Receipt *keylog.Receipt `json:",omitempty"`
	// Dossier is a receipt file, which from format 4 on is on a line of its own. It lacks the hashes of its Run.
	Dossier   json.RawMessage `json:",omitempty"`
	Former    json.RawMessage `json:",omitempty"`
	Run       *quorum.Hash    `json:",omitempty"`
	Contested bool            `json:",omitempty"`
	Doubted   bool            `json:",omitempty"` // in format 1: it was saved as refused, and told as unknown
	draft
}

func toFormat9(tx *boltfile.Tx, format int) error {
	for _, name := range append([][]byte{queueBucket, endedBucket}, leftBuckets...) {
		if _, err := tx.CreateBucketIfNotExists(name); err != nil {
			return err
		}
	}
	if format == 1 {
		return migrateReposts(tx)
	}
	return nil
}

// readOld returns nil for a key that has no record.
func readOld(tx *boltfile.Tx, key []byte) (*oldRecord, error) {
	value := tx.Bucket(recordBucket).Get(key)
	if value == nil {
		return nil, nil
	}
	value, file, _ := bytes.Cut(value, []byte("\n"))
	r := &oldRecord{Dossier: bytes.Clone(file)}
	return r, json.Unmarshal(value, r)
}

// enqueueOld puts a record at the end of its recipient's queue.
func enqueueOld(tx *boltfile.Tx, r *oldRecord) (err error) {
	queues, to := tx.Bucket(queueBucket), r.To.Address()
	if r.Place, err = queues.NextSequence(); err != nil {
		return err
	}
	err = queues.Put(binary.BigEndian.AppendUint64(to[:], r.Place), []byte(r.Key))
	return errors.Join(err, put(tx.Bucket(recordBucket), []byte(r.Key), r))
}

// moveRecords moves the pending records first, in the order of their queues.
func (j *journal) moveRecords() error {
	err := j.empty(queueBucket, func(b books, _, key []byte) error { return b.moveRecord(key) })
	if err == nil {
		err = j.empty(recordBucket, func(b books, key, _ []byte) error { return b.moveRecord(key) })
	}
	for i := 0; i < len(leftBuckets) && err == nil; i++ {
		err = j.empty(leftBuckets[i], func(books, []byte, []byte) error { return nil })
	}
	return err
}

// empty deletes all that a bucket has, if there is one, and shows each entry to visit first.
func (j *journal) empty(name []byte, visit func(b books, key, value []byte) error) (err error) {
	for taken := moveBatch; taken == moveBatch && err == nil; {
		err = j.change(func(b books) error {
			var keys, values [][]byte
			if b.Has(name) {
				cursor := b.Bucket(name).Cursor()
				for key, value := cursor.Seek(nil); key != nil && len(keys) < moveBatch; key, value = cursor.Next() {
					keys, values = append(keys, bytes.Clone(key)), append(values, bytes.Clone(value))
				}
			}
			if taken = len(keys); taken == 0 {
				return errUnchanged
			}
			for i, key := range keys {
				if err := errors.Join(visit(b, key, values[i]), b.Bucket(name).Delete(key)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return err
}

func (b books) moveRecord(key []byte) error {
	old, err := readOld(b.Tx, key)
	if old == nil || err != nil {
		return err
	}
	r := &record{Key: old.Key, To: old.To, Reason: old.Reason, Receipt: old.Receipt, draft: old.draft}
	r.note = note{Digest: old.Digest, Contested: old.Contested, Logged: b.Bucket(loggedBucket).Get(key) != nil}
	if r.State, err = sent.ParseState(old.State); err != nil {
		return fmt.Errorf("the record of the key %s: %w", key, err)
	}
	if old.Doubted {
		r.State, r.Reason = unknown, "outcome unknown: another copy of the gateway may have sent the message"
	}
	at := time.Now() // no record says when it was posted
	if r.Receipt != nil {
		at = r.Receipt.Verified
	}
	if err := errors.Join(b.add(r, at), b.Bucket(recordBucket).Delete(key)); err != nil || r.Receipt == nil {
		return err
	}
	if len(old.Dossier) > 0 {
		d, err := old.dossier(b.Tx)
		if err != nil {
			return fmt.Errorf("the receipt of the key %s: %w", key, err)
		}
		sentimport.SetReceipt(b.Ledger, r.kept, d)
		r.kept.Former = old.Former
	}
	for kind := range keylog.AnswerKind(answerKinds) {
		if answer := b.Bucket(nameOf(kind)).Get(answerKey(r.Receipt.ID, r.To)); len(answer) > 1 {
			b.setAnswer(r.kept, kind, bytes.Clone(answer))
		}
	}
	b.Put(r.kept)
	return nil
}

// dossier returns the record's whole receipt file.
func (r *oldRecord) dossier(tx *boltfile.Tx) (*client.Dossier, error) {
	d, err := client.ParseDossier(r.Dossier)
	if err != nil || r.Run == nil || len(d.Receipt.Later) > 0 {
		return d, err
	}
	const hashSize = len(quorum.Hash{})
	size := int(d.Receipt.Attestation.Position.Number-d.Receipt.Message.Number) * hashSize
	hashes := tx.Bucket(runBucket).Get(r.Run[:])
	if len(hashes) < size {
		return nil, errors.New("the hashes of its run are missing")
	}
	for hash := range slices.Chunk(hashes[len(hashes)-size:], hashSize) {
		d.Receipt.Later = append(d.Receipt.Later, quorum.Hash(hash))
	}
	return d, nil
}

// mark is a place in a stream.
type mark struct {
	Nonce  [8]byte
	Number uint64
}

// after returns those of a recipient's messages that come after the mark. Any of earlier streams have ended before it.
func (k mark) after(sendings []*client.Sending) []*client.Sending {
	for i, sending := range slices.Backward(sendings) {
		if m := &sending.Message; m.Stream.Nonce == k.Nonce && m.Number() <= k.Number {
			return sendings[i+1:]
		}
	}
	return sendings
}

// countBefore counts the records at the front of a queue that lie between the mark and a message.
func (k mark) countBefore(records []*record, first *mail.Message) (count int) {
	var number uint64
	if k.Nonce == first.Stream.Nonce {
		number = k.Number
	}
	for _, r := range records {
		number++
		if r.Envelope != nil {
			number += uint64(r.Envelope.Parts() - 1)
		}
		if number >= first.Number() {
			break
		}
		count++
	}
	return count
}

// align gives the pending records their messages. The client's messages after the last outcome are the front of their
// recipient's queue. One that is not its record's may be in no log, so it is withdrawn with all later ones.
func (s *sender) align() error {
	restored := byRecipient(s.client.Pending())
	if err := s.client.Records.Sync(); err != nil {
		return err
	}
	var strangers []*client.Sending
	pair := func(b books) (err error) {
		for _, sendings := range restored {
			stranger, failure := s.alignQueue(b, sendings)
			if err = errors.Join(err, failure); stranger != nil {
				strangers = append(strangers, stranger)
			}
		}
		return err
	}
	// The first try saves nothing, since the strangers must be gone before the migration counts as complete.
	if err := s.journal.change(func(b books) error { return cmp.Or(pair(b), errUnchanged) }); err != nil {
		return err
	}
	for _, stranger := range strangers {
		if _, err := stranger.Withdraw(); err != nil {
			return err
		}
	}
	return s.journal.change(func(b books) error {
		marks := b.Bucket(formatBucket)
		return errors.Join(pair(b), put(marks, unitedKey, true), put(marks, alignedKey, true))
	})
}

// alignQueue returns the first of one recipient's messages that has no record, or nil.
func (s *sender) alignQueue(b books, sendings []*client.Sending) (stranger *client.Sending, err error) {
	to, config := sendings[0].Message.Stream.Recipient, &s.config.Client
	var last mark
	if b.Has(endedBucket) && b.Bucket(endedBucket).Get(to[:]) != nil {
		err = json.Unmarshal(b.Bucket(endedBucket).Get(to[:]), &last)
	}
	records, unread := b.queue(&to)
	if sendings, err = last.after(sendings), errors.Join(err, unread); err != nil || len(sendings) == 0 {
		return nil, err
	}
	if !s.journal.united { // a newer client has forgotten these, and the log has their outcomes
		count := last.countBefore(records, &sendings[0].Message)
		for _, r := range records[:count] {
			r.State, r.Reason = unknown, "outcome unknown: the message ended while the gateway's state was being copied"
			err = errors.Join(err, b.write(r))
		}
		records = records[count:]
	}
	for i, sending := range sendings {
		if i == len(records) {
			return sending, err
		}
		r, made := records[i], b.Signed(to, sending.Number)
		letter := sentimport.Letter{To: r.To, Content: r.Content}
		if r.Envelope != nil {
			letter.Sent = r.Envelope.Sent
		}
		opening := letter.Opening(config.Network, config.Secret, sending, made)
		if opening == nil {
			return sending, err
		}
		b.Erase(made.Serial)
		r.kept.Number, r.kept.Opening, r.kept.Envelope = sending.Number, opening, made.Envelope
		b.Put(r.kept)
	}
	return nil, err
}
