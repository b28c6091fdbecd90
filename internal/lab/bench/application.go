package bench

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/trial"
	"github.com/lanternet/lanternet/quorum"
)

// connectWork is how much of one core's time each client is given to connect in. A client goes on measuring members
// after it has connected. If the generator is full then, all members seem far, and so it pings every one.
const connectWork = 4 * time.Millisecond

// client returns a party's client, or nil if it has none open.
func (l *load) client(p *trial.Party) *client.Client {
	open, _ := l.clients.Load(p)
	c, _ := open.(*client.Client)
	return c
}

// open makes a party's client.
func (l *load) open(p *trial.Party) error {
	config := client.Config{Network: l.network, Secret: quorum.NewSecret(p.Seed), Raw: true, Resend: client.Never, Transport: l.transport(p)}
	config.Reader = client.Sole // or each reader would add a message of its own to the load
	if l.Plan.Retry > 0 {
		config.Resend = l.Plan.Retry.Duration()
	}
	if p.Guide != nil {
		config.Beside = l.client(p.Guide)
	} else {
		start := l.Start(p)
		config.Keys, config.Censuses = start.Keys, start.Censuses
		for _, n := range start.Nodes {
			config.Nodes = append(config.Nodes, l.share.url(n.Slot))
		}
	}
	c, err := client.Open(config)
	if err == nil {
		l.clients.Store(p, c)
	}
	return err
}

// openAll makes the early clients. It needs no network.
func (l *load) openAll() error {
	for _, p := range l.Early() {
		if err := l.open(p); err != nil {
			return err
		}
	}
	return nil
}

// connect has the early clients find their sections. One that fails will try again when it has to.
func (l *load) connect(ctx context.Context, deadline time.Time) error {
	parties := l.Connecting()
	l.progress("connecting %d clients", len(parties))
	defer l.timed("connecting")(len(parties))
	limited, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(trial.AtOnce(len(parties)))
	starts := pacer{gap: connectWork / time.Duration(runtime.GOMAXPROCS(0))}
	for _, p := range parties {
		starts.wait(limited)
		group.Go(func() error {
			if err := l.client(p).Connect(limited); err != nil {
				return fmt.Errorf("%s %d cannot connect: %w", p.Role, p.Rank+1, err)
			}
			return nil
		})
	}
	err := group.Wait()
	readings := pacer{gap: trial.ReaderGap}
	for _, r := range l.Readers {
		if r.Reads && readings.wait(ctx) {
			l.subscribe(ctx, r)
		}
	}
	return err
}

// forget closes a party's client.
func (l *load) forget(p *trial.Party) {
	if open, ok := l.clients.LoadAndDelete(p); ok {
		_ = open.(*client.Client).Close() // it has nothing on disk to lose
	}
}
