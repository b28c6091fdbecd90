package client

import (
	"cmp"
	"context"
	"time"

	"github.com/lanternet/lanternet/internal/patience"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/sent"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// saveAfter is how long an outcome may wait for a commit that it can share. One that is lost is found again.
const saveAfter = time.Second

// The methods up to stop run under the driver's lock. Their changes go to the disk with the records of the same turn.

func (s *Sending) name() sent.Letter {
	return sent.Letter{To: s.Message.Stream.Recipient, Number: s.Number}
}

func nameOf(r *sent.Record) sent.Letter { return sent.Letter{To: r.Address, Number: r.Number} }

// newRecord returns what a pending letter says of itself.
func (s *Sending) newRecord() sent.Record {
	r := sent.Record{To: quorum.PublicKey(s.to), Address: s.Message.Stream.Recipient, Number: s.Number}
	if s.post != nil {
		o := &s.post.opening
		r.Opening, r.Envelope = &sent.Opening{After: o.After, Seed: o.Seed, Salt: o.Salt}, o.Envelope
	}
	return r
}

// hasRecord is false for a work queue's copy of a dead job, which is not the application's mail.
func (s *Sending) hasRecord() bool {
	return s.post == nil || s.post.opening.Envelope.Origin == mail.Origin{}
}

// restore gives records to the letters that lack them, and sets the retention.
func (rs *Records) restore() error {
	c, now := rs.c, time.Now()
	if c.store.db == nil {
		return nil
	}
	rs.keeping = newKeeping(c)
	if err := rs.addMissing(now); err != nil {
		return err
	}
	return c.store.view(func(l *sent.Ledger) error {
		keep, had := sent.Keep(c.config.Keep), l.Keep()
		if (sent.Keep{For: cmp.Or(keep.For, had.For), Bytes: cmp.Or(keep.Bytes, had.Bytes)}) != had {
			c.store.note(sent.Func(func(l *sent.Ledger) { l.SetKeep(keep) }))
		}
		if keep.For != 0 && keep.For < had.For { // the user has asked for this very erasure
			c.store.note(sent.Func(func(l *sent.Ledger) { l.Trim(now) }))
		}
		c.store.add(nil)
		if due := l.Queued(sent.ToStamp, 1); len(due) > 0 {
			rs.keeping.stampFor(due[0].Ended)
		}
		return nil
	})
}

func (rs *Records) begin(s *Sending, key string, opening *sent.Opening) {
	now := time.Now()
	if !s.hasRecord() {
		return
	}
	if rs.keeping == nil {
		s.serial = max(rs.c.driver.serial+1, uint64(now.UnixMicro()))
		rs.c.driver.serial = s.serial
		return
	}
	r := s.newRecord()
	r.Key, r.Opening = key, opening
	rs.c.store.note(sent.Begin{Record: r, Time: now})
}

func (rs *Records) accept(s *Sending, now time.Time) {
	if rs.keeping != nil && (s.post == nil || s == s.post.sending) {
		rs.c.store.note(sent.Accept{Letter: s.name(), Time: now})
		rs.keeping.saveSoon()
	}
}

func (rs *Records) end(letters []*Sending) {
	if rs.keeping == nil || len(letters) == 0 {
		return
	}
	c, now := rs.c, time.Now()
	var run mail.Position
	for _, s := range letters {
		if s.err != nil {
			c.store.note(sent.GiveUp{Letter: s.name(), Reason: s.err, Time: now})
			continue
		}
		change := sent.Deliver{Letter: s.name(), After: s.delivery.Message.After, Proof: s.delivery.Dossier().proof()}
		if change.Proof.Network = c.config.Network.ID; s.post != nil {
			change.After = s.post.opening.After
		}
		if at := s.delivery.Receipt.Attestation.Position; at != run {
			run, change.Content = at, new(s.delivery.Message.Content())
		}
		c.store.note(change)
		c.store.checkClock(now)
	}
	rs.keeping.saveSoon()
	rs.keeping.stampFor(now)
}

func (rs *Records) stop() {
	if rs.keeping != nil {
		rs.c.store.add(nil)
		rs.keeping.stop()
	}
}

// confirm keeps a confirmation that has been read.
func (rs *Records) confirm(f *mail.Confirmation) {
	if rs.keeping != nil {
		rs.c.driver.mu.Lock()
		defer rs.c.driver.mu.Unlock()
		rs.c.store.note(sent.Confirm{Confirmation: f})
		rs.keeping.saveSoon()
	}
}

// Sync returns once the directory has all that the client knows of its messages. Every other method does that itself.
func (rs *Records) Sync() error { return rs.commit() }

// commit waits for the turn that is under way, whose changes must not be parted from its records.
func (rs *Records) commit(changes ...sent.Change) error {
	c := rs.c
	c.driver.mu.Lock()
	for _, change := range changes {
		c.store.note(change)
	}
	c.store.add(nil)
	c.driver.mu.Unlock()
	return c.sync()
}

// view reads the records as they are now.
func (rs *Records) view(read func(*sent.Ledger) error) error {
	c := rs.c
	if err := context.Cause(c.ctx); err != nil {
		return err
	}
	if rs.keeping == nil {
		return sent.With(kv.NewMemory(), func(l *sent.Ledger) error {
			rs.addPending(l)
			return read(l)
		})
	}
	var overdue bool
	err := cmp.Or(rs.commit(), c.store.view(func(l *sent.Ledger) error {
		if overdue = l.IsOverdue(c.store.provenTime()); overdue {
			return nil
		}
		return read(l)
	}))
	if err != nil || !overdue {
		return err
	}
	if err := rs.commit(sent.Func(func(*sent.Ledger) {})); err != nil { // each commit applies the retention
		return err
	}
	return c.store.view(read)
}

// addPending makes the records of a client that has no directory.
func (rs *Records) addPending(l *sent.Ledger) {
	rs.c.driver.mu.Lock()
	defer rs.c.driver.mu.Unlock()
	for _, s := range rs.c.sender.pending() {
		if !s.hasRecord() {
			continue
		}
		r := s.newRecord()
		r.Serial, r.Opening = s.serial, &sent.Opening{Salt: s.Message.Salt}
		if s.acceptance != nil {
			r.Accepted = s.acceptance.At
		}
		l.Put(&r)
	}
}

// edit changes one record, and returns once that is saved.
func (rs *Records) edit(serial uint64, change func(*sent.Ledger, *sent.Record) error) error {
	refusal := ErrNoRecord
	apply := func(l *sent.Ledger) {
		if r := l.Get(serial); r != nil {
			refusal = change(l, r)
		}
	}
	var err error
	if rs.keeping == nil {
		err = rs.view(func(l *sent.Ledger) error { apply(l); return nil })
	} else if err = context.Cause(rs.c.ctx); err == nil {
		err = rs.commit(sent.Func(apply))
	}
	return cmp.Or(err, refusal)
}

// keeping does what a directory's records need later: it saves them, and has their receipts stamped.
type keeping struct {
	stamper
	// The driver's lock guards these. Each timer is nil unless it is set.
	saving, stamping *time.Timer
	stampAt          time.Time
	stamped          chan struct{} // is closed once the latest stamping has ended; nil before the first
	moved            chan struct{} // has an element if that has come further
}

func newKeeping(c *Client) *keeping {
	return &keeping{
		stamper: stamper{c: c, unstamped: make(chan struct{}, 1), lapsed: make(chan struct{}, 1)},
		moved:   make(chan struct{}, 1),
	}
}

func (k *keeping) saveSoon() {
	if k.saving != nil || k.c.ctx.Err() != nil {
		return
	}
	k.saving = time.AfterFunc(saveAfter, func() {
		k.c.driver.mu.Lock()
		k.saving = nil
		k.c.driver.mu.Unlock()
		_ = k.c.Records.commit() // a failure stops the client
	})
}

// stampFor has a receipt from some time stamped, together with all that come in the next minutes.
// A client whose messages are held makes no call by itself.
func (k *keeping) stampFor(verified time.Time) {
	wake(k.unstamped)
	if k.stamping != nil || k.c.config.Hold || k.c.ctx.Err() != nil {
		return
	}
	stamped := make(chan struct{})
	k.stampAt, k.stamped = verified.Add(k.c.config.Network.Params.Lifetime/stampingsInALife), stamped
	k.stamping = time.AfterFunc(time.Until(k.stampAt), func() {
		defer close(stamped)
		ctx, cancel := context.WithTimeout(k.c.ctx, batchTime)
		defer cancel()
		if err := k.stampAll(patience.WithListener(ctx, func() { wake(k.moved) })); err != nil {
			k.c.config.Log.Info("some receipts have no stamp yet", "reason", err)
		}
		var due []*sent.Record
		_ = k.c.Records.view(func(l *sent.Ledger) error { due = l.Queued(sent.ToStamp, 1); return nil }) // or it has ended
		k.c.driver.mu.Lock()
		defer k.c.driver.mu.Unlock()
		if k.stamping = nil; len(due) > 0 || k.saving != nil {
			k.stampFor(time.Now())
		}
	})
}

func (k *keeping) stop() {
	for _, timer := range []*time.Timer{k.saving, k.stamping} {
		if timer != nil {
			timer.Stop()
		}
	}
}

// AwaitStamps waits for the stamping that is under way or due, if one is. A client has its receipts stamped some minutes
// after they have come, or else at its next start. So a program that runs only briefly calls this before Close.
func (rs *Records) AwaitStamps(ctx context.Context) error {
	var stamped chan struct{}
	rs.c.driver.mu.Lock()
	if k := rs.keeping; k != nil && !time.Now().Before(k.stampAt) {
		stamped = k.stamped
	}
	rs.c.driver.mu.Unlock()
	for stamped != nil {
		select {
		case <-stamped:
			return nil
		case <-rs.keeping.moved:
			patience.Renew(ctx, 0)
		case <-ctx.Done():
			return rs.c.ended(ctx)
		case <-rs.c.ctx.Done():
			return rs.c.ended(ctx)
		}
	}
	return nil
}

// Stamp has all receipts stamped now that lack a stamp, or renewed if it is too late for that.
func (rs *Records) Stamp(ctx context.Context) error {
	if rs.keeping == nil {
		return nil
	}
	return rs.keeping.stampAll(ctx)
}

// KeepStamped has each receipt stamped within seconds, until ctx ends. It also has those with keys sealed or renewed
// if a revision of the network file calls for that. It logs what fails.
func (rs *Records) KeepStamped(ctx context.Context) {
	if k := rs.keeping; k != nil {
		renewing := make(chan struct{})
		go func() {
			defer close(renewing)
			k.keepRenewing(ctx)
		}()
		k.keepStamping(ctx)
		<-renewing
	}
}
