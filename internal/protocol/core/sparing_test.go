package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// atEverySize runs a test in sections of 4 to 30 that hold one letter. It gets the most members that can be away while a quorum is up.
func atEverySize(t *testing.T, test func(w *network, away []*node)) {
	t.Parallel()
	for size := 4; size <= 30; size++ {
		t.Run(fmt.Sprint(size, " seats"), func(t *testing.T) {
			t.Parallel()
			w := restoringNetwork(t, 0, size)
			w.mustDeliver(0, time.Second)
			test(w, w.nodes[make(quorum.Roster, size).Quorum():])
		})
	}
}

// mustDeliver sends a letter, and runs until it has its receipt.
func (w *network) mustDeliver(nonce byte, within time.Duration) {
	w.Helper()
	s, end := w.writer(nonce), w.now.Add(within)
	id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	for w.outcome(id) != nil && w.now.Before(end) {
		w.run(time.Second)
	}
	if err := w.outcome(id); err != nil {
		w.Fatalf("the letter has got %v, and the first two members are %s and %s", err, w.status(w.nodes[0]).Stage, w.status(w.nodes[1]).Stage)
	}
}

// mostSpared returns the most members beside whose absence one catches up. With it and a hostile third, they are fewer than a quorum.
func (w *network) mostSpared(away []*node) []*node {
	roster := make(quorum.Roster, len(w.nodes))
	return away[:min(len(away), roster.Quorum()-1-roster.Witnesses())]
}

func TestARestartGoesOnIfItAndTheDeadAreNoMoreThanAThird(t *testing.T) {
	atEverySize(t, func(w *network, away []*node) {
		stop(w.mostSpared(away))
		w.start(w.nodes[1])
		w.mustDeliver(1, 30*time.Second)
	})
}

// They say that they are unsure, and have asked to close the key. They ask indeed, but sign no mail and cast no ballot.
func TestLiarsThatSayTheyAreUnsureAreNotCountedTwice(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 0, 21)
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		if !slices.Contains(w.nodes[15:], from) {
			return true
		}
		if contents, ok := m.(*peer.Contents); ok {
			contents.Requested, contents.Unsure = true, true
		}
		return !is[*peer.Vote](m) && !is[*peer.Propose](m) && !is[*peer.Ballot](m)
	}
	w.start(w.nodes[1])
	w.mustDeliver(0, 2*time.Minute)
}

// The last member falls silent once the restarted have caught up, and so takes them and the silent over a third.
// The quorum then needs votes that they cannot give, and the rest must go on serving readers.
func TestNoKeyIsSealedForAHandoverThatQualmsWouldStop(t *testing.T) {
	atEverySize(t, func(w *network, away []*node) {
		cut := away[1:]
		w.pass = func(from *node, to quorum.PublicKey, _ peer.Message) bool {
			return !slices.Contains(cut, from) && !slices.Contains(keysOf(cut), to)
		}
		if w.start(w.nodes[1]); len(w.mostSpared(away)) == len(away) {
			w.start(w.nodes[2])
		}
		w.run(2 * time.Second)
		cut = away
		w.run(25 * time.Second)
		if letters := w.served(w.nodes[0], call.Read{}, application("recipient", 3)); len(letters) != 1 || w.status(w.nodes[0]).Stage != call.Member {
			w.Fatalf("a reader gets %d letters from a member that is %s", len(letters), w.status(w.nodes[0]).Stage)
		}
		if waits := w.status(w.nodes[1]); waits.Stage != call.Member && !slices.Equal(waits.Awaited, keysOf(away)) {
			w.Errorf("the restarted member is %s, and names %d of the %d that are away", waits.Stage, len(waits.Awaited), len(away))
		}
		cut = away[1:]
		w.mustDeliver(1, time.Minute)
	})
}

// Three of eleven are dead. Another may have been restored since it answered, and may have been the only one left with a lock.
func TestABallotThatSaysUnsureOutweighsAnEarlierAnswer(t *testing.T) {
	t.Parallel()
	for _, unsure := range []bool{false, true} {
		w := restoringNetwork(t, 0, 11)
		voted := false
		w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
			switch b, ok := m.(*peer.Ballot); {
			case ok && from == w.nodes[2]:
				b.Unsure = unsure
			case ok && from == w.nodes[1] && !b.Unsure:
				t.Fatal("a member with qualms does not say that it is unsure")
			case ok && from == w.nodes[1] && b.Message.Prevote != nil:
				if voted = true; b.Message.Round < 3 {
					t.Fatalf("it votes in round %d, which one that is sure may have helped it to reach", b.Message.Round)
				}
			}
			return true
		}
		stop(w.nodes[8:])
		w.start(w.nodes[1])
		if w.run(28 * time.Second); voted == unsure {
			t.Errorf("another is unsure: %v, and the member votes for a value: %v", unsure, voted)
		}
	}
}

// Others rely on a member that is sure to have forgotten no round but the first two.
func TestQualmsLastIfAQuorumMayHaveLeftTheFirstRound(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 0, 11)
	w.lie(w.nodes[8:], func(m peer.Message) {
		if contents, ok := m.(*peer.Contents); ok {
			contents.Round = 1
		}
	})
	w.start(w.nodes[1])
	if w.run(2 * time.Second); w.status(w.nodes[1]).Stage != call.CatchingUp {
		t.Error("the member is sure of its rounds")
	}
	w.mustDeliver(0, time.Second)
}
