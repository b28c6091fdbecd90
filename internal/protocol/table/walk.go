package table

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/quorum"
)

// ErrRival is the verdict on a key whose chain does not pass through the table's keys for its addresses.
var ErrRival = errors.New("the key is not on the line of the table's")

// GapError says that the verifier holds a key without the links that lead to it from the table.
type GapError struct {
	Before chain.Ref // the oldest key that it has on the way
	Since  uint64    // the lowest generation in the table at that key's addresses
}

func (e *GapError) Error() string {
	return fmt.Sprintf("the links before key %v are missing", e.Before)
}

// Walk is what a member checks before it signs for a key that the verifier has accepted: that it
// holds every link from the table's keys, or has leapt over it, whatever its own heads.
// It returns the entries for the
// keys at which those links end and that the table lacks, the given one first, or none
// if the table covers that. Without the siblings on the way, the section would walk those links again.
func (t *Table) Walk(target chain.Trusted) ([]chain.TableEntry, error) {
	live, near := t.Live(), map[address.Prefix][]chain.TableEntry{}
	if live.Covers(target.Entry()) {
		return nil, nil
	}
	ends := []chain.TableEntry{target.Entry()}
	seen := map[quorum.Hash]bool{target.Ref.ID: true}
	rivals := t.verifier.Rivals()
	for queue := []chain.Trusted{target}; len(queue) > 0; queue = queue[1:] {
		key := queue[0]
		entries, ok := near[key.Prefix]
		if !ok {
			var err error
			if entries, err = live.Overlapping(key.Prefix); err != nil {
				return nil, err
			}
			near[key.Prefix] = entries
		}
		if t.replaces(key, entries, rivals) || outlived(key, target, entries) {
			continue
		}
		parents, err := t.parents(key, entries)
		if err != nil {
			return nil, err
		}
		for _, parent := range parents {
			ends = append(ends, t.siblings(parent, key)...)
			if !seen[parent.Ref.ID] {
				seen[parent.Ref.ID], queue = true, append(queue, parent)
			}
		}
	}
	passed := func(e chain.TableEntry) bool { return e.ID != target.Ref.ID && seen[e.ID] }
	return slices.DeleteFunc(slices.DeleteFunc(ends, passed), live.Covers), nil
}

// outlived reports whether entries of higher generations hold all of a key's addresses, so that the table has dropped
// the entry at which the walk would have ended. Each either lies off the way to the target, or is met or stepped over on it.
func outlived(key, target chain.Trusted, entries []chain.TableEntry) bool {
	var later []address.Prefix
	for _, e := range entries {
		if e.Generation > key.Generation && (e.Generation <= target.Generation || !e.Prefix.Overlaps(target.Prefix)) {
			later = append(later, e.Prefix)
		}
	}
	return spanned(key.Prefix, later)
}

// replaces reports whether a key has replaced a rival, and was born after the entries that overlap it had
// expired. It may not descend from those, so the anchors' word, on which the verifier took it, stands for the links.
func (t *Table) replaces(key chain.Trusted, entries []chain.TableEntry, rivals []chain.Rival) bool {
	replaced := slices.ContainsFunc(rivals, func(r chain.Rival) bool { return r.Replaced && r.Other == key.Ref })
	return replaced && !slices.ContainsFunc(entries, func(e chain.TableEntry) bool { return key.Birth.Before(e.Birth.Add(t.net.Params.Lifetime)) })
}

// parents returns the keys from which a walk has come to a key, given the entries that overlap it: none if it is one of them.
func (t *Table) parents(key chain.Trusted, entries []chain.TableEntry) ([]chain.Trusted, error) {
	if slices.ContainsFunc(entries, key.Entry().Equal) {
		return nil, nil
	}
	if start, ok := t.shortcut(key, entries); ok {
		return []chain.Trusted{start}, nil
	}
	parents, ok := t.verifier.Parents(key.Key)
	if !ok {
		if starts := t.verifier.LeapStarts(key.Ref); len(starts) > 0 && !leapsOver(starts, key, entries) {
			return starts, nil
		}
		gap := &GapError{key.Ref, key.Generation}
		for _, e := range entries {
			gap.Since = min(gap.Since, e.Generation)
		}
		return nil, gap
	}
	// A key that was taken without its chain may have been made up, with no origins or with another's.
	if steps := t.linksFrom(parents); len(steps) == 0 || !chain.Make(t.net, steps, key.Ref) {
		return nil, ErrRival
	}
	for _, parent := range parents {
		steppedOver := func(e chain.TableEntry) bool {
			return parent.Generation < e.Generation && e.Generation <= key.Generation && e.Prefix.Overlaps(parent.Prefix)
		}
		if slices.ContainsFunc(entries, steppedOver) {
			return nil, ErrRival
		}
	}
	return parents, nil
}

// shortcut returns an ancestor to which a walk may go straight from a key, since the verifier has just
// checked the links between the two, and no entry could be met or stepped over on the way.
func (t *Table) shortcut(key chain.Trusted, entries []chain.TableEntry) (chain.Trusted, bool) {
	start, ok := t.verifier.RunStart(key.Ref)
	return start, ok && !slices.ContainsFunc(entries, func(e chain.TableEntry) bool {
		return start.Generation < e.Generation && e.Generation <= key.Generation
	})
}

// leapsOver reports whether some entry may lie between a leap's starts and its key. Only the links can show that the
// key descends from such an entry.
func leapsOver(starts []chain.Trusted, key chain.Trusted, entries []chain.TableEntry) bool {
	return slices.ContainsFunc(entries, func(e chain.TableEntry) bool {
		reached := func(start chain.Trusted) bool {
			return start.Prefix.Overlaps(e.Prefix) && (start.Generation > e.Generation || start.Ref == e.Ref)
		}
		return e.Generation <= key.Generation && !slices.ContainsFunc(starts, reached)
	})
}

// siblings returns the entry for the other key that a parent's link made, if it split.
func (t *Table) siblings(parent, key chain.Trusted) (entries []chain.TableEntry) {
	if parent.Prefix.Len() >= key.Prefix.Len() {
		return nil
	}
	link, ok := t.verifier.Successor(parent.Ref.ID)
	if !ok {
		return nil
	}
	children, _ := link.Apply(t.net, parent.Key)
	for _, child := range children {
		if child.Prefix != key.Prefix {
			entries = append(entries, chain.TableEntry{Ref: child.Ref(t.net), Birth: child.Birth})
		}
	}
	return entries
}
