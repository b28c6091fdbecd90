package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/internal/protocol/sent"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

var (
	// ErrNoRecord is returned for a serial that no record has, as once its retention is over.
	ErrNoRecord = errors.New("there is no such record of a sent message")
	// ErrNoReceipt is returned for the receipt of a message that is not delivered.
	ErrNoReceipt = errors.New("the message has no receipt")
	// ErrSeen refuses to withdraw a message that has ended, or that a node or a copy of the client may have seen.
	ErrSeen = errors.New("the message may have left already")
	// ErrStillPending refuses to erase the record of a message that is on its way.
	ErrStillPending = errors.New("the message has no outcome yet")
)

const (
	// MaxPage is the most records that a page has.
	MaxPage = sent.MaxPage
	// MaxKey is the most bytes of a record's key.
	MaxKey = 8 << 10
)

// State is how far a sent message has come.
type State string

// The states.
const (
	StatePending   State = "pending"   // saved, and on its way
	StateDelivered State = "delivered" // its receipt is verified
	StateUnknown   State = "unknown"   // given up, though it may have arrived
	StateRefused   State = "refused"   // it will never arrive
	StateWithdrawn State = "withdrawn" // taken back before it left
)

// Record is what a client keeps of a message that it has sent. It holds no content.
type Record struct {
	// Serial names the record, and grows with its Time.
	Serial uint64    `json:"serial"`
	Time   time.Time `json:"time"` // when the message was saved
	// To is zero for some messages that a release without records had saved. Address is the recipient's, and always known.
	To      Identity        `json:"to,omitzero"`
	Address address.Address `json:"-"`
	Key     string          `json:"key,omitempty"`
	Number  uint64          `json:"number,omitempty"` // as in Sending; zero once it is withdrawn
	State   State           `json:"state"`
	Reason  string          `json:"reason,omitempty"` // why it is unknown or refused
	// Accepted is zero unless that came before the receipt. Ended is zero while the message is pending.
	Accepted time.Time      `json:"accepted,omitzero"`
	Ended    time.Time      `json:"ended,omitzero"`
	ID       quorum.Hash    `json:"id,omitzero"` // as in Delivery
	Stamped  bool           `json:"stamped,omitempty"`
	Envelope *mail.Envelope `json:"envelope,omitempty"`
	// Confirmed is the time of the recipient's confirmation, if the message asked for one, and this client has read it.
	Confirmed time.Time `json:"confirmed,omitzero"`
}

func publicRecord(r *sent.Record) Record {
	public := Record{
		Serial: r.Serial, Time: r.Time(), To: Identity(r.To), Address: r.Address, Key: r.Key, Number: r.Number,
		State: State(r.State.String()), Reason: r.Reason, Accepted: r.Accepted, Ended: r.Ended,
		Stamped: r.IsStamped(), Envelope: r.Envelope,
	}
	if r.Receipt != nil {
		public.ID = r.Receipt.ID
	}
	if r.Confirmation != nil {
		public.Confirmed = r.Confirmation.Time
	}
	return public
}

// Keep is for how long after their messages have ended, and in how many bytes, records are kept. The oldest go first.
// Records that have a key are exempt. Open reads the whole directory, which takes longer the more that holds.
type Keep struct {
	For   time.Duration // or Never
	Bytes int64
}

// Query selects records. A field that is zero selects all.
type Query struct {
	Since, Until time.Time // Until itself is left out
	To           Identity
	States       []State
	Before       uint64 // a serial, such as the Next of the page before
	Limit        int    // zero means 100
}

// Page is some records, the newest first.
type Page struct {
	Records []Record
	Next    uint64 // the Before of the next page, or zero if this is the last
	Keep    Keep   // that the directory has
}

func (q *Query) read(l *sent.Ledger, page *Page) error {
	if q.Limit < 0 || q.Limit > MaxPage {
		return fmt.Errorf("a page has 1 to %d records, and not %d", MaxPage, q.Limit)
	}
	query := sent.Query{Since: q.Since, Until: q.Until, Before: q.Before, Limit: q.Limit}
	if q.To != (Identity{}) {
		query.To = new(q.To.Address())
	}
	for _, name := range q.States {
		state, err := sent.ParseState(string(name))
		if err != nil {
			return err
		}
		query.States = append(query.States, state)
	}
	records, next := l.List(query)
	*page = Page{Next: next, Keep: Keep(l.Keep())}
	for _, r := range records {
		page.Records = append(page.Records, publicRecord(r))
	}
	return nil
}

// ListRecords is Records.List for a directory that no client has open. It changes nothing, and reads only that page.
// So it also lists records whose retention has ended since the directory was last used.
// It fails with ErrLocked while a client has the directory. After any other error, ask a client.
func ListRecords(dir string, q Query) (page Page, err error) {
	err = boltfile.Peek(filepath.Join(dir, stateFile), func(tx *boltfile.Tx) error {
		state := tx.Bucket([]byte(stateBucket))
		if owner := state.Get([]byte{tableOwner}); len(owner) == 0 || owner[0] != stateVersion() {
			return errors.New("the directory has another format")
		}
		if state.Get(recordedKey) == nil {
			return errors.New("the directory's records may be incomplete until a client has opened it")
		}
		return sent.With(tx.Store([]byte(sentBucket)), func(l *sent.Ledger) error { return q.read(l, &page) })
	})
	return page, err
}

