package core_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// crowdAsks has so many clients, each of its own host, put one question to each of some nodes before anything is answered.
func (w *network) crowdAsks(nodes []*node, clients int, question call.Prove) (ids []call.ID) {
	for _, n := range nodes {
		var calls []core.Input
		for i := range clients {
			w.calls++
			ids, calls = append(ids, w.calls), append(calls, core.Call{ID: w.calls, Host: host(1 + i), Request: question})
		}
		w.turn(n, calls...)
	}
	return ids
}

// convinced checks that each answer proves a key to a client of its own.
func (w *network) convinced(ids []call.ID, key chain.Ref, client func() *chain.Verifier) {
	w.Helper()
	for i, id := range ids {
		if !has[call.Proved](w, id) {
			w.Fatalf("client %d got %v", i, w.events[id])
		}
		v, proved := client(), w.events[id][0].(call.Proved)
		_, refused := v.Add(w.now, &proved.Proof)
		if _, err := v.Key(w.now, key); err != nil || refused != nil {
			w.Fatalf("client %d has the verdicts %v and %v", i, refused, err)
		}
	}
}

// trailless returns a network whose last section has a new key. The first holds that, but no trail that convinces a client.
func trailless(t *testing.T) (w *network, question call.Prove, far chain.Ref, client func() *chain.Verifier) {
	w, old := renewedFarSection(t)
	far, home := w.status(w.nodes[3*seats]).Ref, w.nodes[1]
	links, _ := w.publicProof(old)
	for _, n := range w.nodes[:seats] {
		v, err := chain.NewVerifier(w.Network, n.store)
		if err := errors.Join(err, v.Adopt(links)); err != nil {
			t.Fatal(err)
		}
		w.start(n)
	}
	w.run(2 * time.Second)
	client = func() *chain.Verifier {
		v := w.clientAt(home.Address, false)
		v.Inherit([]*chain.Key{new(w.status(home).Key)})
		return v
	}
	return w, call.Prove{Address: old.Prefix.First(), Known: client().Known(old.Prefix), Table: true}, far, client
}

