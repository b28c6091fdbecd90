package atlas

import (
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/quorum"
)

// seat says whether the node may speak for its section. Package membership
// grants that, and any link from the key revokes it at once, so that nothing is
// signed between learning of a successor and acting on it.
type seat struct {
	signing  quorum.Hash // the key under which the node is activated and not sealed
	caughtUp bool        // it has activated since it last started or lost its seat
	// witnessing is the key under which it may confirm mail to readers, for want of a quorum to catch up with.
	witnessing quorum.Hash
	standing   quorum.Hash // the key under which it is a reserve that has caught up
	waiting    env.Waitlist

	// Distant says that the node is a reserve far from a seat, for whose copies nobody waits.
	Distant bool
}

// Serving returns the node's section if the node may sign for it now.
func (a *Atlas) Serving() (*Section, bool) {
	return &a.own, a.signing == a.own.Ref.ID && a.Live(a.own.Key)
}

// Seated reports whether the node is serving, or only paused by a handover.
func (a *Atlas) Seated() bool {
	return a.caughtUp && a.own.Roster.Has(a.env.Self.Key) && a.Live(a.own.Key)
}

// Witnessing reports whether the node may hand out and confirm the mail that it holds, but do no more.
func (a *Atlas) Witnessing() bool {
	if a.witnessing != a.own.Ref.ID {
		return false
	}
	_, sealed := a.Successor(a.witnessing)
	return !sealed && a.Live(a.own.Key)
}

// Witness lets the node do that, until it activates.
func (a *Atlas) Witness() { a.witnessing, a.changed = a.own.Ref.ID, true }

// Activate lets the node sign under its section's key.
func (a *Atlas) Activate() {
	a.signing, a.caughtUp, a.witnessing = a.own.Ref.ID, true, quorum.Hash{}
	a.refresh()
}

// StandBy notes that the node is a reserve, and has caught up with its section's key.
func (a *Atlas) StandBy() { a.standing = a.own.Ref.ID }

// StandingBy reports whether it still is.
func (a *Atlas) StandingBy() bool { return a.standing == a.own.Ref.ID }

// Seal stops the node signing.
func (a *Atlas) Seal() { a.signing, a.changed = quorum.Hash{}, true }

// Unseat notes that the node no longer counts as a member, so that its state will go stale.
func (a *Atlas) Unseat() {
	a.caughtUp, a.witnessing = false, quorum.Hash{}
}

// Await keeps work until the next change of the node's section or standing.
func (a *Atlas) Await(resume func()) { a.env.Wait(&a.waiting, resume) }

// Resume runs the work that waited.
func (a *Atlas) Resume() { a.env.Resume(&a.waiting) }
