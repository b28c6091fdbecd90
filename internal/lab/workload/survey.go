package workload

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
)

// Section is a section as a Director is shown it.
type Section struct {
	Prefix address.Prefix
	Census *chain.Census
}

// Assume is for hosts that must choose alike without asking anybody. They go by
// the seeded sections, drop the nodes that have been gone for long enough to be
// evicted, and seat reserves in their place. They know nothing of where
// newcomers land, nor of splits and merges.
func (d *Director) Assume(seeded []Section) {
	d.assumed = d.survey(seeded, 0)
}

// survey says where each node is. One that is still joining is nowhere.
type survey struct {
	*Director
	places map[*Node]place
	at     time.Duration
}

type place struct {
	Section
	address address.Address
}

func (d *Director) survey(sections []Section, at time.Duration) *survey {
	if sections == nil && d.assumed != nil {
		d.assumed.at = at
		return d.assumed
	}
	s := &survey{d, make(map[*Node]place, len(d.Nodes)), at}
	for _, section := range sections {
		for _, node := range section.Census.Nodes() {
			if n := d.byKey[node.Key]; n != nil {
				s.places[n] = place{section, node.Address}
			}
		}
	}
	return s
}

// place returns where a node is, with its section as it now stands.
func (s *survey) place(n *Node) (place, bool) {
	p, placed := s.places[n]
	if placed && s == s.assumed {
		nodes := slices.DeleteFunc(p.Census.Nodes(), func(node chain.Node) bool {
			m := s.byKey[node.Key]
			return m == nil || ((m.Departed || (m.Down && m.doomed)) && s.at-m.since > 2*s.plan.Params.Silence)
		})
		seats := min(len(nodes), s.plan.Params.MaxSeats)
		p.Census = &chain.Census{Members: nodes[:seats], Reserves: nodes[seats:]}
	}
	return p, placed
}

// mayMatterAnywhere reports whether one of some nodes may be a member of an unknown section, or is an anchor, whom any section's clients may need.
func (s *survey) mayMatterAnywhere(nodes []*Node) bool {
	return slices.ContainsFunc(nodes, func(n *Node) bool {
		_, placed := s.places[n]
		return !placed && (n.Seeded || s == s.assumed) || n.Seeded && s.plan.Seeded[n.Slot].Anchor
	})
}

// stopped notes and returns the further sections of an outage's nodes in which a third or more of the members are absent or hostile.
func (s *survey) stopped(a *absence) (prefixes []address.Prefix) {
	absent, seen := map[*Node]bool{}, map[address.Prefix]bool{}
	for _, n := range a.nodes {
		absent[n] = true
	}
	for _, prefix := range a.stopped {
		seen[prefix] = true
	}
	for _, n := range a.nodes {
		if p, placed := s.places[n]; !placed || seen[p.Prefix] {
			continue
		}
		p, _ := s.place(n)
		faulty := 0
		for _, member := range p.Census.Members {
			if m := s.byKey[member.Key]; m == nil || absent[m] || m.Down || m.Paused || m.cuts > 0 || !m.Honest() {
				faulty++
			}
		}
		if seen[p.Prefix] = true; 3*faulty >= len(p.Census.Members) {
			prefixes = append(prefixes, p.Prefix)
		}
	}
	a.stopped = append(a.stopped, prefixes...)
	return prefixes
}

func (s *survey) selector(where Where) func(*Node) bool {
	prefix, _ := where.prefix() // Parse has checked it
	return func(n *Node) bool {
		if where.everywhere() {
			return true
		}
		if where == theAnchors {
			return n.Seeded && s.plan.Seeded[n.Slot].Anchor
		}
		if s == s.assumed && where.subtree() { // every host asks this of every node, at each departure of a wave
			return n.Seeded && prefix.Contains(s.plan.Seeded[n.Slot].Address)
		}
		switch p, placed := s.places[n]; {
		case where == hot:
			return placed && p.Prefix.Contains(s.plan.RecipientIDs[0].Address)
		case where.subtree():
			return placed && prefix.Contains(p.address)
		default:
			return placed && p.Prefix.Contains(prefix.First())
		}
	}
}

// keepsQuorum reports whether n's section has an honest quorum once its
// leavers are gone, without the members that are lost for good.
func (s *survey) keepsQuorum(n *Node) bool {
	p, placed := s.place(n)
	if !placed {
		return true
	}
	seats, lost := 0, 0
	for _, member := range p.Census.Members {
		m := s.byKey[member.Key]
		if m != nil && m.leaving {
			continue
		}
		if seats++; m == nil || m.Departed || m.doomed || !m.Honest() {
			lost++
		}
	}
	return 3*lost < seats
}

// stranded returns those sections of some nodes in which a third or more of the members are dead for good.
func (s *survey) stranded(nodes []*Node) (prefixes []address.Prefix) {
	for _, n := range nodes {
		p, placed := s.place(n)
		if !placed || slices.Contains(prefixes, p.Prefix) {
			continue
		}
		dead := 0
		for _, member := range p.Census.Members {
			if m := s.byKey[member.Key]; m != nil && m.Down && m.doomed {
				dead++
			}
		}
		if 3*dead >= len(p.Census.Members) {
			prefixes = append(prefixes, p.Prefix)
		}
	}
	return prefixes
}

// mostlyHonest reports whether attackers have less than a third of n's section,
// even if those among its reserves are seated, or it splits.
func (s *survey) mostlyHonest(n *Node) bool {
	p, placed := s.place(n)
	if !placed {
		return false
	}
	half, attackers := p.address.Prefix(p.Prefix.Len()+1), 0
	halfNodes, halfAttackers := 0, 0
	for _, node := range p.Census.Nodes() {
		hostile := 0
		if m := s.byKey[node.Key]; m != nil && !m.Honest() {
			hostile = 1
		}
		if attackers += hostile; half.Contains(node.Address) {
			halfNodes, halfAttackers = halfNodes+1, halfAttackers+hostile
		}
	}
	return 3*attackers < len(p.Census.Members) && 3*halfAttackers < max(halfNodes, s.plan.Params.SplitSeats)
}
