package sim

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	register "github.com/lanternet/lanternet/internal/protocol/register/entry"
)

// This file has the faults and the checks for a network that keeps the register.

// keepRegister gives a plan the register, and keys that expire several times in the run.
func (p *plan) keepRegister() {
	params := &p.Params
	p.Register, p.Anchors, params.Batch = true, 4, 0
	if params.Lifetime > 2*time.Minute {
		p.span, p.pace = 5*p.span, 0.2
	}
	params.Renewal, params.Lifetime, params.Grace, params.Skew = 30*time.Second, 2*time.Minute, 15*time.Second, 4*time.Second
}

// Disasters returns the names of the faults that only a draw with the register has.
func Disasters() (names []string) {
	for _, f := range disasters() {
		names = append(names, f.name)
	}
	return names
}

// disasters are the faults that only the register mends with no person.
func disasters() []fault {
	return []fault{
		{"night", 2, 2, func(mx *mixer, _ time.Duration) { mx.outlast(mx.w.PowerOff(mx.w.Nodes()...)) }},
		{"long-absence", 2, 2, func(mx *mixer, _ time.Duration) {
			w := mx.w
			mx.outlast(pick(w.dice, []func(...*Node) *Outage{w.PowerOff, w.Pause, w.Partition})(mx.victims()...))
		}},
		{"anchors-away", 2, 2, func(mx *mixer, _ time.Duration) {
			w := mx.w
			anchors := shuffled(w.dice, slices.DeleteFunc(w.Nodes(), func(n *Node) bool { return !n.anchor }))
			away := pick(w.dice, []func(...*Node) *Outage{w.PowerOff, w.Partition})(anchors[:min(2, len(anchors))]...)
			away.For(w.dice.between(0, 2*w.Network.Params.Lifetime))
		}},
		{"quorum-lost", 2, 1, (*mixer).loseQuorum},
		{"restart-beside-dead", 2, 1, (*mixer).restartBesideDead},
	}
}

// outlast ends an outage once every key has expired.
func (mx *mixer) outlast(outage *Outage) {
	lifetime := mx.w.Network.Params.Lifetime
	outage.For(mx.w.dice.between(lifetime, 2*lifetime))
}

// loseQuorum crashes up to a minority of a section.
func (mx *mixer) loseQuorum(time.Duration) {
	head := pick(mx.w.dice, mx.w.ledger.heads)
	mx.crashWithin(head, (len(head.Roster)-1)/2)
}

// restartBesideDead crashes more members than a restarted one can spare, and restarts the others.
func (mx *mixer) restartBesideDead(time.Duration) {
	head := pick(mx.w.dice, mx.w.ledger.heads)
	mx.crashWithin(head, head.Roster.Spare()+1)
	mx.w.Kill(mx.w.ledger.members(head.Key)...).For(mx.spell() / 4)
}

// crashWithin crashes members until so many of a key's are of no use, as far as the register is meant to mend that.
// The useless are at most a minority, a receipt has an honest signer among the rest, and liars are under a third of those.
func (mx *mixer) crashWithin(head *entry, most int) {
	w := mx.w
	if w.enemy.besieged || head.Pledged() || w.ledger.awaited(head) != nil {
		return
	}
	for _, n := range shuffled(w.dice, w.ledger.members(head.Key)) {
		useless := w.ledger.count(head.Key, func(n *Node) bool { return n.useless() || n.leaving })
		liars, dead := w.ledger.count(head.Key, (*Node).tainted), w.ledger.count(head.Key, func(n *Node) bool { return n.gone })
		bearable := useless < min(most, (len(head.Roster)-1)/2) && 3*liars < len(head.Roster)-dead-1
		if bearable && w.assumptions.sound(n) && w.assumptions.plenty() && !n.anchor {
			n.Crash()
		}
	}
}

// standBy gives the register the time that a refounding takes, for as long as some section needs one.
func (op *operator) standBy() {
	w := op.w
	params := &w.Network.Params
	mended := func() bool { return w.ledger.stalled() == nil && !w.deadlines.awaitsExpiry() }
	if !mended() {
		w.runUntil(params.Lifetime+3*register.Patience(w.Network)+Deadline, mended)
		if anchor := op.doubtfulAnchor(); anchor != nil && !mended() && !w.failed() {
			w.note("rescue order", "at", anchor)
			newOrder(w, anchor, nil).Deliver()
			w.runUntil(2*register.Patience(w.Network)+Deadline, mended)
		}
		// The anchors and the neighbours have the time that P4 allows, to hear of the new key.
		w.runUntil(Deadline, func() bool { return len(op.lapses()) == 0 })
	}
}

