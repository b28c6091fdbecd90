package sim

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
)

// A siege is the most that the assumptions allow: every section has as many hostile members as still leave
// it an honest quorum. They work together, each with several tricks at once.
//
// Churn goes on meanwhile, and any departure, split or merge may tip a section over its third. A real attacker
// would welcome that, but no promise holds there. So just as many give up as keep the run within the assumptions.

// planSiege draws the attackers' tricks and their moment, and describes them.
func (en *enemy) planSiege(d dice, kinds []attack.Kind, span time.Duration) (moment string) {
	w := en.w
	w.enemy.besieged = true
	begin := func() { w.Besiege(kinds...) }
	switch d.IntN(4) {
	case 0:
		w.after(d.between(0, span/2), begin)
		return "at some time"
	case 1:
		w.when(span/2, func() bool { return len(w.ledger.links) > 0 }, begin)
		return "in the first handover"
	case 2:
		w.when(span/2, func() bool { return w.deadlines.calm > 0 && len(w.outages) == 0 }, begin)
		return "as the first outage heals"
	}
	w.after(0, begin)
	return "from the start"
}

// when does something as soon as a condition holds, or else after a while.
func (w *World) when(latest time.Duration, holds func() bool, do func()) {
	const poll = 20 * time.Millisecond
	if latest <= 0 || holds() {
		do()
		return
	}
	w.after(poll, func() { w.when(latest-poll, holds, do) })
}

// Besiege turns as many members of every section as it can bear. Each gets most of the kinds of attack.
func (w *World) Besiege(kinds ...attack.Kind) {
	w.enemy.besieged = true
	for _, head := range slices.Clone(w.ledger.heads) {
		var group []*Node
		for _, n := range shuffled(w.dice, w.ledger.members(head.Key)) {
			if w.assumptions.sound(n) && w.assumptions.bearable(n) {
				n.hostile, n.besieging, group = true, true, append(group, n)
			}
		}
		if len(group) == (len(head.Roster)-1)/3 {
			w.figures.count("full hostile third", 1)
		}
		for i, n := range group {
			for j, kind := range kinds {
				if gainsByNumbers(kind) && w.dice.chance(0.8) || i == j%len(group) {
					w.enemy.order(n, kind, group)
				}
			}
			n.relaunch()
		}
	}
}

// gainsByNumbers reports whether an attack is the stronger for each member that takes part.
// The others are left to one member of a section, who has all its group's secrets and would only be repeated.
func gainsByNumbers(kind attack.Kind) bool {
	return !slices.Contains([]attack.Kind{attack.Forge, attack.OldKeyFork, attack.Storm, attack.PlantTrail, attack.PhantomAck, attack.Litter, attack.Withhold, attack.JunkParcels}, kind)
}

// ease has attackers give up for as long as a key would otherwise lack an honest quorum, now or once its
// leavers have gone. A section rightly keeps a leaver without whom it could not sign.
func (en *enemy) ease(e *entry) {
	seats := len(e.Roster) - en.w.ledger.count(e.Key, func(n *Node) bool { return n.leaving && !n.useless() })
	for _, n := range en.w.ledger.members(e.Key) {
		if 3*en.w.ledger.count(e.Key, (*Node).useless) < seats {
			return
		}
		// A link that was on its way when the attackers were dismissed may seat one more of them than a section can lose.
		if n.besieging && (!n.gone || n.dismissed) {
			en.relent(n)
		}
	}
}

// relent has an attacker run the honest code from now on, and its group forget its secret.
// Nothing that it holds is checked, since it may have lied under earlier keys.
func (en *enemy) relent(n *Node) {
	w := en.w
	w.note("attacker gives up", "node", n)
	n.orders, n.besieging, n.relented = nil, false, true
	n.gone = false
	changed := []*Node{n}
	for _, other := range w.nodes {
		for i := range other.orders {
			order := &other.orders[i]
			if at := slices.Index(order.Group, n.secret.Seed()); at >= 0 {
				order.Group, changed = slices.Delete(slices.Clone(order.Group), at, at+1), append(changed, other)
			}
		}
	}
	// A key may be entered in the middle of any node's turn, and so the restarts wait.
	w.after(0, func() {
		for _, other := range slices.Compact(changed) {
			other.relaunch()
		}
		if n.dismissed {
			n.Start()
		}
		w.deadlines.disturb([]*Node{n})
	})
}

// relaunch restarts a running node, so that it follows its orders.
func (n *Node) relaunch() {
	if n.Up() {
		paused := n.paused
		n.stop(false)
		n.Start()
		n.paused = paused
	}
}
