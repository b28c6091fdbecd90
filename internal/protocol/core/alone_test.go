package core_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/ticket"
	"github.com/lanternet/lanternet/quorum"
)

// lone is a network of one founder, and a copy of its store.
type lone struct {
	*network
	founder  *node
	backup   *kv.Memory
	attained *uint64 // as it is kept outside the store
}

func newLone(t *testing.T) *lone {
	w := &network{TB: t, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), events: map[call.ID][]call.Event{}}
	n, params := w.add(address.Address{}), chain.DefaultParams()
	params.Batch = 0
	w.found(genesis.Config{
		Name: "alone", Params: params, Scheme: quorum.Ed25519(), Now: w.now,
		Nodes: []genesis.Node{{Secret: n.secret, Endpoint: n.Endpoint, Anchor: true}},
	})
	return &lone{network: w, founder: n, backup: n.store.Clone(), attained: w.turn(n).Attained}
}

// grow has four others join, and then stops the founder.
func (l *lone) grow() {
	for range 4 {
		l.start(l.add(address.Address{}))
	}
	if l.run(2 * time.Minute); len(l.status(l.founder).Key.Roster) != 5 {
		l.Fatal("the network has not grown")
	}
	l.must("a letter", l.sendOnce(0))
	l.attained, l.founder.machine = l.turn(l.founder).Attained, nil
}

func (l *lone) restart(config core.Config) {
	config.Anchor, config.Attained = l.genesis.Anchor(l.founder.Key), l.attained
	l.startWith(l.founder, config)
}

// servesAlone lets some time pass.
func (l *lone) servesAlone() error {
	for range 100 {
		l.run(200 * time.Millisecond)
		if status := l.status(l.founder); status.Stage == call.Member && len(status.Key.Roster) == 1 {
			return errors.New("the founder serves as a network of its own")
		}
	}
	return nil
}

func TestAFounderWithAStoreFromWhenItWasAloneCatchesUp(t *testing.T) {
	t.Parallel()
	for name, down := range map[string]time.Duration{"at once": 0, "when it is evicted, and that key is due": 70 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLone(t)
			l.grow()
			l.run(down)
			l.founder.store = l.backup
			l.restart(core.Config{})
			l.must("after its restart", l.servesAlone())
			if down > 0 {
				l.restart(core.Config{Seeds: []chain.Contact{l.nodes[1].Contact}})
			}
			l.run(3 * time.Minute)
			if status, other := l.status(l.founder), l.status(l.nodes[1]); status.Stage != call.Member || status.Ref != other.Ref || len(other.Forks) > 0 {
				t.Errorf("it is %s under %v, and the others are under %v with %d forks", status.Stage, status.Ref, other.Ref, len(other.Forks))
			}
		})
	}
}

func TestAFounderWithAWholeDirectoryFromWhenItWasAloneCatchesUp(t *testing.T) {
	t.Parallel()
	for _, down := range []time.Duration{0, time.Second, 15 * time.Second, 2 * time.Minute, 70 * time.Minute} {
		t.Run(down.String(), func(t *testing.T) {
			t.Parallel()
			l := newLone(t)
			attained := l.attained
			l.grow()
			l.run(down)
			l.founder.store, l.attained = l.backup, attained
			l.restart(core.Config{})
			l.must("after its restart", l.servesAlone())
			l.run(3 * time.Minute)
			l.mustBeMembers(l.nodes, address.Prefix{})
			l.mustHaveKey(l.nodes, l.status(l.nodes[1]).Ref)
		})
	}
}

// It has the same disk as at its first start, and no call reaches it. So it sees what a network's only node sees
// after a restart, and serves. That is a limit: see docs/limits.md.
func TestAFounderThatIsRestoredAndCutOffRejoinsOnceItIsReached(t *testing.T) {
	t.Parallel()
	l := newLone(t)
	attained := l.attained
	l.grow()
	l.run(2 * time.Minute)
	l.isolate([]*node{l.founder})
	l.founder.store, l.attained = l.backup, attained
	if l.restart(core.Config{}); l.servesAlone() == nil {
		t.Error("it waits, so a network of one node would never start again")
	}
	l.pass = nil
	l.run(3 * time.Minute)
	l.mustBeMembers(l.nodes, address.Prefix{})
	l.mustHaveKey(l.nodes, l.status(l.nodes[1]).Ref)
}

func TestALoneMemberGoesOnWithItsOwnStoreOrOnItsOperatorsWord(t *testing.T) {
	t.Parallel()
	l := newLone(t)
	l.run(4 * time.Hour)
	l.attained = l.turn(l.founder).Attained
	if l.restart(core.Config{}); l.servesAlone() == nil {
		t.Fatal("it waits with its own store")
	}
	l.founder.store = l.backup
	l.restart(core.Config{})
	l.must("with an old store", l.servesAlone())
	if l.restart(core.Config{Without: l.without(l.founder)}); l.servesAlone() == nil {
		t.Fatal("it waits in spite of its operator")
	}
	l.attained = l.turn(l.founder).Attained
	if l.restart(core.Config{}); l.servesAlone() == nil {
		t.Error("it waits again")
	}
}

