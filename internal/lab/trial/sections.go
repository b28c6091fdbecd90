package trial

import (
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/quorum"
)

// sections are the network's, by what its nodes say. The oldest generation
// is first, and a parent stays until all its children are known.
type sections []sighting

type sighting struct {
	workload.Section
	generation uint64
}

func (t *Trial) seedSections() {
	for _, section := range t.Genesis.Sections {
		t.sections = append(t.sections, sighting{workload.Section{Prefix: section.Key.Prefix, Census: section.Census}, section.Key.Generation})
	}
}

func (s *sections) learn(status *call.Status) {
	key, census := &status.Key, status.Census
	if len(census.Members) == 0 || !slices.Equal(census.Roster(), key.Roster) || s.covered(key.Prefix, key.Generation) {
		return
	}
	*s = append(*s, sighting{workload.Section{Prefix: key.Prefix, Census: &census}, key.Generation})
	slices.SortStableFunc(*s, func(a, b sighting) int { return int(a.generation) - int(b.generation) })
	*s = slices.DeleteFunc(slices.Clone(*s), func(k sighting) bool { return k.Prefix.Overlaps(key.Prefix) && s.covered(k.Prefix, k.generation+1) })
}

// covered reports whether every address of a prefix is known at some generation or later.
func (s *sections) covered(p address.Prefix, generation uint64) bool {
	partly := false
	for _, k := range *s {
		if k.generation >= generation && k.Prefix.Covers(p) {
			return true
		}
		partly = partly || (k.generation >= generation && p.Covers(k.Prefix))
	}
	return partly && s.covered(p.Child(0), generation) && s.covered(p.Child(1), generation)
}

// Sections returns the sections as Learn has last heard of them.
func (t *Trial) Sections() []workload.Section {
	t.mu.Lock()
	defer t.mu.Unlock()
	list := make([]workload.Section, len(t.sections))
	for i, k := range t.sections {
		list[i] = k.Section
	}
	return list
}

// Canvass asks a section's nodes until one member has answered, or one of each half if it has split.
func Canvass(section workload.Section, ask func(quorum.PublicKey) (call.Status, bool)) {
	var answered []address.Prefix
	for _, node := range section.Census.Nodes() {
		if slices.ContainsFunc(answered, func(p address.Prefix) bool { return p.Contains(node.Address) }) {
			continue
		}
		if status, ok := ask(node.Key); ok && status.Stage == call.Member {
			answered = append(answered, status.Key.Prefix)
		}
	}
}
