package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/lanternet/lanternet/client"
)

// A lease is a job that a worker has fetched, for a term. Leases are only in memory. After a restart every job that
// was not finished is lent again.

const (
	// MaxWorkers bounds the letters that are with the program at once, by webhook or by lease.
	MaxWorkers   = 10_000
	defaultLease = 30 // seconds
	maxLease     = 3600
	// restartEvery is how often a response that is still being written starts the terms of its leases again.
	restartEvery = 100 * time.Millisecond
)

var (
	errRunOut    = errors.New("its lease has run out")
	errGivenBack = errors.New("its worker has given it back")
	errBuried    = errors.New("its worker has given it up")
	errNoLease   = problem{errors.New("no such lease: if its message was not taken, it comes again"), http.StatusNotFound}
)

// lease is one job that is with one worker.
type lease struct {
	id     string
	job    *client.Job
	expiry *time.Timer
}

// lessor has the leases. Whoever claims one decides its job's fate.
type lessor struct {
	failed func(*client.Job, error) // is told of each job that comes back

	mu     sync.Mutex
	leases map[string]*lease
}

func (d *lessor) lend(jobs []*client.Job, term time.Duration) (leases []*lease) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.leases == nil {
		d.leases = map[string]*lease{}
	}
	for _, job := range jobs {
		l := &lease{id: rand.Text(), job: job}
		l.expiry = time.AfterFunc(term, func() { _ = d.giveBack(l.id, client.Backoff, errRunOut) }) // or it is claimed
		d.leases[l.id], leases = l, append(leases, l)
	}
	return leases
}

// claim ends a lease, and returns its job unless that has been discarded.
func (d *lessor) claim(id string) (*client.Job, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	l := d.leases[id]
	if l == nil {
		return nil, errNoLease
	}
	l.expiry.Stop()
	delete(d.leases, id)
	if errors.Is(context.Cause(l.job.Context()), client.ErrJobEnded) {
		return nil, errNoLease
	}
	return l.job, nil
}

// renew starts a lease's term again.
func (d *lessor) renew(id string, term time.Duration) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	l := d.leases[id]
	if l == nil || l.job.Context().Err() != nil || !l.expiry.Stop() {
		return errNoLease
	}
	l.expiry.Reset(term)
	return nil
}

func (d *lessor) giveBack(id string, delay time.Duration, reason error) error {
	job, err := d.claim(id)
	if err != nil {
		return err
	}
	if !errors.Is(reason, client.ErrNotAttempted) {
		d.failed(job, reason)
	}
	return asLeaseError(job.GiveBack(delay, reason))
}

// recall ends all leases, through no fault of their jobs.
func (d *lessor) recall() {
	d.mu.Lock()
	ids := slices.Collect(maps.Keys(d.leases))
	d.mu.Unlock()
	var saving sync.WaitGroup // so that they share their syncs
	for _, id := range ids {
		saving.Go(func() { _ = d.giveBack(id, 0, client.ErrNotAttempted) }) // it may have ended already
	}
	saving.Wait()
}

func asLeaseError(err error) error {
	if errors.Is(err, client.ErrJobEnded) {
		return errNoLease
	}
	return err
}

// borrow waits for a job until ctx ends, and adds those that are ready too, up to a limit.
func (d *dispatcher) borrow(ctx context.Context, limit int, term time.Duration) ([]*lease, error) {
	listed, cancel, err := d.g.reading.whileListed(ctx)
	if err != nil {
		return nil, nil // the wait is over
	}
	defer cancel()
	jobs, err := d.queue.Take(listed, limit)
	if err != nil && listed.Err() == nil {
		return nil, err
	}
	leases := d.lessor.lend(jobs, term)
	if errors.Is(context.Cause(listed), client.ErrUnlisted) {
		d.lessor.recall()
		return nil, nil
	}
	return leases, nil
}