// The power fails once the decision is synced. What is kept outside the store is then a key ahead.
func TestALoneMemberThatLosesOnlyItsLastLinkGoesOn(t *testing.T) {
	t.Parallel()
	l := newLone(t)
	first := l.status(l.founder).Ref
	l.run(l.status(l.founder).Key.Birth.Add(l.Params.Renewal).Sub(l.now) - time.Second)
	var synced *kv.Memory
	l.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		if is[*peer.LinkVote](m) && synced == nil {
			synced = l.founder.store.Clone()
		}
		return true
	}
	if l.run(time.Minute); synced == nil || *l.turn(l.founder).Attained != first.Generation+1 {
		t.Fatal("the key has not been renewed")
	}
	l.founder.store, l.attained = synced, l.turn(l.founder).Attained
	if l.restart(core.Config{}); l.servesAlone() == nil {
		t.Error("it waits")
	}
}

// Nobody has reason to call it, but no founder is a quorum by itself.
func TestAFounderWithAWholeDirectoryFromTheFirstDayCatchesUp(t *testing.T) {
	t.Parallel()
	w := newlyFounded(t, chain.LeastMembers, ticket.Limits{})
	founder := w.nodes[3]
	backup, attained := founder.store.Clone(), w.turn(founder).Attained
	for range 4 {
		w.start(w.add(address.Address{}))
	}
	w.run(2 * time.Minute)
	w.must("a letter", w.sendOnce(0))
	founder.machine = nil
	w.run(2 * time.Minute)
	founder.store = backup
	w.pass = func(from *node, to quorum.PublicKey, _ peer.Message) bool {
		return (from == founder) == (to == founder.Key)
	}
	w.startWith(founder, core.Config{Attained: attained})
	if w.run(2 * time.Minute); w.status(founder).Stage != call.CatchingUp {
		t.Fatalf("cut off, it is %s", w.status(founder).Stage)
	}
	w.pass = nil
	w.run(3 * time.Minute)
	status, other := w.status(founder), w.status(w.nodes[0])
	if status.Stage != call.Member || status.Ref != other.Ref || len(other.Forks) > 0 {
		t.Errorf("it is %s under %v, and the others are under %v", status.Stage, status.Ref, other.Ref)
	}
}

// Every network that one founder starts has had such a key. The second member need have had no fault: it may have left, and come back as a newcomer.
func TestAStoreFromWhenTheNetworkHadTwoMembersCatchesUp(t *testing.T) {
	t.Parallel()
	for name, keepsStore := range map[string]bool{"the other has an old store too": true, "the other has none": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLone(t)
			second := l.add(address.Address{})
			l.start(second)
			if l.run(time.Minute); len(l.status(second).Key.Roster) != 2 {
				t.Fatal("the second has not joined")
			}
			pair, old, other := l.status(second).Ref, l.founder.store.Clone(), second.store.Clone()
			for range 5 {
				l.start(l.add(address.Address{}))
			}
			l.run(3 * time.Minute)
			l.must("a letter", l.sendOnce(0))
			l.attained = l.turn(l.founder).Attained
			config := core.Config{Attained: l.turn(second).Attained}
			if l.founder.store, second.store = old, other; !keepsStore {
				second.store = kv.NewMemory()
			}
			l.pass = func(from *node, to quorum.PublicKey, _ peer.Message) bool {
				return (from == l.founder || from == second) == (to == l.founder.Key || to == second.Key)
			}
			l.restart(core.Config{})
			l.startWith(second, config)
			for range 100 {
				l.run(200 * time.Millisecond)
				if status := l.status(l.founder); status.Stage == call.Member || status.Ref != pair {
					t.Fatalf("the two serve as a network of their own, under %v", status.Ref)
				}
			}
			l.pass = nil
			l.run(3 * time.Minute)
			if status, rest := l.status(l.founder), l.status(l.nodes[2]); status.Stage != call.Member || status.Ref != rest.Ref || len(rest.Forks) > 0 {
				t.Errorf("it is %s under %v, and the others are under %v with %d forks", status.Stage, status.Ref, rest.Ref, len(rest.Forks))
			}
		})
	}
}

func TestAFewMembersThatAllRestartGoOnWithTheirOwnStores(t *testing.T) {
	t.Parallel()
	l := newLone(t)
	l.start(l.add(address.Address{}))
	l.start(l.add(address.Address{}))
	l.run(2 * time.Hour)
	l.untilNewKey() // so that no renewal falls due below
	before := l.status(l.founder).Ref
	for _, n := range l.nodes {
		l.startWith(n, core.Config{Anchor: l.genesis.Anchor(n.Key), Attained: l.turn(n).Attained})
	}
	l.run(10 * time.Second)
	l.must("a letter", l.sendOnce(0))
	if after := l.status(l.founder).Ref; after != before {
		t.Errorf("they have taken their stores for old ones, and gone from %v to %v", before, after)
	}
}
