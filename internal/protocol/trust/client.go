package trust

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
)

// A client never repeats a walk that its section has made, or is making. It is given the
// section's own entry for a distant key, and only the few links that have come since.

// tableTime is how long a client's question waits for its section to catch up. The client waits a little longer.
const tableTime = 6 * time.Second

// Prove answers a client.
func (s *Server) Prove(id call.ID, request call.Prove) {
	if !s.atlas.Settled() {
		s.env.Refuse(id, mail.ErrUnavailable)
		return
	}
	if request.Challenge != nil {
		s.clocks.passChallenge(id, request)
		return
	}
	if request.Current {
		request.Known = s.atlas.Known(s.atlas.Head(request.Address).Prefix)
	}
	ask := &peer.Ask{
		Address: request.Address, Known: request.Known, Checkpoint: request.Checkpoint, Forward: true,
		Census: !request.Table, Start: request.Start && request.Checkpoint,
	}
	reply := func(tell *peer.Tell) {
		if tell == nil {
			s.env.Refuse(id, fmt.Errorf("%w: the section at that address does not answer", mail.ErrUnavailable))
			return
		}
		census := tell.Census
		if tell.Key.ID == request.CensusOf {
			census = nil
		}
		s.env.Reply(id, call.Proved{
			Key: tell.Key, Proof: tell.Proof, Census: census, Moves: tell.Moves, Sibling: s.absorbers(tell.Key),
			Revisions: s.env.Net.RevisionsAfter(request.Revision),
		}, true)
	}
	head := s.atlas.Head(request.Address)
	switch {
	case request.Checkpoint:
		s.serve(ask, reply)
	case head.Ref == s.atlas.Own().Ref:
		s.serveOwn(ask, reply)
	case request.Table && s.farBehind(request, head):
		s.awaitTable(id, ask, request.Start, reply)
	case s.lacksVouch(ask):
		s.awaitVouch(id, ask, reply)
	default:
		s.serve(ask, reply)
	}
}

// Hangup ends the work for a client's question. A client that finds a node slow asks the next.
// Its questions would otherwise outlast it, and go ever wider. What the section has begun to fetch, it still fetches.
func (s *Server) Hangup(id call.ID) {
	s.forwarder.hangup(id)
	s.endWait(id)
}

// endWait has a client's question wait for the table or a vouch no longer.
func (s *Server) endWait(id call.ID) {
	if timer, waits := s.waiting[id]; waits {
		s.env.Stop(timer)
		delete(s.waiting, id)
	}
}

// absorbers returns the APIs of the members that may absorb a key, if it is this node's own. Should the
// section be cut off once it has yielded, they alone can tell its clients that the merge has been made.
func (s *Server) absorbers(key chain.Ref) (apis []string) {
	own := s.atlas.Own()
	if key != own.Ref || !own.Asking() {
		return nil
	}
	for _, neighbour := range s.atlas.Neighbours() {
		for _, member := range s.moves.Of(neighbour.Members).Apply(neighbour.Members) {
			if neighbour.Prefix == own.Prefix.Sibling() && member.API != "" {
				apis = append(apis, member.API)
			}
		}
	}
	return apis
}

// serveOwn proves the section's own key, without the chain of any sibling that it has merged with.
func (s *Server) serveOwn(ask *peer.Ask, reply func(*peer.Tell)) {
	own := s.atlas.Own()
	if atlas.Lacks(ask.Known, own.Ref) && !s.atlas.Near(own.Ref, ask.Known, atlas.MaxPushed) {
		if proof, ok := s.atlas.MergeProof(ask.Address, ask.Known); ok {
			census, moves := s.census(own.Key)
			reply(&peer.Tell{Key: own.Ref, Proof: proof, Census: census, Moves: moves})
			return
		}
	}
	s.serve(ask, reply)
}

// lacksVouch reports whether a client needs the section's vouch for a neighbour's key, which is still being made.
func (s *Server) lacksVouch(ask *peer.Ask) bool {
	head := s.atlas.Head(ask.Address)
	if !head.Prefix.Neighbours(s.atlas.Own().Prefix) || !s.prover.suffices(ask, head) {
		return false
	}
	_, vouched := s.atlas.Vouch(head.Ref.ID)
	return !vouched && s.atlas.CheckpointFor(head.Ref) == nil
}

// awaitVouch answers once that vouch has come, or its first gatherer has had its turn. The neighbour could add nothing.
func (s *Server) awaitVouch(id call.ID, ask *peer.Ask, reply func(*peer.Tell)) {
	timer := new(env.Timer)
	answer := func() {
		s.endWait(id)
		s.serve(ask, reply)
	}
	s.waiting[id] = timer
	s.env.Set(timer, firstTurn, answer)
	var look func()
	look = func() {
		switch {
		case !timer.Running():
		case s.lacksVouch(ask):
			s.env.Wait(&s.unvouched, look)
		default:
			answer()
		}
	}
	s.env.Wait(&s.unvouched, look)
}

