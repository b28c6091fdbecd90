package stamp

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/wire"
)

// longLog is a log of several pages.
const longLog = 3*peer.LogFanout + 7

// lengthen gives some anchors' logs the same further stamps.
func (w *world) lengthen(anchors ...*node) {
	for i := range longLog {
		for _, n := range anchors {
			n.archive.own.put(peer.LoggedID{Time: w.Now, ID: sha256.Sum256(fmt.Append(nil, w.Now, i))})
		}
	}
}

// slowPages has each page with stamps pass only when it is sent again later.
func (w *world) slowPages() {
	first := map[string]time.Time{}
	w.tamper = func(from *node, m peer.Message) bool {
		stamps := 0
		switch m := m.(type) {
		case *peer.Logged:
			stamps = len(m.Stamps)
		case *peer.LogSegment:
			stamps = len(m.Stamps)
		case *peer.LogPage:
			stamps = len(m.Entries)
		case *peer.Mirrored:
			stamps = len(m.Returned)
		}
		if stamps == 0 {
			return true
		}
		page := from.env.Self.Key.String() + string(wire.Encode(m))
		if first[page].IsZero() {
			first[page] = w.Now
		}
		return w.Now.After(first[page])
	}
}

// awaitReady runs until the first moment at which a node lacks nothing.
func (w *world) awaitReady(n *node) {
	w.Helper()
	w.settle()
	for end := w.Now.Add(5 * time.Minute); n.Lacks(); w.run(time.Second) {
		if w.Now.After(end) {
			w.Fatal("a node is never ready")
		}
	}
}

func (w *world) wantWhole(n *node, stamps int64, logs int) {
	w.Helper()
	if size, held := n.archive.own.size(), len(n.archive.held()); size < stamps || held < logs {
		w.Fatalf("an anchor is ready with %d of %d stamps, and %d of %d sealed logs", size, stamps, held, logs)
	}
}

// Up to three anchors are wiped at once, and the next as soon as those are ready.
func TestAReadyAnchorHasItsStampsBack(t *testing.T) {
	for seed := range uint64(6) {
		w, dice := newWorld(t), rand.New(rand.NewPCG(seed, 0))
		anchors, logs := w.anchors(), int(seed%2)
		w.lengthen(anchors...)
		if logs > 0 {
			w.Revise(sealing(anchors[0]))
			w.publish()
		}
		for range 3 {
			w.slowPages()
			dice.Shuffle(len(anchors), func(i, j int) { anchors[i], anchors[j] = anchors[j], anchors[i] })
			wiped := anchors[:1+seed%3]
			for _, n := range wiped {
				w.restart(n, kv.NewMemory())
			}
			for _, n := range wiped {
				w.awaitReady(n)
				w.wantWhole(n, longLog, logs)
			}
		}
	}
}

func TestAReadyAnchorHasTheArchiveOfItsPredecessors(t *testing.T) {
	w := newWorld(t)
	old := w.anchors()
	w.lengthen(old...)
	w.Revise(w.fourAnchors, sealing(old[0]))
	w.publish()
	stop(old...)
	n := w.anchors()[0]
	logs := len(n.archive.held())
	w.slowPages()
	w.restart(n, kv.NewMemory())
	w.awaitReady(n)
	w.wantWhole(n, 0, max(logs, 1))
}

func TestAnchorsThatRefillDoNotCountEachOther(t *testing.T) {
	w := newWorld(t)
	anchors := w.anchors()
	w.lengthen(anchors...)
	w.slowPages()
	for _, n := range anchors[:3] {
		w.restart(n, kv.NewMemory())
	}
	if r := w.report(anchors[0]); r.State != call.LogRestoring {
		t.Errorf("with %d of %d stamps it is in state %d", r.Head.Size, longLog, r.State)
	}
}

func TestAnchorsAreReadyBesideDeadOnes(t *testing.T) {
	for dead := 1; dead <= 2; dead++ {
		w := newWorld(t)
		anchors := w.anchors()
		w.lengthen(anchors...)
		stop(anchors[:dead]...)
		for _, n := range anchors[dead:] {
			w.restart(n, n.env.Store)
		}
		w.run(silentAfter + syncEvery)
		if slices.ContainsFunc(anchors[dead:], func(n *node) bool { return n.Lacks() }) {
			t.Errorf("beside %d dead anchors, one with an intact disk is not ready", dead)
		}
		w.restart(anchors[3], kv.NewMemory())
		w.run(time.Minute)
		if lacks := anchors[3].Lacks(); lacks != (dead == 2) {
			t.Errorf("beside %d dead anchors, a wiped one lacks stamps: %v", dead, lacks)
		}
	}
}

func TestAHostileAnchorKeepsNoOtherUnready(t *testing.T) {
	w := newWorld(t)
	anchors := w.anchors()
	w.lengthen(anchors...)
	w.tamper = func(from *node, m peer.Message) bool {
		if page, ok := m.(*peer.Logged); ok && from == anchors[0] {
			page.Refilling, page.Archived = true, 1000
		}
		return true
	}
	w.restart(anchors[1], kv.NewMemory())
	if w.settle(); anchors[1].Lacks() {
		t.Error("it waits for the hostile anchor")
	}
}

func TestASoleAnchorAndItsMirrorsAreWipedInTurn(t *testing.T) {
	w, anchor := newSoleWorld(t)
	w.stamps(1)
	w.lengthen(anchor)
	w.renew()
	for _, n := range w.section {
		w.slowPages()
		w.restart(n, kv.NewMemory())
		anchor.Restarted(n.env.Self.Key)
		w.awaitReady(n)
		if size, held := n.mirrors.all[0].head.Size, len(n.archive.held()); size <= longLog || held == 0 {
			t.Fatalf("a mirror is ready with %d stamps and %d sealed logs", size, held)
		}
	}
	w.restart(anchor, kv.NewMemory())
	w.awaitReady(anchor)
	w.wantWhole(anchor, longLog+1, 1)
}
