package chain

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/quorum"
)

// ancestry visits keys and their ancestors, each once and after one of its
// children. It goes on to the parents that visit returns.
func ancestry(keys []Trusted, visit func(key Trusted) []Trusted) {
	seen := map[quorum.Hash]bool{}
	for ; len(keys) > 0; keys = keys[1:] {
		if key := keys[0]; !seen[key.Ref.ID] {
			seen[key.Ref.ID] = true
			keys = append(keys, visit(key)...)
		}
	}
}

// maxFrontiers bounds the keys for which Gap remembers how far it has got.
const maxFrontiers = 16

// Gap returns the latest ancestor of head, or head itself, whose parents the archive lacks.
// It is asked again after every page, so it goes on from where it stopped.
func (v *Verifier) Gap(head Ref) (gap Ref, found bool) { return v.history.gap(head) }

// historyIndex remembers which stretches of ancestry the archive holds whole.
type historyIndex struct {
	*basis
	frontiers map[quorum.Hash][]Ref // where the ancestry of some keys breaks off
	runs      map[quorum.Hash]Ref   // see Verifier.RunStart
}

// reset must follow any removal of links from the archive.
func (x *historyIndex) reset() { x.frontiers, x.runs = nil, nil }

func (x *historyIndex) gap(head Ref) (gap Ref, found bool) {
	open := []Ref{head} // in order of generation, so that both sides of a split meet there
	for len(open) > 0 {
		last := len(open) - 1
		earlier, ok := x.behind(open[last])
		if !ok {
			break
		}
		open = append(open[:last], earlier...)
		slices.SortFunc(open, func(a, b Ref) int { return cmp.Or(cmp.Compare(a.Generation, b.Generation), a.Prefix.Compare(b.Prefix)) })
		open = slices.Compact(open)
	}
	delete(x.frontiers, head.ID)
	if len(open) == 0 {
		if !x.archive.has(rootedShelf, head.ID) {
			x.archive.save(rootedShelf, head.ID, &head.ID)
		}
		return Ref{}, false
	}
	if x.frontiers == nil || len(x.frontiers) == maxFrontiers {
		x.frontiers = map[quorum.Hash][]Ref{}
	}
	if gap = open[len(open)-1]; gap != head {
		x.frontiers[head.ID] = open
	}
	return gap, true
}

// behind returns the keys whose ancestry completes that of a key, if the archive can tell.
func (x *historyIndex) behind(ref Ref) ([]Ref, bool) {
	if x.archive.has(rootedShelf, ref.ID) {
		return nil, true
	}
	if frontier, ok := x.frontiers[ref.ID]; ok {
		return frontier, true
	}
	return x.archive.parentRefs(ref)
}

func (r *records) parentRefs(child Ref) (refs []Ref, ok bool) {
	key, ok := r.lookup(child.ID)
	if !ok {
		return nil, false
	}
	parents, ok := r.parents(key.Key)
	for _, parent := range parents {
		refs = append(refs, parent.Ref)
	}
	return refs, ok
}

// maxRuns bounds the keys for which RunStart has an answer. It covers the chains that a node fetches at once.
const maxRuns = 256

// RunStart returns an ancestor of a key that a long chain has lately brought. The archive
// holds every link between the two, each has made its key, and none has changed the prefix.
func (v *Verifier) RunStart(key Ref) (Trusted, bool) {
	start, ok := v.history.runs[key.ID]
	if !ok {
		return Trusted{}, false
	}
	return v.Lookup(start.ID)
}

// noteRun remembers that for some links which have just been accepted, parents first.
func (x *historyIndex) noteRun(links []*candidate, end Ref) {
	start := end
	for _, c := range slices.Backward(links) {
		if c.parent.Prefix != end.Prefix || len(c.children) != 1 || c.children[0].Ref != start {
			break
		}
		start = c.parent.Ref
	}
	if end.Generation-start.Generation < 2 {
		return
	}
	if x.runs == nil || len(x.runs) == maxRuns {
		x.runs = map[quorum.Hash]Ref{}
	}
	x.runs[end.ID] = start
}

