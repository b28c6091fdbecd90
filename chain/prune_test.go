package chain_test

import (
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
)

// touches counts the records that are read from an archive, in any way.
type touches struct{ reads }

func (a *touches) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	a.Memory.Scan(lo, hi, func(key, value []byte) bool {
		a.n++
		return visit(key, value)
	})
}

func TestAStepOfPruningIsShortHoweverLargeTheArchive(t *testing.T) {
	const links, limit = 3000, 1000
	b, archive := newBuilder(), &touches{reads{Memory: kv.NewMemory()}}
	own, distant := b.Split(b.Genesis())
	own, distant = renew(b, own, links), renew(b, distant, links)
	v := open(t, b, archive, chain.Home)
	if err := v.Adopt(b.Links); err != nil {
		t.Fatal(err)
	}
	dropped := 0
	for v.StartPruning(b.Now); v.Pruning(); {
		archive.n = 0
		dropped += len(v.PruneStep())
		if archive.n > limit {
			t.Fatalf("a step reads %d records", archive.n)
		}
	}
	if _, gap := v.Gap(own.Ref); gap || dropped < links-10 {
		t.Errorf("%d keys are dropped, and the own history has a gap: %v", dropped, gap)
	}
	expect(t, v, b.Now, distant, "accepted")
}

// A node that moves, or whose section merges, comes to need a history that a pruning has begun to drop.
func TestAHistoryThatIsMendedDuringAPruningStaysWhole(t *testing.T) {
	const links = 300
	b, whole := newBuilder(), kv.NewMemory()
	_, key := b.Split(b.Genesis())
	key = renew(b, key, links)
	prover := open(t, b, whole, chain.Home)
	if err := prover.Adopt(b.Links); err != nil {
		t.Fatal(err)
	}
	prover.Gap(key.Ref) // which notes that the history is complete
	for steps := range 8 {
		v := open(t, b, whole.Clone(), chain.Home)
		v.StartPruning(b.Now)
		step := func() {
			if v.Pruning() {
				v.PruneStep()
			}
		}
		for range steps {
			step()
		}
		v.Follow(key.Prefix.First(), chain.Home)
		for gap, found := v.Gap(key.Ref); found; gap, found = v.Gap(key.Ref) {
			if err := v.Backfill(prover.History(gap)); err != nil {
				t.Fatalf("after %d steps: %v", steps, err)
			}
			step()
		}
		for v.Pruning() {
			step()
		}
		if _, complete := v.Prove(key.Ref, chain.Known{}); !complete {
			t.Errorf("after %d steps, the history is taken as whole and is not", steps)
		}
	}
}
