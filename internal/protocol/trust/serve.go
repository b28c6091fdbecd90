package trust

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/relay"
	"github.com/lanternet/lanternet/quorum"
)

// longAnswers is how many of the members that get a wide question answer it with a long chain.
const longAnswers = 3

// Server answers the questions of peers and clients about keys.
type Server struct {
	view
	fetcher     *fetcher
	censuses    *censusCache
	checkpoints *Checkpoints
	inclusions  *Inclusions
	table       *Table

	prover    prover
	forwarder *forwarder
	clocks    clockCheck
	waiting   map[call.ID]*env.Timer // the clients' questions that wait for the table or a vouch
	unvouched env.Waitlist           // those that wait for a vouch
}

// Ask answers a peer.
func (s *Server) Ask(from quorum.PublicKey, m *peer.Ask) {
	if _, ours := s.atlas.Own().Find(from); ours && m.Brief && m.Forward {
		s.fetchFor(from, m)
	} else {
		s.answer(from, m, s.env.Now)
	}
}

func (s *Server) answer(from quorum.PublicKey, m *peer.Ask, asked time.Time) {
	if m.Brief {
		s.table.spareWalk(from, m)
		m.Forward = m.Forward || s.owesProof(from, m)
	}
	s.serve(m, func(tell *peer.Tell) {
		if tell == nil {
			return
		}
		// By now the peer has asked others, so what it said it lacked may no longer be so.
		if s.env.Now.Sub(asked) > s.answerTimeoutAt(m.Address) && len(tell.Proof.Links) > 0 {
			if _, archived := s.atlas.Prove(tell.Key, m.Known); archived {
				tell.Earlier, tell.Proof.Links, tell.Late = nil, nil, true
			}
		}
		if _, ours := s.atlas.Own().Find(from); ours && atlas.LastPage(&tell.Proof) && atlas.Lacks(m.Known, tell.Key) {
			tell.Trails = s.atlas.Trails(tell.Key)
		}
		if m.Brief && m.Census && tell.Census == nil && atlas.LastPage(&tell.Proof) {
			l := s.censuses.listed(s.atlas.Head(m.Address))
			tell.Census, tell.Moves = l.census, l.moves
		}
		s.offerRevisions(from, m.Revision) // first, since a checkpoint may need them
		s.env.Send(chain.Contact{Key: from}, tell)
	})
}

// owesProof reports whether a peer in the section lacks a few links for which this node has neither a checkpoint nor a
// trail. The node then fetches one for all its peers and clients. Each peer would otherwise route a wide question.
func (s *Server) owesProof(asker quorum.PublicKey, ask *peer.Ask) bool {
	head := s.atlas.Head(ask.Address)
	if _, ours := s.atlas.Own().Find(asker); !ours || !s.atlas.Live(head.Key) {
		return false
	}
	return s.prover.needsTrail(ask, head) && s.atlas.Near(head.Ref, ask.Known, atlas.MaxPushed)
}

// Arrived answers a question that was routed here. The relays add the trail, if it takes one.
func (s *Server) Arrived(arrival *relay.Arrival, m *peer.Ask) {
	if m.Address != arrival.To {
		return
	}
	m.Forward, m.Brief = false, false
	if arrival.Rank() >= longAnswers && !s.inclusions.sufficient() {
		m.Leap = false // The first few members ask the anchors.
	}
	s.serve(m, func(tell *peer.Tell) {
		// Every relay passes on every author's answer, and a page of links is large.
		if tell == nil || len(tell.Links()) > atlas.MaxPushed && arrival.Rank() >= longAnswers {
			return
		}
		s.answerRouted(arrival, m, tell)
	})
}

func (s *Server) answerRouted(arrival *relay.Arrival, m *peer.Ask, tell *peer.Tell) {
	var subject *chain.Ref
	if atlas.LastPage(&tell.Proof) && s.prover.wantsTrail(m, tell.Key) {
		subject = &tell.Key
		if m.Word && tell.Leap == nil {
			if checkpoint := s.inclusions.checkpoint(tell.Key); checkpoint != nil {
				tell.Proof.Checkpoint, subject = checkpoint, nil
			}
		}
	}
	arrival.Answer(tell, subject)
}

