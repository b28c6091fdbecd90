package sim

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/mail"
)

// mixer draws the victims, moments and lengths of faults.
type mixer struct {
	w     *World
	plain bool // as in Draw
}

// fault is one kind of trouble that a seed may draw.
type fault struct {
	name   string
	weight float64 // scales how often it is in the mix
	most   int     // times in one run
	do     func(mx *mixer, left time.Duration)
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
		{"join", 2, 12, func(mx *mixer, _ time.Duration) { mx.w.Join() }},
		{"grow", 1, 2, (*mixer).grow},
		{"leave", 2, 8, func(mx *mixer, _ time.Duration) { mx.leave(mx.w.anyNode()) }},
		{"shrink", 2, 3, (*mixer).shrink},
		{"crash", 1.5, 4, func(mx *mixer, _ time.Duration) { mx.depart(mx.w.anyNode(), (*Node).Crash) }},
		{"kill", 1, 6, func(mx *mixer, _ time.Duration) { mx.w.Kill(mx.victims()...).For(mx.spell()) }},
		{"power", 1, 6, func(mx *mixer, _ time.Duration) { mx.w.PowerOff(mx.victims()...).For(mx.spell()) }},
		{"power-at-write", 1, 12, (*mixer).powerAtWrite},
		{"power-at-handover", 1, 3, (*mixer).powerAtHandover},
		{"pause", 1, 5, func(mx *mixer, _ time.Duration) { mx.w.Pause(mx.victims()...).For(mx.spell()) }},
		{"partition", 1, 4, func(mx *mixer, _ time.Duration) { mx.w.Partition(mx.victims()...).For(mx.spell()) }},
		{"one-way", 1, 4, func(mx *mixer, _ time.Duration) {
			mx.w.OneWay(mx.w.dice.chance(0.5), mx.victims()...).For(mx.spell())
		}},
		{"weather", 1.5, 3, (*mixer).randomStorm},
		{"torn-write", 0.7, 8, func(mx *mixer, _ time.Duration) { mx.failWrite("torn write", time.Second) }},
		{"full-disk", 0.7, 3, func(mx *mixer, _ time.Duration) { mx.failWrite("full disk", mx.spell()) }},
		{"flipped-bit", 0.7, 2, func(mx *mixer, _ time.Duration) { mx.loseDisk(mx.w.anyNode(), (*Node).Wipe) }},
		{"rollback", 0.7, 3, (*mixer).rollBack},
		{"skew", 1, 20, (*mixer).randomSkew},
		{"twin", 0.7, 2, func(mx *mixer, _ time.Duration) { mx.subvert((*Node).Twin) }},
		{"equivocating-sender", 1, 4, func(mx *mixer, left time.Duration) {
			pick(mx.w.dice, mx.w.apps).Equivocate(pick(mx.w.dice, mx.w.apps), left)
		}},
	}
}

// strains are drawn with dice of their own, so that the seeds that once failed keep their mixes.
func strains() []fault {
	return []fault{
		{"flood", 0.5, 2, (*mixer).flood},
		{"slow-disk", 0.5, 3, func(mx *mixer, _ time.Duration) {
			mx.w.anyNode().SlowDisk(mx.w.dice.between(0, 3*time.Second)).For(mx.spell())
		}},
		{"absence", 1, 2, func(mx *mixer, left time.Duration) {
			pick(mx.w.dice, []func(...*Node) *Outage{mx.w.Kill, mx.w.Pause,
				mx.w.Partition})(mx.victims()...).For(mx.w.dice.between(left/2, left))
		}},
		{"late-app", 1, 3, func(mx *mixer, _ time.Duration) {
			mx.w.NewApp(address.Prefix{}).Open(pick(mx.w.dice, mx.w.apps)).Send(1, 0)
		}},
	}
}

// mishaps are left out of a plain draw.
func mishaps() []fault {
	return []fault{
		{"anchor-goes", 1.5, 2, (*mixer).loseAnchor},
		{"wrong-clock", 1, 3, func(mx *mixer, _ time.Duration) {
			mx.w.anyNode().WrongClock(pick(mx.w.dice,
				[]time.Duration{time.Hour, 8 * time.Hour, 1000 * time.Hour})).For(mx.spell())
		}},
	}
}

// loseAnchor has an anchor leave or crash for good, if the others can do without it.
func (mx *mixer) loseAnchor(time.Duration) {
	w := mx.w
	n := w.byKey[pick(w.dice, w.Network.Latest().Anchors).Key]
	if w.dice.chance(0.5) {
		mx.leave(n)
	} else {
		mx.depart(n, (*Node).Crash)
	}
	if n.gone || n.leaving {
		w.note("anchor gone", "node", n)
	}
}

// flood sends more than a window or a page holds, in small messages or in large ones.
func (mx *mixer) flood(time.Duration) {
	w := mx.w
	s := pick(w.dice, w.apps).Open(pick(w.dice, w.apps))
	if w.note("flood", "stream", s); w.dice.chance(0.5) {
		s.Send(1+w.dice.IntN(1200), 0)
	} else {
		s.Send(1+w.dice.IntN(40), mail.MaxPayload)
	}
}

// spell draws the length of an outage: a blink, a while, or long enough for eviction.
func (mx *mixer) spell() time.Duration {
	return mx.w.dice.between(0, pick(mx.w.dice, []time.Duration{time.Second, 10 * time.Second, 70 * time.Second}))
}