func (d *dispatcher) serveLeases(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel, err := waiting(r)
	if err != nil {
		return err
	}
	defer cancel()
	limit, err := numberIn(r, "max", 1, 1, maxBatch)
	if err != nil {
		return err
	}
	seconds, err := numberIn(r, "for", defaultLease, 1, maxLease)
	if err != nil {
		return err
	}
	if !d.g.config.Leases {
		return problem{errors.New("start the gateway with --leases"), http.StatusConflict}
	}
	term := time.Duration(seconds) * time.Second
	leases, err := d.borrow(ctx, limit, term)
	if err == nil && len(leases) == 0 {
		_, err = d.g.startReading(r.Context()) // a gateway that is not listed must not seem idle
	}
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	if cmp.Or(r.Context().Err(), writeLeases(&leaseWriter{w, &d.lessor, leases, term, time.Now()}, leases)) != nil {
		for _, l := range leases {
			_ = d.lessor.giveBack(l.id, client.Backoff, client.ErrNotAttempted) // it may have ended already
		}
		panic(http.ErrAbortHandler)
	}
	return nil
}

// leaseWriter keeps the time that a response takes out of its leases' terms. A worker that stops reading still loses
// the leases after one term.
type leaseWriter struct {
	response  io.Writer
	lessor    *lessor
	leases    []*lease
	term      time.Duration
	restarted time.Time
}

func (w *leaseWriter) Write(p []byte) (written int, err error) {
	for part := range slices.Chunk(p, 32<<10) {
		n, err := w.response.Write(part)
		written += n
		if err != nil {
			return written, err
		}
		if time.Since(w.restarted) < restartEvery {
			continue
		}
		w.restarted = time.Now()
		for _, l := range w.leases {
			_ = w.lessor.renew(l.id, w.term) // it may have run out
		}
	}
	return written, nil
}

func writeLeases(w io.Writer, leases []*lease) error {
	fmt.Fprint(w, "[")
	for i, l := range leases {
		event, _, err := encodeJob(l.job, time.Now())
		if err != nil {
			return err
		}
		if i > 0 {
			fmt.Fprint(w, ",")
		}
		fmt.Fprintf(w, `{"lease":%q,"letter":`, l.id)
		if _, err := io.Copy(w, event); err != nil {
			return err
		}
		fmt.Fprint(w, "}")
	}
	_, err := fmt.Fprintln(w, "]")
	return err
}

// reasonIn returns the reason that a worker gives, or else the usual one.
func reasonIn(r *http.Request, usual error) error {
	if reason := r.URL.Query().Get("reason"); reason != "" {
		return errors.New(reason)
	}
	return usual
}

func (d *lessor) serveRenew(w http.ResponseWriter, r *http.Request) error {
	seconds, err := numberIn(r, "for", defaultLease, 0, maxLease)
	if err != nil {
		return err
	}
	delaySeconds, err := numberIn(r, "delay", 0, 0, int(client.MaxDelay.Seconds()))
	if err != nil {
		return err
	}
	id, query := r.PathValue("lease"), r.URL.Query()
	switch {
	case seconds > 0 && (query.Has("delay") || query.Has("reason")):
		err = badRequest("a delay and a reason are for a message that is given back, with for=0")
	case seconds > 0:
		err = d.renew(id, time.Duration(seconds)*time.Second)
	case query.Has("delay"):
		err = d.giveBack(id, time.Duration(delaySeconds)*time.Second, reasonIn(r, errGivenBack))
	default:
		err = d.giveBack(id, client.Backoff, reasonIn(r, errGivenBack))
	}
	return noContent(w, err)
}

func noContent(w http.ResponseWriter, err error) error {
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}

func (d *dispatcher) serveFinish(w http.ResponseWriter, r *http.Request) error {
	job, err := d.lessor.claim(r.PathValue("lease"))
	if err != nil {
		return err
	}
	return noContent(w, asLeaseError(d.finish(job)))
}

// serveBury answers 204 once the dead list has the job, and 202 if only the gateway knows when the wait is over.
func (d *lessor) serveBury(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel, err := waiting(r)
	if err != nil {
		return err
	}
	defer cancel()
	job, err := d.claim(r.PathValue("lease"))
	if err != nil {
		return err
	}
	reason := reasonIn(r, errBuried)
	switch err = job.Bury(ctx, reason); {
	case errors.Is(err, client.ErrCannotDie):
		d.failed(job, reason)
		return problem{errors.Join(err, job.GiveBack(client.Backoff, reason)), http.StatusConflict}
	case errors.Is(err, client.ErrNoDeadList): // which has given it back
		d.failed(job, reason)
		return problem{err, http.StatusConflict}
	case errors.Is(err, errNoReceiptYet):
		w.WriteHeader(http.StatusAccepted)
		return nil
	}
	return noContent(w, asLeaseError(err))
}
