package table_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/table"
)

// Listing one half drops the entry at which the walk to the other half would have ended on that side of the merge.
func TestAWalkReachesTheHalfThatACertificateLeftOutAfterAMergeAndASplit(t *testing.T) {
	for name, grow := range map[string]func(w *world, zero, one chain.Trusted) chain.Trusted{
		"the other half":   func(w *world, _, _ chain.Trusted) chain.Trusted { return w.renew("11", 2) },
		"a further merger": func(w *world, zero, one chain.Trusted) chain.Trusted { return w.Merge(zero, one) },
	} {
		w := newWorld(t)
		m, from := w.member(), len(w.Links)
		w.Advance(time.Minute)
		zero, one := w.Split(w.Merge(w.At("10"), w.At("11")))
		w.Advance(time.Minute)
		target := grow(w, zero, one)
		w.follow(m, from)
		w.take(m, w.certify(w.own, 3, zero))
		if got, err := m.Walk(target); err != nil || len(got) == 0 {
			t.Errorf("the walk to %s ends at %v: %v", name, got, err)
		}
	}
}

// This passes already. It keeps a cure for the test above from ending a walk at any key that the table has passed.
func TestAWalkRefusesARivalThatIsLaterOnlyByBirthOrOnlyByGeneration(t *testing.T) {
	for name, links := range map[string]int{"it stops short of the entry": 2, "it outruns the entry with old births": 9} {
		w := newWorld(t)
		m, from, rival := w.member(), len(w.Links), &world{TB: t, Builder: w.Branch()}
		rival.renew("11", links)
		rival.Advance(time.Hour)
		fake := rival.renew("11", 1)
		rival.follow(m, from)
		w.Advance(time.Minute)
		_, err := m.Take(new(w.certify(w.own, 3, w.renew("11", 5))), false)
		w.must(err)
		if _, err := m.Walk(fake); err == nil {
			t.Errorf("%s, and the walk is good", name)
		}
	}
}

// A walk skips the links that the verifier has only just checked, but must not skip an entry with them.
func TestAWalkMeetsAnEntryAmongLinksThatHaveJustCome(t *testing.T) {
	for name, want := range map[string]error{"on the line": nil, "on a rival line": table.ErrRival} {
		w := newWorld(t)
		m, from, rival := w.member(), len(w.Links), &world{TB: t, Builder: w.Branch()}
		w.Advance(w.Network.Params.Lifetime)
		listed := w.renew("11", 5)
		if want != nil {
			listed = rival.renew("11", 5)
		}
		key := w.renew("11", 5)
		_, err := m.verifier.Add(w.Now, &chain.Proof{Links: w.Links[from:], Checkpoint: w.Checkpoint(key.Ref)})
		w.must(err)
		if start, ok := m.verifier.RunStart(key.Ref); !ok || start.Generation != key.Generation-10 {
			t.Fatal("the verifier offers no shortcut")
		}
		_, err = m.Take(new(w.certify(w.own, 3, listed)), false)
		w.must(err)
		if _, err := m.Walk(key); !errors.Is(err, want) {
			t.Errorf("with an entry %s the verdict is %v", name, err)
		}
	}
}

// A hostile member gets any genuine keys listed that its fellows would sign for, in any order.
func TestEveryHeadCanBeListedWhateverWasListedBefore(t *testing.T) {
	stuck := 0
	for seed := range uint64(100) {
		w, random := newWorld(t), rand.New(rand.NewPCG(seed, 0))
		m := w.member()
		var made []chain.Trusted
		for range 40 {
			from, heads := len(w.Links), w.Heads()[2:]
			key := heads[random.IntN(len(heads))]
			zero, one := w.Head(key.Prefix.Parent().First()), w.Head(key.Prefix.Parent().Last())
			switch w.Advance(time.Duration(random.IntN(2)) * time.Second); {
			case random.IntN(3) == 0 && key.Prefix.Len() > 1 && zero.Prefix == one.Prefix.Sibling():
				w.Merge(zero, one)
			case random.IntN(2) == 0 && key.Prefix.Len() < 4:
				w.Split(key)
			default:
				w.Renew(key)
			}
			w.follow(m, from)
			made = append(made, w.Heads()[2:]...)
			chosen := made[max(0, len(made)-1-random.IntN(12))]
			if ends, _ := m.Walk(chosen); len(ends) > 0 && random.IntN(2) == 0 {
				w.take(m, w.certify(w.own, 3, chosen))
			}
		}
		for _, head := range w.Heads()[2:] {
			if ends, _ := m.Walk(head); len(ends) == 0 && m.Admits(head) != nil {
				stuck++
				break
			}
		}
	}
	if stuck > 0 {
		t.Errorf("in %d of 100 histories some section's key can never be listed", stuck)
	}
}
