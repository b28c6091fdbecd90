package membership

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

const (
	leaveEvery = time.Second
	// rejoinAfter is how long an evicted node waits for its successors before it seeks a new place anyway.
	rejoinAfter = 10 * time.Second
	// shedAfter is how long state is kept after a handover has been seen to be over.
	shedAfter = time.Minute
	// sweepEvery leaves peers ample time to copy a tree that they were told of. It is
	// jittered, since nodes that started together would otherwise fill their machine at the same moment.
	// A ledger that is littered does not wait for it.
	sweepEvery = 5 * time.Minute
	// sweepDeferral is added while the node is strained, since a sweep reads all of the state.
	sweepDeferral = 5 * sweepEvery
	// sweepFullEvery takes their place while the disk is full.
	sweepFullEvery = 10 * time.Second
)

// departure is a node's way out of a section, or out of half of one.
type departure struct {
	leaving, left bool
	polled        time.Time
	farewell      env.Timer
	shedding      env.Timer
	sweepAt       time.Time
	swept         time.Time
	cursor        []byte // of the sweep that is under way
	// serving is who has said that it has activated, for keys that follow one held here.
	serving map[quorum.Hash]quorum.Seats
	search  seatSearch
}

// Left reports whether the node has handed over and may exit.
func (m *Membership) Left() bool { return m.left }

// Obstacle says what keeps a node that is leaving, and is otherwise empty.
func (m *Membership) Obstacle() string {
	switch t := m.term; {
	case !m.leaving || m.left:
		return ""
	case !m.watching() && len(m.successors()) > 0:
		return "it holds unread mail, and waits until a quorum of its section has that"
	case !m.watching() && !m.search.over:
		return fmt.Sprintf("its disk may not know where it sits, so it asks each section, and waits for section %v",
			m.search.section())
	case !m.watching():
		return "it waits for its section to confirm that it has no seat, and that others hold its state"
	case len(t.Roster)-m.Down(t.Roster) < t.Roster.Quorum():
		return "its section has no quorum, or it is cut off from that"
	case !m.mayShrink():
		return "its section is at its least size, so it waits for a newcomer or a merge"
	}
	return "it has given notice, and waits for its section's next key"
}

// Depart gives up the node's place for good. A section at its floor keeps the node until another can take its seat.
func (m *Membership) Depart() {
	if !m.leaving && m.Placed && !m.innocent && !m.atlas.Settled() && m.knocked.IsZero() {
		m.knocked = m.started // it may have been listed there, or have knocked, so it must ask what came of that
	}
	m.leaving = true
	m.stopJoining()
	m.env.Set(&m.farewell, leaveEvery, m.Depart)
	own := m.atlas.Own()
	if node, listed := own.Find(m.env.Self.Key); listed && own.Census != nil && !m.Placed {
		m.Placed, m.Address = true, node.Address // its search has found it
		m.atlas.Move(m.Address, chain.Neighbourhood)
		m.Changed()
	}
	if m.watching() {
		m.giveNotice()
	} else {
		m.outside()
	}
}

// giveNotice asks the members to release the node.
func (m *Membership) giveNotice() {
	if !m.term.notices.Due(m.env.Now, m.env.Timeout(), m.tickEvery()) {
		return
	}
	leave := &peer.Leave{Node: m.env.Self.Key}
	leave.Signature = m.env.Sign(leave.Digest(m.env.Net, m.Address))
	m.env.SendAll(m.term.Members, leave)
	m.Leave(leave)
}

// Leave takes a node's notice.
func (m *Membership) Leave(leave *peer.Leave) {
	t := m.term
	same := func(old peer.Leave) bool { return old.Node == leave.Node }
	if !t.member || t.Census == nil || slices.ContainsFunc(m.leaves, same) {
		return
	}
	node, present := t.Find(leave.Node)
	if !present {
		m.trust.Greet(leave.Node)
	} else if m.env.Net.Signed(leave.Node, leave.Digest(m.env.Net, node.Address), leave.Signature) {
		m.leaves, m.noticed, m.fruitless = append(m.leaves, *leave), m.env.Now, 0
		m.door.Left(node.Address)
		m.consider()
	}
}

// mayShrink reports whether some node could go without a merge.
func (m *Membership) mayShrink() bool {
	return len(m.term.Nodes()) > m.env.Net.Params.Floor(m.term.Prefix)
}

// releasable reports whether some leaver could.
func (m *Membership) releasable() bool { return len(m.leaves) > 0 && m.mayShrink() }

// outside serves the node's sealed state for as long as it is needed. Then the node goes, or joins again.
func (m *Membership) outside() {
	over := !slices.ContainsFunc(m.Held, func(key chain.Ref) bool { return !m.handedOver(key) }) && !m.keepsAncestry()
	switch {
	case m.leaving && over && len(m.successors()) > 0:
		m.bequeath()
		if m.term.inquiries.Due(m.env.Now, m.env.Timeout(), 4*m.env.Timeout()) {
			m.trust.Poll(m.atlas.Home(), nil)
		}
	case m.leaving && over && m.Placed && (!m.knocked.IsZero() || m.atlas.Own().Census == nil):
		m.withdraw()
	case m.leaving && over:
		if !m.search.over && m.search.step() {
			m.Address = m.search.at // if the census there lists the node, it has the rest of the address
			m.atlas.Move(m.Address, chain.Neighbourhood)
		}
		m.left = m.search.over
	case over || (!m.leaving && m.env.Now.Sub(m.term.began) >= rejoinAfter):
		m.join()
	case m.env.Now.Sub(m.polled) >= leaveEvery:
		m.polled = m.env.Now
		late := m.env.Now.Sub(m.term.began) >= m.env.Timeout()
		if late && m.term.inquiries.Due(m.env.Now, m.env.Timeout(), 4*m.env.Timeout()) {
			m.askSuccessors()
		}
		if !m.leaving {
			m.env.Set(&m.farewell, leaveEvery, m.Changed)
		}
	}
}

