package bench

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/trial"
	"github.com/lanternet/lanternet/quorum"
)

// atOnce is how many clients connect, or read their mail at the end, at a time.
// A member has its section witness what it serves, and readers who come together share those rounds.
const atOnce = 64

// application is one identity.
type application struct {
	*trial.Party
	guide  *guide // nil if it finds its own way
	client *client.Client
}

// guide keeps the trusted keys and the members' records for those of a host's identities that are
// in one cell, at one site, and equally stale. Each would otherwise measure the members and
// refresh the census for itself, which for a million identities is more calls than they send messages.
type guide struct {
	application
	cell address.Prefix
}

func (l *load) appointGuides() {
	var apps []*application
	for _, party := range l.Senders {
		apps = append(apps, l.senders[party])
	}
	for _, r := range l.readers {
		apps = append(apps, &r.application)
	}
	for _, a := range apps {
		i := slices.IndexFunc(l.guides, func(g *guide) bool {
			return g.cell.Contains(a.Address) && g.Stale == a.Stale && l.Plan.RTT.Site(g.Key) == l.Plan.RTT.Site(a.Key)
		})
		if i < 0 {
			party := &trial.Party{Identity: a.Identity, Role: a.Role, Rank: a.Rank}
			i, l.guides = len(l.guides), append(l.guides, &guide{application{Party: party}, l.Plan.Cell(a.Address)})
		}
		a.guide = l.guides[i]
		a.guide.Correspondents, a.Correspondents = append(a.guide.Correspondents, a.Correspondents...), nil
	}
}

// open makes an application's client.
func (l *load) open(a *application) (err error) {
	config := client.Config{
		Network: l.network, Secret: quorum.NewSecret(a.Seed), Raw: true, Resend: client.Never, Transport: l.transport(a.Key),
	}
	if l.Plan.Retry > 0 {
		config.Resend = l.Plan.Retry.Duration()
	}
	if a.guide != nil {
		config.Beside = a.guide.client
	} else {
		start := l.Start(a.Party)
		config.Keys, config.Censuses = start.Keys, start.Censuses
		for _, n := range start.Nodes {
			config.Nodes = append(config.Nodes, l.share.url(n.Slot))
		}
	}
	a.client, err = client.Open(config)
	return err
}

// early lists the guides, the senders, and the recipients that read during the run.
func (l *load) early() (apps []*application) {
	for _, g := range l.guides {
		apps = append(apps, &g.application)
	}
	apps = slices.AppendSeq(apps, maps.Values(l.senders))
	for _, r := range l.readers {
		if r.Reader.Reads {
			apps = append(apps, &r.application)
		}
	}
	return apps
}

// openAll makes the early clients. It needs no network.
func (l *load) openAll() error {
	for _, a := range l.early() {
		if err := l.open(a); err != nil {
			return err
		}
	}
	return nil
}

// connect has the early clients find their sections. One that fails will try again when it has to.
func (l *load) connect(ctx context.Context, deadline time.Time) error {
	apps := slices.DeleteFunc(l.early(), func(a *application) bool { return a.guide != nil })
	l.progress("connecting %d clients", len(apps))
	limited, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(atOnce)
	for _, a := range apps {
		group.Go(func() error {
			if err := a.client.Connect(limited); err != nil {
				return fmt.Errorf("%s %d cannot connect: %w", a.Role, a.Rank+1, err)
			}
			return nil
		})
	}
	err := group.Wait()
	for _, r := range l.readers {
		if r.Reader.Reads {
			r.subscribe(ctx, l)
		}
	}
	return err
}

func (a *application) close() {
	if a.client != nil {
		_ = a.client.Close() // it has nothing on disk to lose
	}
}
