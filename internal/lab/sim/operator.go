package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/checkpoint"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// operator is the people who run the network.
type operator struct {
	w      *World
	raised []string // why crashed nodes had to be brought back
}

// attend does what is left to people when faults have gone further than the
// network is meant to heal by itself.
func (op *operator) attend() {
	w := op.w
	if w.setup.Register {
		op.standBy()
	}
	op.recall()
	for end := w.now + restLimit; !w.failed(); w.Run(5 * time.Second) {
		if w.now > w.healed+w.Network.Params.Lifetime/2 && w.now == end-restLimit {
			for _, l := range op.lapses() {
				w.fail(Liveness, "%s, though nothing was wrong", l.what())
			}
		}
		excused := op.excused()
		switch {
		case len(excused) == 0:
			return
		case w.now > end:
			w.fail(Liveness, "%s, and checkpoints do not help", excused[0].what())
		}
		if w.setup.Register {
			continue
		}
		w.note("revival", "because", excused[0].what())
		w.Revive()
		op.recall()
		w.deadlines.calm, w.healed = w.now, w.now
	}
}

// recall brings crashed nodes back where a section would otherwise stop for
// good. Faults are drawn to avoid that, but rosters change after the draw.
// The run is checked to its end, but does not count as a pass: nobody could do this to a real network.
func (op *operator) recall() {
	w := op.w
	for e := w.ledger.stalled(); e != nil && !w.failed(); e = w.ledger.stalled() {
		recalled := false
		for _, n := range w.ledger.members(e.Key) {
			if n.gone && !n.left && !n.attacking() {
				w.note("recall", "node", n)
				n.leaving, recalled = false, true
				n.Start()
			}
		}
		w.deadlines.calm, w.healed = w.now, w.now
		if recalled {
			op.raised = append(op.raised,
				fmt.Sprintf("at %.3fs, key %v had no quorum without them", w.now.Seconds(), e.Ref))
		} else {
			op.blame(e)
		}
	}
}

// blame ends a run in which a key has stalled and nobody can be recalled.
func (op *operator) blame(e *entry) {
	if op.w.ledger.count(e.Key, func(n *Node) bool { return n.hostile || n.forgot >= 0 }) == 0 {
		op.w.fail(Liveness, "members of %v left before it could do without them", e.Ref)
	} else {
		op.w.fail(Assumptions, "key %v has no quorum of honest members left", e.Ref)
	}
}

// lapse is trust that has run out, and that only an operator's checkpoint is sure to restore.
type lapse struct {
	what    func() string  // called only when needed, since an outage of weeks has its lapses found every second
	section address.Prefix // whose key it is
	expiry  time.Time
}

// lapses finds what has outlasted a key's lifetime: a section's silence or isolation, or an anchor's absence.
func (op *operator) lapses() (found []lapse) {
	w := op.w
	note := func(key *chain.Key, format string, args ...any) {
		if !key.Live(w.Network, w.Now()) {
			what := func() string { return fmt.Sprintf(format, args...) }
			found = append(found, lapse{what, key.Prefix, key.Expiry(w.Network)})
		}
	}
	for _, head := range w.ledger.heads {
		note(head.Key, "key %v has expired", &head.Ref)
		if key := op.knownNextDoor(head); key != nil {
			note(key, "no neighbour has a live key of section %v", &head.Prefix)
		}
	}
	for _, n := range w.nodes {
		if !n.anchor || !n.follows() || hasCurrentTwin(n) {
			continue
		}
		followed := n.followedKeys()
		for i := range followed {
			note(followed[i].Key, "anchor %v is still at key %v", n, &followed[i].Ref)
		}
	}
	return found
}

// follows reports whether a node is able to follow keys. A silent attacker drops the answers that it needs.
func (n *Node) follows() bool {
	mute := n.attacking() && n.silent()
	return n.Up() && !n.paused && !mute
}

