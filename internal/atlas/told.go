package atlas

import (
	"maps"
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
)

// told says, for every address, the newest of our section's keys that the section
// there may have met in its mail. Its prefixes do not overlap. It is empty
// while the node cannot say, because it has missed some of its section's dealings.
type told struct {
	notes map[address.Prefix]*chain.Ref
	last  *chain.Ref // that was noted; thousands of notes share it
	under uint64     // the generation of the last key under which the node was activated
}

// listen is for a node that has been activated. If it has no notes to go on with,
// it takes every section to know its present key.
func (t *told) listen(ours chain.Ref) {
	if len(t.notes) == 0 || ours.Generation > t.under+1 {
		t.notes = map[address.Prefix]*chain.Ref{{}: t.shared(ours)}
	}
	t.under = ours.Generation
}

func (t *told) shared(ours chain.Ref) *chain.Ref {
	if t.last == nil || *t.last != ours {
		t.last = new(ours)
	}
	return t.last
}

// note returns the note on a section, after giving it one of its own.
func (t *told) note(section address.Prefix) *chain.Ref {
	for above := section; ; above = above.Parent() {
		if note, ok := t.notes[above]; ok {
			delete(t.notes, above)
			for p := section; p != above; p = p.Parent() {
				t.notes[p.Sibling()] = note
			}
			t.notes[section] = note
			return note
		}
		if above.Len() == 0 {
			break
		}
	}
	// It has merged, and has what any of its parts had.
	note := new(chain.Ref)
	maps.DeleteFunc(t.notes, func(part address.Prefix, old *chain.Ref) bool {
		if section.Covers(part) && old.Generation >= note.Generation {
			note = old
		}
		return section.Covers(part)
	})
	t.notes[section] = note
	return note
}

// Tell notes that a distant section is about to need one of our keys, as every
// member does that signs for a stream shared with it. It returns the key that
// the section needed before. Erring this way costs a fetch at worst,
// and never sends a link twice.
func (t *told) Tell(section address.Prefix, ours chain.Ref) (before chain.Ref, known bool) {
	if len(t.notes) == 0 {
		return before, false
	}
	if before = *t.note(section); before.Generation < ours.Generation {
		t.notes[section] = t.shared(ours)
	}
	return before, true
}

// Untold reports whether a distant section was last told of an older key than ours.
func (t *told) Untold(section address.Prefix, ours chain.Ref) bool {
	return len(t.notes) > 0 && t.note(section).Generation < ours.Generation
}

// Untell forgets what others know, when this node has missed some of its section's dealings.
func (t *told) Untell() { t.notes = nil }

// LinksSince returns the few links from one of our keys to a later one, for a
// section that does not follow ours.
func (a *Atlas) LinksSince(section address.Prefix, theirs, ours chain.Ref) []chain.Link {
	if section.Overlaps(a.own.Prefix) || section.Neighbours(a.own.Prefix) ||
		theirs.Generation >= ours.Generation || ours.Generation-theirs.Generation > MaxPushed {
		return nil
	}
	if _, ok := a.Lookup(theirs.ID); !ok {
		return nil
	}
	proof, _ := a.Prove(ours, chain.Known{Scope: theirs.Prefix, Heads: []chain.Ref{theirs}})
	// With a merge among them, nothing says what the section has of the other side.
	if slices.ContainsFunc(proof.Links, func(link chain.Link) bool { return link.Kind.Merges() }) {
		return nil
	}
	return proof.Links
}
