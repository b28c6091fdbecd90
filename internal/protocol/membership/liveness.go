package membership

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// idleSilences is how many times longer than a silent member one that answers, but cannot sign, keeps its seat.
// It may be catching up with a large state.
const idleSilences = 20

// starvedSlacks makes a starved node's indulgence about a minute on a machine that is full.
const starvedSlacks = 12

// liveness is who in the section answers. watch.go finds that out.
type liveness struct {
	watch
	heard time.Time // when any other node of the section last was
	deaf  time.Time // when this node last failed to hear a quorum
	chore env.Timer
	// vacant is since when the section has had both free seats and reserves, or zero.
	vacant time.Time
}

func (m *Membership) tickEvery() time.Duration { return m.env.Net.Params.Silence / 3 }

// roll starts watching the nodes of a new census, and drops requests that it has met.
func (m *Membership) roll(census *chain.Census) {
	m.watchOver(census)
	if len(census.Reserves) == 0 || len(census.Members) == m.env.Net.Params.MaxSeats {
		m.vacant = time.Time{}
	} else if m.vacant.IsZero() {
		m.vacant = m.env.Now
	}
	m.leaves = slices.DeleteFunc(m.leaves, func(leave peer.Leave) bool {
		_, present := census.Find(leave.Node)
		return !present
	})
}

// Heard notes a message from a peer. Only the section's own business counts: a
// node that has lost its disk may be busy in a neighbour under the same key.
func (m *Membership) Heard(node quorum.PublicKey, message peer.Message) {
	f, ok := m.fellows[node]
	if !ok {
		return
	}
	about := m.term.Ref
	switch message := message.(type) {
	case *peer.Vote, *peer.Ready: // these answer this node
	case *peer.Propose:
		about = message.Key
	case *peer.Ballot:
		about = message.Key
	case *peer.Hello:
		about = message.Head
	default:
		return
	}
	if !about.Prefix.Overlaps(m.term.Ref.Prefix) {
		return
	}
	if hello, ok := message.(*peer.Hello); ok {
		m.greeted(f, hello)
		m.stirred = m.stirred || m.term.qualms != nil // its Ready may wait for this answer
	}
	if m.alone() {
		m.deafened()
	}
	m.heard = m.env.Now
	m.clear(f)
}

// alone reports whether the node has long heard nobody, as after a pause in which it could not ask.
func (m *Membership) alone() bool {
	return len(m.term.Roster) > 1 && !m.heard.IsZero() && m.env.Now.Sub(m.heard) > 2*m.tickEvery()
}

// deafened notes that the node may have missed some of its section's dealings.
func (m *Membership) deafened() { m.deaf = m.env.Now }

// Lost notes a broken connection.
func (m *Membership) Lost(node quorum.PublicKey) {
	if f, ok := m.fellows[node]; ok && !f.down {
		f.down, m.stirred = true, true
		if !f.retry.Running() {
			m.env.Set(&f.retry, m.env.Jitter(m.patience()), func() { m.suspect(f) })
		}
	}
}

// unanswered is how long a node has been probed in vain.
func (m *Membership) unanswered(node quorum.PublicKey) time.Duration {
	if f, ok := m.fellows[node]; ok && !f.asked.IsZero() {
		return m.env.Now.Sub(f.asked)
	}
	return 0
}

// overdue reports whether a node has had ample time to answer a probe, and has not.
func (m *Membership) overdue(node quorum.PublicKey) bool {
	waited := m.unanswered(node)
	return waited > 0 && waited >= 2*m.patience()
}

// absent reports whether a node is not worth waiting for.
func (m *Membership) absent(node quorum.PublicKey) bool {
	f, ok := m.fellows[node]
	return ok && (f.down || m.overdue(node))
}

// idle is how long a member has answered that it cannot sign, or has ignored the roll call: its clock is wrong, say, or it never catches up.
//
// Only its own word or silence counts, since a hostile coordinator could make anyone seem not to vote. Nor can a hostile
// third put that word in its mouth. Among a quorum that reports it, over a third of the members are honest and
// serving, and it calls itself able once it has synced with that many.
func (m *Membership) idle(node quorum.PublicKey) time.Duration {
	if f, ok := m.fellows[node]; ok {
		return max(f.idle, f.mute)
	}
	return 0
}

// countIdle adds a tick to the time of each member that cannot sign while this one can.
func (m *Membership) countIdle() {
	if _, serving := m.atlas.Serving(); !serving {
		return
	}
	for _, f := range m.lap {
		if !f.unable || !m.term.Roster.Has(f.Key) {
			continue
		}
		f.idle += m.tickEvery()
		// Hellos are rare, and its last few may all have come in the pauses of handovers.
		if f.idle >= idleSilences*m.env.Net.Params.Silence/2 && f.asked.IsZero() {
			m.probe(f)
		}
	}
}

// silent returns the nodes that are due for eviction. Silence counts only
// while this node hears a quorum: otherwise it may be the one that is cut off.
func (m *Membership) silent() (silent []quorum.PublicKey) {
	t, now := m.term, m.env.Now
	missed := slices.DeleteFunc(slices.Clone(t.Roster), func(member quorum.PublicKey) bool { return m.unanswered(member) < m.tickEvery() })
	if m.alone() || len(t.Roster)-len(missed) < t.Roster.Quorum() {
		m.deafened()
	}
	// An eviction costs a handover, which a section that is merely slow can least afford.
	limit := m.env.Net.Params.Silence + m.loadSlack()
	for _, node := range t.Nodes() {
		due := m.unanswered(node.Key) >= limit+m.indulgence(node.Key) || m.idle(node.Key) >= idleSilences*m.env.Net.Params.Silence || m.unready(node.Key) > limit
		if f, ok := m.fellows[node.Key]; ok && f.absences.excessive(now, t.Roster, m.env.Net.Params.Lifetime) {
			due = true
		}
		if due && now.Sub(m.deaf) >= limit && len(silent) < peer.MaxSilent {
			silent = append(silent, node.Key)
		}
	}
	return silent
}

// indulgence is how much longer a node may be silent on full machines, where it may only be starved. One whose connection has broken is not.
func (m *Membership) indulgence(node quorum.PublicKey) time.Duration {
	if f, ok := m.fellows[node]; ok && f.down {
		return 0
	}
	return starvedSlacks * m.loadSlack()
}

// tick does the chores of an idle node.
func (m *Membership) tick() {
	m.env.Set(&m.chore, m.tickEvery(), m.tick)
	t := m.term
	if !m.Placed || !m.atlas.Settled() {
		return
	}
	m.renewMarks()
	m.plead(t)
	m.trust.Tick()
	m.door.Forget()
	m.countIdle()
	m.callRoll(t)
	m.callMembers(t)
	m.silent()
	if !t.synced() || m.deaf.Equal(m.env.Now) || !m.atlas.Live(t.Key) {
		m.trust.Poll(m.Address, nil) // the section may have moved on without this node
	}
	m.Reoffer() // or it is forgotten before the operator comes
	m.knockNextDoor(t)
	m.consider()
	m.shed()

}