// followedKeys returns a running node's newest keys of its own section and of the neighbours.
func (n *Node) followedKeys() []chain.Trusted {
	if n.followed == nil {
		status, _ := n.Status() // it may have been evicted, and have a new address
		v := n.verifier()
		v.Follow(status.Node.Address, chain.Neighbourhood)
		n.followed = v.Followed()
	}
	return n.followed
}

// hasCurrentTwin reports whether a node has a twin whose followed keys are all live. Peers keep one connection for each
// key, so a twin can take all that they send. The protocol then owes the keys to one copy, and not to both.
func hasCurrentTwin(n *Node) bool {
	if n.twin == nil || !n.twin.follows() {
		return false
	}
	followed := n.twin.followedKeys()
	expired := func(key chain.Trusted) bool { return !key.Live(n.w.Network, n.w.Now()) }
	return len(followed) > 0 && !slices.ContainsFunc(followed, expired)
}

// knownNextDoor returns a key of a section that a neighbour could vouch for, or else the last to have expired.
// A vouch takes a quorum, so a neighbour can give none for a key that a blocking number of its honest members lack.
func (op *operator) knownNextDoor(section *entry) (newest *chain.Key) {
	w := op.w
	for _, other := range w.ledger.heads {
		if !other.Prefix.Neighbours(section.Prefix) {
			continue
		}
		var held []*chain.Key
		for _, n := range slices.DeleteFunc(w.ledger.members(other.Key), (*Node).Hostile) {
			if key := n.newestOf(section.Prefix); key != nil {
				held = append(held, key)
			}
		}
		if len(held) == 0 {
			continue
		}
		slices.SortFunc(held, func(a, b *chain.Key) int { return a.Birth.Compare(b.Birth) })
		if key := held[min(len(other.Roster)-other.Roster.Quorum(), len(held)-1)]; newest == nil || key.Birth.After(newest.Birth) {
			newest = key
		}
		if newest.Live(w.Network, w.Now()) {
			break
		}
	}
	return newest
}

// newestOf returns the youngest key that a node trusts under a prefix.
func (n *Node) newestOf(prefix address.Prefix) (newest *chain.Key) {
	if n.heads == nil {
		n.heads = n.verifier().Heads(address.Prefix{})
	}
	for _, key := range n.heads {
		if key.Prefix.Overlaps(prefix) && (newest == nil || key.Birth.After(newest.Birth)) {
			newest = key.Key
		}
	}
	return newest
}

// excused returns the lapses that the network need not mend by itself: those that came before the
// end of an outage too long to heal unaided, or within the time that P4 allows for healing.
func (op *operator) excused() []lapse {
	if op.w.deadlines.outlasted.IsZero() {
		return nil
	}
	return slices.DeleteFunc(op.lapses(), func(l lapse) bool {
		return l.expiry.After(op.w.deadlines.outlasted.Add(Deadline))
	})
}

// Revive does what `lanternet checkpoint` does, with the keys of all anchors, and returns how many it signed.
func (w *World) Revive() int {
	reports, nodes := checkpoint.Reports{}, map[string]*Node{}
	var urls []string
	for _, n := range w.nodes {
		if status, ok := n.Status(); ok && !n.hostile {
			reports[n.Contact.API], nodes[n.Contact.API], urls = status, n, append(urls, n.Contact.API)
		}
	}
	drafts, err := reports.Agreed(urls)
	if err != nil {
		w.fail(OneChain, "%v", err)
	}
	operator := &caller{host: w.fleet.clientHosts[0]}
	for _, draft := range drafts {
		for _, anchor := range w.Network.Latest().Anchors {
			if err := draft.Sign(w.Network, w.byKey[anchor.Key].signer); err != nil {
				panic(err)
			}
		}
		signed, _ := draft.Checkpoint(w.Network)
		w.log.Info("sim: checkpoint", "key", signed.For)
		for _, url := range reports.Lagging(signed.For) {
			operator.call(nodes[url], call.Revive{Checkpoint: signed}, func(call.Event) {})
		}
	}
	return len(drafts)
}
