package sim

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// fault is one kind of trouble that a seed may draw.
type fault struct {
	name   string
	weight float64 // scales how often it is in the mix
	most   int     // times in one run
	do     func(w *World, left time.Duration)
}

// Faults returns the names of all that a seed may draw.
func Faults() (names []string) {
	for _, f := range slices.Concat(faults(), strains(), mishaps(), attacks()) {
		names = append(names, f.name)
	}
	return append(names, siegeName)
}

func faults() []fault {
	return []fault{
		{"join", 2, 12, func(w *World, _ time.Duration) { w.Join() }},
		{"grow", 1, 2, (*World).grow},
		{"leave", 2, 8, func(w *World, _ time.Duration) { w.leave(w.anyNode()) }},
		{"shrink", 2, 3, (*World).shrink},
		{"crash", 1.5, 4, func(w *World, _ time.Duration) { w.depart(w.anyNode(), (*Node).Crash) }},
		{"kill", 1, 6, func(w *World, _ time.Duration) { w.Kill(w.victims()...).For(w.spell()) }},
		{"power", 1, 6, func(w *World, _ time.Duration) { w.PowerOff(w.victims()...).For(w.spell()) }},
		{"power-at-write", 1, 12, (*World).powerAtWrite},
		{"power-at-handover", 1, 3, (*World).powerAtHandover},
		{"pause", 1, 5, func(w *World, _ time.Duration) { w.Pause(w.victims()...).For(w.spell()) }},
		{"partition", 1, 4, func(w *World, _ time.Duration) { w.Partition(w.victims()...).For(w.spell()) }},
		{"one-way", 1, 4, func(w *World, _ time.Duration) { w.OneWay(w.dice.chance(0.5), w.victims()...).For(w.spell()) }},
		{"weather", 1.5, 3, (*World).randomStorm},
		{"torn-write", 0.7, 8, func(w *World, _ time.Duration) { w.failWrite("torn write", time.Second) }},
		{"full-disk", 0.7, 3, func(w *World, _ time.Duration) { w.failWrite("full disk", w.spell()) }},
		{"flipped-bit", 0.7, 2, func(w *World, _ time.Duration) { w.loseDisk(w.anyNode(), (*Node).Wipe) }},
		{"rollback", 0.7, 3, (*World).rollBack},
		{"skew", 1, 20, (*World).randomSkew},
		{"twin", 0.7, 2, func(w *World, _ time.Duration) { w.subvert((*Node).Twin) }},
		{"equivocating-sender", 1, 4, func(w *World, left time.Duration) { pick(w.dice, w.apps).Equivocate(pick(w.dice, w.apps), left) }},
	}
}

// strains are drawn with dice of their own, so that the seeds that once failed keep their mixes.
func strains() []fault {
	return []fault{
		{"flood", 0.5, 2, (*World).flood},
		{"slow-disk", 0.5, 3, func(w *World, _ time.Duration) { w.anyNode().SlowDisk(w.dice.between(0, 3*time.Second)).For(w.spell()) }},
		{"absence", 1, 2, func(w *World, left time.Duration) {
			pick(w.dice, []func(...*Node) *Outage{w.Kill, w.Pause, w.Partition})(w.victims()...).For(w.dice.between(left/2, left))
		}},
		{"late-app", 1, 3, func(w *World, _ time.Duration) { w.NewApp(address.Prefix{}).Open(pick(w.dice, w.apps)).Send(1, 0) }},
	}
}

// mishaps are left out of a plain draw.
func mishaps() []fault {
	return []fault{
		{"anchor-goes", 1.5, 2, (*World).loseAnchor},
		{"wrong-clock", 1, 3, func(w *World, _ time.Duration) {
			w.anyNode().WrongClock(pick(w.dice, []time.Duration{time.Hour, 8 * time.Hour, 1000 * time.Hour})).For(w.spell())
		}},
	}
}

