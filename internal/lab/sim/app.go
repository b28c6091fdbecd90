package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/kv"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// patience is how long an application waits for progress before it tries another node.
	patience = 3 * time.Second
	// backoff is how long it waits after a refusal.
	backoff = 200 * time.Millisecond
)

// App is an application. It trusts no node, and checks everything with a verifier of its own.
type App struct {
	Name    string
	Address address.Address

	w        *World
	secret   *quorum.Secret
	log      *slog.Logger
	place    place
	verifier *chain.Verifier
	learned  map[quorum.Hash]time.Duration // when it was first seen to have the link from each key
	census   *chain.Census                 // of its own section, as last heard
	node     *Node                         // where it calls, until that disappoints
	proving  map[address.Address][]func()
	reader
}

func (a *App) String() string { return a.Name }

// NewApp makes an application with an address under a prefix, knowing only the network file.
// Each bit of the prefix doubles the keys that it must try.
func (w *World) NewApp(under address.Prefix) *App {
	for at := w.newPlace(); ; {
		if secret := quorum.NewSecret(w.dice.seed()); under.Contains(mail.AddressOf(secret.Public())) {
			return w.addApp(secret, at)
		}
	}
}

// settledApp makes an application that knows its section as it was formed, and has found a near member of it.
func (w *World) settledApp(seed [32]byte) *App {
	a := w.addApp(quorum.NewSecret(seed), w.newPlace())
	a.inherit(a.Address, false)
	a.census = w.ledger.genesis.Section(a.Address).Census
	// Like the real client, it takes the first in seat order of those that are near.
	for _, n := range w.Members(a.Address) {
		if !n.useless() && (a.node == nil || 2*w.latency(a.place, n.place) < w.latency(a.place, a.node.place)) {
			a.node = n
		}
	}
	return a
}

// inherit gives the application the key that held an address when the network was formed,
// or, if it is stale and the address is far, before the network's history.
func (a *App) inherit(at address.Address, stale bool) {
	g := a.w.ledger.genesis
	a.verifier.Inherit([]*chain.Key{g.Trust(a.Address, stale)[slices.Index(g.Sections, g.Section(at))]})
}

func (w *World) addApp(secret *quorum.Secret, at place) *App {
	a := &App{
		Name: fmt.Sprintf("app%d", len(w.apps)), Address: mail.AddressOf(secret.Public()), w: w, secret: secret, place: at,
		learned: map[quorum.Hash]time.Duration{}, proving: map[address.Address][]func(){},
	}
	a.log = w.logger(a.Name)
	a.verifier = must(chain.NewVerifier(w.Network, kv.NewMemory()))
	a.verifier.Follow(a.Address, chain.Home)
	a.log.Info("sim: new application", "address", a.Address.Prefix(16))
	w.apps = append(w.apps, a)
	return a
}

// server returns a member of the application's section if it knows one, and otherwise any running node.
func (a *App) server() *Node {
	if a.node == nil && a.census != nil {
		a.node = a.w.byKey[pick(a.w.dice, a.census.Members).Key]
	}
	if a.node == nil {
		return a.w.anyNode()
	}
	return a.node
}

// Node returns the node that the application is using, if any.
func (a *App) Node() *Node { return a.node }

// shun moves on from a node, and looks up the section again in case it has changed.
func (a *App) shun(node *Node) {
	if a.node == node || a.node == nil {
		a.node = nil
		a.prove(a.Address, func() {})
	}
}

// prove brings the application up to date on the section that holds an address, and
// then calls done, whether that worked or not. Concurrent needs share one fetch.
func (a *App) prove(target address.Address, done func()) {
	waiting, busy := a.proving[target]
	a.proving[target] = append(waiting, done)
	if busy {
		return
	}
	finish := func() {
		waiting := a.proving[target]
		delete(a.proving, target)
		for _, done := range waiting {
			done()
		}
	}
	if target == a.Address {
		node := a.node
		if node == nil && a.w.setup.Plan != nil {
			node = a.server() // as the real client would; a stranger would have to ask across the network
		} else if node == nil {
			node = a.w.anyNode()
		}
		a.ask(node, target, a.verifier.Head(target).Prefix, !a.homeLive(), finish)
		return
	}
	// A trail starts at the node's section, so the application must be current on its own first.
	a.prove(a.Address, func() { a.ask(a.server(), target, a.verifier.Head(target).Prefix, !a.homeLive(), finish) })
}

