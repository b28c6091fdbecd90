package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/dedup"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// patience is how long the simulator's own calls and readings wait for a node.
	patience = 3 * time.Second
	// An application knows of so many nodes to start from, besides the anchors.
	entrances = 3
	// resendAfter is the real client's default.
	resendAfter = 5 * time.Second
)

// App is an application: an identity, and the record of what it has sent and read. Its client is the
// production one, which trusts no node. Its methods are for scripts and other events of the world's.
type App struct {
	Name    string
	Address address.Address
	// Salvage makes Read take mail on its sender's word, as the real client's setting does.
	Salvage bool

	*client
	w        *World
	identity clientcore.Identity
	incoming []*Stream
	reading  *reading
}

func (a *App) String() string { return a.Name }

// appConfig is what the real client's Config is to it.
type appConfig struct {
	secret *quorum.Secret
	resend time.Duration // as in clientcore.Identity
	// beside is an application whose client this one shares. With it, the rest goes unused.
	beside    *App
	from      caller
	entrances []string
	keys      []*chain.Key
	censuses  []*chain.Census
	table     func() *dedup.Memory // unless nil, what its verifier starts with a copy of
}

func (w *World) openApp(config appConfig) *App {
	a := &App{
		Name: fmt.Sprintf("app%d", len(w.apps)), Address: mail.AddressOf(config.secret.Public()), w: w,
		identity: clientcore.Identity{Secret: config.secret, Resend: config.resend},
	}
	if config.beside != nil {
		a.client = config.beside.client
	} else {
		a.client = w.newClient(a.Name, config.from, config.table, clientcore.Config{Home: &a.identity, Seeds: config.entrances, Keys: config.keys, Censuses: config.censuses})
	}
	if w.setup.Ranked && a.machine != nil { // or whoever makes clients together does so
		must(a.machine.Restore(&a.identity, nil))
	}
	w.log.Info("sim: new application", "name", a.Name, "address", a.Address.Prefix(16))
	w.apps = append(w.apps, a)
	return a
}

// resend is what Setup.Resend means to a client.
func (w *World) resend() time.Duration {
	if w.setup.Resend {
		return resendAfter
	}
	return clientcore.Once
}

// NewApp makes an application with an address under a prefix, knowing only the network file and a few nodes.
// Each bit of the prefix doubles the keys that it must try.
func (w *World) NewApp(under address.Prefix) *App {
	config := appConfig{resend: w.resend(), from: caller{w.fleet.clientHost(), w.fabric.newPlace()}}
	for config.secret == nil || !under.Contains(mail.AddressOf(config.secret.Public())) {
		config.secret = quorum.NewSecret(w.dice.seed())
	}
	for range entrances {
		config.entrances = append(config.entrances, w.anyNode().Contact.API)
	}
	config.entrances = append(config.entrances, bootstrap)
	return w.openApp(config)
}

// settledApp makes an application that knows its section as it was formed.
func (w *World) settledApp(secret *quorum.Secret, at place) *App {
	section := w.ledger.genesis.Section(mail.AddressOf(secret.Public()))
	return w.openApp(appConfig{
		secret: secret, resend: w.resend(), from: caller{w.fleet.clientHost(), at},
		keys: []*chain.Key{section.Key}, censuses: []*chain.Census{section.Census},
	})
}

// inherit gives the application the key that held an address when the network was formed,
// or, if it is stale and the address is far, before the network's history.
func (a *App) inherit(at address.Address, stale bool) {
	g := a.w.ledger.genesis
	a.machine.Verifier().Inherit([]*chain.Key{g.Trust(a.Address, stale)[slices.Index(g.Sections, g.Section(at))]})
}

func (a *App) homeLive() bool {
	return a.machine.Verifier().Head(a.Address).Live(a.w.Network, a.w.Now())
}

// connecting is told how a Connect ended.
type connecting func(error)

func (done connecting) hear(result clientcore.Result) { done(result.(clientcore.Finished).Err) }

// Connect has the application find its section and a near member.
func (a *App) Connect(done func(error)) {
	a.input(clientcore.Connect{Task: &clientcore.Task{Owner: connecting(done)}})
}

// Node returns the node to which the application's client last gave a message, if any.
func (a *App) Node() *Node { return a.via }

// Coordinator returns the member that carries what the application last sent: the leader of that node, if it is honest.
func (a *App) Coordinator() *Node {
	if a.via == nil {
		return nil
	}
	if status, ok := a.via.Status(); ok && !a.w.byKey[status.Leader].hostile {
		return a.w.byKey[status.Leader]
	}
	return a.via
}
