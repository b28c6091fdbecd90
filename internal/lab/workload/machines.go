package workload

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/lanternet/lanternet/address"
)

// Deal says which machine each node and identity is on.
//
// The machines form bands, each just wide enough that a section's members are all on
// different ones. A section's band is the first bits of its prefix, folded by XOR. So its
// neighbours are in few bands, and a machine has few others to talk to, however many
// there are; yet whatever befalls one part of the tree is spread over many bands.
type Deal struct {
	machines        int
	bandBits, depth int // depth is how many bits are folded
	seeded          []spot
	most            int // seeded nodes on one machine
}

type spot struct{ machine, number int }

// Deal deals the plan to some machines.
func (p *Plan) Deal(machines int) *Deal {
	log2 := func(n int) int { return max(bits.Len(uint(n))-1, 0) }
	d := &Deal{machines: machines, depth: log2(p.Nodes / (2 * p.Params.SplitSeats))}
	if p.Lopsided == 0 {
		d.bandBits = min(log2(machines/p.Params.MaxSeats), d.depth)
	}
	dealt := make([]int, 1<<d.bandBits)
	for _, section := range p.groups {
		band := d.band(section.Prefix.First())
		first, next := band*machines>>d.bandBits, (band+1)*machines>>d.bandBits
		for range section.Nodes {
			s := spot{first + dealt[band]%(next-first), dealt[band] / (next - first)}
			d.seeded, d.most = append(d.seeded, s), max(d.most, s.number+1)
			dealt[band]++
		}
	}
	return d
}

func (d *Deal) band(a address.Address) (band int) {
	for i := 0; i < d.depth && d.bandBits > 0; i++ {
		band ^= a.Prefix(d.depth).Bit(i) << (i % d.bandBits)
	}
	return band
}

// Node returns the machine of the node at a slot, and a small number that no other node there has.
func (d *Deal) Node(slot int) (machine, number int) {
	if newcomer := slot - len(d.seeded); newcomer >= 0 {
		return newcomer % d.machines, d.most + newcomer/d.machines
	}
	return d.seeded[slot].machine, d.seeded[slot].number
}

// Homes returns the machine of each identity, among the first few. Each gets an equal share, in the
// order of bands and then of addresses, so its applications talk to few sections, mostly in its own band.
func (d *Deal) Homes(ids []Identity, machines int) []int32 {
	type entry struct {
		place uint64
		rank  int
	}
	order, homes := make([]entry, len(ids)), make([]int32, len(ids))
	for rank := range ids {
		a := ids[rank].Address
		order[rank] = entry{uint64(d.band(a))<<32 | uint64(binary.BigEndian.Uint32(a[:])), rank}
	}
	slices.SortFunc(order, func(a, b entry) int { return cmp.Or(cmp.Compare(a.place, b.place), a.rank-b.rank) })
	for i, e := range order {
		homes[e.rank] = int32(i * machines / len(ids))
	}
	return homes
}

// Cells returns a function that gives a prefix of an address which no split will divide. Such a cell
// expects so few nodes, all newcomers included, that both its halves together could not seat a section.
func (p *Plan) Cells() func(address.Address) address.Prefix {
	crowded := map[address.Prefix]bool{}
	var divide func(cell address.Prefix, seeded []address.Address)
	divide = func(cell address.Prefix, seeded []address.Address) {
		seeded = slices.DeleteFunc(slices.Clone(seeded), func(a address.Address) bool { return !cell.Contains(a) })
		nodes := float64(len(seeded))
		for _, c := range p.Churn {
			if land, _ := c.Land.prefix(); land.Overlaps(cell) {
				nodes += math.Ldexp(float64(p.count(c, c.Joins)), min(land.Len()-cell.Len(), 0))
			}
		}
		if nodes >= float64(p.Params.MinSeats) {
			crowded[cell] = true
			divide(cell.Child(0), seeded)
			divide(cell.Child(1), seeded)
		}
	}
	var seeded []address.Address
	for i := range p.Seeded {
		seeded = append(seeded, p.Seeded[i].Address)
	}
	divide(address.Prefix{}, seeded)
	return func(a address.Address) address.Prefix {
		n := 0
		for crowded[a.Prefix(n)] {
			n++
		}
		return a.Prefix(n)
	}
}

// leastRegion is how many nodes a prefix must hold for a wave or a cut there to involve more than one section.
const leastRegion = 64

// Scale returns the same workload for other numbers of machines and nodes. The rate, the
// identities and the churn keep their proportion to the nodes. So do prefixes, unless they would hold
// too few: then they are shortened, and the churn under them keeps its proportion to what they hold.
func (w *Workload) Scale(machines, nodes int) *Workload {
	scaled, ratio := *w, float64(nodes)/float64(w.Nodes)
	scaled.Machines, scaled.Nodes, scaled.Rate = machines, nodes, w.Rate*ratio
	for _, p := range []*Population{&scaled.Senders, &scaled.Recipients} {
		p.Count = max(int(math.Round(float64(p.Count)*ratio)), 1)
	}
	widen := func(where *Where) (times float64) {
		for times = ratio; where.subtree() && !where.everywhere() && nodes>>(len(*where)-1) < leastRegion; times *= 2 {
			*where = (*where)[:len(*where)-2] + "*"
		}
		return times
	}
	scaled.Churn, scaled.Faults = slices.Clone(w.Churn), slices.Clone(w.Faults)
	for i := range scaled.Churn {
		c := &scaled.Churn[i]
		arriving, departing := widen(&c.Land), widen(&c.Where)
		c.Joins, c.Leaves, c.Crashes = c.Joins*arriving, c.Leaves*departing, c.Crashes*departing
	}
	for i := range scaled.Faults {
		widen(&scaled.Faults[i].Where)
	}
	return &scaled
}