func (a *App) homeLive() bool { return a.verifier.Head(a.Address).Live(a.w.Network, a.w.Now()) }

// ask fetches pages of proof for as long as they help.
func (a *App) ask(node *Node, target address.Address, scope address.Prefix, checkpoint bool, done func()) {
	asked, answered := a.w.now, false
	fail := func(reason any) {
		a.log.Debug("sim: no proof", "node", node, "of", target.Prefix(16), "reason", reason)
		if a.node == node {
			a.node = nil
		}
		a.w.after(backoff, done)
	}
	x := a.call(node, call.Prove{Address: target, Known: a.verifier.Known(scope), Checkpoint: checkpoint}, func(event call.Event) {
		answered = true
		page, ok := event.(call.Proved)
		if !ok {
			fail(event)
			return
		}
		verdict := a.add(node, &page.Proof, asked)
		key, err := a.verifier.Key(a.w.Now(), page.Key)
		var missing *chain.MissingError
		switch {
		case err == nil:
			if c := page.Census; c != nil && key.Prefix.Contains(a.Address) && c.Hash(a.w.Network) == key.Census {
				a.census = c
			}
			done()
		case page.Proof.Widen != nil && page.Proof.Widen.Len() < scope.Len():
			a.ask(node, target, *page.Proof.Widen, checkpoint, done)
		case errors.As(err, &missing) && missing.Links && len(page.Proof.Links) > 0 && !node.hostile && !errors.Is(verdict, chain.ErrInvalid):
			a.ask(node, target, scope, checkpoint, done)
		case missing != nil && !checkpoint && (missing.Checkpoint || target == a.Address):
			a.ask(node, target, scope, true, done)
		default:
			fail(err)
		}
	})
	a.w.after(patience, func() {
		if !answered {
			x.hangUp()
			fail("no answer")
		}
	})
}

// add takes a proof that answers what the application knew when it asked.
func (a *App) add(from *Node, proof *chain.Proof, asked time.Duration) error {
	if proof.Empty() {
		return nil
	}
	for _, parent := range a.w.ledger.parents(proof.Links) {
		if at, ok := a.learned[parent]; ok && at < asked && !from.hostile {
			a.w.fail(OnlyNew, "%v sent %v the link from %v, which it had said it knew", from, a, a.w.ledger.keys[parent].Ref)
		}
	}
	_, err := a.verifier.Add(a.w.Now(), proof)
	a.w.ledger.take(a.Name, a.verifier)
	for _, parent := range a.w.ledger.parents(proof.Links) {
		if _, known := a.learned[parent]; !known {
			if _, accepted := a.verifier.Successor(parent); accepted {
				a.learned[parent] = a.w.now
			}
		}
	}
	a.judge(from, "a proof", err)
	return err
}

// judge fails the run if an honest node has sent something that can never be valid.
func (a *App) judge(from *Node, what string, verdict error) {
	if errors.Is(verdict, chain.ErrInvalid) && !errors.Is(verdict, chain.ErrRetired) && !from.hostile {
		a.w.fail(Genuine, "%v sent %v %s that is %v", from, a, what, verdict)
	}
}

// verify runs a check on an attestation, fetching what proof it lacks, and reports whether it passed.
func (a *App) verify(from *Node, attestation *mail.Attestation, check func(*chain.Network, *chain.Verifier, time.Time) error, done func(bool)) {
	var try func(left int)
	try = func(left int) {
		err := check(a.w.Network, a.verifier, a.w.Now())
		var missing *chain.MissingError
		if errors.As(err, &missing) && left > 0 {
			a.prove(attestation.Stream.Owner(attestation.Box), func() { try(left - 1) })
			return
		}
		if err != nil {
			a.log.Debug("sim: not verified", "node", from, "reason", err)
		}
		a.judge(from, "an attestation", err)
		done(err == nil)
	}
	try(4)
}
