package workload

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/quorum"
)

// Node is what the plan has done so far to the node at one endpoint.
type Node struct {
	Slot   int // its index in Director.Nodes
	Secret *quorum.Secret
	Seeded bool           // it has the identity that it had at time 0
	Within address.Prefix // where a newcomer is to land

	Down, Paused bool
	Departed     bool  // it has crashed or been told to leave, and never returns
	Attacks      []int // indexes of the faults that made it an attacker

	spared  bool
	leaving bool
	doomed  bool          // a fault will take it from its section for good
	cuts    int           // partitions in force
	since   time.Duration // when it went down or began to leave
}

// Running reports whether n is there to be talked to.
func (n *Node) Running() bool { return !n.Down && !n.Paused && !n.Departed }

// Honest reports whether no fault has made n an attacker.
func (n *Node) Honest() bool { return len(n.Attacks) == 0 }

// Action is an event with its nodes chosen.
type Action struct {
	At    time.Duration
	Do    Verb
	Fault int // its index in Workload.Faults, unless it is churn
	Nodes []*Node
	// Stoppages are those that begin with this action.
	Stoppages []Stoppage
}

// Stoppage is the part of an outage in which some sections have no quorum, or are cut off. Nothing else excuses late mail.
type Stoppage struct {
	Outage
	// Struck are those sections. With none, they may be any.
	Struck []address.Prefix
}

// absence is an outage in force, with the sections that it has stopped so far.
type absence struct {
	nodes   []*Node
	end     *Fault
	stopped []address.Prefix
}

type event struct {
	at    time.Duration
	do    Verb
	where Where
	fault int
}

// Director steps through a plan's churn and faults, and chooses their victims.
// Its choices depend only on the seed and on the sections that it is shown.
type Director struct {
	Nodes []*Node // the seeded ones, then those that have joined
	// Shortfalls says where the rules left too few nodes to choose from.
	Shortfalls []string

	plan     *Plan
	random   *rand.Rand
	events   []event // yet to come, in time order
	end      time.Duration
	byKey    map[quorum.PublicKey]*Node
	stranded []address.Prefix
	absences []*absence
	groups   map[string][]*Node
	cut      map[string]bool   // by group
	machines map[string][]int  // of each group that was drawn by machine
	strains  map[string]Strain // by group
	minted   int

	assumed *survey
}

// Direct starts at time 0. Anchors are spared, as the format says, unless mortalAnchors is set.
func (p *Plan) Direct(mortalAnchors bool) *Director {
	d := &Director{
		plan: p, random: p.Random("victims", 0), end: p.Duration.Duration(),
		byKey: map[quorum.PublicKey]*Node{}, groups: map[string][]*Node{}, cut: map[string]bool{},
		machines: map[string][]int{}, strains: map[string]Strain{},
	}
	for _, seeded := range p.Seeded {
		n := d.add(seeded.Secret)
		n.Seeded, n.spared = true, seeded.Anchor && !mortalAnchors
	}
	for i, f := range p.Faults {
		d.events = append(d.events, event{f.At.Duration(), f.Do, f.Where, i})
	}
	for i, c := range p.Churn {
		random, length := p.Random("churn", i), p.length(c)
		for j, rate := range []float64{c.Joins, c.Leaves, c.Crashes} {
			for range p.count(c, rate) {
				at := c.At + length*Seconds(random.Float64())
				d.events = append(d.events, event{at: at.Duration(), do: []Verb{Join, Leave, Crash}[j], where: []Where{c.Land, c.Where, c.Where}[j]})
			}
		}
	}
	for _, e := range d.events {
		d.end = max(d.end, e.at)
	}
	d.sort()
	return d
}

