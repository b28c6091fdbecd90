package web

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/checkpoint"
	"github.com/lanternet/lanternet/internal/localnet"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

const (
	// maxSections is more than the page can draw apart.
	maxSections = 64
	// A look visits sectionsPerLook, and no section is visited more often than visitEvery. Its nodes are strangers'.
	sectionsPerLook = 4
	visitEvery      = 3 * time.Second
)

// prover returns the newest key that holds an address, and its members, verified.
type prover func(context.Context, address.Address) (chain.Trusted, *chain.Census, error)

// watch is the source of a network that others run. It verifies the sections, their keys and their members, so a
// hostile node can misreport only its own state, and the past. It asks only the nodes that a key names.
type watch struct {
	prove     prover
	network   *chain.Network
	transport http.RoundTripper
	// parts divide the scope into the known sections and the prefixes between them, in order.
	parts []part
	scope address.Prefix
}

// part is what was last heard under a prefix.
type part struct {
	prefix  address.Prefix
	head    *call.Status // nil until a section has been found there
	reports checkpoint.Reports
	visited time.Time
	err     error
}

func newWatch(prove prover, network *chain.Network, transport http.RoundTripper, scope address.Prefix) *watch {
	return &watch{prove: prove, network: network, transport: transport, parts: []part{{prefix: scope}}, scope: scope}
}

func (w *watch) glance(ctx context.Context) glance {
	due := slices.DeleteFunc(slices.Clone(w.shown()), func(p part) bool { return time.Since(p.visited) < visitEvery })
	slices.SortStableFunc(due, func(a, b part) int { return a.visited.Compare(b.visited) })
	due = due[:min(len(due), sectionsPerLook)]
	var visiting sync.WaitGroup
	for i := range due {
		visiting.Go(func() { due[i] = w.visit(ctx, due[i]) })
	}
	visiting.Wait()
	for _, visited := range due {
		w.place(visited)
	}

	g := glance{reports: checkpoint.Reports{}}
	if len(w.parts) > maxSections {
		g.notice = fmt.Sprintf("At most %d sections are shown. Give \"lanternet map\" a prefix for others.", maxSections)
	}
	for _, p := range w.shown() {
		if maps.Copy(g.reports, p.reports); p.err != nil {
			g.notice = fmt.Sprintf("No node proves the newest key of %v, which may be out of date here.", p.prefix)
		}
		if p.head == nil {
			continue
		}
		g.heads = append(g.heads, *p.head)
		for _, url := range apis(p.head.Census.Nodes()) {
			g.nodes = append(g.nodes, localnet.Node{ID: stranger, API: url, Running: true})
		}
	}
	return g
}

func (w *watch) shown() []part { return w.parts[:min(len(w.parts), maxSections)] }

// visit asks the section that holds the start of a part. Without a proof it asks the nodes that it knew.
func (w *watch) visit(ctx context.Context, p part) part {
	proving, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	key, census, err := w.prove(proving, w.scope.Fill(p.prefix.First()))
	if p.visited, p.err = time.Now(), err; err == nil {
		p.prefix = key.Prefix
		p.head = &call.Status{Key: *key.Key, Ref: key.Ref, Expiry: key.Expiry(w.network), Census: *census}
	}
	if p.head == nil {
		return p
	}
	p.reports = w.ask(ctx, p.head.Census.Members)
	for _, status := range p.reports {
		if status.Census.Hash(w.network) == p.head.Key.Census {
			p.head.Census.Reserves = status.Census.Reserves
		}
	}
	maps.Copy(p.reports, w.ask(ctx, p.head.Census.Reserves))
	return p
}

func (w *watch) ask(ctx context.Context, nodes []chain.Node) checkpoint.Reports {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	return checkpoint.Ask(ctx, w.transport, apis(nodes))
}

// place puts a part in the place of those that it overlaps. What is left of a wider one is yet to be visited.
func (w *watch) place(p part) {
	parts := []part{p}
	for _, old := range w.parts {
		if !old.prefix.Overlaps(p.prefix) {
			parts = append(parts, old)
			continue
		}
		for depth := old.prefix.Len() + 1; depth <= p.prefix.Len(); depth++ {
			if rest := p.prefix.Shorten(depth).Sibling(); rest.Overlaps(w.scope) {
				parts = append(parts, part{prefix: rest})
			}
		}
	}
	slices.SortFunc(parts, func(a, b part) int { return a.prefix.Compare(b.prefix) })
	w.parts = parts
}

func apis(nodes []chain.Node) (urls []string) {
	for _, node := range nodes {
		if node.API != "" {
			urls = append(urls, node.API)
		}
	}
	return urls
}