// loseAnchor has an anchor leave or crash for good, if the others can do without it.
func (w *World) loseAnchor(time.Duration) {
	n := w.byKey[pick(w.dice, w.Network.Latest().Anchors).Key]
	if w.dice.chance(0.5) {
		w.leave(n)
	} else {
		w.depart(n, (*Node).Crash)
	}
	if n.gone || n.leaving {
		w.note("anchor gone", "node", n)
	}
}

// dispensable reports whether enough sound anchors to sign a checkpoint would be left without a node.
func (w *World) dispensable(n *Node) bool {
	if !n.anchor || !w.mortalAnchors {
		return !n.anchor
	}
	others := 0
	for _, anchor := range w.Network.Latest().Anchors {
		other := w.byKey[anchor.Key]
		lost := other.gone || other.leaving || other.forgot >= 0
		if other != n && !lost && !other.hostile {
			others++
		}
	}
	return others >= w.Network.Latest().Threshold
}

// flood sends more than a window or a page holds, in small messages or in large ones.
func (w *World) flood(time.Duration) {
	s := pick(w.dice, w.apps).Open(pick(w.dice, w.apps))
	if w.note("flood", "stream", s); w.dice.chance(0.5) {
		s.Send(1+w.dice.IntN(1200), 0)
	} else {
		s.Send(1+w.dice.IntN(40), mail.MaxPayload)
	}
}

// spell draws the length of an outage: a blink, a while, or long enough for eviction.
func (w *World) spell() time.Duration {
	return w.dice.between(0, pick(w.dice, []time.Duration{time.Second, 10 * time.Second, 70 * time.Second}))
}

// victims draws one node, part or all of a section, or a share of the network.
func (w *World) victims() []*Node {
	section := shuffled(w.dice, w.members(pick(w.dice, w.ledger.heads).Key))
	switch all := shuffled(w.dice, w.Nodes()); w.dice.IntN(6) {
	case 0:
		return section
	case 1, 2:
		return section[:1+w.dice.IntN(len(section))]
	case 3:
		return all[:w.dice.IntN(len(all)+1)]
	}
	return []*Node{w.anyNode()}
}

func (w *World) grow(left time.Duration) {
	const most = 30 // one wave of these splits a section of the real size, and more would be most of a campaign's cost
	joins := w.Network.Params.SplitSeats * (1 + w.dice.IntN(3))
	if !w.plain {
		joins = min(joins, most)
	}
	for range joins {
		w.after(w.dice.between(0, min(left, 10*time.Second)), func() { w.Join() })
	}
}

// shrink has much of one section leave, which forces a merge.
func (w *World) shrink(left time.Duration) {
	members := shuffled(w.dice, w.members(pick(w.dice, w.ledger.heads).Key))
	span := min(left, pick(w.dice, []time.Duration{0, 5 * time.Second, 20 * time.Second}))
	for _, n := range members[:min(len(members), max(len(members)-w.Network.Params.MinSeats, 0)+1+w.dice.IntN(2))] {
		w.after(w.dice.between(0, span), func() {
			if w.mayLeave(n) {
				n.Leave()
			}
		})
	}
}

// mayLeave reports whether a node may go in good order, however many others do. In a siege, attackers give way for it.
func (w *World) mayLeave(n *Node) bool {
	staying := n.Up() && !n.hostile && !n.leaving
	if !staying || !w.dispensable(n) || !w.plenty() {
		return false
	}
	return w.enemy.besieged || w.trouble(n) == 0
}

// plenty reports whether the network would still fill a section with one node fewer.
func (w *World) plenty() bool {
	staying := slices.DeleteFunc(w.Nodes(), func(n *Node) bool { return n.hostile })
	return len(staying) > w.Network.Params.MinSeats+1
}

// trouble counts the useless members of the sections in which a node has a seat.
func (w *World) trouble(n *Node) (count int) {
	for _, head := range w.ledger.heads {
		if head.Roster.Has(n.Contact.Key) {
			count += w.count(head.Key, (*Node).useless)
		}
	}
	return count
}

