package repair

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// The horizon and its list of closed outboxes are the third kind of record. They never change under a key, so every
// tree has those of the key's root.
//
// A box's end (Summary.Ends) has no evidence. No copy takes it from another member, and a closing state has it only if
// over a third of the members report it, since one of those is honest. The next root is that state without its due
// boxes.

var errHorizon = errors.New("the tree has another horizon than the key's root")

// withHorizon returns a state with a horizon that is no earlier than the state's own.
func (s *States) withHorizon(state quorum.Hash, h stream.Horizon) (quorum.Hash, error) {
	if h == (stream.Horizon{}) {
		return state, nil
	}
	own, err := s.horizonIn(state)
	if err != nil {
		return state, err
	}
	return s.trees.Update(state, []merkle.Record{{Key: stream.HorizonKey, Value: wire.Encode(new(own.Join(h)))}})
}

// listIn returns a state's list of closed outboxes.
func (v *view) listIn(state quorum.Hash) (*stream.ClosedList, error) {
	h, err := v.horizonIn(state)
	return &stream.ClosedList{Trees: v.trees, Root: state, Since: h.Since[mail.Outbox]}, err
}

// withClosed returns a state whose list has some more streams, and has lost the oldest. Its horizon has yet to move.
func (s *States) withClosed(
	state quorum.Hash, scope address.Prefix, closed []mail.Stream, oldestKept mail.Epoch,
) (quorum.Hash, error) {
	list, err := s.listIn(state)
	if err != nil || list.Since == 0 && len(closed) == 0 {
		return state, err
	}
	boxes, err := s.trees.Graft(quorum.Hash{}, state, stream.Range(scope))
	if err == nil {
		err = list.Add(scope, s.trees.Count(boxes), closed)
	}
	if err == nil {
		err = list.Expire(oldestKept)
	}
	return list.Root, err
}

// Prune returns a closing state without the boxes that are due, and with its horizon and tallies moved past them.
// The result follows from the state and the next key's birth alone.
func (s *States) Prune(state quorum.Hash, scope address.Prefix, birth time.Time) (quorum.Hash, error) {
	before, err := s.horizonIn(state)
	if err != nil {
		return state, err
	}
	furthest := s.ledger.Closure.FurthestHorizon(birth)
	if furthest.Since[mail.Outbox] == 0 || furthest.Pruned <= before.Pruned {
		return state, nil // no stream is old enough, or the horizon could not show that more have gone
	}
	candidates, err := s.mayBeDue(state, scope)
	if err != nil {
		return state, err
	}
	var after stream.Horizon
	var gone []merkle.Record
	var closed []mail.Stream
	forgotten := map[address.Address]uint64{}
	for _, candidate := range candidates {
		box, _ := stream.ParseRecord(candidate.Key, candidate.Value)
		if box.Ends != stream.Due || !box.Stream.Before(furthest.Since[box.Box]) {
			continue
		}
		gone = append(gone, merkle.Record{Key: candidate.Key})
		after.Since[box.Box] = max(after.Since[box.Box], box.Stream.Epoch()+1)
		if box.Box == mail.Outbox {
			after.Pruned, closed = furthest.Pruned, append(closed, box.Stream)
		} else if !box.Stream.Unlocks && !box.Stream.IsRule() { // which hold no letters that a reader could miss
			forgotten[box.Stream.Recipient] += box.Head.Number
		}
	}
	if state, err = s.withClosed(state, scope, closed, furthest.Since[mail.Outbox]); err != nil {
		return state, err
	}
	if state, err = s.withTallies(state, forgotten); err != nil {
		return state, err
	}
	if state, err = s.trees.Update(state, gone); err != nil {
		return state, err
	}
	return s.withHorizon(state, after)
}

// mayBeDue returns, in order, some records of a state that include all its due boxes.
// Each of those is due in the ledger too, or differs from the ledger's, so the rest of the state is not read.
func (s *States) mayBeDue(state quorum.Hash, scope address.Prefix) ([]merkle.Record, error) {
	own, err := s.ledger.Versions.Commit()
	if err != nil {
		return nil, err
	}
	var keys []merkle.Key
	due, _ := s.ledger.Closure.DueBoxes()
	for slot := range due {
		keys = append(keys, stream.KeyOf(slot))
	}
	whole := s.trees.Compare(own, state, stream.Range(scope), func(d merkle.Difference) bool {
		keys = append(keys, d.Key)
		return true
	})
	if !whole {
		return nil, merkle.ErrMissing
	}
	slices.SortFunc(keys, merkle.Key.Compare)
	return s.trees.Find(state, slices.Compact(keys))
}

