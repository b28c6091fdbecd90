package sim

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// enemy is the record of all attacks in a run.
type enemy struct {
	w         *World
	machines  []*attack.Machine // one for each life of each attacker
	forked    []chain.Ref
	besieged  bool
	dismissed time.Duration // when they all went
	// cargo is what hostile nodes have given to relays, who pass it on unread and are not to blame for it.
	cargo map[uint32]bool
}

func cargoOf(message peer.Message) (sum uint32, ok bool) {
	switch m := message.(type) {
	case *peer.Packet:
		return crc32.ChecksumIEEE(m.Body), true
	case *peer.Answer:
		return crc32.ChecksumIEEE(m.Body), true
	}
	return 0, false
}

func (en *enemy) handle(frame []byte) {
	if en.cargo == nil {
		en.cargo = map[uint32]bool{}
	}
	messages, _ := peer.Decode(frame)
	for _, m := range messages {
		if sum, ok := cargoOf(m); ok {
			en.cargo[sum] = true
		}
	}
}

func (en *enemy) handled(m peer.Message) bool {
	sum, ok := cargoOf(m)
	return ok && en.cargo[sum]
}

// measurePaths notes how far packets have come. Under attack the application has often moved on by then. Or no
// parcel gets through at all, and the way is gone only by the question that finds a member to offer it to.
func (l *lane) measurePaths(to *Node, frame []byte) {
	messages, _ := peer.Decode(frame)
	for _, message := range messages {
		switch m := message.(type) {
		case *peer.Receipt:
			sections := slices.CompactFunc(m.Path, func(a, b peer.Hop) bool { return a.Prefix == b.Prefix })
			l.figures.Hops = max(l.figures.Hops, len(sections))
		case *peer.Packet:
			if m.Attempt == 0 || m.Hops < l.figures.Hops {
				continue
			}
			// An attacker may have raised the count, but a true one is of hops that each got a bit nearer.
			if section := l.w.Section(m.To); m.Hops <= section.Prefix.Len() && section.Roster.Has(to.Contact.Key) {
				l.figures.Hops = m.Hops + 1
			}
		}
	}
}

// firstAttackers is how many of the kinds a plain draw chooses from.
const firstAttackers = 7

// Attack restarts nodes as attackers for the rest of the run. They pool their keys.
func (w *World) Attack(kind attack.Kind, group ...*Node) {
	for _, n := range group {
		w.enemy.order(n, kind, group)
		n.stop(false)
		n.Start()
	}
}

// order gives a node one more attack, which it begins when it next starts.
func (en *enemy) order(n *Node, kind attack.Kind, group []*Node) {
	w := en.w
	order := attack.Order{Kind: kind}
	for _, fellow := range group {
		order.Group = append(order.Group, fellow.secret.Seed())
	}
	if kind == attack.OldKeyFork {
		status, _ := n.Status()
		order.OldKey = en.expiredKey(status.Ref)
		order.OldSecrets = attack.Seeds(w.ledger.genesis.Secrets(order.OldKey)...)
		w.enemy.forked = append(w.enemy.forked, order.OldKey.Ref(w.Network))
	}
	w.note("attacker "+string(kind), "node", n)
	n.hostile, n.orders = true, append(n.orders, order)
}

// Hostile reports whether the node is an attacker or a twin.
func (n *Node) Hostile() bool { return n.hostile }

// attacking reports whether it still is one.
func (n *Node) attacking() bool { return n.hostile && !n.relented }

func (n *Node) silent() bool {
	return slices.ContainsFunc(n.orders, func(order attack.Order) bool { return order.Kind == attack.Silent })
}

// expired reports whether a key has expired by every honest clock.
func (w *World) expired(key *chain.Key) bool {
	return w.Now().Sub(key.Birth) > w.Network.Params.Lifetime+w.Network.Params.Skew
}

// expiredKey picks an ancestor of a key that has expired.
// Stale parties still hold the newest such, and newcomers the oldest.
func (en *enemy) expiredKey(of chain.Ref) *chain.Key {
	w := en.w
	if w.setup.ForkStale {
		return w.ledger.genesis.Section(of.Prefix.First()).Former()
	}
	var expired []*chain.Key
	for _, step := range w.ledger.genesis.Section(of.Prefix.First()).Steps() {
		if step.Parent.Prefix.Covers(of.Prefix) && w.expired(&step.Parent) {
			expired = append(expired, &step.Parent)
		}
	}
	return pick(w.dice, []*chain.Key{expired[0], pick(w.dice, expired), expired[len(expired)-1]})
}

// arm wraps a node's machine, if the node has orders.
func (n *Node) arm(config core.Config, store kv.Store, machine core.Machine) core.Machine {
	if len(n.orders) == 0 {
		return machine
	}
	attacker := attack.Wrap(config, store, machine)
	for _, order := range n.orders {
		attacker.Obey(order)
	}
	n.w.enemy.machines = append(n.w.enemy.machines, attacker)
	return attacker
}

// counts sums what the attackers have counted, under names such as "forge: parcels".
func (en *enemy) counts() map[string]int {
	var sum Figures
	for _, machine := range en.w.enemy.machines {
		for kind, counts := range machine.Counts() {
			for what, n := range counts {
				sum.countAttack(string(kind)+": "+what, int(n))
			}
		}
	}
	return sum.Attacks
}

// checkBreaches fails the run if an attacker has seen something of its own get through.
func (en *enemy) checkBreaches() {
	for _, machine := range en.w.enemy.machines {
		if kind, ok := machine.Breach(); ok && (kind == attack.Equivocate || kind == attack.Withhold) {
			en.w.fail(Durable, "two messages were certified under one number")
		} else if ok {
			en.w.fail(Genuine, "honest members signed for something false from the attacker %s", kind)
		}
	}
}

// checkForks checks that honest nodes report each fork that was offered, and no other.
func (en *enemy) checkForks() {
	w := en.w
	var offered []chain.Ref // a forker that gave up may have done so before it had said a word
	for _, n := range w.nodes {
		for _, order := range n.orders {
			if order.OldKey != nil {
				offered = append(offered, order.OldKey.Ref(w.Network))
			}
		}
	}
	reported := map[quorum.Hash]bool{}
	unreported := func(key chain.Ref) bool { return !reported[key.ID] }
	all := w.runUntil(Deadline, func() bool {
		for _, n := range w.Nodes() {
			if n.hostile {
				continue
			}
			for _, fork := range n.verifier().Forks() {
				key := fork.Key.Ref(w.Network)
				if reported[key.ID] = true; !slices.Contains(w.enemy.forked, key) {
					w.fail(OneChain, "%v reports that key %v forked, though no attacker had its secrets", n, key)
				}
			}
		}
		return !slices.ContainsFunc(offered, unreported)
	})
	if !all {
		w.fail(OneChain, "no honest node reports the fork of key %v", offered[slices.IndexFunc(offered, unreported)])
	}
}
