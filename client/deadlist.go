package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/patience"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// retriesAtOnce is how many jobs are sent before they are taken off the list. A crash repeats at most so many.
const retriesAtOnce = 256

var (
	// ErrNotDead refuses the ID of a job that the dead list lacks. Nothing has been changed.
	ErrNotDead = errors.New("the dead list has no such job")
	// ErrNoDeadList refuses a burial, a number of attempts and each call of a DeadList, for a client with Config.Grant.
	ErrNoDeadList = errors.New("a device with its own key has no dead list, which would be lost with that key: " +
		"a failed job stays in the mailbox, so have the worker store a bad one and finish it, or use the identity's own key")
)

// DeadList has the jobs that an identity's work queues have given up. It is kept in the network, in a mailbox of its
// own. So any client with the identity's key can use it, beside a queue that runs, and it outlasts all their state.
// Each call but Empty downloads the list. A device with its own key gets ErrNoDeadList.
type DeadList struct{ c *Client }

// DeadListOf returns the dead list of a client's identity. The client sends for Retry and Remove.
func DeadListOf(c *Client) DeadList { return DeadList{c} }

func (d DeadList) identity() Identity { return IdentityOf(mail.DeadListSecret(d.c.config.Secret)) }

// add returns once the list has a copy of a job.
func (d DeadList) add(ctx context.Context, job *Letter, attempts int, reason string) error {
	e := job.Envelope
	e.Origin = mail.Origin{
		From: quorum.PublicKey(job.From), ID: job.ID(), Deaths: min(job.Origin.Deaths, mail.MaxAttempts-1) + 1,
		Died: chain.Millis(time.Now()), Attempts: attempts, Reason: reason,
		Bare: job.Origin.Bare || job.Envelope == mail.Envelope{}, Clear: !job.Encrypted,
	}
	sending, err := d.c.Post(ctx, d.identity(), e, job.Content())
	if err != nil {
		return err
	}
	if _, err := sending.Accepted(ctx); errors.Is(err, mail.ErrMailboxFull) {
		// An idle mailbox needs only a reading. That follows any refusal, since the reason is one member's word.
		if _, unread := d.deaths(ctx); unread != nil || !errors.Is(err, mail.ErrNotRead) {
			d.c.config.Log.Warn("the dead list is full, and a job's group waits until it is emptied or retried", "id", job.ID())
		}
	}
	_, err = sending.Delivered(ctx)
	return err
}

// standForOrigin makes a copy of a job look like the job. Any other letter stays as it is.
func (l *Letter) standForOrigin(c *Client) (err error) {
	origin := l.Origin
	if origin == (mail.Origin{}) {
		return nil
	}
	l.isCopy, l.From, l.Encrypted = true, Identity(origin.From), !origin.Clear
	l.Confirmation = l.checkedConfirmation(c.config.Network)
	if origin.Bare && !l.Incomplete {
		l.Payload, err = io.ReadAll(l.Content()) // the longest messages become files when they get an envelope
		l.Envelope, l.spooled = mail.Envelope{Origin: origin}, nil
	}
	return err
}

// openReader returns a client of the list's own identity, which may belong to another section.
func (d DeadList) openReader() (*Client, error) {
	own := &d.c.config
	if !own.Grant.IsZero() {
		return nil, ErrNoDeadList
	}
	host := own
	for host.Beside != nil {
		host = &host.Beside.config
	}
	config := Config{
		Network: own.Network, Secret: mail.DeadListSecret(own.Secret), Reader: Sole, FilesOnDisk: own.FilesOnDisk,
		Nodes: host.Nodes, Via: host.Via, Transport: d.c.driver.transport, Log: own.Log, deadListOf: new(d.c.Identity()),
	}
	if key, census := d.c.Home(); key != nil && key.Prefix.Contains(d.identity().Address()) {
		config.Keys, config.Censuses = []*chain.Key{key}, []*chain.Census{census}
	}
	reader, err := Open(config)
	if err == nil {
		reader.incoming.spool.dir = own.spoolDir()
	}
	return reader, err
}

// deadReading is the list as one call has found it.
type deadReading struct {
	clientcore.DeadList[*Letter]
	reader *Client
}

// with reads the list, and calls use unless that has failed.
func (d DeadList) with(ctx context.Context, r *deadReading, use func() error) (err error) {
	if r.reader, err = d.openReader(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.reader.Close()) }()
	for letter, err := range r.reader.Drain(ctx) {
		if err == nil {
			patience.Renew(ctx, 0)
			err = r.take(&letter, d.c.Identity())
		}
		if err != nil {
			return fmt.Errorf("reading the dead list: %w", err)
		}
	}
	return use()
}

func (r *deadReading) take(letter *Letter, owner Identity) (err error) {
	if letter.From != owner { // anyone can write there
		return r.reader.Ack(*letter)
	}
	letter.Message.Payload = nil
	var removal []byte
	switch {
	case letter.Incomplete: // the list was emptied while the file came
		letter.Envelope = mail.Envelope{}
	case letter.Origin == mail.Origin{}:
		removal, err = io.ReadAll(letter.Content())
	default:
		err = letter.standForOrigin(r.reader)
	}
	r.Add(letter, letter.Position.Hash, &letter.Envelope, removal)
	return err
}

