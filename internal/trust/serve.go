package trust

import (
	"fmt"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/atlas"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/env"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/relay"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// longAnswers is how many of the members that get a wide question answer it with a long chain.
const longAnswers = 3

// forwardAttempts bounds the routing that a node does on another's behalf.
const forwardAttempts = 4

// Ask answers a peer.
func (t *Trust) Ask(from quorum.PublicKey, m *peer.Ask) {
	asked := t.env.Now
	t.serve(m, func(tell *peer.Tell) {
		if tell == nil {
			return
		}
		// By now the peer has asked others, so what it said it lacked may no longer be so.
		if t.env.Now.Sub(asked) > askTimeout && len(tell.Proof.Links) > 0 {
			if _, archived := t.atlas.Prove(tell.Key, m.Known); archived {
				tell.Proof.Links, tell.Late = nil, true
			}
		}
		t.env.Send(chain.Contact{Key: from}, tell)
	})
}

// Arrived answers a question that was routed here. The relays add the trail.
func (t *Trust) Arrived(arrival *relay.Arrival, m *peer.Ask) {
	if m.Address != arrival.To {
		return
	}
	m.Forward, m.Brief = false, false
	t.serve(m, func(tell *peer.Tell) {
		// Every relay passes on every author's answer, and a page of links is large.
		if len(tell.Proof.Links) > atlas.MaxPushed && arrival.Rank() >= longAnswers {
			return
		}
		var subject *chain.Ref
		if atlas.LastPage(&tell.Proof) && atlas.Lacks(m.Known, tell.Key) && !m.Checkpoint {
			subject = &tell.Key
		}
		arrival.Answer(tell, subject)
	})
}

// Prove answers a client.
func (t *Trust) Prove(id call.ID, request call.Prove) {
	ask := &peer.Ask{
		Address: request.Address, Known: request.Known, Checkpoint: request.Checkpoint, Forward: true,
		Census: true,
	}
	if !t.atlas.Settled() {
		t.env.Refuse(id, mail.ErrUnavailable)
		return
	}
	t.serve(ask, func(tell *peer.Tell) {
		if tell == nil {
			t.env.Refuse(id, fmt.Errorf("%w: the section at that address does not answer", mail.ErrUnavailable))
			return
		}
		t.env.Reply(id, call.Proved{Key: tell.Key, Proof: tell.Proof, Census: tell.Census}, true)
	})
}

// serve calls reply once, with nil if no answer could be had.
func (t *Trust) serve(ask *peer.Ask, reply func(*peer.Tell)) {
	head := t.atlas.Head(ask.Address)
	ours := head.Ref == t.atlas.Own().Ref
	tell, whole := t.tell(ask, head)
	switch {
	case ours && ask.Checkpoint && tell.Proof.Checkpoint == nil && atlas.LastPage(&tell.Proof) && t.atlas.Live(head.Key):
		t.checkpoint(head.Ref, func() {
			tell, _ := t.tell(ask, head)
			if tell.Proof.Checkpoint == nil {
				tell.Proof.Checkpoint = t.atlas.Checkpoint(head.Ref) // an older one may do
			}
			reply(tell)
		})
	case ours || !ask.Forward || !t.atlas.Settled(), whole && t.suffices(ask, head) && (tell.Census != nil || !ask.Census):
		reply(tell)
	default:
		t.forward(ask, reply)
	}
}

// suffices reports whether a whole proof of a head is news enough, without asking its section.
func (t *Trust) suffices(ask *peer.Ask, head chain.Trusted) bool {
	return !ask.Checkpoint && atlas.Lacks(ask.Known, head.Ref) && t.atlas.Live(head.Key)
}

// tell answers from what the node has, and reports whether that is all it takes.
func (t *Trust) tell(ask *peer.Ask, head chain.Trusted) (*peer.Tell, bool) {
	var proof chain.Proof
	var whole bool
	if ask.Brief {
		proof = t.atlas.Brief(head.Ref, ask.Known)
	} else {
		proof, whole = t.atlas.Proof(head.Ref, ask.Known)
	}
	tell := &peer.Tell{ID: ask.ID, Key: head.Ref, Proof: proof}
	if !atlas.LastPage(&proof) {
		return tell, whole
	}
	if ask.Census {
		tell.Census = t.atlas.CensusOf(head.Key)
	}
	// After a revival the checkpoint is all that can convince anyone, asked for or not.
	checkpoint := t.atlas.Checkpoint(head.Ref)
	if checkpoint != nil && (checkpoint.For == head.Ref || !ask.Checkpoint) && atlas.Lacks(ask.Known, checkpoint.For) {
		if ask.Checkpoint || ask.Census {
			tell.Proof.Checkpoint = checkpoint
		}
	}
	return tell, whole
}

// forward routes another's question, and passes on the first answer that this node can believe.
func (t *Trust) forward(ask *peer.Ask, reply func(*peer.Tell)) {
	if t.forwarding >= maxFetches {
		reply(nil)
		return
	}
	t.forwarding++
	var timer env.Timer
	finish := func(tell *peer.Tell) {
		if reply != nil {
			t.forwarding--
			t.env.Stop(&timer)
			reply(tell)
			reply = nil
		}
	}
	var latest int
	var try func(attempt int)
	try = func(attempt int) {
		if latest = attempt; attempt == forwardAttempts {
			finish(nil)
			return
		}
		t.env.Set(&timer, askTimeout, func() { try(attempt + 1) })
		t.route(ask, attempt, func(answer *peer.Tell) {
			if reply != nil {
				t.vet(ask, answer, finish)
			}
			// A bad answer shows a liar on the way, and clients do not wait long.
			if reply != nil && attempt == latest && attempt < relay.FirstGuarded && atlas.LastPage(&answer.Proof) {
				try(attempt + 1)
			}
		})
	}
	try(0)
}

// vet passes on an answer once this node trusts its key, and never if it is a
// fake. The asker would see through that too, but only to ask again and be sent
// the same way. As far as it can, the node answers with what it has checked.
func (t *Trust) vet(ask *peer.Ask, answer *peer.Tell, pass func(*peer.Tell)) {
	if !answer.Key.Prefix.Contains(ask.Address) {
		return
	}
	// The long past of a key that is trusted already is only the asker's to check.
	if _, trusted := t.atlas.Lookup(answer.Key.ID); !trusted || len(answer.Proof.Links) <= atlas.MaxPushed {
		t.atlas.Accept(&answer.Proof)
	}
	t.Await(answer.Key, Nobody, func() {
		head := t.atlas.Head(ask.Address)
		tell, whole := t.tell(ask, head)
		if head.Ref != answer.Key || !t.atlas.Live(head.Key) {
			if whole && t.suffices(ask, head) {
				pass(tell) // the search for that key has found a better one
			}
			return
		}
		if _, archived := t.atlas.Prove(head.Ref, ask.Known); !archived {
			// The key was inherited without its chain, so only the asker can check these.
			tell.Proof.Links, tell.Proof.Widen = answer.Proof.Links, answer.Proof.Widen
		}
		if atlas.LastPage(&tell.Proof) {
			if !whole && t.atlas.CheckTrail(t.env.Now, head.Ref, answer.Proof.Trail) == nil {
				tell.Proof.Trail = answer.Proof.Trail
				t.atlas.KeepTrail(answer.Proof.Trail)
			}
			if checkpoint := answer.Proof.Checkpoint; checkpoint != nil && checkpoint.Check(t.env.Net) == nil {
				tell.Proof.Checkpoint = checkpoint
			}
			if census := answer.Census; census != nil && census.Hash(t.env.Net) == head.Census {
				tell.Census = census
			}
		}
		pass(tell)
	})
}
