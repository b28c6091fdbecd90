package membership

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// Seats go in order, so reserves that answer probes but give no leader a Ready can keep those behind them out for good.
// A leader's word is not enough to evict them. So when a handover has gone without a reserve's Ready, and seats still
// wait, each member asks for one itself. It then either passes that on to the leader, or reports the reserve as silent.

// A member whose Ready a handover lacked is called too, since its word that it can sign may be false. A Ready that nobody
// wants could seal the key, so it is asked for a signature that promises nothing. It has as long as if it said that it cannot sign.

// noteUnready notes the nodes whose Readies a decided proposal lacks.
func (m *Membership) noteUnready(t *term, p *Proposal) {
	proposer, known := t.agreement.Proposer()
	for _, member := range t.Roster {
		if f, ok := m.fellows[member]; ok {
			// Any member can make another keep back its Ready, until that one has been missed and all have had time to call it.
			warned := f.absences.missed && m.env.Now.Sub(t.began) >= 2*m.tickEvery()
			if f.unsigned = !p.ready(member); !f.unsigned {
				f.mute, f.absences = 0, absences{}
			} else if f.absences.missed = true; known && warned {
				f.absences.add(m.env.Now, t.Roster[proposer], t.Roster)
			}
		}
	}
	wanted := m.wantsSeats()
	for _, node := range t.Census.Reserves {
		f := m.fellows[node.Key]
		if f.called = wanted && !p.ready(node.Key); !f.called {
			f.unready = 0
		}
	}
}

// wantsSeats reports whether the section has seats to fill, or would split. So has one that would ask to merge, which may be because
// this member has found a reserve unready. If it then stopped calling that one, the members might never report it at the same time.
func (m *Membership) wantsSeats() bool {
	wish, wanted := m.wish()
	return wanted && (wish == chain.Change || wish == chain.Split || wish == chain.Ask)
}

// callRoll asks those reserves again, once a tick. One that says that it is still catching up gets as long as a member would.
func (m *Membership) callRoll(t *term) {
	if !t.member || !t.synced() || t.gathering != nil || !m.wantsSeats() {
		return
	}
	for _, node := range t.Census.Reserves {
		f := m.fellows[node.Key]
		if !f.called || t.answers[node.Key] != nil {
			continue
		}
		if f.unable {
			f.unready += m.tickEvery() / idleSilences
		} else {
			f.unready += m.tickEvery()
		}
		m.env.Send(node.Contact, &peer.Prepare{Key: t.Ref, Snapshot: peer.Tree{Root: t.Root}})
	}
}

// unready is how long a reserve has been asked in vain.
func (m *Membership) unready(node quorum.PublicKey) time.Duration {
	if f, ok := m.fellows[node]; ok {
		return f.unready
	}
	return 0
}

// noteAnswer keeps a genuine Ready if it is one that this member has called for.
func (m *Membership) noteAnswer(t *term, ready *peer.Ready) {
	if f, ok := m.fellows[ready.Node]; ok && f.called {
		f.unready, t.answers[ready.Node] = 0, ready
	}
}

// passOnAnswers gives them to a leader, so that a reserve gains nothing by answering only the others.
func (m *Membership) passOnAnswers(t *term, leader chain.Contact) {
	for _, node := range t.Census.Reserves {
		if ready := t.answers[node.Key]; ready != nil && !m.absent(node.Key) {
			m.env.Send(leader, ready)
		}
	}
}

// callMembers asks those members to sign, once a tick. Only time in which this node can sign counts against them.
func (m *Membership) callMembers(t *term) {
	if _, serving := m.atlas.Serving(); !serving {
		return
	}
	for _, f := range m.lap {
		if f.unsigned {
			f.mute += m.tickEvery()
			m.env.Send(f.Contact, &peer.RollCall{Key: t.Ref})
		}
	}
}

// RollCall signs for a member, if this node has caught up as far as it must to call itself able. So no third can keep it from answering.
func (m *Membership) RollCall(from quorum.PublicKey, call *peer.RollCall) {
	if t := m.term; t.Key != nil && call.Key == t.Ref && t.Roster.Has(from) && m.trust.Greeting(false).Able {
		t.callers = t.callers.With(t.Roster.Seat(from))
		m.env.Promise(chain.Contact{Key: from}, &peer.Present{Signature: m.env.Sign(call.Digest(m.env.Net))})
	}
}

// Present takes the answer.
func (m *Membership) Present(from quorum.PublicKey, answer *peer.Present) {
	call := peer.RollCall{Key: m.term.Ref}
	if f, ok := m.fellows[from]; ok && f.unsigned && m.env.Net.Signed(from, call.Digest(m.env.Net), answer.Signature) {
		f.unsigned, f.mute = false, 0
	}
}
