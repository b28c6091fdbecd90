package gateway

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/lanternet/lanternet/client"
)

// dispatcher hands the jobs of a client.WorkQueue to a webhook, or to workers with leases. The queue decides on order,
// retries and deaths.
type dispatcher struct {
	g      *Gateway
	queue  *client.WorkQueue // nil if mail goes to the event stream
	lessor lessor
}

func (d *dispatcher) open(g *Gateway) (err error) {
	d.g, d.lessor.failed = g, d.noteFailure
	if !g.config.distributes() {
		return nil
	}
	config := client.WorkConfig{Workers: g.config.Workers, Attempts: g.config.Attempts, Poster: g.confirmer.open}
	if g.config.Leases {
		config.Workers = MaxWorkers
	}
	config.Confirm = g.confirmer.confirmTaken
	config.Ended = func(_ *client.Letter, died bool) {
		g.metrics.held.Dec()
		if died {
			g.metrics.died.Inc()
		}
	}
	d.queue, err = client.NewWorkQueue(g.client, config)
	return err
}

// run passes mail on until ctx ends.
func (d *dispatcher) run(ctx context.Context) error {
	if d.g.config.Leases {
		defer d.lessor.recall()
		return d.queue.Run(ctx, d.letters(ctx))
	}
	hook := newWebhook(&d.g.config)
	defer hook.web.CloseIdleConnections()
	return d.queue.Work(ctx, d.letters(ctx), func(job *client.Job) error { return d.post(hook, job) })
}

var errNoMoreLetters = errors.New("no more letters are wanted")

// letters is eachLetter for a work queue.
func (d *dispatcher) letters(ctx context.Context) iter.Seq2[client.Letter, error] {
	return func(yield func(client.Letter, error) bool) {
		err := d.g.eachLetter(ctx, func(_ context.Context, letter *client.Letter) error {
			if !yield(*letter, nil) {
				return errNoMoreLetters
			}
			return nil
		})
		if !errors.Is(err, errNoMoreLetters) {
			yield(client.Letter{}, err)
		}
	}
}

func (d *dispatcher) noteFailure(job *client.Job, reason error) {
	d.g.metrics.failed.Inc()
	d.g.log.Warn("the program did not take a message",
		"id", job.ID(), "from", job.From, "attempt", job.Attempt, "reason", reason)
}

// post is one attempt at a job by the webhook.
func (d *dispatcher) post(hook *webhook, job *client.Job) error {
	ctx, cancel, err := d.g.reading.whileListed(job.Context())
	if err != nil {
		return err
	}
	defer cancel()
	switch err := hook.call(ctx, job); {
	case err == nil:
		return d.finish(job)
	case ctx.Err() != nil:
		return fmt.Errorf("%w; %w", context.Cause(ctx), client.ErrNotAttempted)
	default:
		d.noteFailure(job, err)
		return err
	}
}

// finish is for a job that the program has taken.
func (d *dispatcher) finish(job *client.Job) error {
	d.g.keys.awaitMark(&job.Letter, d.g.keys.scope)
	d.g.metrics.taken.Inc()
	return job.Finish()
}
