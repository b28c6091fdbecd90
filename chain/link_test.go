package chain_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/quorum"
)

// statement returns one of some kind from a key, which is valid if the key allows that kind.
func statement(key chain.Trusted, kind chain.Kind) *chain.Statement {
	later := key.Birth.AddDate(0, 0, 1)
	s := &chain.Statement{Parent: key.Ref.ID, Kind: kind, Birth: later, Children: []chain.Diff{{Kept: 1}}}
	switch kind {
	case chain.Renew:
		s.Children = nil
	case chain.Split:
		s.Children = append(s.Children, chain.Diff{Kept: 2})
	case chain.Yield:
		s.Children, s.Half = nil, &chain.Half{Pledges: [2]quorum.Hash{key.Pledge, key.Pledge}}
	case chain.Absorb:
		s.Half = &chain.Half{Pledges: [2]quorum.Hash{key.Pledge, key.Pledge}, Yield: quorum.Hash{1}}
	}
	return s
}

func TestWhichLinksMaySucceedAKey(t *testing.T) {
	b := newBuilder()
	zero, one := b.Split(b.Genesis())
	for _, c := range []struct {
		name string
		key  chain.Trusted
		want string
	}{
		{"the first key", b.Genesis(), "renew change split refound"},
		{"0", zero, "renew change split ask accept refound"},
		{"1", one, "renew change split ask accept refound"},
		{"0, which asks", b.Ask(zero), "renew change accept yield refound"},
		{"1, which asks", b.Ask(one), "renew change yield refound"},
		{"1, long after it asked", b.Renew(b.Change(b.Ask(one))), "renew change yield refound"},
		{"0, which has accepted", b.Accept(zero), "renew change absorb refound"},
		{"1, long after it accepted", b.Renew(b.Change(b.Accept(one))), "renew change absorb refound"},
		{"0, which asked and then accepted", b.Accept(b.Ask(zero)), "renew change absorb refound"},
		{"a merged key", b.Merge(b.Split(zero)), "renew change split ask accept refound"},
	} {
		var allowed []string
		for kind := range chain.LastKind + 2 {
			_, err := statement(c.key, kind).Apply(b.Network, c.key.Key)
			if c.key.Allows(kind) != (err == nil) {
				t.Errorf("%s, %v: Allows and Apply differ: %v", c.name, kind, err)
			}
			if err == nil {
				allowed = append(allowed, kind.String())
			}
		}
		if got := strings.Join(allowed, " "); got != c.want {
			t.Errorf("%s allows %s, want %s", c.name, got, c.want)
		}
	}
}

func TestEachChildStartsWithTheRootThatItsLinkNames(t *testing.T) {
	b := newBuilder()
	key, _ := b.Split(b.Genesis())
	roots := [2]quorum.Hash{{1}, {2}}
	for _, kind := range []chain.Kind{chain.Renew, chain.Change, chain.Split, chain.Ask, chain.Accept} {
		s := statement(key, kind)
		s.Roots = roots
		if kind != chain.Split {
			// The second root is not signed, so it must not be there.
			if _, err := s.Apply(b.Network, key.Key); verdict(err) != "invalid" {
				t.Errorf("%v with two roots: %v", kind, err)
			}
			s.Roots[1] = quorum.Hash{}
		}
		children, err := s.Apply(b.Network, key.Key)
		if err != nil || len(children) == 0 {
			t.Fatalf("%v: %v", kind, err)
		}
		for i, child := range children {
			if child.Root != roots[i] {
				t.Errorf("%v: child %d has root %v", kind, i, child.Root)
			}
		}
	}
}

// merger is the two halves of a merge before they are signed.
type merger struct {
	*chaintest.Builder
	keys   [2]chain.Trusted
	halves [2]*chain.Statement
}

