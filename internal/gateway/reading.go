package gateway

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

// A gateway is one of its identity's devices only once its program has asked for mail. One that only sends must not
// be listed, or mail would be kept for it until the mailbox was full. One that is not listed still sends.

const (
	// unlistedRetry is how often a gateway with a webhook or leases looks whether it has been added.
	unlistedRetry = 5 * time.Second
	// enrolWait is how long GET /v1/mail waits to hear whether the gateway is listed. Without a quorum it goes on.
	enrolWait = 2 * time.Second
)

// reading starts and ends a gateway's reading.
type reading struct {
	wanted chan struct{} // has an element if the program has asked for mail
	begun  chan struct{} // is closed when it first has
	begin  sync.Once

	mu      sync.Mutex
	refused chan struct{} // is closed, and replaced, when a reading ends because the gateway is not listed
	listed  chan struct{} // is open from such an end until the gateway has been added
}

func newReading() *reading {
	r := &reading{wanted: make(chan struct{}, 1), begun: make(chan struct{}), refused: make(chan struct{})}
	r.listed = make(chan struct{})
	close(r.listed)
	return r
}

// want has the reading begin, and returns a channel that is closed if it is refused.
func (r *reading) want() <-chan struct{} {
	r.begin.Do(func() { close(r.begun) })
	r.mu.Lock()
	defer r.mu.Unlock()
	select {
	case r.wanted <- struct{}{}:
	default:
	}
	return r.refused
}

func (r *reading) refuse() {
	r.mu.Lock()
	defer r.mu.Unlock()
	close(r.refused)
	r.refused = make(chan struct{})
}

// suspend keeps letters from the program until resume is called.
func (r *reading) suspend() (resume func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	listed := make(chan struct{})
	r.listed = listed
	return func() { close(listed) }
}

// whileListed waits until the gateway's acknowledgements would count. The context that it returns ends when they
// no longer do.
func (r *reading) whileListed(ctx context.Context) (context.Context, context.CancelFunc, error) {
	r.mu.Lock()
	listed, refused := r.listed, r.refused
	r.mu.Unlock()
	select {
	case <-listed:
	default: // a caller that does not wait is served while the gateway is listed
		select {
		case <-listed:
		case <-ctx.Done():
			return nil, nil, context.Cause(ctx)
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		select {
		case <-refused:
			cancel(client.ErrUnlisted)
		case <-ctx.Done():
		}
	}()
	return ctx, func() { cancel(nil) }, nil
}

// receive passes mail on until ctx ends. Nothing is acknowledged to the network before the program has taken it.
func (g *Gateway) receive(ctx context.Context) error {
	if g.config.distributes() {
		return g.jobs.run(ctx)
	}
	return g.eachLetter(ctx, g.mailbox.add)
}

func (c *Config) distributes() bool { return c.Webhook != "" || c.Leases }

// resumeReading has a gateway read from the start if mail is kept for it anyway.
func (g *Gateway) resumeReading(ctx context.Context) error {
	reads := g.config.distributes() || g.config.Client.Device.Shared()
	if !reads {
		devices, _ := g.client.Devices(ctx) // it fails only as the gateway ends
		reads = slices.ContainsFunc(devices, func(d mail.ListedDevice) bool { return d.Key == g.client.DeviceKey() })
	}
	if reads {
		g.reading.want()
	}
	return nil
}

// eachLetter reads while that is wanted, and the gateway is listed.
func (g *Gateway) eachLetter(ctx context.Context, pass func(context.Context, *client.Letter) error) error {
	for told := ""; ; {
		select {
		case <-g.reading.wanted:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		err := g.readOnce(ctx, pass)
		if !errors.Is(err, client.ErrUnlisted) {
			return err
		}
		if err.Error() != told {
			told = err.Error()
			g.log.Error("the gateway reads no mail", "reason", told)
		}
		resume := g.reading.suspend()
		g.reading.refuse()
		g.jobs.lessor.recall()
		if g.config.distributes() {
			awaitListing(ctx, g.client)
			g.reading.want()
		}
		resume()
	}
}

// awaitListing returns once a client has been added to the devices, or ctx has ended.
func awaitListing(ctx context.Context, c *client.Client) {
	for pause(ctx, unlistedRetry) == nil {
		if !errors.Is(c.Enrol(ctx), client.ErrUnlisted) {
			return
		}
	}
}

func (g *Gateway) readOnce(ctx context.Context, pass func(context.Context, *client.Letter) error) error {
	for letter, err := range g.client.Receive(ctx) {
		if err == nil {
			err = g.keys.keepAnswer(ctx, &letter)
		}
		if err == nil && !g.mailbox.gone.has(&letter) {
			g.metrics.held.Inc()
			err = pass(ctx, &letter)
		}
		if errors.Is(err, errDiscarded) {
			g.metrics.held.Dec()
		} else if err != nil {
			return err
		}
	}
	return nil
}

// startReading is for a request for mail. It returns a channel that is closed if the gateway turns out not to be listed.
func (g *Gateway) startReading(ctx context.Context) (refused <-chan struct{}, err error) {
	ctx, cancel := context.WithTimeout(ctx, enrolWait)
	defer cancel()
	if err := g.client.Enrol(ctx); errors.Is(err, client.ErrUnlisted) {
		return nil, problem{err, http.StatusConflict}
	}
	return g.reading.want(), nil
}
