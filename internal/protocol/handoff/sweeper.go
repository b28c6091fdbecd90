package handoff

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/merge"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// dropAfter is how long the streams of other prefixes are kept, at least, after the section's prefix has changed.
	dropAfter = time.Minute
	// sweepEvery leaves peers ample time to copy a tree that they were told of. It is jittered, since nodes that
	// started together would otherwise fill their machine at the same moment. A ledger that is littered does not
	// wait for it.
	sweepEvery = 5 * time.Minute
	// sweepDeferral is added while the node is overloaded, since a sweep reads all of the state.
	sweepDeferral = 5 * sweepEvery
	// sweepFullEvery takes their place while the disk is full.
	sweepFullEvery = 10 * time.Second
	// worthRenewal is how much released mail in the key's root makes a full member want a new key.
	worthRenewal = 1 << 20
)

// Sweeper deletes, in batches, the streams of other sections and old versions of this section's state.
// It deletes nothing that a successor has yet to take.
type Sweeper struct {
	env        *env.Env
	atlas      *atlas.Atlas
	repair     *repair.Repair
	ledger     *stream.Ledger
	standing   *term.Standing
	term       *term.Term
	merge      *merge.Merge
	giver      *Giver
	successors *Successors

	dropped bool      // in this term, so no streams from beyond the section are left
	next    env.Timer // for the next batch
	due     time.Time // when the next sweep is
	swept   time.Time
	cursor  []byte // of the sweep that is under way
}

// NewSweeper schedules the first sweep.
func NewSweeper(p term.Parts, m *merge.Merge, giver *Giver, successors *Successors) *Sweeper {
	return &Sweeper{
		env: p.Env, atlas: p.Atlas, repair: p.Repair, ledger: p.Ledger, standing: p.Standing, term: p.Term,
		merge: m, giver: giver, successors: successors, due: p.Env.Now.Add(p.Env.Jitter(sweepEvery)),
	}
}

// Begin has the sweeper look for foreign streams again under a new key.
func (s *Sweeper) Begin() { s.dropped = false }

// Run deletes a batch of whatever can go, and goes on by itself until nothing can.
func (s *Sweeper) Run() {
	t := s.term
	s.successors.prune()
	handingOver := t.Phase == term.Sealed || t.Precopy.Storing()
	if !t.Synced() || handingOver || s.next.Running() {
		return
	}
	if done := s.dropForeign() && s.sweep(); !done {
		s.env.Set(&s.next, 10*time.Millisecond+s.env.LoadSlack()/8, s.Run)
	}
}

// dropForeign drops a batch of the boxes under other prefixes, and reports whether there is no more to do for now.
func (s *Sweeper) dropForeign() bool {
	t, keep := s.term, s.term.Prefix
	hosting := s.merge.Hosting()
	if hosting {
		keep = keep.Parent()
	}
	beyond := func(key chain.Ref) bool { return !keep.Covers(key.Prefix) }
	needed := slices.ContainsFunc(s.standing.Held, func(key chain.Ref) bool {
		return beyond(key) && !s.successors.TookOver(key)
	})
	if hosting && !needed && !s.dropped {
		// While the node hosts its sibling it offers nothing, since it holds the sibling's own state.
		needed = slices.ContainsFunc(s.giver.creditors(), func(head creditor) bool { return beyond(head.Ref) })
	}
	if s.dropped || needed || s.env.Now.Sub(t.Shaped) < dropAfter {
		return true
	}
	if owing := !hosting && s.giver.Offer(); owing {
		return true
	}
	done := func(key chain.Ref) bool { return beyond(key) || !t.Member && !hosting && s.successors.TookOver(key) }
	if slices.ContainsFunc(s.standing.Held, done) {
		s.standing.Held = slices.DeleteFunc(s.standing.Held, done)
		s.standing.Save()
	}
	s.dropped = s.ledger.Drop(keep)
	return s.dropped
}

// sweep deletes a batch of old versions of the state, and reports whether there is no more to do for now.
// It spares the root of the section's key, from which a member may yet start, and those of keys yet to take over.
func (s *Sweeper) sweep() bool {
	pressed := s.repair.States.DiskFull() && s.env.Now.Sub(s.swept) >= sweepFullEvery
	due := s.due
	if s.env.Loaded() {
		due = due.Add(sweepDeferral)
	}
	resting := s.cursor == nil && s.env.Now.Before(due)
	if resting && !s.ledger.Versions.Littered() && !pressed {
		return true
	}
	keep := []quorum.Hash{s.term.Root}
	if root, ok := s.merge.MirrorRoot(); ok {
		keep = append(keep, root)
	}
	for _, key := range s.standing.Held {
		if key != s.term.Ref && !s.successors.TookOver(key) {
			for _, head := range s.atlas.Heads(key.Prefix) {
				keep = append(keep, head.Root)
			}
		}
	}
	s.due, s.cursor = s.env.Now.Add(s.env.Jitter(sweepEvery)), s.repair.Sweep(keep, s.cursor)
	s.swept = s.env.Now
	if s.cursor == nil {
		s.term.RootTakesRoom = s.repair.States.DiskFull() && s.ledger.Versions.Pins(s.term.Root, worthRenewal)
	}
	return s.cursor == nil
}