// newMerger has the side that yields two generations ahead, and a second later.
func newMerger(absorber int) *merger {
	m, yielder := &merger{Builder: newBuilder()}, 1-absorber
	m.keys[0], m.keys[1] = m.Split(m.Genesis())
	m.keys[absorber], m.keys[yielder] = m.Accept(m.keys[absorber]), renew(m.Builder, m.Ask(m.keys[yielder]), 2)
	m.halves[absorber], m.halves[yielder] = m.half(absorber, chain.Absorb), m.half(yielder, chain.Yield)
	m.halves[absorber].Roots[0], m.halves[yielder].Roots[0] = quorum.Hash{1}, quorum.Hash{2}
	m.halves[absorber].Children[0] = chain.Diff{Kept: 0b11, Census: quorum.Hash{3}}
	m.halves[yielder].Birth = m.halves[yielder].Birth.Add(time.Second)
	m.name(yielder)
	return m
}

func (m *merger) half(side int, kind chain.Kind) *chain.Statement {
	s := statement(m.keys[side], kind)
	s.Half.Pledges = [2]quorum.Hash{m.keys[0].Pledge, m.keys[1].Pledge}
	return s
}

// name has the other side's half name that of one side as its yield.
func (m *merger) name(side int) { m.halves[1-side].Half.Yield = m.halves[side].Digest(m.Network) }

func (m *merger) merged() (*chain.Key, error) {
	return chain.Merged(m.Network, [2]*chain.Key{m.keys[0].Key, m.keys[1].Key}, m.halves)
}

func TestAMergedKeyIsAsTheAbsorbingSideSays(t *testing.T) {
	for absorber := range 2 {
		m := newMerger(absorber)
		key, err := m.merged()
		if err != nil {
			t.Fatal(err)
		}
		want := chain.Key{
			Generation: m.keys[1-absorber].Generation + 1, Birth: m.halves[1-absorber].Birth,
			Roster: m.keys[absorber].Roster[:2], Census: quorum.Hash{3}, Root: quorum.Hash{1},
			Origins: []quorum.Hash{m.halves[0].Digest(m.Network), m.halves[1].Digest(m.Network)},
		}
		if key.ID(m.Network) != want.ID(m.Network) || key.Absorbs {
			t.Errorf("side %d absorbs, and makes %+v", absorber, key)
		}
	}
}

func TestHalvesThatMakeNoKey(t *testing.T) {
	for name, spoil := range map[string]func(m *merger){
		"the sides are swapped":                func(m *merger) { slices.Reverse(m.keys[:]); slices.Reverse(m.halves[:]) },
		"a renewal for a yield":                func(m *merger) { m.halves[1] = statement(m.keys[1], chain.Renew); m.name(1) },
		"a change for an absorption":           func(m *merger) { m.halves[0] = statement(m.keys[0], chain.Change) },
		"the absorption names another yield":   func(m *merger) { m.halves[1].Roots[0][0]++ },
		"the absorption names no yield":        func(m *merger) { m.halves[0].Half.Yield = quorum.Hash{} },
		"the yield names a yield":              func(m *merger) { m.halves[1].Half.Yield[0]++; m.name(1) },
		"the yield is to another acceptance":   func(m *merger) { m.halves[1].Half.Pledges[0][0]++; m.name(1) },
		"the absorption is of another request": func(m *merger) { m.halves[0].Half.Pledges[1][0]++ },
		"the absorption leaves no member":      func(m *merger) { m.halves[0].Children[0].Kept = 0 },
		"both sides yield": func(m *merger) {
			first, _ := m.Split(m.Genesis())
			m.keys[0] = m.Ask(first)
			m.halves = [2]*chain.Statement{m.half(0, chain.Yield), m.half(1, chain.Yield)}
		},
		"both sides absorb": func(m *merger) {
			_, second := m.Split(m.Genesis())
			m.keys[1] = m.Accept(second)
			m.halves = [2]*chain.Statement{m.half(0, chain.Absorb), m.half(1, chain.Absorb)}
			m.name(0)
		},
		"the sides are not siblings": func(m *merger) {
			_, second := m.Split(m.Genesis())
			_, nephew := m.Split(second)
			m.keys[1] = m.Ask(nephew)
			m.halves = [2]*chain.Statement{m.half(0, chain.Absorb), m.half(1, chain.Yield)}
			m.name(1)
		},
	} {
		m := newMerger(0)
		spoil(m)
		if _, err := m.merged(); verdict(err) != "invalid" {
			t.Errorf("%s: %v", name, err)
		}
	}
}
