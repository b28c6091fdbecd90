package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/quorum"
)

// The control's intact sections are in reach from the start.
func TestARestoreOfTwoNeighboursIsFoundThoughTheOthersAreLate(t *testing.T) {
	t.Parallel()
	history := func(late time.Duration) error {
		w := newNetwork(t, 2)
		w.run(time.Minute)
		intact, restored := w.nodes[:2*seats], w.nodes[2*seats:]
		restore := backUpDisks(restored)
		w.must("a letter", w.sendOnce(0))
		w.run(30 * time.Second)
		restore()
		if late > 0 {
			w.isolate(intact)
		}
		w.startAll(restored)
		w.run(late)
		w.pass = nil
		w.run(time.Minute)
		letters, end := w.drainToEnd(w.nodes[3*seats])
		if end == nil {
			t.Fatal("a drain does not end")
		}
		return knownbug.If(letters != 1 || end.Restored.IsZero(),
			"a drain has %d letters, and tells of the restore: %v", letters, !end.Restored.IsZero())
	}
	if err := history(0); err != nil {
		t.Fatalf("the control: %v", err)
	}
	knownbug.Expect(t, "LY4", "0 letters, and tells of the restore: false", history(15*time.Second))
}

// The letter's sender is in the same section, so no source retains it. The control's keeper stays up.
func TestOneAbsentKeeperHidesNoRestore(t *testing.T) {
	t.Parallel()
	history := func(keeperIsOff bool) error {
		w := newNetwork(t, 1)
		w.run(time.Minute)
		near, section := w.nodes[:seats], w.nodes[seats:]
		restore := backUpDisks(section[:seats-1])
		stop(section[seats-1:])
		w.must("a letter", w.try(w.from(application("neighbour", 3), application("recipient", 3), "").write(1, 1)))
		w.run(35 * time.Second)
		restore()
		if keeperIsOff {
			roster := w.status(near[0]).Key.Roster
			keeper := slices.IndexFunc(near, func(n *node) bool { return trust.Rank(roster, n.Key, section[0].Key) == 0 })
			stop(near[keeper:][:1])
		}
		w.startAll(section)
		w.run(15 * time.Second)
		w.revive()
		w.run(25 * time.Second)
		intact := w.witnessesNoRestore(slices.Clone(section))
		w.run(time.Second) // for a new pass
		_, end := w.drainToEnd(section[1])
		told := end != nil && !end.Restored.IsZero()
		return knownbug.If(intact > 1 || !told, "%d members count as intact, and a drain tells of the restore: %v", intact, told)
	}
	if err := history(false); err != nil {
		t.Fatalf("the control: %v", err)
	}
	knownbug.Expect(t, "WY5", "^[2-4] members count as intact", history(true))
}

// sevenWithARegister is a network of one section, of which the members from the second to the fifth are anchors.
func sevenWithARegister(t *testing.T) *network {
	params := chain.DefaultParams()
	params.Batch = 0
	w := &network{TB: t, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), events: map[call.ID][]call.Event{}}
	config := genesis.Config{Name: "seven", Params: params, Scheme: quorum.Ed25519(), Now: w.now, Links: 1, Register: true}
	for i := range 7 {
		n := w.add(address.Address{0, byte(i)})
		config.Nodes = append(config.Nodes, genesis.Node{Secret: n.secret, Endpoint: n.Endpoint, Address: n.Address, Anchor: i >= 1 && i <= 4})
	}
	w.found(config)
	return w
}

// Four of seven are refounded. Three of those are restored, and start beside the three that were off.
// In the control, the restored member that is no anchor stays away.
func TestRestoredMembersReviveNoKeyThatWasRefounded(t *testing.T) {
	t.Parallel()
	history := func(away int) error {
		w := sevenWithARegister(t)
		w.run(time.Minute)
		old, survivors := w.status(w.nodes[0]).Ref, w.nodes[:4]
		restore := backUpDisks(survivors[:3])
		stop(w.nodes[4:])
		w.now = w.now.Add(w.Params.Lifetime)
		w.run(20 * time.Minute)
		if kept := len(w.status(survivors[0]).Key.Roster); kept != len(survivors) {
			t.Fatalf("the section has %d members, so it was not refounded", kept)
		}
		stop(survivors)
		restore()
		w.startAll(slices.Concat(survivors[away:3], w.nodes[4:]))
		w.run(time.Minute)
		key := w.status(w.nodes[4]).Ref
		return knownbug.If(key != old, "%v has a second successor, which has led to %v", old, key)
	}
	if err := history(1); err != nil {
		t.Fatalf("the control: %v", err)
	}
	knownbug.Expect(t, "HY1", "a second successor", history(0))
}
