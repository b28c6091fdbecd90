package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/localnet"
	"github.com/lanternet/lanternet/quorum"
)

const chainHelp = `Print the keys that led to the sections under a prefix such as 01, or to the section
of an identity; by default, to all. Every link is verified from the network's first
key. Forks are those that the nodes named with --node and the anchors know of.`

// maxSections bounds a walk that could otherwise fetch thousands of chains.
const maxSections = 256

type chainRun struct {
	*home
	dot         bool
	evidenceDir string
	timeout     time.Duration
}

// keyResult is one key of the DAG.
type keyResult struct {
	Section    address.Prefix `json:"section"`
	Generation uint64         `json:"generation"`
	ID         quorum.Hash    `json:"id"`
	Birth      time.Time      `json:"birth"`
	Members    int            `json:"members"`
	Cause      string         `json:"cause"` // first, or the kind of link that made it
	Parents    []quorum.Hash  `json:"parents"`
	Newest     bool           `json:"newest"`
	Forked     bool           `json:"forked"`
}

func (a *app) chainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "chain [PREFIX | IDENTITY]", Short: "Show how sections came to be", Long: chainHelp, Args: cobra.MaximumNArgs(1),
		Example: "  lanternet chain bob\n  lanternet chain --dot | dot -Tsvg > chain.svg",
	}
	r := &chainRun{home: a.newHome(cmd)}
	r.nodeFlags(cmd)
	cmd.ValidArgsFunction = r.completeName
	// A graph shows splits and merges at a glance. It is off because it needs Graphviz, so turn it on for a picture. No gain was measured, and it
	// has no journal entry.
	cmd.Flags().BoolVar(&r.dot, "dot", false, "print a graph for Graphviz")
	cmd.Flags().StringVar(&r.evidenceDir, "evidence", "", "save each fork in this `directory`, for \"lanternet verify\"")
	cmd.Flags().DurationVar(&r.timeout, "timeout", time.Minute, "how long to wait")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		scope, err := scopeOf(r.home, args)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), r.timeout)
		defer cancel()
		return r.run(ctx, scope)
	}
	return cmd
}

// scopeOf reads a prefix or an identity. With neither, the scope is the whole network.
func scopeOf(h *home, args []string) (address.Prefix, error) {
	text := append(args, "*")[0]
	if scope, err := address.ParsePrefix(text); err == nil {
		return scope, nil
	}
	id, err := h.resolve(text)
	if err != nil {
		return address.Prefix{}, err
	}
	return id.Address().Prefix(address.MaxLen), nil
}

func (r *chainRun) run(ctx context.Context, scope address.Prefix) error {
	network, err := r.network()
	if err != nil {
		return err
	}
	c, err := client.Open(client.Config{Network: network, Nodes: r.nodes, Via: r.via, Walk: true})
	if err != nil {
		return err
	}
	defer c.Close()
	if err := r.connect(ctx, c); err != nil {
		return err
	}
	heads, err := r.sections(ctx, c, scope)
	if err != nil {
		return err
	}
	reported := r.reportedForks(ctx, network)
	var keys []keyResult
	var forks []*chain.Fork
	c.Verifier(func(v *chain.Verifier) {
		for _, fork := range reported {
			_, _ = v.AddFork(fork) // evidence that is false, or about other sections, is left out
		}
		forks = v.Forks()
		keys = ancestry(network, v, heads, forks)
	})
	if network.Name == localnet.Name {
		r.progress("this is a local network, so the keys from before its first `lanternet up` are invented")
	}
	write := writeKeys
	if r.dot {
		write = writeDOT
	}
	err = r.print(map[string]any{"keys": keys}, func(w io.Writer) { write(w, keys) })
	for i := 0; i < len(forks) && err == nil && r.evidenceDir != ""; i++ {
		path := filepath.Join(r.evidenceDir, fmt.Sprintf("fork-%.8s.json", forks[i].Key.ID(network)))
		if err = r.saveDossier(ctx, c, &client.Dossier{Fork: forks[i]}, path); err == nil {
			r.progress("saved %s", path)
		}
	}
	return err
}

