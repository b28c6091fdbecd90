package trust

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/relay"
	"github.com/lanternet/lanternet/quorum"
)

// longAnswers is how many of the members that get a wide question answer it with a long chain.
const longAnswers = 3

// Ask answers a peer.
func (t *Trust) Ask(from quorum.PublicKey, m *peer.Ask) {
	if _, fellow := t.atlas.Own().Find(from); fellow && m.Brief && m.Forward {
		t.scoutFor(from, m)
	} else {
		t.answer(from, m, t.env.Now)
	}
}

func (t *Trust) answer(from quorum.PublicKey, m *peer.Ask, asked time.Time) {
	if m.Brief {
		t.spareWalk(from, m)
	}
	t.serve(m, func(tell *peer.Tell) {
		if tell == nil {
			return
		}
		// By now the peer has asked others, so what it said it lacked may no longer be so.
		if t.env.Now.Sub(asked) > t.patienceAt(m.Address) && len(tell.Proof.Links) > 0 {
			if _, archived := t.atlas.Prove(tell.Key, m.Known); archived {
				tell.Earlier, tell.Proof.Links, tell.Late = nil, nil, true
			}
		}
		if _, fellow := t.atlas.Own().Find(from); fellow && atlas.LastPage(&tell.Proof) && atlas.Lacks(m.Known, tell.Key) {
			tell.Trails = t.atlas.Trails(tell.Key)
		}
		if m.Brief && m.Census && tell.Census == nil && atlas.LastPage(&tell.Proof) {
			l := t.listed(t.atlas.Head(m.Address))
			tell.Census, tell.Moves = l.census, l.moves
		}
		t.offerRevisions(from, m.Revision) // first, since a checkpoint may need them
		t.env.Send(chain.Contact{Key: from}, tell)
	})
}

// Arrived answers a question that was routed here. The relays add the trail, if it takes one.
func (t *Trust) Arrived(arrival *relay.Arrival, m *peer.Ask) {
	if m.Address != arrival.To {
		return
	}
	m.Forward, m.Brief = false, false
	t.serve(m, func(tell *peer.Tell) {
		// Every relay passes on every author's answer, and a page of links is large.
		if len(tell.Links()) > atlas.MaxPushed && arrival.Rank() >= longAnswers {
			return
		}
		var subject *chain.Ref
		if atlas.LastPage(&tell.Proof) && t.wantsTrail(m, tell.Key) {
			subject = &tell.Key
		}
		arrival.Answer(tell, subject)
	})
}

// ListDark answers a search for the members of a neighbour that is cut off, and reports whether it could. The asker can
// then offer its mail straight to those members, where it would otherwise search ever wider for as long as the outage lasts.
func (t *Trust) ListDark(arrival *relay.Arrival) bool {
	m, ok := peer.DecodeAs[*peer.Ask](arrival.Body)
	if !ok || m.Address != arrival.To || !m.Census || m.Checkpoint {
		return false
	}
	head := t.atlas.Head(m.Address)
	if !t.atlas.Live(head.Key) || t.wantsTrail(m, head.Ref) || !t.atlas.Near(head.Ref, m.Known, atlas.MaxPushed) {
		return false
	}
	m.Brief = false
	tell, _ := t.tell(m, head)
	if tell.Census != nil {
		arrival.Answer(tell, nil)
	}
	return tell.Census != nil
}

// wantsTrail reports whether an asker can come to trust a key only by a trail.
func (t *Trust) wantsTrail(ask *peer.Ask, key chain.Ref) bool {
	return !ask.Checkpoint && atlas.Lacks(ask.Known, key) && !t.atlas.Follows(t.env.Now, key, ask.Known)
}

// serve calls reply once, with nil if no answer could be had.
func (t *Trust) serve(ask *peer.Ask, reply func(*peer.Tell)) {
	head := t.atlas.Head(ask.Address)
	if t.starts(ask, head) {
		t.start(ask, head, reply)
		return
	}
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
		t.forward(ask, func(tell *peer.Tell) { t.addCheckpoint(ask, tell, reply) })
	}
}

// addCheckpoint gives a routed answer the checkpoint that was asked for, if it came without. Any
// relay could have taken that off, and the anchors can be asked without one.
func (t *Trust) addCheckpoint(ask *peer.Ask, tell *peer.Tell, reply func(*peer.Tell)) {
	if tell == nil || !ask.Checkpoint || !atlas.LastPage(&tell.Proof) {
		reply(tell)
		return
	}
	names := func(checkpoint *chain.Checkpoint) bool { return checkpoint != nil && checkpoint.For == tell.Key }
	finish := func() {
		if own := t.atlas.Checkpoint(tell.Key); names(own) {
			tell.Proof.Checkpoint = own
		}
		reply(tell)
	}
	if names(tell.Proof.Checkpoint) || names(t.atlas.Checkpoint(tell.Key)) || !atlas.Lacks(ask.Known, tell.Key) {
		finish()
	} else {
		t.checkpoint(tell.Key, finish)
	}
}

// suffices reports whether a whole proof of a head is news enough, without asking its section.
func (t *Trust) suffices(ask *peer.Ask, head chain.Trusted) bool {
	return !ask.Checkpoint && atlas.Lacks(ask.Known, head.Ref) && t.atlas.Live(head.Key)
}

// endsAt reports whether a full page happens to reach the head, so that its receiver may ask for no other.
func (t *Trust) endsAt(head chain.Ref, known chain.Known, page *chain.Proof) bool {
	if len(page.Links) == 0 {
		return false
	}
	before, _ := t.atlas.FullPages(head, known, 1)
	return len(before) == 0
}

// tell answers from what the node has, and reports whether that is all it takes.
func (t *Trust) tell(ask *peer.Ask, head chain.Trusted) (*peer.Tell, bool) {
	tell, known, whole := &peer.Tell{ID: ask.ID, Key: head.Ref}, ask.Known, false
	if ask.Long {
		tell.Earlier, known = t.atlas.FullPages(head.Ref, known, peer.MaxEarlier)
	}
	if ask.Brief {
		tell.Proof = t.atlas.Brief(head.Ref, known)
	} else {
		tell.Proof, whole = t.atlas.Proof(head.Ref, known)
	}
	last := atlas.LastPage(&tell.Proof)
	if ask.Census && (last || t.endsAt(head.Ref, known, &tell.Proof)) {
		tell.Census, tell.Moves = t.census(head.Key)
	}
	if !last {
		return tell, whole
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
