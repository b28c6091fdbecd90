package relay

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
)

// widths are how many nodes each attempt goes to at every hop. With a third of
// each section silent, 13 hops are survived by 1 path in 200 at width 1, by 3
// in 5 at width 3, and by 49 in 50 at width 6. Eleven is over a third of any
// section. A hop costs the square of the width, so later attempts cycle.
var widths = [...]int{1, 3, 6, 11}

// guardedWidth is where answers must be signed. Narrower attempts need no
// trail, and so get past a section that cannot vouch.
const guardedWidth = 6

// FirstWide is the first attempt that goes wide, FirstGuarded the first of that width, and FirstWidest of the greatest.
const (
	FirstWide    = 1
	FirstGuarded = 2
	FirstWidest  = 3
	// SecondWidest repeats that. Only a crowded relay thins it, so it is still sure to pass a hostile third.
	SecondWidest = FirstWidest + len(widths) - 1
)

// Hops whose round trips lie in the same step are equally near.
const tripStep = 20 * time.Millisecond

func width(attempt int) int {
	if attempt == 0 {
		return widths[0]
	}
	return widths[1+(attempt-1)%(len(widths)-1)]
}

// next returns the nodes to which a packet goes next, and whether that is one of its destination's crew.
func (r *Relay) next(packet *peer.Packet) (nodes []chain.Node, helper bool) {
	closer, way := r.closer(packet.To), 0
	if packet.Last > 0 && len(closer) > 1 {
		closer = r.putLast(closer, packet.Last)
	}
	last := closer[0].Prefix.Contains(packet.To)
	if packet.Attempt == 0 && !last {
		return r.leaders.Hops(r.way(closer, packet)), false
	}
	if packet.Attempt == 0 {
		return r.lastHop(closer[0], packet)
	}
	// Half the hops of a guarded attempt take any way, to get round a section that has stalled. A question for a client makes only two such.
	random := rand.New(rand.NewPCG(packet.Salt, ^uint64(packet.Hops)))
	if packet.Attempt >= FirstGuarded && random.IntN(2) == 0 && !last {
		way = random.IntN(len(closer))
	}
	return r.thin(draw(closer[way], packet), packet), false
}

// thin returns the drawn nodes to which this relay passes a wide packet. That is all of them on a machine with CPU to
// spare. Otherwise it is the few that follow its own rank, so a hop costs a multiple of the width and not its square.
func (r *Relay) thin(drawn []chain.Node, packet *peer.Packet) []chain.Node {
	copies := r.env.Gauge.Copies(r.env.Now)
	repeated := packet.Attempt >= SecondWidest && width(packet.Attempt) == width(SecondWidest)
	if copies >= len(drawn) || repeated && copies == load.MostCopies {
		return drawn
	}
	if packet.Hops == 0 { // it has no fellows that send the rest
		return drawn[:min(2*copies, len(drawn))]
	}
	first := r.rank(packet) % len(drawn)
	return slices.Concat(drawn[first:], drawn[:first])[:copies]
}

// rank is how many of the section's members were drawn before this one to get a copy of a wide packet.
func (r *Relay) rank(packet *peer.Packet) int {
	drawn := draw(r.atlas.Own(), packet)
	return max(0, slices.IndexFunc(drawn, func(node chain.Node) bool { return node.Key == r.env.Self.Key }))
}

// putLast moves the neighbours across one bit behind the others.
func (r *Relay) putLast(closer []*atlas.Section, bit int) []*atlas.Section {
	var others, across []*atlas.Section
	for _, s := range closer {
		if bits.LeadingZeros64(s.Prefix.Distance(r.atlas.Own().Prefix))+1 == bit {
			across = append(across, s)
		} else {
			others = append(others, s)
		}
	}
	return append(others, across...)
}

// way returns the neighbour by which a first attempt goes on, which is the closest that is not dark.
//
// Bits can be corrected in any order. So a parcel has the choice of all neighbours that leave as many, and takes the
// nearest hop. Its lane decides among equals, which shares a hot section's mail among all its neighbours.
func (r *Relay) way(closer []*atlas.Section, packet *peer.Packet) *atlas.Section {
	best := closer[max(0, slices.IndexFunc(closer, func(s *atlas.Section) bool { return !r.leaders.Dark(s) }))]
	if packet.Lane == 0 {
		return best
	}
	own, target := r.atlas.Own().Prefix, r.atlas.Head(packet.To).Prefix
	left := bits.OnesCount64(best.Prefix.Distance(target))
	ways := slices.DeleteFunc(closer, func(s *atlas.Section) bool {
		rest := s.Prefix.Distance(target)
		return bits.OnesCount64(rest) != left || rest >= own.Distance(target) || r.leaders.HopTrip(s) == 0
	})
	if len(ways) == 0 {
		return best
	}
	turn := func(s *atlas.Section) int {
		return (bits.LeadingZeros64(s.Prefix.Distance(own)) + packet.Lane - 1) % target.Len()
	}
	return slices.MinFunc(ways, func(a, b *atlas.Section) int {
		return cmp.Or(cmp.Compare(r.leaders.HopTrip(a)/tripStep, r.leaders.HopTrip(b)/tripStep), turn(a)-turn(b))
	})
}

// Sideways returns the members of the other neighbours, if all those that are closer to an address seem to be cut off.
func (r *Relay) Sideways(to address.Address) (members []chain.Node) {
	closer := r.closer(to)
	open := func(s *atlas.Section) bool { return s == r.atlas.Own() || !r.leaders.Dark(s) }
	if slices.ContainsFunc(closer, open) {
		return nil
	}
	for i := range r.atlas.Neighbours() {
		if s := &r.atlas.Neighbours()[i]; !slices.Contains(closer, s) {
			members = append(members, s.Members...)
		}
	}
	return members
}

// darkAhead returns the next section of a narrow packet that is no parcel or detour, and whether that seems to be cut off.
func (r *Relay) darkAhead(packet *peer.Packet) (address.Prefix, bool) {
	if packet.Attempt > 0 || packet.Lane > 0 || packet.Last > 0 {
		return address.Prefix{}, false
	}
	next := r.closer(packet.To)[0]
	return next.Prefix, next != r.atlas.Own() && r.leaders.Dark(next)
}

// lastHop returns the members of its destination to which a first attempt goes, and whether that is one of a crew.
func (r *Relay) lastHop(destination *atlas.Section, packet *peer.Packet) (nodes []chain.Node, helper bool) {
	if packet.Lane > 0 {
		if node, ok := r.leaders.NeighboursHelper(destination, packet.Lane); ok {
			return []chain.Node{node}, true
		}
	}
	return r.leaders.Hops(destination), false
}

// draw returns the members of a section to which a wide packet goes. All relays draw the same ones, so the copies do
// not multiply. Each width adds to the one before, wherever the packet comes from, so few connections serve them all.
func draw(s *atlas.Section, packet *peer.Packet) []chain.Node {
	nodes, first := slices.Clone(s.Members), s.Prefix.First()
	cycle := uint64((packet.Attempt - 1) / (len(widths) - 1))
	random := rand.New(rand.NewPCG(packet.Salt>>32, binary.BigEndian.Uint64(first[:])+cycle))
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
