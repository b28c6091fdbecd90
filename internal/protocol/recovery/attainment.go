package recovery

import "github.com/lanternet/lanternet/internal/protocol/term"

// attainment is the generation that a node keeps outside its store, once it has been among few members.
//
// While a network has only a few members, a few old stores are all that a key of that time needs. The key's other
// members may have left and forgotten it, and then nobody is asked who could show that it has a successor.
type attainment struct {
	minSeats   int
	generation *uint64
	grown      bool // the generation was last raised in this run, under a key with more members
}

// amongFew reports whether the node is a member of a network that is too small for a whole section.
// Every later key descends from such a one.
func (a *attainment) amongFew(t *term.Term) bool {
	return t.Member && t.Prefix.Len() == 0 && len(t.Roster) < max(a.minSeats, 2)
}

// update returns the generation that is to be kept, or nil. Only an operator's word lets it go back.
// Once the node has outgrown the few, it is enough to raise it once in each run.
func (a *attainment) update(t *term.Term, rolledBack bool) *uint64 {
	few := a.amongFew(t)
	switch {
	case few && t.Synced() && !rolledBack && (a.generation == nil || *a.generation != t.Generation):
	case a.generation != nil && t.Key != nil && *a.generation < t.Generation && (few || !a.grown):
	default:
		return a.generation
	}
	a.generation, a.grown = new(t.Generation), !few
	return a.generation
}

// outgrown reports whether the node is among few under a key that it has left behind.
// A store that has the key's decision signs no other.
func (a *attainment) outgrown(t *term.Term, decided func() bool) bool {
	if a.generation == nil || !a.amongFew(t) {
		return false
	}
	return *a.generation > t.Generation+1 || *a.generation > t.Generation && !decided()
}