// sections returns the newest keys under a prefix, in tree order.
func (r *chainRun) sections(ctx context.Context, c *client.Client, scope address.Prefix) (heads []chain.Trusted, err error) {
	defer r.meanwhile("fetching and checking the chains")()
	for todo := []address.Prefix{scope}; len(todo) > 0; {
		if len(heads) == maxSections {
			return nil, fail(exitUsage, errors.New("there are too many sections to show"), "name a longer prefix, such as %v", heads[0].Prefix.Shorten(heads[0].Prefix.Len()-4))
		}
		next := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		head, err := c.Section(ctx, next.First())
		if err != nil {
			return nil, fail(exitUnreachable, fmt.Errorf("no proof of section %v: %w", next, err), "try a longer --timeout, or another prefix")
		}
		if err := c.Ancestry(ctx, head.Ref); err != nil {
			return nil, fail(exitUnreachable, fmt.Errorf("the history of section %v: %w", head.Prefix, err), "try a longer --timeout")
		}
		heads = append(heads, head)
		for depth := next.Len() + 1; depth <= head.Prefix.Len(); depth++ {
			todo = append(todo, head.Prefix.Shorten(depth).Sibling())
		}
	}
	return heads, nil
}

func (r *chainRun) reportedForks(ctx context.Context, network *chain.Network) (forks []*chain.Fork) {
	const patience = 3 * time.Second
	urls, transport := slices.Clone(r.nodes), api.NewTransport()
	defer transport.CloseIdleConnections()
	if r.via != "" {
		urls = append(urls, r.via)
	}
	for _, anchor := range network.Latest().Anchors {
		urls = append(urls, anchor.API)
	}
	for _, url := range urls {
		ctx, cancel := context.WithTimeout(ctx, patience)
		status, _ := api.NewRemote(transport, url).Status(ctx) // a node that does not answer reports none
		forks = append(forks, status.Forks...)
		cancel()
	}
	return forks
}

// ancestry lists some keys and all before them, oldest first.
func ancestry(network *chain.Network, v *chain.Verifier, heads []chain.Trusted, forks []*chain.Fork) (keys []keyResult) {
	seen := map[quorum.Hash]bool{}
	for i, todo := 0, heads; i < len(todo); i++ {
		key := todo[i]
		if seen[key.Ref.ID] {
			continue
		}
		seen[key.Ref.ID] = true
		result := keyResult{
			Section: key.Prefix, Generation: key.Generation, ID: key.Ref.ID, Birth: key.Birth, Members: len(key.Roster),
			Cause: "first", Parents: []quorum.Hash{}, Newest: i < len(heads),
			Forked: slices.ContainsFunc(forks, func(f *chain.Fork) bool { return f.Key.ID(network) == key.Ref.ID }),
		}
		parents, _ := v.Parents(key.Key) // the client has fetched them all
		for _, parent := range parents {
			link, _ := v.Successor(parent.Ref.ID)
			result.Cause, result.Parents = link.Kind.Cause(), append(result.Parents, parent.Ref.ID)
		}
		keys, todo = append(keys, result), append(todo, parents...)
	}
	slices.SortFunc(keys, func(a, b keyResult) int {
		return cmp.Or(cmp.Compare(a.Generation, b.Generation), a.Section.Compare(b.Section))
	})
	return keys
}

func writeKeys(w io.Writer, keys []keyResult) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "SECTION\tKEY\tID\tBORN\tMEMBERS\tMADE BY")
	for _, key := range keys {
		cause := []string{key.Cause}
		for i, parent := range key.Parents {
			cause = append(cause, []string{"of", "and"}[i], fmt.Sprintf("%.8s", parent))
		}
		if key.Newest {
			cause = append(cause, "(newest)")
		}
		if key.Forked {
			cause = append(cause, "(FORKED)")
		}
		fmt.Fprintf(table, "%v\t%d\t%.8s\t%s\t%d\t%s\n", key.Section, key.Generation, key.ID, key.Birth.Local().Format(time.DateTime), key.Members, strings.Join(cause, " "))
	}
}

func writeDOT(w io.Writer, keys []keyResult) {
	fmt.Fprintln(w, "digraph chain {\n  node [shape=box, style=rounded];")
	for _, key := range keys {
		style := ""
		if key.Newest {
			style += ", penwidth=2"
		}
		if key.Forked {
			style += ", color=red"
		}
		fmt.Fprintf(w, "  \"%v\" [label=\"section %v\\nkey %d, %d members\"%s];\n", key.ID, key.Section, key.Generation, key.Members, style)
		for _, parent := range key.Parents {
			fmt.Fprintf(w, "  \"%v\" -> \"%v\" [label=%q];\n", parent, key.ID, key.Cause)
		}
	}
	fmt.Fprintln(w, "}")
}
