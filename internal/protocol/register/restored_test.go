package register_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/kv"
)

// cutOff loses all frames from and to one anchor.
func (a *anchors) cutOff(away *anchor) {
	a.passes = func(from, to *anchor) bool { return from != away && to != away }
}

func (a *anchors) restartAll(some []*anchor) {
	for _, n := range some {
		a.restart(n, n.Store)
	}
}

func TestRestoredAnchors(t *testing.T) {
	nothing := func() {}
	t.Run("RefoundNoKeyTwice", func(t *testing.T) {
		a, s := known(t)
		a.expire()
		all, backups := a.all, []kv.Store{a.all[0].Store.(*kv.Memory).Clone(), a.all[1].Store.(*kv.Memory).Clone()}
		a.all = all[:3]
		if kept := s.refounded(0b1111, 14*time.Minute, nothing); kept != 0b1111 {
			t.Fatalf("the first refounding keeps %b", kept)
		}
		a.all, a.answers = []*anchor{all[0], all[1], all[3]}, nil
		all[0].Store, all[1].Store = backups[0], backups[1]
		a.restartAll(a.all)
		if kept := s.refounded(0b1110011, time.Hour, nothing); kept != 0 {
			t.Fatalf("a second refounding keeps %b", kept)
		}
	})
	for name, c := range map[string]struct {
		restarted int
		returns   bool
	}{"OneRestartsBesideADeadOne": {1, false}, "AllRestartAndTheLastReturns": {3, true}} {
		t.Run(name, func(t *testing.T) {
			a, s := known(t)
			a.expire()
			a.cutOff(a.all[3])
			a.restartAll(a.all[:c.restarted])
			if c.returns {
				s.refounded(0b1111, 20*time.Minute, nothing)
				a.passes = nil
			}
			if kept := s.refounded(0b1111, 14*time.Minute, nothing); kept != 0b1111 {
				t.Fatalf("the refounding keeps %b", kept)
			}
		})
	}
	t.Run("RefoundAKeyOnTheOperatorsWord", func(t *testing.T) {
		a, s := known(t)
		a.expire()
		a.all = a.all[:3]
		a.restartAll(a.all)
		if kept := s.refounded(0b1111, 20*time.Minute, nothing); kept != 0 {
			t.Fatalf("with no word, a refounding keeps %b", kept)
		}
		for _, n := range a.all {
			n.keeper.Stopped(s.Ref)
		}
		if kept := s.refounded(0b1111, 4*time.Minute, nothing); kept != 0b1111 {
			t.Fatalf("the refounding keeps %b", kept)
		}
	})
	t.Run("RefoundAKeyThatWasMadeSince", func(t *testing.T) {
		a := newAnchors(t)
		a.all = a.all[:3]
		a.restartAll(a.all)
		a.run(time.Hour, time.Minute)
		s := a.section(chaintest.Prefix("0"), 7)
		a.trust(s)
		a.expire()
		if kept := s.refounded(0b1111, 14*time.Minute, nothing); kept != 0b1111 {
			t.Fatalf("the refounding keeps %b", kept)
		}
	})
	// The abandoned branch is older, and has the higher generation.
	t.Run("GoOnThoughAnotherShowsTheBranchThatTheyHaveLost", func(t *testing.T) {
		a := newAnchors(t)
		abandoned := a.section(chaintest.Prefix("0"), 7)
		lost := a.entered(abandoned.renewal(1))
		a.expire()
		key := *abandoned.Key
		key.Generation, key.Birth = key.Generation-10, a.now
		living := abandoned.under(&key)
		a.trust(living)
		for range 2 {
			a.tell(living.Roster[0], lost)
			claim := living.renewal(2)
			living.file(claim)
			a.settle()
			living.demand(claim, everyAnchor)
			a.tell(living.Roster[0], a.entered(claim))
			living = living.child(claim)
		}
	})
}

// All three signers of an entry are restored, so no anchor is left that could show it.
func TestAKeyIsRefoundedOnceThoughAllItsAnchorsAreRestored(t *testing.T) {
	a, s := known(t)
	a.expire()
	all, backups := a.all, map[*anchor]kv.Store{}
	for _, n := range all {
		backups[n] = n.Store.(*kv.Memory).Clone()
	}
	a.all = all[:3]
	if kept := s.refounded(0b1111, 14*time.Minute, func() {}); kept != 0b1111 {
		t.Fatalf("the first refounding keeps %b", kept)
	}
	a.all, a.answers = all, nil
	for _, n := range all {
		a.restart(n, backups[n])
	}
	kept := s.refounded(0b1110011, 14*time.Minute, func() {})
	knownbug.Expect(t, "AD8", "a second refounding", knownbug.If(kept != 0, "a second refounding keeps %b", kept))
}

// The anchor was away for longer than a key lives, and no hearing comes, since the section's keys no longer expire.
func TestAnAnchorTrustsTheLiveKeyOfAnEntry(t *testing.T) {
	a, old := known(t)
	a.expire()
	key := *old.Key
	key.Generation, key.Birth = key.Generation+7, a.now
	s := old.under(&key)
	a.tell(s.Roster[0], a.entered(s.renewal(1)))
	a.settle()
	if slices.ContainsFunc(a.all, func(n *anchor) bool { return n.atlas.Head(s.Prefix.First()).Ref != s.Ref }) {
		t.Error("an anchor holds only the expired key")
	}
}
