package stamp

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
)

func newSoleWorld(t *testing.T) (w *world, anchor *node) {
	w = newWorld(t)
	w.newSection()
	w.Revise(w.oneAnchor)
	w.publish()
	return w, w.anchors()[0]
}

func (w *world) wipe(n *node) {
	w.restart(n, kv.NewMemory())
	w.run(time.Minute)
}

func (w *world) renew() {
	w.Revise(sealing(w.anchors()...))
	w.publish()
}

func (w *world) report(n *node) call.LogReport {
	w.calls++
	n.Report(w.calls)
	return w.await(w.calls).(call.LogReport)
}

func TestASoleAnchorLosesNoStampWithItsDisk(t *testing.T) {
	for name, before := range map[string]func(w *world){
		"at once":            func(*world) {},
		"in another section": (*world).newSection,
		"after each mirror": func(w *world) {
			for _, n := range w.section {
				w.wipe(n)
			}
		},
		"after all mirrors have changed": func(w *world) {
			old := w.section
			w.newSection()
			w.run(time.Minute)
			stop(old...)
		},
		"on a lossy network": func(w *world) {
			random := rand.New(rand.NewPCG(1, 1))
			w.tamper = func(*node, peer.Message) bool { return random.IntN(4) > 0 }
		},
	} {
		for _, old := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", from a backup: ", old), func(t *testing.T) {
				w, anchor := newSoleWorld(t)
				all, disk := w.stamps(2), kv.NewMemory()
				if old {
					disk = anchor.env.Store.(*kv.Memory).Clone()
				}
				all = append(all, w.stamps(peer.MaxReturned)...)
				w.renew()
				all = append(all, w.collect(w.request()))
				draft := sealing(anchor)
				before(w)
				w.restart(anchor, disk)
				w.run(time.Minute)
				w.tamper = nil
				w.Revise(w.oneAnchor, draft)
				w.publish()
				stop(anchor)
				w.wipe(w.anchors()[0])
				w.wantSealed(all)
			})
		}
	}
}

func TestSealsOutlastASoleAnchorThatIsLostForGood(t *testing.T) {
	w, anchor := newSoleWorld(t)
	all := w.stamps(3)
	w.renew()
	stop(anchor)
	w.Revise(w.fourAnchors)
	w.publish()
	w.wantSealed(all)
}

func TestFormerMirrorsFallSilent(t *testing.T) {
	w, _ := newSoleWorld(t)
	w.stamps(2)
	former := w.section[0]
	w.newSection()
	w.run(time.Minute)
	w.tamper = func(from *node, m peer.Message) bool {
		if from == former {
			t.Fatalf("it still sends %T", m)
		}
		return true
	}
	w.run(time.Minute)
}

func TestAStampWaitsForAnHonestMirror(t *testing.T) {
	w, anchor := newSoleWorld(t)
	stop(w.section[:2]...)
	if event, refused := w.await(w.request().call).(call.Refused); !refused {
		t.Fatalf("with one mirror of three, got %v", event)
	}
	w.section[0].down = false
	all := w.stamps(2)
	w.restart(w.section[2], kv.NewMemory()) // as one would that lied
	w.wipe(anchor)
	w.renew()
	w.wantSealed(all)
}

func TestASoleAnchorNeitherStampsNorClosesUntilItIsRestored(t *testing.T) {
	w, anchor := newSoleWorld(t)
	all := w.stamps(2)
	backup := anchor.env.Store.(*kv.Memory).Clone()
	all = append(all, w.stamps(2)...)
	stop(w.section...)
	w.restart(anchor, backup)
	w.await(w.request().call)
	w.Revise(w.fourAnchors, overlap, sealing(anchor))
	w.publish()
	if r := w.report(anchor); r.State != call.LogRestoring || r.Head.Size != 2 || len(closedLogs(anchor.env)) > 0 {
		t.Fatalf("it reports %+v", r)
	}
	if r := w.report(w.anchors()[0]); r.State != call.LogAwaitingClosed {
		t.Fatalf("its successor reports %+v", r)
	}
	w.section[0].down, w.section[1].down = false, false
	w.run(time.Minute)
	w.renew()
	w.wantSealed(all)
}

func TestStampsThatAMirrorReturnsLateAreSealedToo(t *testing.T) {
	w, anchor := newSoleWorld(t)
	all, old := w.stamps(3), w.section
	stop(old...)
	w.newSection()
	w.wipe(anchor)
	all = append(all, w.stamps(5)...)
	w.Revise(w.oneAnchor, overlap, sealing(anchor))
	w.publish()
	old[0].down = false
	w.run(time.Minute)
	w.renew()
	w.wantSealed(all)
}

func TestALogFromBeforeThereWereMirrorsIsMirrored(t *testing.T) {
	w, anchor := newSoleWorld(t)
	if r := w.report(anchor); r.State != call.LogSettled {
		t.Fatalf("without stamps it reports %+v", r)
	}
	for i := range 3*peer.LogFanout + 1 {
		anchor.archive.own.add(peer.LoggedID{ID: numbered(i), Time: w.Now.Add(-2 * unsealedFor)})
	}
	head := anchor.archive.own.head()
	stop(w.section[:2]...)
	w.renew()
	if r := w.report(anchor); r.State != call.LogUnmirrored {
		t.Fatalf("with one mirror of three it reports %+v", r)
	}
	w.section[0].down = false
	w.run(time.Minute)
	w.wipe(anchor)
	if r := w.report(anchor); r.State != call.LogSettled || r.Head != head {
		t.Fatalf("it reports %+v, and had the head %v", r, head)
	}
}

func TestAHostileMirrorNeitherFillsNorBlocksALog(t *testing.T) {
	w, anchor := newSoleWorld(t)
	w.stamps(3)
	head, liar := anchor.archive.own.head(), w.section[0]
	replayed := liar.mirrors.all[0].load(0)
	forged := replayed[0]
	forged.Stamps = []peer.LoggedID{{Time: w.Now, ID: numbered(1)}}
	for _, returned := range [][]peer.LogSegment{nil, replayed, {forged}} {
		w.tamper = func(from *node, message peer.Message) bool {
			if m, ok := message.(*peer.Mirrored); ok && from == liar {
				m.Head, m.Returned = chain.LogHead{Size: chain.MaxLogSize}, returned
			}
			return true
		}
		w.wipe(anchor)
		if r := w.report(anchor); r.State != call.LogSettled || r.Head != head {
			t.Fatalf("it reports %+v, and had the head %v", r, head)
		}
	}
}

func TestNobodyFillsAMirror(t *testing.T) {
	w, anchor := newSoleWorld(t)
	n := w.section[0]
	m, stamps := n.mirrors.all[0], make([]peer.LoggedID, peer.LogFanout)
	m.stamps = mostMirrored(n.env)
	for i, from := range []*node{w.section[1], anchor} {
		for range 5 {
			n.Receive(from.env.Self.Key, &peer.LogSegment{Stamps: stamps})
		}
		if m.segments != int64(i) {
			t.Errorf("it has stored %d segments, want %d", m.segments, i)
		}
	}
}
