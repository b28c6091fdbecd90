package survey

import (
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/quorum"
)

// maxPages bounds the history that one node can have a survey fetch for a key. It is six weeks of hourly links.
const maxPages = 8

// keys are the anchor's newest keys, and those that certified links lead to from them.
type keys struct {
	net    *chain.Network
	heads  map[chain.Ref]bool
	oldest generations // of the heads
	newest generations // of all keys

	all    []*key // in the order of their finding
	byRef  map[chain.Ref]*key
	seated map[quorum.PublicKey]bool
	// successors has the digests of the links that have been shown from each key.
	successors map[quorum.Hash]map[quorum.Hash]bool
}

type key struct {
	chain.Trusted
	census *chain.Census // nil if nobody has given it
	steps  []chain.Step  // that lead to it from the anchor's keys
	wave   int           // the last wave of questions before it was known
}

// described is a description whose census, if any, fits its key.
type described struct {
	*order.Description
	proven bool // Steps are then just those that lead to it from the anchor's keys
}

// generations finds the lowest or the highest generation among the keys that overlap a prefix.
type generations struct {
	pick      func(a, b uint64) uint64
	at, under map[address.Prefix]uint64
}

func newGenerations(pick func(a, b uint64) uint64) generations {
	return generations{pick, map[address.Prefix]uint64{}, map[address.Prefix]uint64{}}
}

func newest() generations { return newGenerations(func(a, b uint64) uint64 { return max(a, b) }) }

func (g *generations) add(ref chain.Ref) {
	note := func(m map[address.Prefix]uint64, p address.Prefix) {
		if old, ok := m[p]; ok {
			m[p] = g.pick(old, ref.Generation)
		} else {
			m[p] = ref.Generation
		}
	}
	note(g.at, ref.Prefix)
	for length := range ref.Prefix.Len() + 1 {
		note(g.under, ref.Prefix.Shorten(length))
	}
}

func (g *generations) overlapping(p address.Prefix) uint64 {
	best, _ := g.find(p)
	return best
}

func (g *generations) overlaps(p address.Prefix) bool {
	_, found := g.find(p)
	return found
}

func (g *generations) find(p address.Prefix) (best uint64, found bool) {
	best, found = g.under[p]
	for length := range p.Len() {
		if generation, ok := g.at[p.Shorten(length)]; ok && found {
			best = g.pick(best, generation)
		} else if ok {
			best, found = generation, true
		}
	}
	return best, found
}

func newKeys(n *chain.Network, heads []chain.Ref) *keys {
	k := &keys{
		net: n, heads: map[chain.Ref]bool{}, byRef: map[chain.Ref]*key{}, seated: map[quorum.PublicKey]bool{},
		oldest:     newGenerations(func(a, b uint64) uint64 { return min(a, b) }),
		newest:     newest(),
		successors: map[quorum.Hash]map[quorum.Hash]bool{},
	}
	for _, head := range heads {
		k.heads[head] = true
		k.oldest.add(head)
	}
	return k
}

// since returns the generation from which the steps to a key are needed, and whether any could prove the key.
func (k *keys) since(ref chain.Ref) (generation uint64, provable bool) {
	if k.heads[ref] {
		return ref.Generation, true
	}
	generation = k.oldest.overlapping(ref.Prefix)
	return generation, generation < ref.Generation
}

// check gets a key from one node, which gives it in pages. It changes nothing, so calls may run side by side.
func (k *keys) check(ref chain.Ref, page func(chain.Ref) *order.Description) *described {
	d := page(ref)
	if d == nil {
		return nil
	}
	if d.Census != nil && (d.Census.Hash(k.net) != d.Key.Census || !d.Census.Lists(d.Key.Roster)) {
		d.Census = nil
	}
	steps, proven := k.trace(d, page)
	d.Steps = steps
	return &described{d, proven}
}

// trace walks back from a key to the anchor's, and checks every step.
func (k *keys) trace(d *order.Description, page func(chain.Ref) *order.Description) (steps []chain.Step, proven bool) {
	offered, pages := map[quorum.Hash]*chain.Step{}, 0
	offer := func(d *order.Description) {
		pages++
		for i := 0; d != nil && i < len(d.Steps); i++ {
			offered[d.Steps[i].Link.Digest(k.net)] = &d.Steps[i]
		}
	}
	offer(d)
	met := map[chain.Ref]bool{}
	for open := []*chain.Key{&d.Key}; len(open) > 0; open = open[1:] {
		ref := open[0].Ref(k.net)
		if k.heads[ref] || met[ref] {
			continue
		}
		met[ref] = true
		if _, provable := k.since(ref); !provable {
			return nil, false
		}
		var makers []chain.Step
		for _, origin := range open[0].Origins {
			if offered[origin] == nil && pages < maxPages {
				offer(page(ref))
			}
			step := offered[origin]
			if step == nil || step.Link.Certified(k.net, &step.Parent) != nil {
				return nil, false
			}
			makers, open = append(makers, *step), append(open, &step.Parent)
		}
		if !chain.Make(k.net, makers, ref) {
			return nil, false
		}
		steps = append(steps, makers...)
	}
	return steps, true
}

// add keeps a key that is proven.
func (k *keys) add(d *described, wave int) {
	ref := d.Key.Ref(k.net)
	if k.byRef[ref] == nil {
		k.byRef[ref] = &key{Trusted: chain.Trusted{Key: &d.Key, Ref: ref}, steps: d.Steps, wave: wave}
		k.all = append(k.all, k.byRef[ref])
	}
	k.byRef[ref].census = d.Census
	k.newest.add(ref)
	for _, member := range d.Key.Roster {
		k.seated[member] = true
	}
	for i := range d.Steps {
		k.noteLink(&d.Steps[i].Link)
	}
}

func (k *keys) noteLink(link *chain.Link) {
	if k.successors[link.Parent] == nil {
		k.successors[link.Parent] = map[quorum.Hash]bool{}
	}
	k.successors[link.Parent][link.Digest(k.net)] = true
}

// latest returns the keys that no later one overlaps, in tree order.
func (k *keys) latest() []*key {
	passed := func(key *key) bool { return k.newest.overlapping(key.Prefix) > key.Generation }
	latest := slices.DeleteFunc(slices.Clone(k.all), passed)
	slices.SortStableFunc(latest, func(a, b *key) int { return a.Prefix.Compare(b.Prefix) })
	return latest
}
