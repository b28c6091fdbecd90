package workload_test

import (
	"encoding/json"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/lab/workload"
)

func TestDeal(t *testing.T) {
	for machines, mostPeers := range map[int]int{25: 25, 100: 100, 1000: 260} {
		p := standIn(t, machines)
		deal, taken := p.Deal(machines), map[[2]int]bool{}
		for slot := range p.Nodes + 2*machines {
			machine, number := deal.Node(slot)
			if taken[[2]int{machine, number}] || machine >= machines || number > 56 {
				t.Fatalf("%d machines: slot %d is number %d on machine %d", machines, slot, number, machine)
			}
			taken[[2]int{machine, number}] = true
		}
		hosts := func(slots []int) map[int]bool {
			set := map[int]bool{}
			for _, slot := range slots {
				machine, _ := deal.Node(slot)
				set[machine] = true
			}
			return set
		}
		_, groups := seededSections(p)
		var peers, corner []int
		for _, g := range groups {
			if members := g.Nodes[:min(len(g.Nodes), p.Params.MaxSeats)]; len(hosts(members)) < min(len(members), machines) {
				t.Errorf("%d machines: members of %v share one", machines, g.Prefix)
			}
			for i, first := 0, hosts(g.Nodes)[0]; first && i < len(groups); i++ {
				if groups[i].Prefix.Neighbours(g.Prefix) {
					peers = append(peers, groups[i].Nodes...)
				}
			}
			if g.Prefix.First()[0] < 16 {
				corner = append(corner, g.Nodes...)
			}
		}
		if len(hosts(peers)) > mostPeers || len(hosts(corner)) < machines*9/10 {
			t.Errorf("%d machines: the first has peers on %d, and 0000* is on %d", machines, len(hosts(peers)), len(hosts(corner)))
		}
		t.Logf("%d machines: the first has peers on %d", machines, len(hosts(peers)))
	}
}

// standIn plans the stand-in for some machines, with few identities, which take long to draw.
func standIn(t *testing.T, machines int) *workload.Plan {
	t.Helper()
	file, _ := os.ReadFile("../../../workloads/stand-in.json")
	w, err := workload.Parse(file)
	if err == nil {
		file, _ = json.Marshal(w.Scale(machines, 50*machines))
		w, err = workload.Parse(file)
	}
	if err != nil || w.Rate != 12.5*float64(machines) || w.Senders.Count != 500*machines {
		t.Fatalf("%+v, %v", w, err)
	}
	w.Senders.Count, w.Recipients.Count = 1, 1
	return w.Plan(chain.DefaultParams())
}

// forecast takes all steps as one host of many does.
func forecast(p *workload.Plan) (actions []workload.Action, shortfalls []string) {
	sections, _ := seededSections(p)
	d := p.Direct(false)
	d.Assume(sections)
	for _, _, ok := d.Next(); ok; _, _, ok = d.Next() {
		actions = append(actions, d.Step(nil))
	}
	return actions, d.Shortfalls
}

func TestTheStandInAtEachSize(t *testing.T) {
	for _, machines := range []int{25, 100, 300, 1000} {
		p := standIn(t, machines)
		actions, shortfalls := forecast(p)
		if again, _ := forecast(p); len(shortfalls) > 0 || !reflect.DeepEqual(actions, again) {
			t.Errorf("%d machines: two hosts chose differently, or %v", machines, shortfalls)
		}
		hit, lost, deal := map[workload.Verb]int{}, map[int]int{}, p.Deal(machines)
		for _, a := range actions {
			hit[a.Do] += len(a.Nodes)
			for i := 0; a.Do == workload.Kill && i < len(a.Nodes); i++ {
				machine, _ := deal.Node(a.Nodes[i].Slot)
				lost[machine]++
			}
		}
		splits, merges := reshaping(p, actions)
		t.Logf("%d machines: %v; about %d splits, and %d sections too small", machines, hit, splits, merges)
		if len(lost) != machines/25 || hit[workload.Kill] < 45*len(lost) || hit[workload.OldKeyFork] == 0 || hit[workload.Partition] == 0 || splits == 0 || merges == 0 {
			t.Errorf("%d machines, of which %d were lost: something did not happen", machines, len(lost))
		}
	}
}

// reshaping counts the sections that aimed joins would add, and those that leaves would make too small.
func reshaping(p *workload.Plan, actions []workload.Action) (splits, merges int) {
	_, groups := seededSections(p)
	var addresses []address.Address
	for _, n := range p.Seeded {
		addresses = append(addresses, n.Address)
	}
	left := map[int]bool{}
	for _, a := range actions {
		if a.Do == workload.Leave && len(a.Nodes) > 0 {
			left[a.Nodes[0].Slot] = true
		} else if a.Do == workload.Join && a.Nodes[0].Within.Len() > 0 {
			place := address.Address(p.Derive("somewhere", len(addresses)))
			for i := 0; !a.Nodes[0].Within.Contains(place); i++ {
				place = p.Derive(place.String(), i)
			}
			addresses = append(addresses, place)
		}
	}
	for _, g := range groups {
		if len(slices.DeleteFunc(g.Nodes, func(slot int) bool { return left[slot] })) < p.Params.MinSeats {
			merges++
		}
	}
	return len(genesis.Divide(p.Params, addresses)) - len(groups), merges
}

func TestNoSplitDividesACell(t *testing.T) {
	p := plan(t, `"churn": [{"joins": 36000, "land": "01*"}]`)
	if aimed, other := p.Cells()(address.Address{0x40}), p.Cells()(address.Address{0xc0}); aimed.Len() != 8 || other.Len() != 4 {
		t.Errorf("a thousand joins share cells of %d bits, and 200 nodes cells of %d", aimed.Len(), other.Len())
	}
}
