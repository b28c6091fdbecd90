package core_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

func disowns(answers []peer.Message) bool {
	return slices.ContainsFunc(only[*peer.Contents](answers), func(c *peer.Contents) bool { return c.Away })
}

// One that was evicted and has moved may be the last that remembers what its old section signed.
func TestANodeDisownsNoSeatThatItsDiskHasHeld(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 1, 7)
	mover, fellow := w.nodes[13], w.nodes[12]
	compare := &peer.Compare{Key: w.status(mover).Ref}
	if !disowns(w.tell(w.nodes[1], fellow.Key, compare)) {
		t.Fatal("a node of another section does not disown a seat")
	}
	mover.machine = nil
	w.run(2 * time.Minute)
	w.startUnder(mover, address.Prefix{}.Child(0))
	if w.run(2 * time.Minute); !w.status(mover).Stage.Ready() || w.status(mover).Ref.Prefix == compare.Key.Prefix {
		t.Fatal("it has not moved")
	}
	if disowns(w.tell(mover, fellow.Key, compare)) {
		t.Error("it disowns a seat that it has held")
	}
}

// A node with two seats talks to all the members of the section in which it serves, and some of those may have two seats too.
func TestAnotherSectionsBusinessKeepsNoMemberFromEviction(t *testing.T) {
	t.Parallel()
	for name, about := range map[string]func(chain.Ref) peer.Message{
		"ballots":   func(key chain.Ref) peer.Message { return &peer.Ballot{Key: key} },
		"proposals": func(key chain.Ref) peer.Message { return &peer.Propose{Key: key} },
	} {
		w := restoringNetwork(t, 1, 7)
		stray, elsewhere := w.nodes[6], w.status(w.nodes[13]).Ref
		stray.machine = nil
		for range 24 {
			for _, n := range w.nodes[:6] {
				w.send(stray.Key, n.Key, about(elsewhere))
			}
			w.run(5 * time.Second)
		}
		if w.status(w.nodes[0]).Key.Roster.Has(stray.Key) {
			t.Errorf("two minutes of %s have kept it its seat", name)
		}
	}
}

// If it went at once, its section would have a dead member, for which any other that is wiped meanwhile might have to wait.
func TestAWipedMemberThatIsToldToLeaveGivesNotice(t *testing.T) {
	t.Parallel()
	for name, keepsAddress := range map[string]bool{"its store is deleted": true, "only its key is kept": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newAlteredNetwork(t, 2, func(config *genesis.Config) { config.Links = 20 })
			for section := range 4 {
				leaver, fellow, config := w.nodes[section*seats+1], w.nodes[section*seats+2], core.Config{}
				if keepsAddress {
					config.Place = &leaver.Address
				}
				leaver.store = kv.NewMemory()
				w.startWith(leaver, config)
				left := w.turn(leaver, core.Leave{}).Left
				for wait := 0; wait < 600 && !left; wait++ {
					w.run(100 * time.Millisecond)
					left = w.status(leaver).Stage == call.Left
				}
				if listed := w.status(fellow).Key.Roster.Has(leaver.Key); !left || listed {
					t.Errorf("%s has left: %v, and has its seat: %v", leaver.Endpoint, left, listed)
				}
				leaver.machine = nil
			}
		})
	}
}

// It knows from its address file where it was listed, and is cut off for longer than its fellows would take to probe it.
func TestAWipedMemberThatHearsNobodyDoesNotSayThatItHasLeft(t *testing.T) {
	t.Parallel()
	w := newAlteredNetwork(t, 1, func(config *genesis.Config) { config.Links = 20 })
	leaver, fellow := w.nodes[1], w.nodes[2]
	leaver.store = kv.NewMemory()
	w.pass = func(from *node, to quorum.PublicKey, _ peer.Message) bool { return from != leaver && to != leaver.Key }
	w.startWith(leaver, core.Config{Place: &leaver.Address})
	w.turn(leaver, core.Leave{})
	if w.run(w.Params.Silence * 3 / 4); w.status(leaver).Stage == call.Left {
		t.Fatalf("it has left, and has its seat: %v", w.status(fellow).Key.Roster.Has(leaver.Key))
	}
	w.pass = nil
	if w.run(2 * time.Minute); w.status(leaver).Stage != call.Left || w.status(fellow).Key.Roster.Has(leaver.Key) {
		t.Errorf("after the healing it is %s", w.status(leaver).Stage)
	}
}