// doubtfulAnchor returns an honest anchor, if the anchors rightly leave refoundings to their operators. That takes one
// that is out of work, and two others that have restarted, since those two may have been restored. See journal/bugs/HX2.md.
func (op *operator) doubtfulAnchor() *Node {
	var restarted []*Node
	lacking := false
	for _, anchor := range op.w.Network.Latest().Anchors {
		if n := op.w.byKey[anchor.Key]; !n.fit() || n.attacking() {
			lacking = true
		} else if n.startedAt > 0 {
			restarted = append(restarted, n)
		}
	}
	if !lacking || len(restarted) < 2 {
		return nil
	}
	return restarted[0]
}

// awaitsExpiry reports whether some section's restarted members rightly wait for the dead, until its key is refounded.
func (dl *deadlines) awaitsExpiry() bool {
	waits := func(head *entry) bool {
		_, working := dl.side(head)
		return !working || head.Interim()
	}
	return dl.w.setup.Register && slices.ContainsFunc(dl.w.ledger.heads, waits)
}

// awaitsAnchors reports whether a section needs its next key to go on, and too few anchors are at work on its side.
func (dl *deadlines) awaitsAnchors(head *entry, side string) bool {
	return dl.w.setup.Register && dl.lacksAnchors(side) && dl.needsNextKey(head)
}

// needsNextKey reports whether a key has expired, or has no quorum but with honest members that have sealed it.
func (dl *deadlines) needsNextKey(head *entry) bool {
	w := dl.w
	unsealed := w.ledger.count(head.Key, func(n *Node) bool {
		status, _ := n.Status()
		return n.counts(head, false) && n.fit() && status.Stage != call.Sealed
	})
	return !head.Live(w.Network, w.Now()) || unsealed < head.Roster.Quorum()
}

// lacksAnchors reports whether too few anchors are at work in some part of the network to enter a link.
func (dl *deadlines) lacksAnchors(side string) bool {
	w := dl.w
	terms, working := w.Network.Latest(), 0
	for _, anchor := range terms.Anchors {
		if n := w.byKey[anchor.Key]; n.fit() && !n.attacking() && dl.sideOf(n) == side {
			working++
		}
	}
	return working < terms.Threshold
}

// registerOf returns the revision that a key names as its register, or nil.
func (l *ledger) registerOf(key *chain.Key) *chain.Terms {
	n := l.w.Network
	switch {
	case key.Register == 0 || key.Register > n.Latest().Number:
		return nil
	case key.Register == 1:
		return &n.First
	}
	return &n.Revisions()[key.Register-2].Terms
}

// entered reports whether over two thirds of a key's anchors have entered a link, and the key has expired.
func (l *ledger) entered(parent chain.Trusted, link *chain.Link) bool {
	n, terms := l.w.Network, l.registerOf(parent.Key)
	if terms == nil || !terms.Register || parent.Live(n, l.w.Now().Add(n.Params.Skew)) {
		return false
	}
	return certified(n.Domain, terms.Signers(), chain.EntryDigest(n, link.Digest(n)), &link.Certificate)
}

// keepsMost reports whether a bound key's refounding keeps most members of the last key that was no refounding's.
func (l *ledger) keepsMost(parent chain.Trusted, interim *chain.Key) bool {
	last := parent.Key
	for e := l.keys[parent.Ref.ID]; last.Interim() && e != nil && len(e.parents) == 1; e = e.parents[0] {
		last = e.parents[0].Key
	}
	return l.registerOf(parent.Key) != nil && 2*len(interim.Roster) > len(last.Roster)
}

// refounded reports whether some section has been founded again, or an order has been signed for that.
func (l *ledger) refounded() bool {
	refounds := func(link *chain.Link) bool { return link.Kind == chain.Refound }
	return len(l.ordered) > 0 || slices.ContainsFunc(l.links, refounds)
}