// History returns a page of the steps that led to an accepted key, newest first.
func (v *Verifier) History(key Ref) []Step {
	start, ok := v.Lookup(key.ID)
	if !ok {
		return nil
	}
	var steps []Step
	listed := map[quorum.Hash]bool{}
	ancestry([]Trusted{start}, func(key Trusted) []Trusted {
		if len(steps)+len(key.Origins) > PageLinks {
			return nil
		}
		parents, _ := v.Parents(key.Key)
		for _, parent := range parents {
			if link, ok := v.Successor(parent.Ref.ID); ok && !listed[parent.Ref.ID] {
				listed[parent.Ref.ID] = true
				steps = append(steps, Step{*parent.Key, *link})
			}
		}
		return parents
	})
	return steps
}

// Backfill archives steps from History, each checked against a key that is
// already accepted. If one is invalid it archives none. The other child of a
// split may become a head. A step with an accepted rival is a confirmed fork. That rival stays, unless it
// led to a key which has been replaced.
func (v *Verifier) Backfill(steps []Step) error {
	fresh, err := v.checkSteps(steps)
	if err != nil {
		return err
	}
	u := v.newUpdate()
	for _, step := range fresh {
		parent := v.network.named(&step.Parent)
		successor, ok := v.Successor(parent.Ref.ID)
		if ok && successor.Digest(v.network) == step.Link.Digest(v.network) {
			continue
		}
		if ok {
			u.report(parent, successor, &step.Link)
			if !v.leadsToReplacement(step) {
				u.refuse(conflict{forked: parent.Ref.ID})
				break
			}
			v.keyring.unlink(parent, successor)
			v.prover.reset()
			v.history.reset()
		}
		u.acceptLink(parent, &step.Link)
	}
	u.finish(time.Time{})
	if u.fork != nil && u.fork.Confirmed {
		return u.fork
	}
	return nil
}

// leadsToReplacement reports whether a step is the next that is missing behind a head which has replaced a rival.
func (v *Verifier) leadsToReplacement(step *Step) bool {
	return slices.ContainsFunc(v.Heads(step.Parent.Prefix), func(head Trusted) bool {
		gap, _ := v.Gap(head.Ref)
		key, found := v.Lookup(gap.ID)
		return found && slices.Contains(key.Origins, step.Link.Digest(v.network)) && v.HasReplaced(head.Prefix)
	})
}

// checkSteps returns copies of the steps that are new. A key fixes a statement
// but not its certificate, and others will need that, so it is checked too.
func (v *Verifier) checkSteps(steps []Step) ([]*Step, error) {
	if len(steps) > PageLinks {
		return nil, fmt.Errorf("%w: the history is longer than a page", ErrInvalid)
	}
	var fresh []*Step
	fixed, batch := map[quorum.Hash]bool{}, quorum.Batch{Domain: v.network.Domain}
	for _, step := range steps {
		digest := step.Link.Digest(v.network)
		if _, held := v.archive.keyVia(originShelf, digest); held {
			continue
		}
		if !fixed[digest] && !v.archive.has(originShelf, digest) {
			return nil, fmt.Errorf("%w: a step from section %v made no accepted key", ErrInvalid, step.Parent.Prefix)
		}
		if _, err := step.Link.Apply(v.network, &step.Parent); err != nil {
			return nil, err
		}
		if err := step.Link.addTo(&batch, v.network, &step.Parent, digest); err != nil {
			return nil, fmt.Errorf("step from section %v: %w", step.Parent.Prefix, invalid(err))
		}
		for _, origin := range step.Parent.Origins {
			fixed[origin] = true
		}
		fresh = append(fresh, &step)
	}
	if err := batch.Verify(); err != nil {
		return nil, fmt.Errorf("steps: %w", invalid(err))
	}
	return fresh, nil
}

// Compact replaces the list on an accepted link with a joint certificate for
// the same statement, and reports whether there was such a list to replace.
func (v *Verifier) Compact(parent quorum.Hash, cert *quorum.Certificate) (bool, error) {
	link, linked := v.Successor(parent)
	if !linked || link.Certificate.Joint || !cert.Joint {
		return false, nil
	}
	key, ok := v.Lookup(parent)
	if !ok || link.Kind == Refound {
		return false, nil
	}
	if err := v.network.certified(key.Roster, link.Digest(v.network), cert); err != nil {
		return false, fmt.Errorf("link from key %v: %w", key.Ref, err)
	}
	link.Certificate, link.Entered = v.network.StateKey(key.Roster, *cert), false
	v.archive.save(linkShelf, parent, link)
	return true, nil
}
