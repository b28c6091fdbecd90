package membership

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// Heard notes any message from a peer.
func (m *Membership) Heard(from quorum.PublicKey, message peer.Message) {
	if greeted := m.Health.Heard(from, message); greeted && m.Recovery.VoteCheck.Pending() {
		m.term.Stir() // the member's Ready may wait for this answer
	}
}

// Lost notes a broken connection.
func (m *Membership) Lost(node quorum.PublicKey) {
	if suspected := m.Health.Lost(node); suspected {
		m.term.Stir() // it may be the leader's
	}
}

// Hello takes a node's word on its key, which may come from a newcomer, a lost seat or a successor.
func (m *Membership) Hello(from quorum.PublicKey, hello *peer.Hello) {
	m.Roster.Candidates.NoteClock(from, hello)
	m.recall.Hello(from, hello)
	m.Leaver.SearchHello(from, hello)
	m.joiner.Hello(from, hello)
	m.Leaver.SuccessorHello(from, hello)
}

// Join takes a request for a place: from a newcomer or, with a pledge, from a node of the sibling.
func (m *Membership) Join(from quorum.PublicKey, join *peer.Join) {
	if m.term.Member && join.Pledge != (quorum.Hash{}) {
		m.merge.AddHeir(from, join)
	} else if first := m.Roster.Candidates.Add(from, join); first {
		m.Handover.Schedule.ResetBackoff()
	}
}

// Reached notes that a newcomer answers where it said it would.
func (m *Membership) Reached(contact chain.Contact) {
	if news := m.Roster.Candidates.Reached(contact); news {
		m.Handover.Schedule.Consider()
	}
}

// Leave takes a node's notice.
func (m *Membership) Leave(leave *peer.Leave) { m.Handover.Leave(leave) }

// Renew takes a recovering member's request for a new key.
func (m *Membership) Renew(from quorum.PublicKey, request *peer.Renew) {
	if granted := m.Recovery.Renewals.Grant(from, request); granted {
		m.Handover.Schedule.ResetBackoff()
		m.Handover.Schedule.Consider()
	}
}

// Marked takes a peer's rollback counter, or one of this node's own that comes back.
func (m *Membership) Marked(from quorum.PublicKey, marked *peer.Marked) {
	if last := m.Recovery.Counters.Of(from); last != nil && !marked.Back && last.Run != marked.Run {
		m.Roster.NoteRestart(from)
	}
	m.Shown(m.Recovery.Counters.Receive(from, marked))
}

// Shown takes a rollback counter of this node's, or nil. On proof of a rollback the node stops signing at once,
// and begins its term again.
func (m *Membership) Shown(counter *peer.Mark) {
	if news := m.Recovery.Counters.Check(counter) && m.Recovery.Disk.Expose(); !news {
		return
	}
	m.atlas.Seal()
	m.atlas.Unseat()
	if t := m.term; t.Synced() || t.Distant {
		m.begin(*m.atlas.Own())
	}
}

// Bequest takes an offer of mail, or the answer to one.
func (m *Membership) Bequest(from quorum.PublicKey, message *peer.Bequest) {
	if !message.Taken {
		m.taker.Offered(from, message)
		return
	}
	switch ended := m.giver.Taken(from, message); {
	case !ended:
	case m.atlas.Settled():
		m.sweeper.Run() // by the next tick a successor may have a new key, and have to answer again
	case m.standing.Leaving:
		m.Leaver.Unlisted()
	default:
		m.joiner.Hurry()
	}
}