func TestAMemberWithOnlyItsKeyThatHearsNobodyDoesNotSayThatItHasLeft(t *testing.T) {
	t.Parallel()
	w := newAlteredNetwork(t, 1, func(config *genesis.Config) { config.Links = 20 })
	leaver := w.nodes[1]
	leaver.store = kv.NewMemory()
	w.pass = func(from *node, to quorum.PublicKey, _ peer.Message) bool { return from != leaver && to != leaver.Key }
	w.start(leaver)
	w.turn(leaver, core.Leave{})
	w.run(w.Params.Silence * 3 / 4)
	if w.status(leaver).Stage == call.Left {
		t.Fatalf("it has left, and has its seat: %v", w.status(w.nodes[2]).Key.Roster.Has(leaver.Key))
	}
	w.pass = nil
	if w.run(2 * time.Minute); w.status(leaver).Stage != call.Left || w.status(w.nodes[2]).Key.Roster.Has(leaver.Key) {
		t.Errorf("after the healing it is %s", w.status(leaver).Stage)
	}
}

func TestANewNodeThatIsToldToLeaveGoes(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	n := w.add(address.Address{})
	w.startWith(n, core.Config{})
	w.turn(n, core.Leave{})
	if w.run(5 * time.Second); w.status(n).Stage != call.Left {
		t.Errorf("it is %s", w.status(n).Stage)
	}
}

// It has never had a seat, but cannot know that.
func TestANodeThatMayHaveASeatLeavesOnceEverySectionHasConfirmed(t *testing.T) {
	t.Parallel()
	for name, place := range map[string]*address.Address{"only its key": nil, "an address too": {0x40}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newAlteredNetwork(t, 3, func(config *genesis.Config) { config.Links = 20 })
			n, silent := w.add(address.Address{}), w.nodes[5*seats:6*seats]
			w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				return to != n.Key || !among(silent, from.Key) || !is[*peer.Hello](m)
			}
			w.startWith(n, core.Config{Place: place})
			w.turn(n, core.Leave{})
			w.run(10 * time.Minute)
			if effects := w.turn(n); effects.Left || !strings.HasSuffix(effects.Obstacle, "waits for section 101") {
				t.Fatalf("it has left: %v, and says %q", effects.Left, effects.Obstacle)
			}
			w.pass = nil
			if w.run(30 * time.Second); w.status(n).Stage != call.Left {
				t.Errorf("in the end it says %q", w.turn(n).Obstacle)
			}
		})
	}
}

// Nobody calls a reserve back. One that stayed listed and gave no Ready would keep those behind it from their seats.
func TestAReserveWithOnlyItsKeyGivesNotice(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	for range 2 {
		w.startUnder(w.add(address.Address{}), half(0))
		w.run(time.Minute)
	}
	reserve := w.nodes[seats+1]
	if stage := w.status(reserve).Stage; stage != call.Reserve {
		t.Fatalf("it is %s", stage)
	}
	reserve.store = kv.NewMemory()
	w.start(reserve)
	w.turn(reserve, core.Leave{})
	w.run(time.Minute)
	census := w.status(w.nodes[0]).Census
	if _, listed := census.Find(reserve.Key); listed || w.status(reserve).Stage != call.Left {
		t.Errorf("it is %s, and is listed: %v", w.status(reserve).Stage, listed)
	}
}

// The first key seats a founder, even one whose operator never ran `network found`.
func TestAFounderWithAnEmptyStoreDoesNotLeaveAtOnce(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	founder := w.nodes[slices.IndexFunc(w.nodes[1:], func(n *node) bool { return w.Genesis().Roster.Has(n.Key) })+1]
	founder.store = kv.NewMemory()
	w.startWith(founder, core.Config{})
	if w.turn(founder, core.Leave{}).Left {
		t.Error("it has left, and has its seat")
	}
}

// Its store says that it has an address, and that no section lists it there. It has been admitted since.
func TestAMemberWithAStoreFromWhileItKnockedGivesNotice(t *testing.T) {
	t.Parallel()
	l := newLone(t)
	for range 3 {
		l.start(l.add(address.Address{}))
	}
	l.run(2 * time.Minute)
	leaver := l.add(address.Address{})
	l.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[*peer.Join](m) }
	l.start(leaver)
	l.run(10 * time.Second)
	knocking := leaver.store.Clone()
	l.pass = nil
	if l.run(time.Minute); !l.status(l.founder).Key.Roster.Has(leaver.Key) {
		t.Fatal("it has not been admitted")
	}
	leaver.store = knocking
	l.pass = func(from *node, to quorum.PublicKey, _ peer.Message) bool { return from.Key == to }
	l.start(leaver)
	l.turn(leaver, core.Leave{})
	if l.run(10 * time.Second); l.status(leaver).Stage == call.Left {
		t.Fatal("it has left, and has its seat")
	}
	l.pass = nil
	if l.run(2 * time.Minute); l.status(leaver).Stage != call.Left || l.status(l.founder).Key.Roster.Has(leaver.Key) {
		t.Errorf("after the healing it is %s", l.status(leaver).Stage)
	}
}