// farBehind reports whether a client may need more than a few links to reach the newest key at an address.
// That is so whenever its key has expired and this node's has too, or its own only claims to be the later.
// And from an expired key, no one trail convinces it but its own section's vouch.
func (s *Server) farBehind(request call.Prove, head chain.Trusted) bool {
	if request.Start && (!s.atlas.Live(head.Key) || !head.Prefix.Neighbours(s.atlas.Own().Prefix)) {
		return true
	}
	return (request.Start || atlas.Lacks(request.Known, head.Ref)) && !s.atlas.Near(head.Ref, request.Known, atlas.MaxPushed)
}

// awaitTable answers once the section's table admits a live key for the address, or with nil if that takes too long.
func (s *Server) awaitTable(id call.ID, ask *peer.Ask, lapsed bool, reply func(*peer.Tell)) {
	timer := new(env.Timer)
	s.waiting[id] = timer
	s.env.Set(timer, tableTime, func() {
		s.endWait(id)
		reply(nil)
	})
	var admit func()
	admit = func() {
		head := s.atlas.Head(ask.Address)
		s.table.admit(head.Ref, Nobody, func() {
			switch {
			case !timer.Running():
			case lapsed && s.atlas.Live(head.Key) && !s.table.listsLive(head):
				s.table.awaitListing(head, admit)
			default:
				s.endWait(id)
				s.serveFromTable(id, ask, lapsed, reply)
			}
		})
	}
	if s.atlas.Live(s.atlas.Head(ask.Address).Key) {
		admit()
	} else {
		s.fetcher.poll(ask.Address, admit)
	}
}

// serveFromTable answers as if the client held the table's keys already, and adds those.
func (s *Server) serveFromTable(id call.ID, ask *peer.Ask, lapsed bool, reply func(*peer.Tell)) {
	head := s.atlas.Head(ask.Address)
	if !s.atlas.Live(head.Key) {
		reply(nil)
		return
	}
	known := ask.Known
	if lapsed {
		known.Tips = nil // it holds those unproved, and needs the table's word for them
	}
	keys, bases, ok := s.atlas.TableBases(head.Ref, known)
	if !ok && lapsed {
		if entry := s.entryAlone(ask); entry != nil {
			reply(entry)
			return
		}
	}
	if !ok || len(keys) == 0 {
		s.serve(ask, reply)
		return
	}
	entry := &peer.Tell{Key: keys[0].Ref, Proof: chain.Proof{Bases: bases[:1]}}
	willDo := lapsed && s.serves(keys[0], ask)
	// A head that is due for renewal has a successor by now. The receipt brings that link, and a fetch would too.
	if renewed := s.atlas.Age(head.Key) > s.env.Net.Params.Renewal; entry.Key == head.Ref || willDo && renewed {
		reply(entry)
		return
	}
	if willDo {
		reply = s.fallingBack(id, entry, reply)
	}
	ask.Known = ask.Known.With(keys)
	s.serve(ask, func(tell *peer.Tell) {
		if tell != nil {
			tell.Proof.Bases = bases
		}
		reply(tell)
	})
}

// fallingBack returns a reply that gives the table's entry, if no better answer comes soon. A client with no live key
// asks while its message is on its way. The receipt will be under the head, so that is worth a short wait.
func (s *Server) fallingBack(id call.ID, entry *peer.Tell, reply func(*peer.Tell)) func(*peer.Tell) {
	timer := new(env.Timer)
	s.waiting[id] = timer
	s.env.Set(timer, firstTurn, func() {
		s.endWait(id)
		reply(entry)
	})
	return func(tell *peer.Tell) {
		if timer.Running() {
			s.endWait(id)
			reply(cmp.Or(tell, entry))
		}
	}
}

// entryAlone answers with the table's key, if that will do for a client that holds no live one, or else nil. It is for a
// node that has skipped the links from that key to its own head, and would otherwise fetch the whole chain for the client.
func (s *Server) entryAlone(ask *peer.Ask) *peer.Tell {
	entry, _ := s.atlas.Table.At(ask.Address)
	key, held := s.atlas.Table.Key(entry.ID)
	if !held || !s.serves(key, ask) || slices.Contains(ask.Known.Heads, key.Ref) {
		return nil
	}
	base, listed := s.atlas.Table.Base(key)
	if !listed {
		return nil
	}
	return &peer.Tell{Key: key.Ref, Proof: chain.Proof{Bases: []chain.Base{base}}}
}

// serves reports whether a key will be live at a client that asks about some address, whatever its clock.
func (s *Server) serves(key chain.Trusted, ask *peer.Ask) bool {
	return key.Prefix.Contains(ask.Address) && key.Live(s.env.Net, s.env.Now.Add(s.env.Net.Params.Skew))
}
