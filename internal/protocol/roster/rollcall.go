package roster

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/health"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/quorum"
)

// RollCall checks, at first hand, the nodes whose Readies a handover lacked. A leader's word is not enough to evict.
//
// Seats go in order, so reserves that answer probes but give no leader a Ready can keep those behind them out for good.
// So while seats are free, each member asks such a reserve for a Ready itself. The member then either passes that Ready
// on to the leader, or reports the reserve as silent.
//
// A member is called too, since its word that it can sign may be false. A Ready that nobody wants could seal the key,
// so a member is asked for a signature that promises nothing. It has as long as if it said that it cannot sign.
type RollCall struct {
	env    *env.Env
	trust  *trust.Trust
	term   *term.Term
	health *health.Detector

	peers   term.PerPeer[attendance]
	answers map[quorum.PublicKey]*peer.Ready // of reserves, in this term
	callers quorum.Seats                     // whose calls this member has answered in this term
}

// attendance is one peer's record in handovers.
type attendance struct {
	called  bool          // it is a reserve whose Ready the last handover wanted, and lacked
	unready time.Duration // for how long this member has since asked it for one in vain

	unsigned bool          // it is a member whose Ready the last handover lacked, and has not answered a call since
	ignored  time.Duration // for how long this member has called it in vain
	absences absences
}

func (c *RollCall) begin() { c.answers, c.callers = map[quorum.PublicKey]*peer.Ready{}, 0 }

func (c *RollCall) follow(peers []chain.Node) {
	c.peers.Follow(peers)
	for _, member := range c.term.Roster {
		if a, ok := c.peers[member]; ok {
			a.called, a.unready = false, 0
		}
	}
}

// of returns a node's record, which is clean if the node is no peer.
func (c *RollCall) of(node quorum.PublicKey) attendance {
	if a, ok := c.peers[node]; ok {
		return *a
	}
	return attendance{}
}

// noteMembers notes the members whose Readies a decided proposal lacks.
func (c *RollCall) noteMembers(p *successor.Proposal) {
	t := c.term
	proposer, known := t.Agreement.Proposer()
	for _, member := range t.Roster {
		a, ok := c.peers[member]
		if !ok {
			continue
		}
		a.unsigned = !p.HasReady(member)
		if !a.unsigned {
			a.ignored, a.absences = 0, absences{}
			continue
		}
		// Any member can make another keep back its Ready, until that one has been missed and all could call it.
		warned := a.absences.missed && c.env.Now.Sub(t.Began) >= 2*term.Tick(c.env)
		a.absences.missed = true
		if known && warned {
			a.absences.add(c.env.Now, t.Roster[proposer], t.Roster)
		}
	}
}

// noteReserves notes the reserves whose Readies a decided proposal lacks, if seats are wanted.
func (c *RollCall) noteReserves(p *successor.Proposal, wanted bool) {
	for _, node := range c.term.Census.Reserves {
		a := c.peers[node.Key]
		a.called = wanted && !p.HasReady(node.Key)
		if !a.called {
			a.unready = 0
		}
	}
}

// CallReserves asks those reserves for a Ready again, and counts a tick against each.
// A reserve that says that it is still catching up gets as long as a member would.
func (c *RollCall) CallReserves() {
	t, tick := c.term, term.Tick(c.env)
	for _, node := range t.Census.Reserves {
		a := c.peers[node.Key]
		if !a.called || c.answers[node.Key] != nil {
			continue
		}
		if c.health.Unable(node.Key) {
			a.unready += tick / health.IdleSilences
		} else {
			a.unready += tick
		}
		c.env.Send(node.Contact, &peer.Prepare{Key: t.Ref, Snapshot: peer.Tree{Root: t.Root}})
	}
}

// Called reports whether this member wants a reserve's Ready.
func (c *RollCall) Called(node quorum.PublicKey) bool { return c.of(node).called }

// NoteReady keeps a genuine Ready, if this member has called for it.
func (c *RollCall) NoteReady(ready *peer.Ready) {
	if a, ok := c.peers[ready.Node]; ok && a.called {
		a.unready, c.answers[ready.Node] = 0, ready
	}
}

// PassOnReadies gives those Readies to a leader, so that a reserve gains nothing by answering only the other members.
func (c *RollCall) PassOnReadies(leader chain.Contact) {
	for _, node := range c.term.Census.Reserves {
		if ready := c.answers[node.Key]; ready != nil && !c.health.Suspected(node.Key) {
			c.env.Send(leader, ready)
		}
	}
}

// CallMembers asks the members that were missed to sign, and counts a tick against each.
// Call it only while this node can sign.
func (c *RollCall) CallMembers() {
	for _, node := range c.health.Peers() {
		if a := c.peers[node.Key]; a.unsigned {
			a.ignored += term.Tick(c.env)
			c.env.Send(node, &peer.RollCall{Key: c.term.Ref})
		}
	}
}

// Answer signs for a member that calls, if this node has caught up as far as it must to call itself able.
// So no third of the members can keep it from answering.
func (c *RollCall) Answer(from quorum.PublicKey, call *peer.RollCall) {
	t := c.term
	if t.Key == nil || call.Key != t.Ref {
		return
	}
	if t.Roster.Has(from) && c.trust.NewHello(false).Able {
		c.callers = c.callers.With(t.Roster.Seat(from))
		c.env.Promise(chain.Contact{Key: from}, &peer.Present{Signature: c.env.Sign(call.Digest(c.env.Net))})
	}
}

// Missed reports whether over a third of the members have called this one, so that its last Ready was truly missed.
func (c *RollCall) Missed() bool { return c.callers.Len() >= c.term.Roster.Witnesses() }

// Present takes a member's answer to a call.
func (c *RollCall) Present(from quorum.PublicKey, answer *peer.Present) {
	call := peer.RollCall{Key: c.term.Ref}
	if a, ok := c.peers[from]; ok && a.unsigned && c.env.Net.Signed(from, call.Digest(c.env.Net), answer.Signature) {
		a.unsigned, a.ignored = false, 0
	}
}