// keepsAncestry reports whether a leaver must stay until those who follow it have copied the section's ancestry.
// One that has been evicted and has moved owes nothing to a section in which it never sat.
func (m *Membership) keepsAncestry() bool {
	sat := slices.ContainsFunc(m.Held, func(key chain.Ref) bool { return key.Prefix.Contains(m.Address) })
	return m.leaving && sat && m.trust.Needed()
}

func (m *Membership) askSuccessors() {
	for _, key := range m.Held {
		if m.handedOver(key) && !m.keepsAncestry() {
			continue
		}
		for _, head := range m.atlas.Heads(key.Prefix) {
			m.env.SendAll(m.atlas.Section(head).Members, m.trust.Greeting(true))
			m.trust.Poll(head.Prefix.First(), nil) // those members may have gone in their turn
		}
	}
}

// Hello notes a newcomer's time, and who has activated under a key that succeeds one held here.
func (m *Membership) Hello(from quorum.PublicKey, hello *peer.Hello) {
	m.timeCandidate(from, hello)
	m.calledBack(from, hello)
	if m.leaving && !m.watching() && m.search.hello(from, hello) {
		m.outside()
	}
	if m.knock.Running() && m.Placed && m.unlisted.note(m.atlas.Own().Trusted, from, hello) && !m.Unused {
		m.env.Set(&m.knock, 0, m.step)
	}
	follows := func(key chain.Ref) bool {
		return key.Prefix.Overlaps(hello.Head.Prefix) && key.Generation < hello.Head.Generation
	}
	if !hello.Serving || !slices.ContainsFunc(m.Held, follows) {
		return
	}
	m.trust.Await(hello.Head, from, func() {
		key := m.atlas.Head(hello.Head.Prefix.First())
		if seat := key.Roster.Seat(from); seat >= 0 && key.Ref == hello.Head {
			m.serving[key.Ref.ID] = m.serving[key.Ref.ID].With(seat)
			if m.term.Census != nil && !m.atlas.Settled() {
				m.outside()
			}
		}
	})
}

// handedOver reports whether a quorum of each successor of a key has activated.
// A successor that has a successor of its own has shown as much.
func (m *Membership) handedOver(key chain.Ref) bool {
	link, linked := m.atlas.Successor(key.ID)
	for _, head := range m.atlas.Heads(key.Prefix) {
		child := linked && slices.Contains(head.Origins, link.Digest(m.env.Net))
		if head.Generation <= key.Generation || (child && m.serving[head.Ref.ID].Len() < head.Roster.Quorum()) {
			return false
		}
	}
	return true
}

// shed drops the streams that are no longer this node's to keep, once others have them.
func (m *Membership) shed() {
	t := m.term
	for id := range m.serving {
		if key, ok := m.atlas.Lookup(id); !ok || m.atlas.Head(key.Prefix.First()).Ref != key.Ref {
			delete(m.serving, id)
		}
	}
	if !t.synced() || t.phase == sealed || t.precopy.Storing() || m.shedding.Running() {
		return
	}
	if !m.dropForeign(t) || !m.sweep(t) {
		m.env.Set(&m.shedding, 10*time.Millisecond+m.loadSlack()/8, m.shed)
	}
}

// dropForeign drops a batch of the boxes under other prefixes, and reports whether there is no more to do for now.
func (m *Membership) dropForeign(t *term) bool {
	keep := t.Prefix
	if _, hosting := m.guest(); hosting {
		keep = keep.Parent()
	}
	beyond := func(key chain.Ref) bool { return !keep.Covers(key.Prefix) }
	needed := slices.ContainsFunc(m.Held, func(key chain.Ref) bool { return beyond(key) && !m.handedOver(key) })
	// While it hosts its sibling it offers nothing, since it holds that one's own state.
	needed = needed || !t.shed && keep != t.Prefix && slices.ContainsFunc(m.successors(), func(head heir) bool { return beyond(head.Ref) })
	if t.shed || needed || m.env.Now.Sub(t.shaped) < shedAfter || keep == t.Prefix && m.bequeath() {
		return true
	}
	done := func(key chain.Ref) bool { return beyond(key) || !t.member && keep == t.Prefix && m.handedOver(key) }
	if slices.ContainsFunc(m.Held, done) {
		m.Held = slices.DeleteFunc(m.Held, done)
		m.save()
	}
	t.shed = m.ledger.Drop(keep)
	return t.shed
}

// sweep deletes a batch of old versions of the state, and reports whether there is no more to do for now.
// It spares the root of the section's key, from which a member may yet start, and those of any others that have yet to take over.
func (m *Membership) sweep(t *term) bool {
	pressed := m.repair.DiskFull() && m.env.Now.Sub(m.swept) >= sweepFullEvery
	due := m.sweepAt
	if m.env.Loaded() {
		due = due.Add(sweepDeferral)
	}
	if m.cursor == nil && m.env.Now.Before(due) && !m.ledger.Littered() && !pressed {
		return true
	}
	keep := []quorum.Hash{t.Root}
	if t.mirror != nil {
		keep = append(keep, t.mirror.Root)
	}
	for _, key := range m.Held {
		if key != t.Ref && !m.handedOver(key) {
			for _, head := range m.atlas.Heads(key.Prefix) {
				keep = append(keep, head.Root)
			}
		}
	}
	m.sweepAt, m.cursor = m.env.Now.Add(m.env.Jitter(sweepEvery)), m.repair.Sweep(keep, m.cursor)
	m.swept = m.env.Now
	return m.cursor == nil
}