// Jobs returns the dead jobs, oldest first. Each has its sender, ID and envelope, and its Origin says why it died.
func (d DeadList) Jobs(ctx context.Context) (jobs []Letter, err error) {
	var r deadReading
	err = d.with(ctx, &r, func() error {
		for _, job := range r.Jobs() {
			jobs = append(jobs, *job)
		}
		return nil
	})
	return jobs, err
}

// deaths returns how often each dead job has died, as far as the list could be read.
func (d DeadList) deaths(ctx context.Context) (map[quorum.Hash]int, error) {
	var r deadReading
	err := d.with(ctx, &r, func() error { return nil })
	deaths := map[quorum.Hash]int{}
	for _, job := range r.Jobs() {
		deaths[job.ID()] = job.Origin.Deaths
	}
	return deaths, err
}

// chosen returns the jobs with some IDs, oldest first.
func (r *deadReading) chosen(ids []quorum.Hash) ([]*Letter, error) {
	wanted := map[quorum.Hash]bool{}
	for _, id := range ids {
		if r.Deaths(id) == 0 {
			return nil, fmt.Errorf("%w: %v", ErrNotDead, id)
		}
		wanted[id] = true
	}
	return slices.DeleteFunc(r.Jobs(), func(job *Letter) bool { return !wanted[job.ID()] }), nil
}

// Retry puts some jobs at the ends of their groups, with new attempts, and takes them off the list.
// After an error a job may be both in the queue and on the list, and is never in neither.
func (d DeadList) Retry(ctx context.Context, ids ...quorum.Hash) error {
	var r deadReading
	return d.with(ctx, &r, func() error {
		jobs, err := r.chosen(ids)
		if err == nil {
			_, err = d.retry(ctx, &r, jobs)
		}
		return err
	})
}

// RetryAll is Retry for the whole list. It counts the jobs that it has moved.
func (d DeadList) RetryAll(ctx context.Context) (count int, err error) {
	var r deadReading
	err = d.with(ctx, &r, func() (err error) {
		count, err = d.retry(ctx, &r, r.Jobs())
		return err
	})
	return count, err
}

func (d DeadList) retry(ctx context.Context, r *deadReading, jobs []*Letter) (count int, err error) {
	for some := range slices.Chunk(jobs, retriesAtOnce) {
		var last *Sending
		var sendings []*Sending
		for _, job := range some {
			// A file waits for the one before it, and a wait that makes progress is no timeout.
			patience.Renew(ctx, clientcore.LineTime(int(job.Content().Size()))+lastFileTime(last))
			if last, err = d.c.QueuePost(ctx, d.c.Identity(), job.Envelope, job.Content()); err != nil {
				return count, err
			}
			sendings = append(sendings, last)
		}
		for _, sending := range sendings {
			if _, err := sending.Delivered(ctx); err != nil {
				return count, err
			}
		}
		if err := d.remove(ctx, r, some); err != nil {
			return count, err
		}
		count += len(some)
	}
	return count, nil
}

func lastFileTime(last *Sending) time.Duration {
	if last == nil {
		return 0
	}
	delivered, size := last.Progress()
	return clientcore.LineTime(int(size - delivered))
}

// Remove drops some jobs for good. Their room is freed once all older jobs have gone too.
func (d DeadList) Remove(ctx context.Context, ids ...quorum.Hash) error {
	var r deadReading
	return d.with(ctx, &r, func() error {
		jobs, err := r.chosen(ids)
		if err != nil {
			return err
		}
		return d.remove(ctx, &r, jobs)
	})
}

func (d DeadList) remove(ctx context.Context, r *deadReading, jobs []*Letter) error {
	ids := make([]quorum.Hash, len(jobs))
	for i, job := range jobs {
		ids[i] = job.ID()
	}
	removal, acks := r.Remove(ids)
	letters := make([]Letter, len(acks))
	for i, letter := range acks {
		letters[i] = *letter
	}
	if err := cmp.Or(r.reader.Ack(letters...), r.reader.Flush(ctx)); err != nil || len(removal) == 0 {
		return err
	}
	sending, err := d.c.Post(ctx, d.identity(), mail.Envelope{Type: mail.RemovalType}, bytes.NewReader(removal))
	if err == nil {
		_, err = sending.Delivered(ctx)
	}
	if err != nil {
		return fmt.Errorf("writing to the dead list; from a full one, take the oldest jobs first: %w", err)
	}
	return nil
}

// Empty drops all dead jobs for good.
func (d DeadList) Empty(ctx context.Context) error {
	reader, err := d.openReader()
	if err != nil {
		return err
	}
	return errors.Join(reader.Discard(ctx, func(Identity) bool { return true }), reader.Close())
}
