package relay

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/atlas"
	"github.com/lanternet/lanternet/internal/peer"
)

// widths are how many nodes each attempt goes to at every hop. With a third of
// each section silent, 13 hops are survived by 1 path in 200 at width 1, by 3
// in 5 at width 3, and by 49 in 50 at width 6. Eleven is over a third of any
// section. A hop costs the square of the width, so later attempts cycle.
var widths = [...]int{1, 3, 6, 11}

// guardedWidth is where answers must be signed. Narrower attempts need no
// trail, and so get past a section that cannot vouch.
const guardedWidth = 6

// FirstGuarded is the first attempt of that width.
const FirstGuarded = 2

func width(attempt int) int {
	if attempt == 0 {
		return widths[0]
	}
	return widths[1+(attempt-1)%(len(widths)-1)]
}

// next returns the nodes to which a packet goes next.
func (r *Relay) next(packet *peer.Packet) []chain.Node {
	closer, way := r.closer(packet.To), 0
	last := closer[0].Prefix.Contains(packet.To)
	if packet.Attempt == 0 {
		if !last {
			way = max(0, slices.IndexFunc(closer, func(s *atlas.Section) bool { return !r.leaders.Dark(s) }))
		}
		return r.leaders.Hops(closer[way])
	}
	// Half the hops of a guarded attempt take any way, to get round a section that has stalled. A question for a client makes only two such.
	random := rand.New(rand.NewPCG(packet.Salt, ^uint64(packet.Hops)))
	if packet.Attempt >= FirstGuarded && random.IntN(2) == 0 && !last {
		way = random.IntN(len(closer))
	}
	return draw(closer[way].Members, packet, packet.Hops)
}

// draw returns the members to which a wide packet goes at one hop. All relays
// of that hop draw the same ones, so the copies do not multiply.
func draw(members []chain.Node, packet *peer.Packet, hop int) []chain.Node {
	nodes := slices.Clone(members)
	random := rand.New(rand.NewPCG(packet.Salt>>32, uint64(packet.Attempt)<<32|uint64(hop)))
	random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:min(width(packet.Attempt), len(nodes))]
}

// closer returns the neighbours that are closer to an address, the closest first. If there
// is none, it returns the node's own section, whose other members may know better.
func (r *Relay) closer(to address.Address) (closer []*atlas.Section) {
	own, target := r.atlas.Own(), to.Prefix(address.MaxLen)
	for i := range r.atlas.Neighbours() {
		if s := &r.atlas.Neighbours()[i]; len(s.Members) > 0 && s.Prefix.Distance(target) < own.Prefix.Distance(target) {
			closer = append(closer, s)
		}
	}
	if len(closer) == 0 {
		return []*atlas.Section{own}
	}
	slices.SortStableFunc(closer, func(a, b *atlas.Section) int {
		return cmp.Or(cmp.Compare(a.Prefix.Distance(target), b.Prefix.Distance(target)), cmp.Compare(b.Generation, a.Generation))
	})
	return closer
}
