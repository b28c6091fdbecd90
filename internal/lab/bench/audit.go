package bench

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/kv"
	"github.com/lanternet/lanternet/internal/lab/check"
	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/quorum"
)

// finish notes how the network stands, and stops it.
func (r *run) finish(ctx context.Context) error {
	if r.alone() {
		// A handover may be under way, or the news of a fork.
		for deadline := time.Now().Add(check.Deadline); !r.takeStock(ctx) && time.Now().Before(deadline); {
			sleepUntil(ctx, time.Now().Add(time.Second))
		}
	} else {
		sleepUntil(ctx, r.closing())
		r.takeStock(ctx)
		sleepUntil(ctx, r.closing().Add(statusTime))
	}
	_, peak := r.fleet.totals(ctx)
	r.update(func(s *report.Summary) { s.Window(max(len(s.Windows)-1, 0)).PeakBytes = peak })
	r.fleet.judgeAttacks()
	r.load.close()
	r.fleet.stop()
	return nil
}

// takeStock fills in the summary's view of the end, and reports whether all is at rest.
func (r *run) takeStock(ctx context.Context) (settled bool) {
	statuses := r.fleet.askAll(ctx, r.fleet.all(awake))
	honest := r.fleet.all(serving)
	r.update(func(s *report.Summary) {
		s.Serving, s.Stages, s.Connections = nil, report.Counts{}, report.Histogram{}
		for l, status := range statuses {
			s.Stages[string(status.Stage)]++
			s.Connections.Add(float64(l.Usage().Connections))
		}
		for _, l := range honest {
			if status := statuses[l]; (status.Stage == call.Member || status.Stage == call.Sealed) && !slices.Contains(s.Serving, status.Ref) {
				s.Serving = append(s.Serving, status.Ref)
			}
		}
		_, violations := check.Owners(s.Serving)
		settled = len(violations.Counts) == 0 && len(s.ForksReported) >= len(s.ForksOffered)
	})
	return settled
}

// short is enough of a hash to tell apart the keys of one run.
func short(h quorum.Hash) string { return fmt.Sprintf("%x", h[:5]) }

// noteForks counts the evidence that an honest node shows.
func (r *run) noteForks(forks []*chain.Fork) {
	for _, fork := range forks {
		r.update(func(s *report.Summary) {
			key := short(fork.Links[0].Parent)
			if _, ok := s.ForksReported[key]; ok {
				return
			}
			s.ForksReported[key] = report.WindowAt(time.Since(r.zero))
			r.record.Forks = append(r.record.Forks, fork)
			if err := (&check.Record{Network: r.genesis.Network.ID}).Fork(fork); err != nil {
				s.Violations.Add(check.Forged, "a node reports a fork of key %s, but %v", key, err)
			}
		})
	}
}

// examineDisks gathers every link that an honest node accepted, those that
// have left or died included. A stopped node cannot put a gloss on its disk.
func (r *run) examineDisks(context.Context) error {
	network := r.genesis.Network
	r.record.Network, r.record.Params = network.ID, network.Params
	r.record.Host, r.record.Hosts = r.share.Index, len(r.share.Hosts)
	a := &audit{run: r, seeded: map[quorum.Hash]bool{}, traced: map[quorum.Hash]bool{}, heads: map[chain.Ref]bool{}}
	for _, section := range r.genesis.Sections {
		a.seed(section.Key)
		a.seed(section.Former())
	}
	a.seed(network.Genesis())
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for dir, n := range r.fleet.disks {
		if n.Honest() {
			group.Go(func() error { return dir.Examine(a.examine) })
		}
	}
	if err := group.Wait(); err != nil {
		r.violate(check.Broken, "a disk cannot be examined: %v", err)
	}
	if r.alone() { // otherwise the chain to a key that a node inherited may be on another host
		r.record.Heads = slices.Collect(maps.Keys(a.heads))
	}
	for _, g := range r.load.guides {
		if g.client != nil {
			g.client.Verifier(a.gather) // for the keys of receipts, which this host's nodes may never have met
		}
	}
	return nil
}

// audit collects the steps from the seeded keys to those that nodes now trust.
type audit struct {
	*run
	mu             sync.Mutex
	seeded, traced map[quorum.Hash]bool
	heads          map[chain.Ref]bool
}

func (a *audit) seed(key *chain.Key) {
	a.seeded[key.ID(a.genesis.Network)] = true
	a.record.Roots = append(a.record.Roots, *key)
}

func (a *audit) examine(store kv.Store) error {
	verifier, err := chain.NewVerifier(a.genesis.Network, store)
	if err == nil {
		a.gather(verifier)
	}
	return err
}

// gather takes the links that a verifier has accepted. The checker verifies them for itself.
func (a *audit) gather(verifier *chain.Verifier) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, head := range verifier.Heads(address.Prefix{}) {
		a.heads[head.Ref] = true
		a.trace(verifier, head)
		a.note(verifier, head) // half of a merge, perhaps
	}
}

// trace notes the steps to a key, and reports whether this verifier held them
// all. A key fixes its ancestry, so one whole trace of it is enough.
func (a *audit) trace(v *chain.Verifier, key chain.Trusted) bool {
	if a.seeded[key.Ref.ID] || a.traced[key.Ref.ID] || a.rooted(key) {
		return true
	}
	parents, whole := v.Parents(key.Key)
	for _, parent := range parents {
		whole = a.trace(v, parent) && whole
		a.note(v, parent)
	}
	a.traced[key.Ref.ID] = whole
	return whole
}

// rooted reports whether a key is part of the seeded history. If so, its real
// successor is entered, so that any other shows up as a rival.
func (a *audit) rooted(key chain.Trusted) bool {
	section := a.genesis.Section(key.Prefix.First())
	if key.Generation >= section.Key.Generation {
		return false
	}
	step := section.Steps()[key.Generation]
	if step.Link.Parent != key.Ref.ID {
		return false
	}
	a.seed(key.Key)
	a.record.Steps = append(a.record.Steps, step)
	return true
}

// note enters the link from a key, if the verifier has accepted one.
func (a *audit) note(v *chain.Verifier, parent chain.Trusted) {
	link, ok := v.Successor(parent.Ref.ID)
	if !ok {
		return
	}
	whole := link.Digest(a.genesis.Network)
	key, digest := report.ParentOf(parent.Ref.ID), [2]byte(whole[:])
	a.update(func(s *report.Summary) {
		if noted, ok := s.Links[key]; ok && noted.Digest == digest {
			return
		}
		a.record.Steps = append(a.record.Steps, chain.Step{Parent: *parent.Key, Link: *link})
		s.Links[key] = report.Link{
			Digest: digest, Window: report.WindowAt(link.Birth.Sub(a.zero)),
			Split: link.Kind == chain.Split, Merge: link.Kind == chain.Merge && chain.Side(parent.Prefix) == 0,
		}
	})
}