func TestCrowd(t *testing.T) {
	t.Parallel()
	t.Run("OneQuestionIsRoutedForAll", func(t *testing.T) {
		w := newNetwork(t, 2).warm()
		seed, far := w.nodes[1:2], w.nodes[3*seats]
		routed := w.routedQuestions(seed)
		ids := w.crowdAsks(seed, 100, call.Prove{Address: far.Address, Known: w.clientAt(far.Address, false).Known(w.status(far).Ref.Prefix)})
		w.run(time.Second)
		for _, id := range ids {
			if !has[call.Proved](w, id) || w.events[id][0].(call.Proved).Census == nil {
				t.Fatalf("a client got %v", w.events[id])
			}
		}
		if len(routed) != 1 {
			t.Errorf("%d questions were routed", len(routed))
		}
	})
	t.Run("ADarkSectionCostsWhatItDoesForOneClient", func(t *testing.T) {
		cost := func(clients int) int {
			w := newNetwork(t, 2).warm()
			seed, dark := w.nodes[1:2], w.nodes[3*seats:]
			stop(dark)
			routed := w.routedQuestions(seed)
			w.crowdAsks(seed, clients, call.Prove{Address: dark[0].Address, Checkpoint: true})
			w.run(20 * time.Second)
			return len(routed)
		}
		if one, many := cost(1), cost(100); one < 2 || many != one {
			t.Errorf("%d questions were routed for one client, and %d for a hundred", one, many)
		}
	})
	t.Run("TheFirstAskerMayHangUp", func(t *testing.T) {
		w := newNetwork(t, 2).warm()
		lost := false
		w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
			loses := !lost && is[*peer.Answer](m)
			lost = lost || loses
			return !loses
		}
		ids := w.crowdAsks(w.nodes[1:2], 2, call.Prove{Address: w.nodes[3*seats].Address, Checkpoint: true})
		w.turn(w.nodes[1], core.Call{ID: ids[0], Request: call.Hangup{}})
		if w.run(8 * time.Second); !lost || len(w.events[ids[0]]) > 0 || !has[call.Proved](w, ids[1]) {
			t.Errorf("they got %v and %v", w.events[ids[0]], w.events[ids[1]])
		}
	})
	t.Run("ASectionOnFullMachinesFetchesATrailOnce", func(t *testing.T) {
		w, question, far, client := trailless(t)
		members := w.nodes[1:seats] // an anchor takes no member's word
		w.runStrained(2*load.Busy, 2*time.Second, w.nodes[:seats]...)
		w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
			if tell, ok := m.(*peer.Tell); ok && among(members, to) && tell.Key == far && len(tell.Proof.Links) > 0 {
				t.Error("a member is sent a link that it has")
			}
			return true
		}
		routed := w.routedQuestions(w.nodes[:seats])
		ids := w.crowdAsks(members, 10, question)
		w.runStrained(2*load.Busy, time.Second, w.nodes[:seats]...)
		if w.convinced(ids, far, client); len(routed) != 1 {
			t.Errorf("%d questions were routed", len(routed))
		}
	})
	t.Run("AHostileDelegateCannotKeepATrailBack", func(t *testing.T) {
		for _, lies := range []bool{false, true} {
			w, question, far, client := trailless(t)
			w.runStrained(2*load.Busy, 2*time.Second, w.nodes[:seats]...)
			asked := 0
			w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				ask, ok := m.(*peer.Ask)
				if !ok || !ask.Forward {
					return true
				}
				if asked++; lies {
					w.send(to, from.Key, &peer.Tell{ID: ask.ID, Key: question.Known.Heads[0]})
				}
				return false
			}
			ids := w.crowdAsks(w.nodes[1:seats], 2, question)
			w.runStrained(2*load.Busy, 8*time.Second, w.nodes[:seats]...)
			if w.convinced(ids, far, client); asked == 0 {
				t.Error("no delegate was asked")
			}
		}
	})
	t.Run("NoAnswerIsMadeForAClientThatHasLeftTheTable", func(t *testing.T) {
		w, stale, far := strainedAndStale(t)
		ids := w.crowdAsks(stale[:1], 2, call.Prove{Address: w.nodes[0].Address, Table: true, Start: true})
		w.turn(stale[0], core.Call{ID: ids[0], Request: call.Hangup{}})
		w.runStrained(2*load.Busy, 8*time.Second, stale...)
		if len(w.events[ids[0]]) > 0 || !has[call.Proved](w, ids[1]) || !w.reopen(stale[0]).Table.Holds(far.Entry()) {
			t.Errorf("they got %v and %v", w.events[ids[0]], w.events[ids[1]])
		}
	})
	t.Run("AMemberThatHasSkippedLinksStillGivesItsTablesKey", func(t *testing.T) {
		w := newRealNetwork(t, 2, 1)
		member, far := w.nodes[1], w.nodes[3*realSeats:]
		old := w.status(far[0]).Ref
		w.turn(far[realSeats-1], core.Leave{})
		w.run(10 * time.Second)
		if proved, _ := w.prove(member, w.clientAt(member.Address, false), old.Prefix); proved.Key.Generation <= old.Generation {
			t.Fatal("the member has not learned of a handover")
		}
		w.call(member, call.Prove{Address: old.Prefix.First(), Table: true, Start: true}) // which has the table admit the new key
		entry, _ := w.reopen(member).Table.At(old.Prefix.First())
		member.store.Delete(kv.Key(kv.Chain, []byte{'k'}, old.ID[:])) // as after a leap, its archive lacks the head's parent
		client, _ := chain.NewVerifier(w.Network, kv.NewMemory())
		client.Follow(member.Address, chain.Home)
		client.Inherit([]*chain.Key{new(w.status(member).Key)})
		routed := w.routedQuestions([]*node{member})
		id := w.call(member, call.Prove{Address: old.Prefix.First(), Known: client.Known(old.Prefix), Table: true, Start: true})
		w.run(time.Second)
		if len(routed) > 0 {
			t.Errorf("%d questions were routed", len(routed))
		}
		w.convinced([]call.ID{id}, entry.Ref, func() *chain.Verifier { return client })
	})
	t.Run("ACensusThatIsHeldIsLeftOut", func(t *testing.T) {
		w := newNetwork(t, 0)
		own := w.status(w.nodes[0]).Ref
		for held, sent := range map[quorum.Hash]bool{own.ID: false, {1}: true, {}: true} {
			id := w.call(w.nodes[0], call.Prove{Known: chain.Known{Heads: []chain.Ref{own}}, CensusOf: held})
			if proved := w.events[id][0].(call.Proved); proved.Key != own || (proved.Census != nil) != sent {
				t.Errorf("a client that holds that of %v gets %+v", held, proved)
			}
		}
	})
}
