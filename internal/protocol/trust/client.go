package trust

import (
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
func (t *Trust) Prove(id call.ID, request call.Prove) {
	if !t.atlas.Settled() {
		t.env.Refuse(id, mail.ErrUnavailable)
		return
	}
	if request.Challenge != nil {
		t.passChallenge(id, request)
		return
	}
	if request.Current {
		request.Known = t.atlas.Known(t.atlas.Head(request.Address).Prefix)
	}
	ask := &peer.Ask{
		Address: request.Address, Known: request.Known, Checkpoint: request.Checkpoint, Forward: true,
		Census: !request.Table, Start: request.Start && request.Checkpoint,
	}
	reply := func(tell *peer.Tell) {
		if tell == nil {
			t.env.Refuse(id, fmt.Errorf("%w: the section at that address does not answer", mail.ErrUnavailable))
			return
		}
		t.env.Reply(id, call.Proved{
			Key: tell.Key, Proof: tell.Proof, Census: tell.Census, Moves: tell.Moves, Sibling: t.absorbers(tell.Key),
			Revisions: t.env.Net.RevisionsAfter(request.Revision),
		}, true)
	}
	head := t.atlas.Head(request.Address)
	switch {
	case request.Checkpoint:
		t.serve(ask, reply)
	case head.Ref == t.atlas.Own().Ref:
		t.serveOwn(ask, reply)
	case request.Table && t.farBehind(request, head):
		t.awaitTable(ask, request.Start, reply)
	default:
		t.serve(ask, reply)
	}
}

// absorbers returns the APIs of the members that may absorb a key, if it is this node's own. Should the
// section be cut off once it has yielded, they alone can tell its clients that the merge has been made.
func (t *Trust) absorbers(key chain.Ref) (apis []string) {
	own := t.atlas.Own()
	if key != own.Ref || !own.Asking() {
		return nil
	}
	for _, neighbour := range t.atlas.Neighbours() {
		for _, member := range t.moves.Of(neighbour.Members).Apply(neighbour.Members) {
			if neighbour.Prefix == own.Prefix.Sibling() && member.API != "" {
				apis = append(apis, member.API)
			}
		}
	}
	return apis
}

// serveOwn proves the section's own key, without the chain of any sibling that it has merged with.
func (t *Trust) serveOwn(ask *peer.Ask, reply func(*peer.Tell)) {
	own := t.atlas.Own()
	if atlas.Lacks(ask.Known, own.Ref) && !t.atlas.Near(own.Ref, ask.Known, atlas.MaxPushed) {
		if proof, ok := t.atlas.MergeProof(ask.Address, ask.Known); ok {
			census, moves := t.census(own.Key)
			reply(&peer.Tell{Key: own.Ref, Proof: proof, Census: census, Moves: moves})
			return
		}
	}
	t.serve(ask, reply)
}

// farBehind reports whether a client may need more than a few links to reach the newest key at an address.
// That is so whenever its key has expired and this node's has too, or its own only claims to be the later.
// And from an expired key, no one trail convinces it but its own section's vouch.
func (t *Trust) farBehind(request call.Prove, head chain.Trusted) bool {
	if request.Start && (!t.atlas.Live(head.Key) || !head.Prefix.Neighbours(t.atlas.Own().Prefix)) {
		return true
	}
	return (request.Start || atlas.Lacks(request.Known, head.Ref)) && !t.atlas.Near(head.Ref, request.Known, atlas.MaxPushed)
}

// awaitTable answers once the section's table admits a live key for the address, or with nil if that takes too long.
func (t *Trust) awaitTable(ask *peer.Ask, lapsed bool, reply func(*peer.Tell)) {
	timer := new(env.Timer)
	t.env.Set(timer, tableTime, func() { reply(nil) })
	var admit func()
	admit = func() {
		head := t.atlas.Head(ask.Address)
		t.Admit(head.Ref, Nobody, func() {
			switch {
			case !timer.Running():
			case lapsed && t.atlas.Live(head.Key) && !t.listsLive(head):
				t.env.Wait(&t.unlisted, admit)
				p := t.petition(head, 0)
				p.itself, p.until = true, t.env.Now.Add(petitionFor)
			default:
				t.env.Stop(timer)
				t.serveFromTable(ask, lapsed, reply)
			}
		})
	}
	if t.atlas.Live(t.atlas.Head(ask.Address).Key) {
		admit()
	} else {
		t.Poll(ask.Address, admit)
	}
}

// listsLive reports whether the table holds a head, or only entries at its addresses that will be live at any client.
func (t *Trust) listsLive(head chain.Trusted) bool {
	params := &t.env.Net.Params
	entries, _ := t.atlas.Table.Live().Overlapping(head.Prefix)
	expiring := func(e chain.TableEntry) bool { return t.env.Now.Sub(e.Birth) >= params.Lifetime-params.Skew }
	return t.atlas.Table.Holds(head.Entry()) || !slices.ContainsFunc(entries, expiring)
}

// serveFromTable answers as if the client held the table's keys already, and adds those.
func (t *Trust) serveFromTable(ask *peer.Ask, lapsed bool, reply func(*peer.Tell)) {
	head := t.atlas.Head(ask.Address)
	if !t.atlas.Live(head.Key) {
		reply(nil)
		return
	}
	known := ask.Known
	if lapsed {
		known.Tips = nil // it holds those unproved, and needs the table's word for them
	}
	keys, bases, ok := t.atlas.TableBases(head.Ref, known)
	if !ok || len(keys) == 0 {
		t.serve(ask, reply)
		return
	}
	// A client with no live key there is served by any. It will ask again if it needs a later one.
	if key := keys[0]; key.Ref == head.Ref || (lapsed && t.serves(key, ask)) {
		reply(&peer.Tell{Key: key.Ref, Proof: chain.Proof{Bases: bases[:1]}})
		return
	}
	ask.Known = ask.Known.With(keys)
	t.serve(ask, func(tell *peer.Tell) {
		if tell != nil {
			tell.Proof.Bases = bases
		}
		reply(tell)
	})
}

// serves reports whether a key will be live at a client that asks about some address, whatever its clock.
func (t *Trust) serves(key chain.Trusted, ask *peer.Ask) bool {
	return key.Prefix.Contains(ask.Address) && key.Live(t.env.Net, t.env.Now.Add(t.env.Net.Params.Skew))
}