func (d *Director) sort() {
	slices.SortStableFunc(d.events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
}

func (d *Director) add(secret *quorum.Secret) *Node {
	n := &Node{Slot: len(d.Nodes), Secret: secret}
	d.Nodes, d.byKey[secret.Public()] = append(d.Nodes, n), n
	return n
}

func (d *Director) mint() *quorum.Secret {
	d.minted++
	return quorum.NewSecret(d.plan.Derive("newcomer", d.minted))
}

// End returns when the sending and the last event are over.
func (d *Director) End() time.Duration { return d.end }

// Next returns when the next event is due, if there is one, and whether its
// victims depend on the sections.
func (d *Director) Next() (at time.Duration, draws, ok bool) {
	if len(d.events) == 0 {
		return 0, false, false
	}
	e := d.events[0]
	if e.do == Join || e.do == Leave || e.do == Crash {
		return e.at, e.do != Join, true
	}
	_, filled := d.groups[d.plan.Faults[e.fault].Group]
	return e.at, !filled || e.do.Byzantine(), true
}

// Step carries out the next event in d's books, given the sections as they now are.
// With none it goes by what it was told to Assume.
func (d *Director) Step(sections []Section) Action {
	e := d.events[0]
	d.events = d.events[1:]
	action := Action{At: e.at, Do: e.do, Fault: e.fault}
	if e.do == Join {
		action.Nodes = []*Node{d.add(d.mint())}
		action.Nodes[0].Within, _ = e.where.prefix() // Parse has checked it
		return action
	}
	s := d.survey(sections, e.at)
	if e.do == Leave || e.do == Crash {
		action.Nodes = d.depart(e, s)
		action.Stoppages = d.stoppages(s)
		return action
	}
	action.Nodes = d.afflict(e, s)
	ends := func(a *absence) bool { return a.end == &d.plan.Faults[e.fault] }
	if end := d.plan.ending(e.fault); end != nil && !slices.ContainsFunc(d.absences, ends) { // a restart that ends an outage is not another
		if s.mayMatterAnywhere(action.Nodes) {
			action.Stoppages = []Stoppage{{Outage: Outage{e.at, end.At.Duration()}}}
		}
		d.absences = append(d.absences, &absence{nodes: action.Nodes, end: end})
	}
	action.Stoppages = append(action.Stoppages, d.stoppages(s)...)
	d.absences = slices.DeleteFunc(d.absences, ends)
	return action
}

// stoppages returns the sections that the outages in force have newly stopped, together with all other faults.
func (d *Director) stoppages(s *survey) (found []Stoppage) {
	for _, a := range d.absences {
		if struck := s.stopped(a); len(struck) > 0 {
			found = append(found, Stoppage{Outage{s.at, a.end.At.Duration()}, struck})
		}
	}
	return found
}

// depart draws one node. If every choice would cost a quorum, it tries again a second later.
func (d *Director) depart(e event, s *survey) []*Node {
	for _, n := range d.shuffled(s, e.where) {
		if n.spared || n.cuts > 0 || !n.Honest() {
			continue
		}
		was := *n
		n.Departed, n.leaving, n.Down, n.since = true, e.do == Leave, e.do == Crash, e.at
		if s.keepsQuorum(n) {
			return []*Node{n}
		}
		*n = was
	}
	if e.at += time.Second; e.at > d.end {
		d.Shortfalls = append(d.Shortfalls, fmt.Sprintf("a %s was dropped: no node could be spared", e.do))
		return nil
	}
	d.events = append(d.events, e)
	d.sort()
	return nil
}

func (d *Director) afflict(e event, s *survey) []*Node {
	f := d.plan.Faults[e.fault]
	if _, filled := d.groups[f.Group]; !filled && f.Machines {
		d.groups[f.Group] = d.fillByMachine(f, s)
	} else if !filled {
		d.groups[f.Group] = d.fill(e, s)
	}
	var nodes []*Node
	for _, n := range d.groups[f.Group] {
		if !n.Departed && d.apply(e, n, s) {
			nodes = append(nodes, n)
		}
	}
	d.strain(f)
	if f.Do == Partition || f.Do == Heal {
		d.cut[f.Group] = f.Do == Partition
	}
	if f.Do == Kill && d.plan.dooms(f.Group) {
		d.stranded = append(d.stranded, s.stranded(nodes)...)
	}
	return nodes
}

// Lift ends every pause, partition and strain. It returns the nodes that are to be started again with their old disks:
// all that faults have killed, if that has cost a section its quorum. Attackers and departed nodes stay as they are.
func (d *Director) Lift() (revived []*Node) {
	for _, n := range d.Nodes {
		n.Paused, n.cuts = false, 0
		if n.Down && !n.Departed && len(d.stranded) > 0 {
			n.Down, revived = false, append(revived, n)
		}
	}
	clear(d.cut)
	clear(d.strains)
	d.stranded = nil
	return revived
}

// Stranded reports whether a fault has killed so many of the section at an address, for good, that no quorum is left.
func (d *Director) Stranded(a address.Address) bool {
	return slices.ContainsFunc(d.stranded, func(p address.Prefix) bool { return p.Contains(a) })
}

// fill draws a group, passing over the nodes that the rules protect.
func (d *Director) fill(e event, s *survey) []*Node {
	f, candidates := d.plan.Faults[e.fault], d.shuffled(s, e.where)
	want, dooms := int(*f.Fraction*float64(len(candidates))+rounding), d.plan.dooms(f.Group)
	var group []*Node
	protected := 0
	for _, n := range candidates {
		if n.spared && f.Where != theAnchors || len(group) == want {
			continue
		}
		was := *n
		n.doomed = n.doomed || dooms
		if (dooms && f.Where.everywhere() && !s.keepsQuorum(n)) || (f.Do.Byzantine() && !d.apply(e, n, s)) {
			*n = was
			protected++
			continue
		}
		group = append(group, n)
	}
	if len(group) < want && protected > 0 {
		d.Shortfalls = append(d.Shortfalls, fmt.Sprintf("group %s has %d nodes of %d: more would cost a section its honest quorum", f.Group, len(group), want))
	}
	return group
}

// fillByMachine draws whole machines, passing over any that has a node which the rules protect.
func (d *Director) fillByMachine(f Fault, s *survey) (group []*Node) {
	machines, deal := make([][]*Node, d.plan.Machines), d.plan.Deal(d.plan.Machines)
	for _, n := range d.Nodes {
		if machine, _ := deal.Node(n.Slot); n.Running() {
			machines[machine] = append(machines[machine], n)
		}
	}
	wanted, dooms := int(*f.Fraction*float64(len(machines))+rounding), d.plan.dooms(f.Group)
	stops := !d.plan.onlyStrains(f.Group)
	protected := func(n *Node) bool { return (stops && n.spared) || (dooms && !s.keepsQuorum(n)) }
	for _, machine := range d.random.Perm(len(machines)) {
		if wanted == 0 {
			break
		}
		nodes, were := machines[machine], []bool{}
		for _, n := range nodes {
			were, n.doomed = append(were, n.doomed), n.doomed || dooms
		}
		if !slices.ContainsFunc(nodes, protected) {
			group, wanted = append(group, nodes...), wanted-1
			d.machines[f.Group] = append(d.machines[f.Group], machine)
			continue
		}
		for i, n := range nodes {
			n.doomed = were[i]
		}
	}
	if wanted > 0 || len(group) == 0 {
		d.Shortfalls = append(d.Shortfalls, fmt.Sprintf("group %s has %d nodes: there are too few machines that can be spared", f.Group, len(group)))
	}
	return group
}

// apply books a fault against one node, unless that would give attackers a third of a section.
func (d *Director) apply(e event, n *Node, s *survey) bool {
	switch f := d.plan.Faults[e.fault]; f.Do {
	case Kill:
		n.Down, n.Paused, n.since = true, false, e.at
	case Restart:
		if n.Down, n.Paused = false, false; f.Disk == Empty {
			d.replace(n)
		}
	case Pause:
		n.Paused = !n.Down
	case Partition:
		if !d.cut[f.Group] {
			n.cuts++
		}
	case Heal:
		if n.Paused = false; d.cut[f.Group] {
			n.cuts--
		}
	case Starve, SlowDisk: // which are booked against the machine
	default:
		if !slices.Contains(n.Attacks, e.fault) {
			if n.Attacks = append(n.Attacks, e.fault); !s.mostlyHonest(n) {
				n.Attacks = n.Attacks[:len(n.Attacks)-1]
				return false
			}
		}
	}
	return true
}

// replace gives a node a new identity at the same site.
func (d *Director) replace(n *Node) {
	old := n.Secret.Public()
	for n.Secret = d.mint(); d.plan.RTT.Site(n.Secret.Public()) != d.plan.RTT.Site(old); {
		n.Secret = d.mint()
	}
	delete(d.byKey, old)
	if d.assumed != nil {
		delete(d.assumed.places, n)
	}
	d.byKey[n.Secret.Public()], n.Seeded, n.doomed = n, false, false
}

// Group returns the nodes of a group that has been filled.
func (d *Director) Group(name string) []*Node { return d.groups[name] }

// Cuts returns the keys of each group that is now cut off from all other nodes.
func (d *Director) Cuts() [][]quorum.PublicKey {
	var cuts [][]quorum.PublicKey
	for group, cut := range d.cut {
		if cut {
			var keys []quorum.PublicKey
			for _, n := range d.groups[group] {
				keys = append(keys, n.Secret.Public())
			}
			cuts = append(cuts, keys)
		}
	}
	return cuts
}

// shuffled returns the running nodes in where, in random order.
func (d *Director) shuffled(s *survey, where Where) []*Node {
	nodes := make([]*Node, 0, len(d.Nodes))
	in := s.selector(where)
	for _, n := range d.Nodes {
		if n.Running() && in(n) {
			nodes = append(nodes, n)
		}
	}
	d.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}
