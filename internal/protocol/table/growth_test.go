package table_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/daemon/store"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/table"
)

// These benchmarks give one member the real store and real signatures. Run them with -benchtime 1x -cpu 1.

// grown is a member of a network of many sections, which holds every key without its chain.
type grown struct {
	*chaintest.Builder
	b        *testing.B
	disk     *store.Store
	verifier *chain.Verifier
	table    *table.Table
	pages    []time.Duration // for which it took each page of keys, as a newcomer
}

func grow(b *testing.B, depth int) *grown {
	g := &grown{Builder: chaintest.New(chaintest.Config{Seats: 27}), b: b}
	g.SplitTo(depth)
	var err error
	g.disk, err = store.Open(b.TempDir(), nil)
	g.must(err)
	b.Cleanup(func() { g.must(g.disk.Close()) })

	tree, err := table.Build(merkle.Open(g.disk), g.Heads())
	g.must(err)
	own := *g.Head(address.Address{}).Key
	own.Root = tree.Root
	g.verifier, err = chain.NewVerifier(g.Network, g.disk)
	g.must(err)
	g.verifier.Follow(address.Address{}, chain.Neighbourhood)
	g.table = table.Open(g.Network, g.disk, g.verifier)
	g.table.TurnTo(chain.Trusted{Key: &own, Ref: own.Ref(g.Network)})
	for some := range slices.Chunk(g.Heads(), table.MaxKeys) {
		g.pages = append(g.pages, g.turn(func() {
			_, err := g.table.Take(new(keys(some...)), true)
			g.must(err)
		}))
	}
	g.turn(func() { g.must(g.table.Rebase(true)) })
	return g
}

func (g *grown) must(err error) {
	if err != nil {
		g.b.Fatal(err)
	}
}

// turn returns how long some work and its commit take.
func (g *grown) turn(work func()) time.Duration {
	start := time.Now()
	work()
	g.must(g.disk.Commit())
	return time.Since(start)
}

// change replaces a member of a section, and returns the link as a healthy section signs it.
func (g *grown) change(key *chain.Trusted) chain.Link {
	roster := key.Roster
	*key = g.Change(*key)
	link := g.Last()
	link.Certificate = g.CertifyJointly(roster, roster.Quorum(), link.Digest(g.Network))
	return link
}

func (g *grown) report(took time.Duration, unit time.Duration, name string) {
	g.b.ReportMetric(float64(took)/float64(unit), name)
}

func heap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkGrowth changes every section's key twice, renews the table, and prunes the old keys.
func BenchmarkGrowth(b *testing.B) {
	const rounds, certified = 2, chain.MaxTableEntries
	for _, depth := range []int{6, 11, 13} {
		b.Run(fmt.Sprint(1<<depth), func(b *testing.B) {
			g := grow(b, depth)
			g.report(slices.Max(g.pages), time.Millisecond, "ms/longest-page")
			before := heap()
			other, _ := chain.NewVerifier(g.Network, g.disk)
			b.ReportMetric((heap()-before)/(1<<20), "MiB-of-keys")
			runtime.KeepAlive(other)

			var linking, joining, longest, pruning time.Duration
			heads := g.Heads()
			for range rounds {
				for _, i := range rand.Perm(len(heads)) {
					proof := &chain.Proof{Links: []chain.Link{g.change(&heads[i])}}
					linking += g.turn(func() {
						_, err := g.verifier.Add(g.Now, proof)
						g.must(err)
					})
				}
			}
			g.report(linking/rounds>>depth, time.Microsecond, "µs/link")
			for _, name := range []string{"µs/admission", "µs/readmission"} {
				admitting := g.turn(func() {
					for _, i := range rand.Perm(len(heads) - 1) {
						g.must(g.table.Admits(heads[1+i]))
					}
				})
				g.report(admitting>>depth, time.Microsecond, name)
			}

			tree, entries := g.table.Live(), make([]chain.TableEntry, len(heads))
			for i, at := range rand.Perm(len(heads)) {
				entries[at] = heads[i].Entry()
			}
			for some := range slices.Chunk(entries, certified) {
				joining += g.turn(func() {
					var err error
					tree, err = tree.Join(some...)
					g.must(err)
				})
			}
			g.report(joining>>depth, time.Microsecond, "µs/entry")

			for g.verifier.StartPruning(g.Now.Add(24 * time.Hour)); g.verifier.Pruning(); {
				took := g.turn(g.table.PruneStep)
				longest, pruning = max(longest, took), pruning+took
			}
			g.report(pruning, time.Millisecond, "ms/pruning")
			g.report(longest, time.Millisecond, "ms/longest-step")
		})
	}
}

// BenchmarkWalk is what a member of a stale section does before it signs for a key that is 400 links on.
func BenchmarkWalk(b *testing.B) {
	const chains, links = 16, 400
	g := grow(b, 5)
	var checking, walking, proving time.Duration
	heads, history := g.Heads()[chains:], make([][]chain.Link, chains)
	for range links {
		g.Advance(time.Hour)
		for i := range heads {
			history[i] = append(history[i], g.change(&heads[i]))
		}
	}
	for i, key := range heads {
		known, checkpoint := g.verifier.Known(key.Prefix), g.Checkpoint(key.Ref)
		checking += g.turn(func() {
			for page := range slices.Chunk(history[i], chain.PageLinks) {
				_, _ = g.verifier.Add(g.Now, &chain.Proof{Links: page}) // they are unproved so far
			}
			_, err := g.verifier.Add(g.Now, &chain.Proof{Checkpoint: checkpoint})
			g.must(err)
		})
		walking += g.turn(func() {
			_, err := g.table.Walk(key)
			g.must(err)
		})
		proving += g.turn(func() {
			_, rest := g.verifier.FullPages(key.Ref, known, links)
			g.verifier.Prove(key.Ref, rest)
		})
	}
	g.report(checking/chains, time.Millisecond, "ms/check")
	g.report(walking/chains, time.Millisecond, "ms/walk")
	g.report(proving/chains, time.Millisecond, "ms/proof")
}