// Records is a client's record of each message that it has sent. A record is saved together with its message, and
// changes together with its outcome. A client without a directory has only those of its pending messages.
type Records struct {
	c       *Client
	keeping *keeping // nil without a directory
}

// List returns a page. Its time does not depend on how many records there are.
func (rs *Records) List(q Query) (page Page, err error) {
	err = rs.view(func(l *sent.Ledger) error { return q.read(l, &page) })
	return page, err
}

// Get returns one record.
func (rs *Records) Get(serial uint64) (Record, error) {
	r, err := rs.get(serial)
	if err != nil {
		return Record{}, err
	}
	return publicRecord(r), nil
}

func (rs *Records) get(serial uint64) (r *sent.Record, err error) {
	err = rs.view(func(l *sent.Ledger) error {
		if r = l.Get(serial); r == nil {
			return ErrNoRecord
		}
		return nil
	})
	return r, err
}

// Receipt returns a message's receipt file, with its confirmation and whatever it can still get of its stamp and its seal.
// If it is too late for a stamp, the receipt is renewed. If it is too late for that too, the file's Stamp is nil.
func (rs *Records) Receipt(ctx context.Context, serial uint64) (*Dossier, error) {
	var kept keptReceipt
	err := rs.view(func(l *sent.Ledger) error {
		r := l.Get(serial)
		if r == nil {
			return ErrNoRecord
		}
		if !r.HasProof() {
			return fmt.Errorf("%w: it is %v", ErrNoReceipt, r.State)
		}
		kept = receiptIn(l, r)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return rs.keeping.complete(ctx, kept)
}

// Withdraw takes back a pending message, and all later ones to its recipient, and returns those once that is saved.
// It fails with ErrSeen unless this very client has saved the message, and has shown it to no node. A backup that was
// made in between still has the message, and sends it if it is restored.
func (rs *Records) Withdraw(serial uint64) ([]*Sending, error) {
	c := rs.c
	r, err := rs.get(serial)
	if err != nil {
		return nil, err
	}
	var withdrawn []*Sending
	c.driver.mu.Lock()
	for _, s := range c.sender.pending() {
		if r.IsSigned() && r.Opening != nil && s.name() == nameOf(r) && s.Message.Salt == r.Opening.Salt {
			withdrawn = s.stream.withdraw(s, false)
		}
	}
	c.driver.mu.Unlock()
	if err := cmp.Or(c.sync(), context.Cause(c.ctx)); err != nil || len(withdrawn) > 0 {
		return withdrawn, err
	}
	return nil, ErrSeen
}

// Erase drops the record of a message that has ended, with its receipt.
func (rs *Records) Erase(serial uint64) error {
	return rs.edit(serial, func(l *sent.Ledger, r *sent.Record) error {
		if r.State == sent.Pending {
			return ErrStillPending
		}
		l.Erase(serial)
		return nil
	})
}

// Queue is Client.Queue for a message whose record has a key, by which the application knows it. Such a record is kept
// until it is erased or loses its key, as it does to any later record with the same. So a key prevents no repeat.
func (rs *Records) Queue(ctx context.Context, key string, to Identity, payload []byte) (*Sending, error) {
	if err := checkKey(key); err != nil {
		return nil, err
	}
	return rs.c.sender.queuePayload(ctx, anySeat(key), to, payload)
}

// QueuePost is the same for Client.QueuePost.
func (rs *Records) QueuePost(
	ctx context.Context, key string, to Identity, e mail.Envelope, content io.Reader,
) (*Sending, error) {
	if err := checkKey(key); err != nil {
		return nil, err
	}
	if e.Sent.IsZero() {
		e.Sent = chain.Millis(time.Now())
	}
	return rs.c.sender.queuePost(ctx, anySeat(key), to, e, content)
}

func checkKey(key string) error {
	if len(key) > MaxKey {
		return fmt.Errorf("a record's key has at most %d bytes", MaxKey)
	}
	return nil
}

// Keyed returns all records that have keys, in the order of those.
func (rs *Records) Keyed() (records []Record, err error) {
	err = rs.view(func(l *sent.Ledger) error {
		for _, r := range l.Keyed() {
			records = append(records, publicRecord(r))
		}
		return nil
	})
	return records, err
}

// SetKey gives a record another key, or with "" none. It needs a directory.
func (rs *Records) SetKey(serial uint64, key string) error {
	if rs.keeping == nil {
		return errors.New("a client without a directory keeps no keys")
	}
	if err := checkKey(key); err != nil {
		return err
	}
	return rs.edit(serial, func(l *sent.Ledger, r *sent.Record) error {
		r.Key = key
		l.Put(r)
		return nil
	})
}
