package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/quorum"
)

const surveyTime = 500 * time.Millisecond

// sections keeps track of the network's sections, from what its nodes say.
type sections struct {
	*run

	mu    sync.Mutex
	known []sighting // oldest generation first; a parent stays until all its children are known
}

type sighting struct {
	workload.Section
	generation uint64
}

func newSections(r *run) *sections {
	s := &sections{run: r}
	for _, section := range r.genesis.Sections {
		s.known = append(s.known, sighting{workload.Section{Prefix: section.Key.Prefix, Census: section.Census}, section.Key.Generation})
	}
	return s
}

func (s *sections) learn(status *call.Status) {
	key := &status.Key
	if !s.alone() || len(status.Census.Members) == 0 || !slices.Equal(status.Census.Roster(), key.Roster) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.covered(key.Prefix, key.Generation) {
		return
	}
	s.known = append(s.known, sighting{workload.Section{Prefix: key.Prefix, Census: &status.Census}, key.Generation})
	slices.SortStableFunc(s.known, func(a, b sighting) int { return int(a.generation) - int(b.generation) })
	s.known = slices.DeleteFunc(slices.Clone(s.known), func(k sighting) bool { return s.covered(k.Prefix, k.generation+1) })
}

// covered reports whether every address of a prefix is known at some generation or later.
func (s *sections) covered(p address.Prefix, generation uint64) bool {
	partly := false
	for _, k := range s.known {
		if k.generation >= generation && k.Prefix.Covers(p) {
			return true
		}
		partly = partly || (k.generation >= generation && p.Covers(k.Prefix))
	}
	return partly && s.covered(p.Child(0), generation) && s.covered(p.Child(1), generation)
}

func (s *sections) list() []workload.Section {
	s.mu.Lock()
	defer s.mu.Unlock()
	list := make([]workload.Section, len(s.known))
	for i, k := range s.known {
		list[i] = k.Section
	}
	return list
}

// survey returns the sections as they are now, after asking one member of each.
func (s *sections) survey(ctx context.Context) []workload.Section {
	// Where nobody answers in time, the last answer must do, or the events would fall behind.
	ctx, cancel := context.WithTimeout(ctx, surveyTime)
	defer cancel()
	lives := map[quorum.PublicKey]*life{}
	for _, l := range s.fleet.all(serving) {
		lives[s.director.Nodes[l.slot].Secret.Public()] = l
	}
	var group sync.WaitGroup
	for _, section := range s.list() {
		group.Go(func() {
			var answered []address.Prefix // more than one if the section has split
			for _, node := range section.Census.Nodes() {
				l := lives[node.Key]
				if l == nil || ctx.Err() != nil || slices.ContainsFunc(answered, func(p address.Prefix) bool { return p.Contains(node.Address) }) {
					continue
				}
				if status, ok := s.fleet.ask(ctx, l); ok && status.Stage == call.Member {
					answered = append(answered, status.Key.Prefix)
				}
			}
		})
	}
	group.Wait()
	return s.list()
}

// trust returns the keys that an identity is seeded with. In a large network
// that is only those around itself and its correspondents, since a thousand
// clients cannot each hold a table of thousands.
func (r *run) trust(id *workload.Identity, correspondents []address.Address) []*chain.Key {
	const everything = 256
	keys := r.genesis.Trust(id.Address, id.Stale)
	if len(keys) <= everything {
		return keys
	}
	regions := map[address.Prefix]bool{}
	for _, a := range append(correspondents, id.Address) {
		regions[r.genesis.Section(a).Key.Prefix.Parent().Parent()] = true
	}
	own := r.genesis.Section(id.Address).Key.Prefix
	return slices.DeleteFunc(slices.Clone(keys), func(key *chain.Key) bool {
		for n := range key.Prefix.Len() {
			if regions[key.Prefix.Shorten(n)] {
				return false
			}
		}
		return !key.Prefix.Neighbours(own)
	})
}
