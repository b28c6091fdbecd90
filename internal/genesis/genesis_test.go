package genesis_test

import (
	"crypto/sha256"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/quorum"
)

func config(nodes, links int) genesis.Config {
	c := genesis.Config{Name: "test", Params: chain.DefaultParams(), Scheme: quorum.Ed25519(), Now: time.Unix(1.8e9, 0), Links: links}
	for i := range nodes {
		seed := sha256.Sum256(fmt.Append(nil, i))
		c.Nodes = append(c.Nodes, genesis.Node{Secret: quorum.NewSecret(seed), Address: sha256.Sum256(seed[:]), Anchor: i < 3, Stale: i%2 == 1})
	}
	return c
}

func form(t testing.TB, c genesis.Config) *genesis.Genesis {
	t.Helper()
	g, err := genesis.New(c)
	if err != nil {
		t.Fatal(err)
	}
	return g
}

func TestEverySectionHasAValidChain(t *testing.T) {
	for _, size := range [][2]int{{1, 0}, {1, 3}, {35, 0}, {200, 0}, {200, 2}, {200, 40}} {
		t.Run(fmt.Sprintf("%d nodes %d links", size[0], size[1]), func(t *testing.T) {
			c := config(size[0], size[1])
			g, placed := form(t, c), 0
			if g.Network.Genesis().Live(g.Network, c.Now) {
				t.Error("the first key is still live")
			}
			for _, s := range g.Sections {
				placed += len(s.Nodes)
				if end := walk(t, g, s); end.ID(g.Network) != s.Key.ID(g.Network) || end.Census != s.Census.Hash(g.Network) {
					t.Errorf("section %v: the chain ends elsewhere", s.Key.Prefix)
				}
				if age := c.Now.Sub(s.Key.Birth); age < 0 || age > c.Params.Renewal {
					t.Errorf("section %v: its key is %v old", s.Key.Prefix, age)
				}
				for _, i := range s.Nodes {
					if _, ok := s.Census.Find(c.Nodes[i].Secret.Public()); !ok || g.Section(c.Nodes[i].Address) != s {
						t.Errorf("node %d is not in its section", i)
					}
				}
			}
			if placed != size[0] {
				t.Errorf("placed %d nodes", placed)
			}
		})
	}
}

// walk follows a section's chain from the first key, checking every step.
func walk(t *testing.T, g *genesis.Genesis, s *genesis.Section) *chain.Key {
	n, key := g.Network, g.Network.Genesis()
	for generation, step := range s.Steps() {
		if one := g.Step(s, uint64(generation)); one.Link.Digest(n) != step.Link.Digest(n) || one.Parent.ID(n) != key.ID(n) {
			t.Fatalf("the step from %v is another when it is made alone", key.Ref(n))
		}
		children, err := step.Link.Apply(n, key)
		if err == nil {
			err = n.Verify(key.Roster, step.Link.Digest(n), &step.Link.Certificate)
		}
		if err != nil || !key.Live(n, step.Link.Birth) {
			t.Fatalf("link from %v: live %v, error %v", key.Ref(n), key.Live(n, step.Link.Birth), err)
		}
		for seat, secret := range g.Secrets(key) {
			if secret == nil || secret.Public() != key.Roster[seat] {
				t.Fatalf("key %v: no secret for seat %d", key.Ref(n), seat)
			}
		}
		key = children[slices.IndexFunc(children, func(k *chain.Key) bool { return k.Prefix.Covers(s.Key.Prefix) })]
	}
	return key
}

func TestStaleNodesKnowDistantSectionsAsTheyWere(t *testing.T) {
	c := config(400, 40)
	g := form(t, c)
	for i, node := range c.Nodes[:4] {
		own, behind := g.Section(node.Address).Key.Prefix, 0
		verifier := settle(t, g, i)
		for _, section := range g.Sections {
			now, key := section.Key, verifier.Head(section.Key.Prefix.First()).Key
			if !node.Stale || key.Prefix == own || key.Prefix.Neighbours(own) {
				if key.ID(g.Network) != now.ID(g.Network) {
					t.Errorf("node %d is behind on section %v", i, key.Prefix)
				}
				continue
			}
			behind++
			if now.Generation-key.Generation != 40 || slices.ContainsFunc(key.Roster, now.Roster.Has) {
				t.Errorf("section %v has not turned over in 40 links", key.Prefix)
			}
		}
		if node.Stale && behind == 0 {
			t.Errorf("stale node %d is behind on nothing", i)
		}
	}
}

func settle(t *testing.T, g *genesis.Genesis, node int) *chain.Verifier {
	store := kv.NewMemory()
	if err := core.Settle(g.Network, store, g.Settled(node)); err != nil {
		t.Fatal(err)
	}
	verifier, err := chain.NewVerifier(g.Network, store)
	if err != nil {
		t.Fatal(err)
	}
	return verifier
}

func TestTheSameConfigGivesTheSameNetwork(t *testing.T) {
	if !reflect.DeepEqual(form(t, config(100, 5)).Settled(7), form(t, config(100, 5)).Settled(7)) {
		t.Error("two runs differ")
	}
}

func BenchmarkSeed1200NodesWith400Links(b *testing.B) {
	c := config(1200, 400)
	for b.Loop() {
		g := form(b, c)
		for i := range c.Nodes {
			g.Settled(i)
		}
	}
}
