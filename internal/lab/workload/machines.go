package workload

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
)

// Deal returns the machine of the node at a slot, and a small number that no other node there has.
//
// Seeded nodes are numbered section by section. Each run of them is dealt in turn to a band of
// machines, which is just wide enough that a section's members are all on different ones. The bands
// divide the tree as its first bits do, so a machine has peers in few bands, however many there are.
func Deal(seeded, machines, slot int) (machine, number int) {
	if slot >= seeded {
		return (slot - seeded) % machines, seeded/machines + 1 + (slot-seeded)/machines
	}
	bands := 1 << max(bits.Len(uint(machines/chain.DefaultParams().MaxSeats))-1, 0)
	for band := 0; ; band++ {
		first, next := band*machines/bands, (band+1)*machines/bands
		if offset := slot - first*seeded/machines; slot < next*seeded/machines {
			return first + offset%(next-first), offset / (next - first)
		}
	}
}

// Homes returns the machine of each identity. Each gets an equal share, in the
// order of their addresses, so its applications talk to few sections, and those in its own band.
func Homes(ids []Identity, machines int) []int32 {
	type entry struct {
		bits uint64
		rank int
	}
	order, homes := make([]entry, len(ids)), make([]int32, len(ids))
	for rank := range ids {
		order[rank] = entry{binary.BigEndian.Uint64(ids[rank].Address[:]), rank}
	}
	slices.SortFunc(order, func(a, b entry) int { return cmp.Or(cmp.Compare(a.bits, b.bits), a.rank-b.rank) })
	for i, e := range order {
		homes[e.rank] = int32(i * machines / len(ids))
	}
	return homes
}

// Cell returns a prefix of an address that no split will divide. It expects
// so few nodes, all newcomers included, that both its halves together could not seat a section.
func (p *Plan) Cell(a address.Address) address.Prefix {
	for n := 0; ; n++ {
		cell, nodes := a.Prefix(n), 0.0
		for i := range p.Seeded {
			if cell.Contains(p.Seeded[i].Address) {
				nodes++
			}
		}
		for _, c := range p.Churn {
			if land, _ := c.Land.prefix(); land.Overlaps(cell) {
				nodes += math.Ldexp(float64(p.count(c, c.Joins)), min(land.Len()-n, 0))
			}
		}
		if nodes < float64(p.Params.MinSeats) {
			return cell
		}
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
