package web

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/checkpoint"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/localnet"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// freshFor lets several open pages share one round of questions.
	freshFor = 300 * time.Millisecond
	// answerTimeout is how long one slow node may hold up the picture.
	answerTimeout = 3 * time.Second
	// lateAfter tells mail that waits from mail that is on its way, or whose receipt some members will hear of in 3 s.
	lateAfter = 5 * time.Second
)

// The stages of a node that gives no report.
const (
	silent  call.Stage = "silent"  // its process runs
	stopped call.Stage = "stopped" // or does not
	unasked call.Stage = "unasked" // it serves no API
)

// stranger is the ID of a node that is not a local network's.
const stranger = -1

// view is all that the page draws. It is on the nodes' word, but for the forks, whose evidence is checked.
type view struct {
	ReadOnly   bool          `json:"read_only"`
	Notice     string        `json:"notice"` // what the picture lacks
	MinSeats   int           `json:"min_seats"`
	SplitSeats int           `json:"split_seats"`
	Made       time.Time     `json:"made"`     // keys born before this were invented, to give the sections a past
	Sections   []sectionView `json:"sections"` // in the order of their prefixes
	Outside    []nodeView    `json:"outside"`  // joining, leaving or evicted
	Chain      []keyView     `json:"chain"`    // parents first
	Forks      []forkView    `json:"forks"`
}

type sectionView struct {
	Prefix     address.Prefix `json:"prefix"`
	Key        quorum.Hash    `json:"key"`
	Generation uint64         `json:"generation"`
	Expiry     time.Time      `json:"expiry"`
	Pledged    bool           `json:"pledged"`
	Quorum     int            `json:"quorum"`
	Members    []nodeView     `json:"members"`
	Reserves   []nodeView     `json:"reserves"`
}

type nodeView struct {
	ID         int              `json:"id"`
	API        string           `json:"api"`
	Key        quorum.PublicKey `json:"key"`
	Address    address.Address  `json:"address"`
	Stage      call.Stage       `json:"stage"`
	Held       int              `json:"held"`
	Late       bool             `json:"late"`       // some of that mail has waited for long
	Overloaded bool             `json:"overloaded"` // it finds its section congested
	Recorded   uint64           `json:"recorded"`
}

type forkView struct {
	Key        quorum.Hash    `json:"key"`
	Prefix     address.Prefix `json:"prefix"`
	Generation uint64         `json:"generation"`
	Culprits   int            `json:"culprits"`
}

// glance is what a source knows of its network.
type glance struct {
	heads   []call.Status // the sections, in the order of their prefixes
	nodes   []localnet.Node
	reports checkpoint.Reports
	made    time.Time
	notice  string
}

// source finds a network's sections and nodes. It gets one call at a time.
type source interface{ glance(context.Context) glance }

// own is the source of a local network, all of whose nodes are known and believed.
type own struct {
	local *localnet.Net
	tree  tree
}

func (o own) glance(ctx context.Context) glance {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	reports := o.local.Statuses(ctx)
	o.tree.learn(reports)
	heads, _ := o.tree.cover(address.Prefix{})
	return glance{heads: heads, nodes: o.local.Nodes(), reports: reports, made: o.local.Made()}
}

// survey puts the nodes' reports together.
type survey struct {
	source    source
	network   *chain.Network
	transport http.RoundTripper

	mu      sync.Mutex
	history *history
	view    view
	taken   time.Time
}

func newSurvey(source source, network *chain.Network, transport http.RoundTripper) *survey {
	return &survey{source: source, network: network, transport: transport, history: newHistory(network)}
}

func (s *survey) look(ctx context.Context, _ struct{}) (view, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.taken) < freshFor {
		return s.view, nil
	}
	g := s.source.glance(ctx)
	s.view = describe(s.network, g.heads, g.nodes, g.reports)
	s.fetchHistory(ctx, g.heads, g.reports)
	s.view.Chain, s.view.Made, s.view.Notice, s.taken = s.history.recent(g.heads), g.made, g.notice, time.Now()
	_, s.view.ReadOnly = s.source.(*watch)
	return s.view, nil
}