// The only node that answers has lost its store too, and shows a key from before the leaver came.
func TestAWipedMemberDoesNotLeaveOnTheWordOfAnother(t *testing.T) {
	t.Parallel()
	l := newLone(t)
	for range 6 {
		l.start(l.add(address.Address{}))
	}
	l.run(3 * time.Minute)
	leaver, fellow := l.nodes[6], l.nodes[1]
	place := l.status(leaver).Node.Address
	l.attained = l.turn(l.founder).Attained
	for _, n := range l.nodes[1:6] {
		n.machine = nil
	}
	l.founder.store, leaver.store = l.backup, kv.NewMemory()
	l.restart(core.Config{})
	l.startWith(leaver, core.Config{Place: &place})
	l.turn(leaver, core.Leave{})
	if l.run(2 * time.Minute); l.status(leaver).Stage == call.Left {
		t.Fatal("it has left, and has its seat")
	}
	for _, n := range l.nodes[1:6] {
		l.start(n)
	}
	if l.run(5 * time.Minute); l.status(leaver).Stage != call.Left || l.status(fellow).Key.Roster.Has(leaver.Key) {
		t.Errorf("once the others are back it is %s", l.status(leaver).Stage)
	}
}

// The section at its store's address says truly that it does not list it.
func TestAMemberWithAStoreFromAnotherSectionGivesNotice(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 1, 7)
	mover := w.nodes[13]
	w.run(10 * time.Second)
	backup := mover.store.Clone()
	w.turn(mover, core.Leave{})
	w.run(time.Minute)
	w.startUnder(mover, address.Prefix{}.Child(0))
	w.run(5 * time.Minute)
	listed := func() bool { return w.status(w.nodes[0]).Key.Roster.Has(mover.Key) }
	if !listed() {
		t.Fatal("it has not moved")
	}
	mover.store = backup
	w.start(mover)
	left := w.turn(mover, core.Leave{}).Left
	for wait := 0; wait < 1800 && !left; wait++ {
		w.run(100 * time.Millisecond)
		left = w.status(mover).Stage == call.Left
	}
	if !left || listed() {
		t.Errorf("it has left: %v, and has its seat: %v", left, listed())
	}
}

// Its fellows call it at once, but it takes longer than usual to get their key.
func TestAMemberWithOnlyItsKeyDoesNotLeaveWhileItIsBeingCalled(t *testing.T) {
	t.Parallel()
	w := newAlteredNetwork(t, 1, func(config *genesis.Config) { config.Links = 20 })
	leaver, fellow := w.nodes[1], w.nodes[2]
	leaver.store = kv.NewMemory()
	w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool { return to != leaver.Key || !is[*peer.Tell](m) }
	w.start(leaver)
	w.turn(leaver, core.Leave{})
	if w.run(w.Params.Silence * 3 / 4); w.status(leaver).Stage == call.Left {
		t.Fatalf("it has left, and has its seat: %v", w.status(fellow).Key.Roster.Has(leaver.Key))
	}
	w.pass = nil
	if w.run(2 * time.Minute); w.status(leaver).Stage != call.Left {
		t.Errorf("in the end it is %s", w.status(leaver).Stage)
	}
}

// The only node that answers has an old store, and shows a key from before the member came.
func TestAWipedMemberKeepsItsAddressThoughAFellowHasAnOldDisk(t *testing.T) {
	t.Parallel()
	l := newLone(t)
	l.grow()
	wiped := l.nodes[4]
	place := l.status(wiped).Node.Address
	for _, n := range l.nodes[1:4] {
		n.machine = nil
	}
	l.founder.store, wiped.store = l.backup, kv.NewMemory()
	l.restart(core.Config{})
	l.startWith(wiped, core.Config{Place: &place})
	l.run(20 * time.Second)
	if l.status(wiped).Node.Address != place {
		t.Error("it has drawn another address")
	}
}

// It is admitted to the other section before any fellow has probed it.
func TestAMemberWithOnlyItsKeyThatHasStrayedLeavesBothSeats(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 1, 7)
	stray, fellow := w.nodes[13], w.nodes[12]
	stray.store = kv.NewMemory()
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		return to != stray.Key || !slices.Contains(w.nodes[7:13], from) || !is[*peer.Hello](m)
	}
	w.startUnder(stray, address.Prefix{}.Child(0))
	if w.run(8 * time.Second); !w.status(stray).Stage.Ready() {
		t.Fatal("it has not been admitted")
	}
	w.pass = nil
	left := w.turn(stray, core.Leave{}).Left
	for wait := 0; wait < 600 && !left; wait++ {
		w.run(100 * time.Millisecond)
		left = w.status(stray).Stage == call.Left
	}
	for _, member := range []*node{fellow, w.nodes[0]} {
		if seated := w.status(member).Key.Roster.Has(stray.Key); !left || seated {
			t.Errorf("it has left: %v, and sits with %s: %v", left, member.Endpoint, seated)
		}
	}
}
