package bench

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/quorum"
)

// atOnce is how many clients connect, or read their mail at the end, at a time.
// A member has its section witness what it serves, and readers who come together share those rounds.
const atOnce = 64

// application is one identity.
type application struct {
	workload.Identity
	role           string
	rank           int
	correspondents []address.Address
	guide          *guide // nil if it finds its own way
	client         *client.Client
}

// guide keeps the trusted keys and the members' records for those of a host's identities that are
// in one cell, at one site, and equally stale. Each would otherwise measure the members and
// refresh the census for itself, which for a million identities is more calls than they send messages.
type guide struct {
	application
	cell address.Prefix
}

func (l *load) appointGuides() {
	apps := slices.Collect(maps.Values(l.senders))
	for _, r := range l.readers {
		apps = append(apps, &r.application)
	}
	for _, a := range apps {
		i := slices.IndexFunc(l.guides, func(g *guide) bool {
			return g.cell.Contains(a.Address) && g.Stale == a.Stale && l.plan.RTT.Site(g.Key) == l.plan.RTT.Site(a.Key)
		})
		if i < 0 {
			i, l.guides = len(l.guides), append(l.guides, &guide{application{Identity: a.Identity, role: a.role, rank: a.rank}, l.plan.Cell(a.Address)})
		}
		a.guide = l.guides[i]
		a.guide.correspondents, a.correspondents = append(a.guide.correspondents, a.correspondents...), nil
	}
}

// open makes an application's client. It starts from random running nodes; but
// with a history it knows its own section, since asking a stale node the way
// would bring that node up to date before time 0.
func (l *load) open(a *application) (err error) {
	config := client.Config{
		Network: l.genesis.Network, Secret: quorum.NewSecret(a.Seed), Raw: true, Resend: client.Never, Transport: l.transport(a.Key),
	}
	if l.plan.Retry > 0 {
		config.Resend = l.plan.Retry.Duration()
	}
	if a.guide != nil {
		config.Beside = a.guide.client
	} else {
		config.Keys = l.trust(&a.Identity, a.correspondents)
		if l.plan.History.Links > 0 {
			config.Censuses = []*chain.Census{l.genesis.Section(a.Address).Census}
		}
		for _, contact := range l.entrances(a.role+"'s entrance", a.rank) {
			config.Nodes = append(config.Nodes, contact.API)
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
		if r.Reads {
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
				return fmt.Errorf("%s %d cannot connect: %w", a.role, a.rank+1, err)
			}
			return nil
		})
	}
	err := group.Wait()
	for _, r := range l.readers {
		if r.Reads {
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