// fetchHistory asks how each new key came to be. What fails is tried again at the next look.
func (s *survey) fetchHistory(ctx context.Context, heads []call.Status, reports checkpoint.Reports) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	for url, status := range reports {
		if !s.history.has(status.Ref) && slices.ContainsFunc(heads, func(head call.Status) bool { return head.Ref == status.Ref }) {
			if page, err := api.NewRemote(s.transport, url).History(ctx, status.Ref); err == nil {
				s.history.learn(page.Key, page.Steps)
			}
		}
	}
}

// tree is the newest report of each prefix that was ever a section. So a
// section stays on the map when all of its nodes have stopped.
type tree map[address.Prefix]call.Status

func (t tree) learn(reports checkpoint.Reports) {
	for _, status := range reports {
		if len(status.Census.Members) > 0 && status.Ref.Generation >= t[status.Ref.Prefix].Ref.Generation {
			t[status.Ref.Prefix] = status
		}
	}
}

// cover returns the newest sections under a prefix, and whether they leave no
// gap. Nodes are not asked at one instant, so a split shows only once both children have reported.
func (t tree) cover(prefix address.Prefix) (sections []call.Status, whole bool) {
	deeper := func(other address.Prefix) bool { return other != prefix && prefix.Covers(other) }
	if slices.ContainsFunc(slices.Collect(maps.Keys(t)), deeper) {
		zero, wholeZero := t.cover(prefix.Child(0))
		one, wholeOne := t.cover(prefix.Child(1))
		sections, whole = append(zero, one...), wholeZero && wholeOne
	}
	own, known := t[prefix]
	older := func(section call.Status) bool { return section.Ref.Generation <= own.Ref.Generation }
	if known && (!whole || slices.ContainsFunc(sections, older)) {
		return []call.Status{own}, true
	}
	return sections, whole
}

func describe(network *chain.Network, heads []call.Status, nodes []localnet.Node, reports checkpoint.Reports) view {
	v := view{
		MinSeats: network.Params.MinSeats, SplitSeats: network.Params.SplitSeats,
		Sections: []sectionView{}, Outside: []nodeView{}, Forks: forks(network, reports),
	}
	unplaced := map[string]nodeView{}
	for _, node := range nodes {
		unplaced[node.API] = describeNode(node, reports)
	}
	place := func(listed []chain.Node) []nodeView {
		views := make([]nodeView, len(listed))
		for i, node := range listed {
			described, ours := unplaced[node.API]
			if node.API == "" {
				described = nodeView{ID: stranger, API: node.Endpoint, Stage: unasked}
			} else if !ours {
				described = nodeView{ID: stranger, API: node.API, Stage: silent}
			}
			described.Key, described.Address = node.Key, node.Address
			views[i] = described
			delete(unplaced, node.API)
		}
		return views
	}
	for _, head := range heads {
		v.Sections = append(v.Sections, sectionView{
			Prefix: head.Ref.Prefix, Key: head.Ref.ID, Generation: head.Ref.Generation, Expiry: head.Expiry,
			Pledged: head.Key.Pledged(), Quorum: head.Key.Roster.Quorum(),
			Members: place(head.Census.Members), Reserves: place(head.Census.Reserves),
		})
	}
	for _, node := range nodes {
		if described, ok := unplaced[node.API]; ok {
			v.Outside = append(v.Outside, described)
		}
	}
	return v
}

func describeNode(node localnet.Node, reports checkpoint.Reports) nodeView {
	status, answered := reports[node.API]
	switch {
	case !node.Running:
		status.Stage = stopped
	case !answered:
		status.Stage = silent
	}
	return nodeView{
		ID: node.ID, API: node.API, Key: status.Node.Key, Address: status.Node.Address,
		Stage: status.Stage, Held: status.Held, Recorded: status.Counters.Recorded,
		Late: status.OldestHeld > lateAfter, Overloaded: status.Lag >= load.Busy,
	}
}

// forks lists, once each, the keys against which some node holds sound evidence.
func forks(network *chain.Network, reports checkpoint.Reports) []forkView {
	found := []forkView{}
	for _, status := range reports {
		for _, fork := range status.Forks {
			ref := fork.Key.Ref(network)
			if slices.ContainsFunc(found, func(f forkView) bool { return f.Key == ref.ID }) {
				continue
			}
			if culprits, err := fork.Check(network); err == nil {
				found = append(found, forkView{ref.ID, ref.Prefix, ref.Generation, len(culprits)})
			}
		}
	}
	slices.SortFunc(found, func(a, b forkView) int { return slices.Compare(a.Key[:], b.Key[:]) })
	return found
}
