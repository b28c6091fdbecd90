package health_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/atlas/atlastest"
	"github.com/lanternet/lanternet/internal/protocol/health"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/term/termtest"
	"github.com/lanternet/lanternet/quorum"
)

// watcher is the first of seven members. The others answer its probes at once, unless they are dead.
type watcher struct {
	*termtest.Node
	*health.Detector
	peers quorum.Roster
	dead  quorum.Roster
}

func newWatcher(t *testing.T) *watcher {
	t.Parallel()
	n := termtest.Nodes(t, 0, 7)[0]
	w := &watcher{Node: n, Detector: health.New(n.Parts), peers: n.Term.Roster[1:]}
	w.Follow(n.Term.Peers())
	return w
}

// beats runs the detector, and returns what it has sent.
func (w *watcher) beats(count int) (sent []atlastest.Sent) {
	for range count {
		w.ProbeNext()
		for _, s := range w.Run(0) {
			if !w.dead.Has(s.To) {
				w.Heard(s.To, w.Hello())
			}
			sent = append(sent, s)
		}
		sent = append(sent, w.Run(w.Beat())...)
	}
	return sent
}

func TestEachPeerIsProbedOnceALap(t *testing.T) {
	w := newWatcher(t)
	sent := w.beats(2 * len(w.peers))
	for seat, key := range w.peers {
		if probes := termtest.To[*peer.Hello](sent, key); len(probes) != 2 || w.Suspected(key) {
			t.Errorf("peer %d had %d probes in two laps, and is suspected: %v", seat, len(probes), w.Suspected(key))
		}
	}
}

func TestASilentPeerIsSuspectedUntilItIsHeard(t *testing.T) {
	w := newWatcher(t)
	w.dead = w.peers[:1]
	sent := w.beats(len(w.peers) + 2)
	if seats := w.SuspectedSeats(); seats != 1<<1 || w.Down(w.Term.Roster) != 1 {
		t.Fatalf("seats %b are suspected", seats)
	}
	alarm := func(hello *peer.Hello) bool { return slices.Equal(hello.Missing, w.dead) }
	for seat, key := range w.peers {
		if !slices.ContainsFunc(termtest.To[*peer.Hello](sent, key), alarm) {
			t.Errorf("peer %d was not told", seat)
		}
	}
	w.Heard(w.dead[0], new(peer.Vote))
	if w.SuspectedSeats() != 0 {
		t.Error("it is still suspected")
	}
}

func TestAnothersWordCausesOneProbeAndNoSuspicion(t *testing.T) {
	w := newWatcher(t)
	accused, lie, probes := w.peers[0], w.Hello(), 0
	lie.Missing = w.peers[:1]
	for range 5 {
		w.Heard(w.peers[1], lie)
		if w.Suspected(accused) {
			t.Fatal("it is suspected on another's word")
		}
		probes += len(termtest.To[*peer.Hello](w.Run(time.Second), accused))
		w.Heard(accused, w.Hello())
	}
	if probes != 1 {
		t.Errorf("the liar caused %d probes within a tick", probes)
	}
}

func TestOnlyTheSectionsOwnBusinessClearsABrokenConnection(t *testing.T) {
	t.Parallel()
	nodes := termtest.Nodes(t, 1, 4)
	d, lost := health.New(nodes[0].Parts), nodes[1].Key
	d.Follow(nodes[0].Term.Peers())
	if !d.Lost(lost) || d.Lost(lost) || d.Lost(nodes[4].Key) {
		t.Error("only a peer's first broken connection is news")
	}
	d.Heard(lost, nodes[4].Hello())
	d.Heard(lost, new(peer.Ping))
	if !d.Suspected(lost) {
		t.Error("its work in another section has cleared it")
	}
	d.Heard(lost, nodes[1].Hello())
	if d.Suspected(lost) {
		t.Error("its Hello has not cleared it")
	}
}

func TestANodeThatHearsNoQuorumIsIsolated(t *testing.T) {
	for dead, isolated := range map[int]bool{2: false, 3: true} {
		t.Run(fmt.Sprint(dead, " dead"), func(t *testing.T) {
			w := newWatcher(t)
			w.dead = w.peers[:dead]
			w.beats(3 * len(w.peers))
			w.CheckIsolation()
			if w.Isolated().Equal(w.Env.Now) != isolated {
				t.Errorf("it was last isolated at %v, and it is %v", w.Isolated(), w.Env.Now)
			}
		})
	}
}

func TestAMemberIsIdleWhileItsOwnHelloShowsThatItCannotSign(t *testing.T) {
	for name, spoil := range map[string]func(*peer.Hello){
		"it says so":         func(hello *peer.Hello) { hello.Able = false },
		"its key is old":     func(hello *peer.Hello) { hello.Head.Generation-- },
		"its clock is wrong": func(hello *peer.Hello) { hello.Answer, hello.Stamp = true, 1 },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWatcher(t)
			hello := w.Hello()
			spoil(hello)
			w.Heard(w.peers[0], hello)
			w.CountIdle()
			if w.Idle(w.peers[0]) != term.Tick(w.Env) || w.Idle(w.peers[1]) != 0 {
				t.Errorf("it has been idle for %v, and another for %v", w.Idle(w.peers[0]), w.Idle(w.peers[1]))
			}
			probe := w.Hello()
			probe.Answer, probe.Stamp = true, w.Env.Now.UnixMicro()
			w.Heard(w.peers[0], probe)
			if w.Idle(w.peers[0]) != 0 {
				t.Error("it is still idle")
			}
		})
	}
}
