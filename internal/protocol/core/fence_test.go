package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/quorum"
)

// A member that restarts may have voted in any round that was made before. A voter that signs one must first have shown it that.
func TestAVoterSignsNoEarlierRoundOnceItHasAnsweredARestartedMember(t *testing.T) {
	t.Parallel()
	for name, between := range map[string]func(w *network, voter *node){
		"at once":            func(*network, *node) {},
		"after its restart":  func(w *network, voter *node) { w.start(voter) },
		"after a clock step": func(w *network, voter *node) { w.misleadClock(voter) },
	} {
		for _, busy := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", busy: ", busy), func(t *testing.T) {
				t.Parallel()
				w := restoringNetwork(t, 0, 7)
				w.turn(w.nodes[6], core.Leave{}) // so that the tokens are zero, which anyone can foresee
				w.run(time.Minute)
				liar, asker, voter, s := w.nodes[0], w.nodes[1], w.nodes[2], w.writer(7)
				key := w.status(voter).Ref
				item := peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(1, 1)}, Position: s.at}
				round := &peer.Propose{Key: key, Voters: 1<<6 - 1, Items: []peer.Item{item}, Tokens: make([]peer.Token, 6)}
				votes := func() bool { return len(only[*peer.Vote](w.tell(voter, liar.Key, round))) > 0 }
				if busy && !votes() {
					t.Fatal("the voter does not vote")
				}
				answered := false
				w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
					answered = answered || from == voter && to == asker.Key && is[*peer.Contents](m)
					return !is[*peer.Compare](m) || from == voter || to == voter.Key && from == asker && !answered
				}
				w.start(asker)
				for end := w.now.Add(2 * time.Second); !answered; w.run(100 * time.Millisecond) {
					if w.now.After(end) {
						t.Fatal("the voter does not answer")
					}
					if busy && !votes() {
						t.Fatal("a round that was in flight is refused")
					}
				}
				between(w, voter)
				if w.run(3 * time.Second); w.status(voter).Stage != call.Member {
					t.Fatalf("the voter is %s", w.status(voter).Stage)
				}
				if votes() {
					t.Error("the voter signs a round from before")
				}
			})
		}
	}
}

// Or the liars would ask again with the new tokens, and add the vote that the member has forgotten.
func TestVotesUnderDifferentTokensDoNotCountTogether(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	s := w.writer(0)
	m, a := w.attempt(w.status(w.nodes[0]).Ref, seats, peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(1, 1)}, Position: s.at})
	m.Tokens[0][0]++
	if digest, _ := m.Batch(w.Network); digest == a.Digest(w.Network) {
		t.Error("they count together")
	}
}

// misleadClock has a node start afresh within its process, as it does when its clock is put right after a jump.
func (w *network) misleadClock(n *node) {
	const jump = 24 * time.Hour
	n.machine.Step(w.now.Add(jump), core.ClockSet{By: jump})
	n.machine.Flush(w.now.Add(jump))
	w.turn(n, core.ClockSet{By: -jump})
}

// The liars sign nothing, so every honest vote is needed. They say all the time that they have restarted, and that their own tokens have changed.
func TestLiarsThatKeepSayingThatTheyHaveRestartedStopNoMail(t *testing.T) {
	t.Parallel()
	for _, far := range []time.Duration{20 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(fmt.Sprint("one member is ", far, " away"), func(t *testing.T) {
			t.Parallel()
			w := restoringNetwork(t, 0, 7)
			liars, honest, key := w.nodes[5:], w.nodes[:5], w.status(w.nodes[0]).Ref
			w.delays = func(from *node, to quorum.PublicKey) []time.Duration {
				if from == honest[4] || to == honest[4].Key {
					return []time.Duration{far}
				}
				return []time.Duration{20 * time.Millisecond}
			}
			lies := uint64(0)
			w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				if p, ok := m.(*peer.Propose); ok && slices.Contains(keysOf(liars), to) {
					lies++
					w.send(to, from.Key, &peer.Fenced{Key: key, Token: peer.Token{byte(lies), byte(lies >> 8), 1}}, &peer.Decline{Round: p.Round})
					return false
				}
				return !slices.Contains(liars, from) || !is[*peer.Propose](m)
			}
			for nonce := range byte(6) {
				s := w.writer(nonce)
				id := w.call(honest[0], call.Send{Messages: s.write(1, 1)})
				for start := w.now; w.outcome(id) != nil; w.run(100 * time.Millisecond) {
					if w.now.Sub(start) > 5*time.Second+30*far {
						t.Fatalf("letter %d: %v", nonce, w.outcome(id))
					}
					for _, n := range honest {
						lies++
						w.send(liars[lies%2].Key, n.Key, &peer.Compare{Session: lies, Key: key, Back: true})
					}
				}
			}
		})
	}
}

// The liars sign nothing, and each time that a round is made they have another voter change its token, which has just voted and will not be asked again.
func TestLiarsThatHaveOneTokenAfterAnotherChangedStopNoMail(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 0, 10)
	honest, liars, key := w.nodes[:7], w.nodes[7:], w.status(w.nodes[0]).Ref
	w.must("the first letter", w.sendOnce(0))
	lies, seen := 0, map[string]bool{}
	w.delays = func(*node, quorum.PublicKey) []time.Duration {
		return []time.Duration{time.Duration(1+min(len(seen), 5)) * 20 * time.Millisecond} // or a round could be made again just in time
	}
	lie := func(except *node) {
		if lies++; honest[lies%len(honest)] == except {
			lies++
		}
		compare := peer.Encode(&peer.Compare{Session: uint64(lies), Key: key, Back: true})
		w.launch(liars[lies%len(liars)], honest[lies%len(honest)].Key, compare)
	}
	var due []*node
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		if p, ok := m.(*peer.Propose); ok && !seen[fmt.Sprint(from.Key, p.Round)] {
			seen[fmt.Sprint(from.Key, p.Round)], due = true, append(due, from)
		}
		return !slices.Contains(liars, from) || !is[*peer.Propose](m) && !is[*peer.Vote](m)
	}
	lie(nil)
	lie(nil)
	w.run(2 * time.Second)
	s := w.writer(1)
	id := w.call(honest[0], call.Send{Messages: s.write(1, 1)})
	for start := w.now; w.outcome(id) != nil; w.run(10 * time.Millisecond) {
		if w.now.Sub(start) > 4*time.Second { // before others take the letter over
			t.Fatal(w.outcome(id))
		}
		for ; len(due) > 0; due = due[1:] {
			lie(due[0])
		}
	}
}
