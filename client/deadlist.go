package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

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

// DeadList has the jobs that an identity's work queues have given up. It is kept in the network, in mailboxes of its
// own. So any client with the identity's key can use it, beside a queue that runs, and it outlasts all their state.
// Each call but Empty downloads the list. A device with its own key gets ErrNoDeadList.
type DeadList struct{ c *Client }

// DeadListOf returns the dead list of a client's identity. The client sends for Retry and Remove.
func DeadListOf(c *Client) DeadList { return DeadList{c} }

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

// with reads the list, and calls use unless that has failed.
func (d DeadList) with(ctx context.Context, r *deadReading, use func() error) (err error) {
	var reading errgroup.Group
	for i, box := range d.boxes() {
		part := &r.boxes[i]
		if part.reader, err = box.open(); err != nil {
			break
		}
		defer func() { err = errors.Join(err, part.reader.Close()) }()
		reading.Go(func() error { return part.read(ctx, d.c.Identity(), r.withoutContent) })
	}
	if err := cmp.Or(err, reading.Wait()); err != nil {
		return err
	}
	return use()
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
	r := deadReading{withoutContent: true}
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
		if r.boxes[0].Deaths(id)+r.boxes[1].Deaths(id) == 0 {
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

// retry takes the delivered jobs off the list before it waits for more. The room for those may come only once a job
// that is dying has got into the list.
func (d DeadList) retry(ctx context.Context, r *deadReading, jobs []*Letter) (count int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	queued := make(chan *Sending, retriesAtOnce/2-2)
	var posting errgroup.Group
	posting.Go(func() error { return d.queueCopies(ctx, jobs, queued) })
	defer func() {
		cancel()
		err = cmp.Or(err, posting.Wait())
	}()
	delivered := 0
	removeDelivered := func() error {
		err := d.remove(ctx, r, jobs[count:delivered])
		if err == nil {
			count = delivered
			patience.Renew(ctx, 0)
		}
		return err
	}
	for sending := range queued {
		select {
		case <-sending.ended:
		default:
			if err := removeDelivered(); err != nil {
				return count, err
			}
		}
		if _, err := sending.Delivered(ctx); err != nil {
			err = errors.Join(err, removeDelivered())
			return count, err
		}
		if delivered++; len(queued) == 0 || delivered-count == retriesAtOnce/2 {
			if err := removeDelivered(); err != nil {
				return count, err
			}
		}
	}
	return count, nil
}

func (d DeadList) queueCopies(ctx context.Context, jobs []*Letter, queued chan<- *Sending) (err error) {
	defer close(queued)
	var last *Sending
	for _, job := range jobs {
		// A file waits for the one before it, and a wait that makes progress is no timeout.
		patience.Renew(ctx, clientcore.LineTime(int(job.Content().Size()))+lastFileTime(last))
		if last, err = d.c.QueuePost(ctx, d.c.Identity(), job.Envelope, job.Content()); err != nil {
			return err
		}
		select {
		case queued <- last:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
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
	if len(jobs) == 0 {
		return nil
	}
	ids := make([]quorum.Hash, len(jobs))
	for i, job := range jobs {
		ids[i] = job.ID()
	}
	for i, box := range d.boxes() {
		if err := r.boxes[i].remove(ctx, box, ids); err != nil {
			return err
		}
	}
	return nil
}

// Empty drops all dead jobs for good. A job that is on its way to the list, or waits for room there, still gets in.
func (d DeadList) Empty(ctx context.Context) error {
	var emptying errgroup.Group
	for _, box := range d.boxes() {
		emptying.Go(func() error {
			return box.with(func(reader *Client) error { return reader.Discard(ctx, func(Identity) bool { return true }) })
		})
	}
	return emptying.Wait()
}
