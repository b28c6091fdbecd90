package chain_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/quorum"
)

// forkedMerge is a merge of 100 and 101, in which 101 has asked and has signed more than its yield.
type forkedMerge struct {
	*chaintest.Builder
	pledges                []chain.Link
	asker, sibling, merged chain.Trusted
	yield, absorption      chain.Link
	renewal, anotherYield  chain.Link
}

func newForkedMerge(b *chaintest.Builder) *forkedMerge {
	m := &forkedMerge{Builder: b, asker: b.Ask(b.At("101")), sibling: b.Accept(b.At("100"))}
	m.merged = b.Merge(m.sibling, m.asker)
	links := slices.Clone(last(b, 4))
	m.pledges, m.yield, m.absorption = links[:2], links[2], links[3]
	m.renewal, m.anotherYield = b.Sign(m.asker, chain.Statement{Parent: m.asker.Ref.ID, Birth: b.Now}), m.falseYield(0)
	return m
}

// falseYield returns a yield that differs from the absorbed one only in its root.
func (m *forkedMerge) falseYield(i int) chain.Link {
	s := m.yield.Statement
	s.Roots[0] = quorum.Hash{1, byte(i), byte(i >> 8)}
	return m.Sign(m.asker, s)
}

func (m *forkedMerge) evidence() *chain.Fork {
	return &chain.Fork{Key: *m.asker.Key, Links: [2]chain.Link{m.renewal, m.yield}}
}

func proofOf(links ...chain.Link) chain.Proof { return chain.Proof{Links: links} }

func TestOfAForkedKeyOnlyTheAbsorbedYieldIsFollowed(t *testing.T) {
	b := newBuilder()
	v, archive := eight(t, b, chain.Neighbourhood)
	m := newForkedMerge(b)
	add(t, v, b.Now, proofOf(m.pledges...), "accepted")
	if news, err := v.AddFork(m.evidence()); !news {
		t.Fatal("the evidence is no news:", err)
	}
	same(t, add(t, v, b.Now, proofOf(m.yield), "needs links"))
	v = open(t, b, archive, chain.Neighbourhood) // which forgets the candidate
	same(t, add(t, v, b.Now, proofOf(m.absorption), "accepted"))
	for _, other := range []chain.Link{m.anotherYield, m.renewal} {
		v.Add(b.Now, new(proofOf(other)))
		if link, ok := v.Successor(m.asker.Ref.ID); ok {
			t.Fatalf("a %v that nobody has absorbed is accepted", link.Kind)
		}
	}
	same(t, add(t, v, b.Now, proofOf(m.yield), "fork"), m.merged)

	v = open(t, b, archive, chain.Neighbourhood)
	expect(t, v, b.Now, m.merged, "accepted")
	add(t, v, b.Now, proofOf(m.renewal), "fork")
	if forks := v.Forks(); len(forks) != 1 || forks[0].Key.Ref(b.Network) != m.asker.Ref {
		t.Errorf("the evidence is now %v", forks)
	}
}

// The links and the evidence come in any order and grouping, with restarts between. The asker's key is
// either live, and so captured, or has expired, so that its quorum may be hostile within the assumptions.
func TestAForkedAskerInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b, archive := newBuilder(), kv.NewMemory()
		b.SplitTo(3)
		m, anchor, expired := newForkedMerge(b), rapid.Bool().Draw(t, "anchor"), rapid.Bool().Draw(t, "expired")
		start := func() *chain.Verifier { return open(t, b, archive, chain.Neighbourhood) }
		v := start()
		if err := v.Adopt(b.Links[:len(b.Links)-2]); err != nil {
			t.Fatal(err)
		}
		if expired { // The sibling's key is still live, and its absorption is followed.
			b.Advance(time.Hour)
			attacker := b.Branch()
			m.sibling = attacker.Renew(m.sibling)
			m.absorption.Parent, m.absorption.Birth = m.sibling.Ref.ID, b.Now
			m.absorption = b.Sign(m.sibling, m.absorption.Statement)
			add(t, v, b.Now, proofOf(attacker.Last()), "accepted")
			b.Now = m.asker.Expiry(b.Network)
		}
		links := []chain.Link{m.absorption, m.yield, m.renewal, m.anotherYield}
		var settled *chain.Link
		for range 8 {
			knew := len(v.Forks()) > 0
			switch rapid.IntRange(0, 4).Draw(t, "event") {
			case 0:
				v = start()
			case 1:
				v.AddFork(m.evidence())
			default:
				v.Add(b.Now, new(proofOf(rapid.SliceOfN(rapid.SampledFrom(links), 1, 3).Draw(t, "links")...)))
			}
			if anchor {
				takeUnopposed(v, b.Now)
			}
			link, ok := v.Successor(m.asker.Ref.ID)
			_, absorbed := v.Successor(m.sibling.Ref.ID)
			switch {
			case knew && len(v.Forks()) == 0:
				t.Fatal("the evidence is lost")
			case ok && expired:
				t.Fatal("an expired key is followed")
			case settled != nil && (!ok || link.Digest(b.Network) != settled.Digest(b.Network)):
				t.Fatal("an accepted link has not stayed")
			case settled == nil && ok && len(v.Forks()) > 0 && (!absorbed || link.Digest(b.Network) != m.yield.Digest(b.Network)):
				t.Fatalf("one side of a known fork is chosen, a %v", link.Kind)
			}
			if ok {
				settled = link
			}
		}
		v.Add(b.Now, &chain.Proof{Links: links})
		misled := settled != nil && settled.Digest(b.Network) != m.yield.Digest(b.Network)
		if merged := v.Head(m.asker.Prefix.First()).Prefix == m.merged.Prefix; merged == (misled || expired) || len(v.Forks()) != 1 {
			t.Fatalf("merged %v, misled %v, and %d forks", merged, misled, len(v.Forks()))
		}
	})
}

// Every message brings a proof, which is nearly always empty.
func TestYieldsByTheThousandDoNotMakeAnEmptyProofDear(t *testing.T) {
	const fakes = 1000
	for _, c := range []struct {
		name    string
		age     time.Duration
		allowed int
	}{
		{"an expired key", 7 * time.Hour, 0},
		{"a captured key", 0, 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			b := newBuilder()
			v, _ := eight(t, b, chain.Neighbourhood)
			m := newForkedMerge(b)
			add(t, v, b.Now, proofOf(append(m.pledges, m.absorption)...), "accepted")
			b.Advance(c.age)
			var yields []chain.Link
			for i := range fakes {
				yields = append(yields, m.falseYield(i))
			}
			for page := range slices.Chunk(yields, chain.PageLinks) {
				v.Add(b.Now, &chain.Proof{Links: page})
			}
			before := v.Reads()
			add(t, v, b.Now, chain.Proof{}, "accepted")
			if reads := v.Reads() - before; reads > c.allowed {
				t.Errorf("an empty proof takes %d reads of the archive", reads)
			}
		})
	}
}