// tolerance is how many members the smallest section at rest can do without.
func (w *World) tolerance() int {
	smallest := make(quorum.Roster, w.Network.Params.MinSeats)
	return len(smallest) - smallest.Quorum()
}

// spare reports whether the network can bear to lose a node without notice.
func (w *World) spare(n *Node) bool {
	if !w.sound(n) || !w.plenty() {
		return false
	}
	if w.enemy.besieged {
		return w.bearable(n)
	}
	return w.trouble(n) < w.tolerance()
}

func (w *World) leave(n *Node) {
	if w.spare(n) || w.enemy.besieged && w.mayLeave(n) {
		n.Leave()
	}
}

func (w *World) depart(n *Node, how func(*Node)) {
	if w.spare(n) {
		how(n)
	}
}

// corruptible reports whether one more node may become faulty. Merges and
// splits can bring any of them together, so the limit is for the whole network.
func (w *World) corruptible(n *Node) bool {
	faulty := 0
	for _, other := range w.nodes {
		if (other.faulty() || other.misplaced()) && w.byKey[other.Contact.Key] == other {
			faulty++
		}
	}
	// Leavers may have taken its section below the smallest size at rest.
	small := func(head *entry) bool {
		return head.Roster.Has(n.Contact.Key) && len(head.Roster) < w.Network.Params.MinSeats
	}
	return w.allowance > 0 && faulty < w.tolerance() && w.spare(n) && !slices.ContainsFunc(w.ledger.heads, small)
}

func (w *World) subvert(how func(*Node)) {
	if n := w.anyNode(); w.corruptible(n) {
		w.allowance--
		how(n)
	}
}

func (w *World) loseDisk(n *Node, how func(*Node)) {
	if w.corruptible(n) {
		w.allowance--
		w.Kill(n).For(w.spell())
		how(n)
	}
}

func (w *World) rollBack(left time.Duration) {
	n := w.anyNode()
	if w.dice.chance(0.7) {
		n.Backup()
	}
	w.after(w.dice.between(0, left), func() { w.loseDisk(n, (*Node).RollBack) })
}

// powerAtWrite cuts the power just after a write, to the node alone or to all its section.
func (w *World) powerAtWrite(time.Duration) {
	section := w.members(pick(w.dice, w.ledger.heads).Key)
	n := pick(w.dice, section)
	if w.dice.chance(0.7) {
		section = []*Node{n}
	}
	n.AtWrite(w.dice.IntN(10), true, func() { w.PowerOff(section...).For(w.spell() / 4) })
}

// powerAtHandover provokes a handover, and cuts the power at some point in it.
func (w *World) powerAtHandover(left time.Duration) {
	section := shuffled(w.dice, w.members(pick(w.dice, w.ledger.heads).Key))
	w.leave(section[0])
	victims := section[w.dice.IntN(2)*w.dice.IntN(len(section)):]
	pick(w.dice, victims).AtWrite(w.dice.IntN(12), true, func() { w.PowerOff(victims...).For(w.spell() / 4) })
}

// failWrite has a store report an error, on which the node stops with nothing from that turn let out.
func (w *World) failWrite(kind string, down time.Duration) {
	n := w.anyNode()
	n.AtWrite(w.dice.IntN(10), false, func() {
		w.note(kind, "node", n)
		n.disk.abandon()
		w.stopAll([]*Node{n}, false).For(down)
	})
}

func (w *World) randomStorm(time.Duration) {
	share := func() float64 { return pick(w.dice, []float64{0, 0.01, 0.05, 0.3}) }
	delay := pick(w.dice, []time.Duration{10 * time.Millisecond, 300 * time.Millisecond, 5 * time.Second})
	w.Storm(Weather{Loss: share(), Duplication: share(), Reordering: share(), Delay: delay}).For(w.dice.between(0, time.Minute))
}

// randomSkew steps a clock, either way, keeping any two within the network's limit.
func (w *World) randomSkew(time.Duration) {
	limit := w.Network.Params.Skew / 2
	w.anyNode().Skew(w.dice.between(-limit, limit))
}