// ListDark answers a search for the members of a neighbour that is cut off, and reports whether it could. The asker can
// then offer its mail straight to those members, where it would otherwise search ever wider for as long as the outage
// lasts.
func (s *Server) ListDark(arrival *relay.Arrival) bool {
	m, ok := peer.DecodeAs[*peer.Ask](arrival.Body)
	if !ok || m.Address != arrival.To || !m.Census || m.Checkpoint {
		return false
	}
	head := s.atlas.Head(m.Address)
	if !s.atlas.Live(head.Key) || !s.atlas.Near(head.Ref, m.Known, atlas.MaxPushed) {
		return false
	}
	m.Brief = false
	tell, _ := s.prover.tell(m, head)
	if tell.Census != nil {
		s.answerRouted(arrival, m, tell)
	}
	return tell.Census != nil
}

// serve calls reply once, with nil if no answer could be had.
func (s *Server) serve(ask *peer.Ask, reply func(*peer.Tell)) {
	head := s.atlas.Head(ask.Address)
	if s.prover.starts(ask, head) {
		s.start(ask, head, reply)
		return
	}
	ours := head.Ref == s.atlas.Own().Ref
	if ours && s.serveLeap(ask, head, s.env.Now, reply) {
		return
	}
	tell, whole := s.prover.tell(ask, head)
	switch {
	case ours && ask.Checkpoint && tell.Proof.Checkpoint == nil && atlas.LastPage(&tell.Proof) && s.atlas.Live(head.Key):
		s.checkpoints.request(head.Ref, func() {
			tell, _ := s.prover.tell(ask, head)
			if tell.Proof.Checkpoint == nil {
				tell.Proof.Checkpoint = s.atlas.Checkpoint(head.Ref) // an older one may do
			}
			reply(tell)
		})
	case ours || !ask.Forward || !s.atlas.Settled(), whole && s.prover.suffices(ask, head) && (tell.Census != nil || !ask.Census):
		reply(tell)
	default:
		s.forwarder.forward(ask, func(tell *peer.Tell) { s.addCheckpoint(ask, tell, reply) })
	}
}

// serveLeap answers with a leap to the section's own key, or waits for the anchors' word. It reports false if the
// asker is to have the links instead.
func (s *Server) serveLeap(ask *peer.Ask, own chain.Trusted, asked time.Time, reply func(*peer.Tell)) bool {
	if !s.prover.offersLeap(ask, own) {
		return false
	}
	from, far := s.atlas.LeapHeads(s.env.Now, own, ask.Known)
	if !far || !s.Rooted(own.Ref) {
		return false
	}
	if indexed := s.atlas.IndexStep(own); !indexed {
		return false
	}
	s.inclusions.renew()
	if leap, ok := s.atlas.ProveLeap(s.env.Now, own, from, s.inclusions.of(own.Ref)); ok {
		reply(s.prover.tellLeap(ask, own, leap))
		return true
	}
	if !s.inclusions.expected() {
		return false
	}
	again := func() {
		switch {
		case s.atlas.Own().Ref == own.Ref && s.serveLeap(ask, own, asked, reply):
		case s.env.Now.Sub(asked) > s.answerTimeout():
			reply(nil) // The asker has asked again by now, and would get the links twice.
		default:
			s.serve(ask, reply)
		}
	}
	if waits := s.inclusions.await(again); !waits {
		reply(nil)
	}
	return true
}

// addCheckpoint gives a routed answer the checkpoint that was asked for, if it came without. Any
// relay could have taken that off, and the anchors can be asked without one.
func (s *Server) addCheckpoint(ask *peer.Ask, tell *peer.Tell, reply func(*peer.Tell)) {
	if tell == nil || !ask.Checkpoint || !atlas.LastPage(&tell.Proof) {
		reply(tell)
		return
	}
	names := func(checkpoint *chain.Checkpoint) bool { return checkpoint != nil && checkpoint.For == tell.Key }
	finish := func() {
		if own := s.atlas.Checkpoint(tell.Key); names(own) {
			tell.Proof.Checkpoint = own
		}
		reply(tell)
	}
	if names(tell.Proof.Checkpoint) || names(s.atlas.Checkpoint(tell.Key)) || !atlas.Lacks(ask.Known, tell.Key) {
		finish()
	} else {
		s.checkpoints.request(tell.Key, finish)
	}
}
