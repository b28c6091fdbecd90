package sim

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/quorum"
)

// assumptions says which nodes may leave, crash or turn faulty while the run stays within what the promises assume.
// A failure beyond that would mean nothing.
type assumptions struct {
	w             *World
	allowance     int // of nodes that a drawn fault may yet make faulty
	mortalAnchors bool
}

// dispensable reports whether enough sound anchors to sign a checkpoint would be left without a node.
func (as *assumptions) dispensable(n *Node) bool {
	if !n.anchor || !as.mortalAnchors {
		return !n.anchor
	}
	others := 0
	for _, anchor := range as.w.Network.Latest().Anchors {
		other := as.w.byKey[anchor.Key]
		lost := other.gone || other.leaving || other.forgot >= 0
		if other != n && !lost && !other.hostile {
			others++
		}
	}
	return others >= as.w.Network.Latest().Threshold
}

// mayLeave reports whether a node may go in good order, however many others do. In a siege, attackers give way for it.
func (as *assumptions) mayLeave(n *Node) bool {
	staying := n.Up() && !n.hostile && !n.leaving
	if !staying || !as.dispensable(n) || !as.plenty() {
		return false
	}
	return as.w.enemy.besieged || as.trouble(n) == 0
}

// plenty reports whether the network would still fill a section with one node fewer.
func (as *assumptions) plenty() bool {
	staying := slices.DeleteFunc(as.w.Nodes(), func(n *Node) bool { return n.hostile })
	return len(staying) > as.w.Network.Params.MinSeats+1
}

// trouble counts the useless members of the sections in which a node has a seat.
func (as *assumptions) trouble(n *Node) (count int) {
	for _, head := range as.w.ledger.heads {
		if head.Roster.Has(n.Contact.Key) {
			count += as.w.ledger.count(head.Key, (*Node).useless)
		}
	}
	return count
}

// tolerance is how many members the smallest section at rest can do without.
func (as *assumptions) tolerance() int {
	smallest := make(quorum.Roster, as.w.Network.Params.MinSeats)
	return len(smallest) - smallest.Quorum()
}

// spare reports whether the network can bear to lose a node without notice.
func (as *assumptions) spare(n *Node) bool {
	if !as.sound(n) || !as.plenty() {
		return false
	}
	if as.w.enemy.besieged {
		return as.bearable(n)
	}
	return as.trouble(n) < as.tolerance()
}

// corruptible reports whether one more node may become faulty. Merges and
// splits can bring any of them together, so the limit is for the whole network.
func (as *assumptions) corruptible(n *Node) bool {
	w := as.w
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
	return as.allowance > 0 && faulty < as.tolerance() && as.spare(n) && !slices.ContainsFunc(w.ledger.heads, small)
}

// sound reports whether a node is running, means to stay, and is not an anchor that the network needs.
func (as *assumptions) sound(n *Node) bool {
	return n.Up() && !n.leaving && !n.hostile && !n.useless() && as.dispensable(n)
}

// bearable reports whether a node may turn faulty or go without notice, as the rosters now stand: its section must
// keep an honest quorum, and no key that has yet to expire may have over a third of its members faulty.
func (as *assumptions) bearable(n *Node) bool {
	w := as.w
	for _, e := range w.ledger.keys {
		if !e.Roster.Has(n.Contact.Key) || w.expired(e.Key) {
			continue
		}
		if 3*(w.ledger.count(e.Key, (*Node).tainted)+1) > len(e.Roster) {
			return false
		}
	}
	for _, head := range w.ledger.heads {
		for _, e := range append([]*entry{head}, w.ledger.awaited(head)...) {
			if e.Roster.Has(n.Contact.Key) && 3*(w.ledger.count(e.Key, (*Node).useless)+1) >= len(e.Roster) {
				return false
			}
		}
	}
	return true
}

// tainted reports whether a node is faulty, or ever was an attacker.
func (n *Node) tainted() bool { return n.hostile || n.faulty() }

func (as *assumptions) restorable(n *Node, since time.Duration) bool {
	for _, e := range as.w.ledger.keys {
		others := as.w.ledger.count(e.Key, func(other *Node) bool { return other.replaced && other != n })
		if e.Roster.Has(n.Contact.Key) && 2*(others+1) >= len(e.Roster) {
			return false
		}
	}
	return true
}
