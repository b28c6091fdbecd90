package gateway

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/lanternet/lanternet/client"
)

// A lease is a webhook's call turned round: the backlog offers each sender's first letter, and a worker fetches it.
// Leases are only in memory. After a restart every letter that was not taken is offered again.

const (
	// MaxWorkers bounds the letters that are with the program at once, by webhook or by lease.
	MaxWorkers   = 10_000
	defaultLease = 30 // seconds
	maxLease     = 3600
	// restartEvery is how often a response that is still being written starts the terms of its leases again.
	restartEvery = 100 * time.Millisecond
)

var (
	errLeaseEnded = errors.New("its lease has ended")
	errNoLease    = problem{errors.New("no such lease: if its message was not taken, it comes again"), http.StatusNotFound}
)

// lease is one letter that is with one worker. Its fate is decided in one place, lessor.lend.
type lease struct {
	id     string
	letter *client.Letter
	renew  chan time.Duration
	finish chan chan<- error // is given where to say that the acknowledgement is saved
	ended  chan struct{}
	sent   chan struct{} // has an element if more of the response that carries the lease has left
}

// lessor lends letters to workers.
type lessor struct {
	offered chan *lease
	leases  sync.Map // of *lease by ID
}

// lend waits for a worker, and then for the lease to end. It calls take if the worker has finished in time.
func (d *lessor) lend(ctx context.Context, letter *client.Letter, take func() error) error {
	l := &lease{
		id: rand.Text(), letter: letter, renew: make(chan time.Duration), finish: make(chan chan<- error),
		ended: make(chan struct{}), sent: make(chan struct{}, 1),
	}
	d.leases.Store(l.id, l)
	defer d.leases.Delete(l.id)
	defer close(l.ended)
	var term time.Duration
	var expiry <-chan time.Time
	for offered := d.offered; ; {
		select {
		case offered <- l:
			offered = nil
		case term = <-l.renew:
			if term == 0 {
				return errLeaseEnded
			}
			expiry = time.After(term)
		case <-l.sent:
			expiry = time.After(term)
		case saved := <-l.finish:
			err := take()
			saved <- err
			return err
		case <-expiry:
			return errLeaseEnded
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// borrow waits for a letter until ctx ends, and adds those that are ready too, up to a limit.
func (d *lessor) borrow(ctx context.Context, limit int, term time.Duration) (leases []*lease) {
	for len(leases) < limit {
		var l *lease
		select {
		case l = <-d.offered:
		default:
			if len(leases) > 0 {
				return leases
			}
			select {
			case l = <-d.offered:
			case <-ctx.Done():
				return nil
			}
		}
		if l.setTerm(term) == nil {
			leases = append(leases, l)
		}
	}
	return leases
}

func (l *lease) setTerm(term time.Duration) error {
	select {
	case l.renew <- term:
		return nil
	case <-l.ended:
		return errNoLease
	}
}

func (g *Gateway) serveLeases(w http.ResponseWriter, r *http.Request) error {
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
	if !g.config.Leases {
		return problem{errors.New("start the gateway with --leases"), http.StatusConflict}
	}
	leases := g.lessor.borrow(ctx, limit, time.Duration(seconds)*time.Second)
	if len(leases) == 0 {
		if _, err := g.startReading(r.Context()); err != nil { // a gateway that is not listed must not seem idle
			return err
		}
	}
	w.Header().Set("Content-Type", "application/json")
	if writeLeases(&leaseWriter{w, leases, time.Now()}, leases) != nil {
		for _, l := range leases {
			_ = l.setTerm(0) // it may have ended already
		}
		panic(http.ErrAbortHandler)
	}
	return nil
}

// leaseWriter keeps the time that a response takes out of its leases' terms. A worker that stops reading still loses
// the leases after one term.
type leaseWriter struct {
	response  io.Writer
	leases    []*lease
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
			signal(l.sent)
		}
	}
	return written, nil
}

func writeLeases(w io.Writer, leases []*lease) error {
	fmt.Fprint(w, "[")
	for i, l := range leases {
		event, _, err := encodeLetter(l.letter, time.Now())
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

// aboutLease serves a call that does something about the lease in its path.
func (g *Gateway) aboutLease(do func(*lease, *http.Request) error) route {
	return func(w http.ResponseWriter, r *http.Request) error {
		l, ok := g.lessor.leases.Load(r.PathValue("lease"))
		if !ok {
			return errNoLease
		}
		if err := do(l.(*lease), r); err != nil {
			return err
		}
		w.WriteHeader(http.StatusNoContent)
		return nil
	}
}

func renewLease(l *lease, r *http.Request) error {
	seconds, err := numberIn(r, "for", defaultLease, 0, maxLease)
	if err != nil {
		return err
	}
	return l.setTerm(time.Duration(seconds) * time.Second)
}

func finishLease(l *lease, _ *http.Request) error {
	saved := make(chan error)
	select {
	case l.finish <- saved:
		return <-saved
	case <-l.ended:
		return errNoLease
	}
}