// victims draws one node, part or all of a section, or a share of the network.
func (mx *mixer) victims() []*Node {
	w := mx.w
	section := shuffled(w.dice, w.ledger.members(pick(w.dice, w.ledger.heads).Key))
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

func (mx *mixer) grow(left time.Duration) {
	w := mx.w
	const most = 30 // one wave of these splits a section of the real size, and more would be most of a campaign's cost
	joins := w.Network.Params.SplitSeats * (1 + w.dice.IntN(3))
	if !mx.plain {
		joins = min(joins, most)
	}
	for range joins {
		w.after(w.dice.between(0, min(left, 10*time.Second)), func() { w.Join() })
	}
}

// shrink has much of one section leave, which forces a merge.
func (mx *mixer) shrink(left time.Duration) {
	w := mx.w
	members := shuffled(w.dice, w.ledger.members(pick(w.dice, w.ledger.heads).Key))
	span := min(left, pick(w.dice, []time.Duration{0, 5 * time.Second, 20 * time.Second}))
	for _, n := range members[:min(len(members), max(len(members)-w.Network.Params.MinSeats, 0)+1+w.dice.IntN(2))] {
		w.after(w.dice.between(0, span), func() {
			if w.assumptions.mayLeave(n) {
				n.Leave()
			}
		})
	}
}

func (mx *mixer) leave(n *Node) {
	if mx.w.assumptions.spare(n) || mx.w.enemy.besieged && mx.w.assumptions.mayLeave(n) {
		n.Leave()
	}
}

func (mx *mixer) depart(n *Node, how func(*Node)) {
	if mx.w.assumptions.spare(n) {
		how(n)
	}
}

func (mx *mixer) subvert(how func(*Node)) {
	if n := mx.w.anyNode(); mx.w.assumptions.corruptible(n) {
		mx.w.assumptions.allowance--
		how(n)
	}
}

func (mx *mixer) loseDisk(n *Node, how func(*Node)) {
	if mx.w.assumptions.corruptible(n) {
		mx.w.assumptions.allowance--
		mx.w.Kill(n).For(mx.spell())
		how(n)
	}
}

func (mx *mixer) rollBack(left time.Duration) {
	w := mx.w
	n := w.anyNode()
	if w.dice.chance(0.7) {
		n.Backup()
	}
	w.after(w.dice.between(0, left), func() { mx.loseDisk(n, (*Node).RollBack) })
}

// powerAtWrite cuts the power just after a write, to the node alone or to all its section.
func (mx *mixer) powerAtWrite(time.Duration) {
	w := mx.w
	section := w.ledger.members(pick(w.dice, w.ledger.heads).Key)
	n := pick(w.dice, section)
	if w.dice.chance(0.7) {
		section = []*Node{n}
	}
	n.AtWrite(w.dice.IntN(10), true, func() { w.PowerOff(section...).For(mx.spell() / 4) })
}

// powerAtHandover provokes a handover, and cuts the power at some point in it.
func (mx *mixer) powerAtHandover(left time.Duration) {
	w := mx.w
	section := shuffled(w.dice, w.ledger.members(pick(w.dice, w.ledger.heads).Key))
	mx.leave(section[0])
	victims := section[w.dice.IntN(2)*w.dice.IntN(len(section)):]
	pick(w.dice, victims).AtWrite(w.dice.IntN(12), true, func() { w.PowerOff(victims...).For(mx.spell() / 4) })
}

// failWrite has a store report an error, on which the node stops with nothing from that turn let out.
func (mx *mixer) failWrite(kind string, down time.Duration) {
	w := mx.w
	n := w.anyNode()
	n.AtWrite(w.dice.IntN(10), false, func() {
		w.note(kind, "node", n)
		n.disk.abandon()
		w.stopAll([]*Node{n}, false).For(down)
	})
}

func (mx *mixer) randomStorm(time.Duration) {
	w := mx.w
	share := func() float64 { return pick(w.dice, []float64{0, 0.01, 0.05, 0.3}) }
	delay := pick(w.dice, []time.Duration{10 * time.Millisecond, 300 * time.Millisecond, 5 * time.Second})
	w.Storm(Weather{Loss: share(), Duplication: share(), Reordering: share(), Delay: delay}).For(w.dice.between(0, time.Minute))
}

// randomSkew steps a clock, either way, keeping any two within the network's limit.
func (mx *mixer) randomSkew(time.Duration) {
	limit := mx.w.Network.Params.Skew / 2
	mx.w.anyNode().Skew(mx.w.dice.between(-limit, limit))
}

// attacks returns a fault for each kind of attacker.
func attacks() (faults []fault) {
	for _, kind := range attack.Kinds() {
		faults = append(faults, fault{string(kind), 0.5, 2, func(mx *mixer, _ time.Duration) { mx.recruit(kind) }})
	}
	return faults
}

// recruit turns as many members of one section as the assumptions allow, or fewer.
func (mx *mixer) recruit(kind attack.Kind) {
	w := mx.w
	var group []*Node
	for _, n := range shuffled(w.dice, w.ledger.members(pick(w.dice, w.ledger.heads).Key)) {
		if w.assumptions.corruptible(n) && (len(group) == 0 || w.dice.chance(0.9)) {
			w.assumptions.allowance--
			n.hostile, group = true, append(group, n)
		}
	}
	w.Attack(kind, group...)
}