// inheritHorizon returns a state whose horizon covers that of a sibling's. A captured sibling may name any,
// so it counts only as far as an honest one's could go.
func (s *States) inheritHorizon(
	state, yielded quorum.Hash, sibling address.Prefix, birth time.Time,
) (quorum.Hash, error) {
	theirs, err := s.horizonIn(yielded)
	if err != nil {
		return state, err
	}
	furthest := s.ledger.Closure.FurthestHorizon(birth)
	if since := theirs.Since[mail.Outbox]; since > 0 {
		list, err := s.listIn(state)
		if err == nil {
			other := &stream.ClosedList{Trees: s.trees, Root: yielded, Since: since}
			err = list.Absorb(other, sibling, furthest.Since[mail.Outbox])
		}
		if err != nil {
			return state, err
		}
		state = list.Root
	}
	return s.withHorizon(state, theirs.Within(furthest))
}

// checkHorizon judges a tree whose horizon differs from that of the tree from which a copy starts.
func (c *Copy) checkHorizon(d merkle.Difference) error {
	if !stream.ValidHorizon(d.Key, d.To) {
		return merkle.ErrMalformed
	}
	if c.Purpose == Report || c.Purpose == Proposal || c.Purpose == Cover {
		return errHorizon
	}
	return nil
}

// tryClosed is try for an outbox that the ledger has closed. Only an old or a hostile tree has one.
func (c *Copy) tryClosed() error {
	if c.joins() {
		return nil
	}
	return errUnproved
}

// adoptAbsence is for a dated outbox that a new root lacks, and reports whether nothing is left to do with it.
// Whether the outbox is closed or only new depends on the root's horizon, so it waits if that has yet to come.
func (im *importer) adoptAbsence(c *Copy, w *want, live *stream.Entry) bool {
	closed := false
	list, err := im.listIn(c.Root)
	if err == nil {
		closed, err = list.Matches(live.Stream)
	}
	switch {
	case err != nil:
		c.absent = append(c.absent, w)
	case closed:
		im.ledger.Forget(live)
	default:
		return false
	}
	return true
}

// finishHorizon does what is left once a copy has been through its boxes, and reports whether the copy is complete.
func (cs *Copies) finishHorizon(c *Copy) (done bool, err error) {
	switch {
	case c.Purpose == Mirror && !c.atHorizon:
		c.walk, c.atHorizon = cs.trees.Walk(c.From, c.Root, stream.HorizonRange, 0), true
		return false, nil
	case c.Purpose != Adopt:
		return true, nil
	}
	h, err := cs.horizonIn(c.Root)
	if err != nil || len(c.absent) > 0 {
		c.wants, c.absent = c.absent, nil
		return false, err
	}
	list, err := cs.trees.Graft(quorum.Hash{}, c.Root, stream.ListRange)
	if err != nil {
		return false, err
	}
	cs.ledger.Closure.SetHorizon(h, list)
	return true, nil
}

// witnessedEnd returns the earliest end that over a third of some reports give a box, or zero.
func (ar *Arbiter) witnessedEnd(box *stream.Record, reports []quorum.Hash) mail.Epoch {
	var ends []mail.Epoch
	for _, witness := range ar.recordsIn(reports, box.Slot()) {
		if witness.Ends > 0 && witness.Head == box.Head {
			ends = append(ends, witness.Ends)
		}
	}
	witnesses := ar.atlas.Own().Roster.Witnesses()
	if len(ends) < witnesses {
		return 0
	}
	slices.Sort(ends)
	return ends[witnesses-1]
}

// reviewEnd notes a proposed box that ends sooner than this node's own.
func (c *Copy) reviewEnd(w *want) {
	own := w.from.EndsBy(w.to.Ends) && w.from.Head == w.to.Head
	if w.to.Ends > 0 && !own {
		c.ending = append(c.ending, w.to)
	}
}

// endsWitnessed reports whether some reports vouch for all those.
func (ar *Arbiter) endsWitnessed(proposal *Copy, reports []quorum.Hash) bool {
	return !slices.ContainsFunc(proposal.ending, func(box *stream.Record) bool {
		end := ar.witnessedEnd(box, reports)
		return end == 0 || end > box.Ends
	})
}
