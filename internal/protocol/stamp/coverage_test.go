package stamp

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/kv"
)

// wantCopied demands what `network stamps` does: no anchor waits, needs a log, or lacks one that another holds.
func (w *world) wantCopied() {
	w.Helper()
	var reports []call.LogReport
	var held []chain.LogHead
	for _, n := range w.anchors() {
		r := w.report(n)
		reports, held = append(reports, r), append(held, r.Held...)
	}
	for i, r := range reports {
		lacks := func(h chain.LogHead) bool { return !slices.Contains(r.Held, h) }
		if r.State != call.LogSettled || len(r.Lacking) > 0 || slices.ContainsFunc(held, lacks) {
			w.Fatalf("anchor %d is in state %d, needs %v, and holds %v of %v", i, r.State, r.Lacking, r.Held, held)
		}
	}
}

// unequalLogs makes stamps of which each anchor misses one.
func (w *world) unequalLogs() (all []*stamped) {
	for _, n := range w.anchors() {
		n.down = true
		all = append(all, w.stamps(1)...)
		n.down = false
	}
	return all
}

func TestALostLogIsNotNeededIfOthersCoverIt(t *testing.T) {
	for i := range 4 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			w := newWorld(t)
			all, old := w.unequalLogs(), w.anchors()
			draft := [][]func(*chain.Terms){
				{sealing(old...)},
				{sealing(old[0])},
				{sealing(old...), w.fourAnchors},
				{sealing(old[:2]...), w.fourAnchors, overlap},
			}[i]
			w.wipe(old[0])
			w.Revise(draft...)
			w.publish()
			w.wantCopied()
			w.renew()
			w.wantCopied()
			w.wantSealed(all)
		})
	}
}

func TestALostLogIsNeededIfAStampIsInNoOther(t *testing.T) {
	for name, lose := range map[string]func(w *world, old []*node){
		"two are sealed, and none is closed": func(w *world, old []*node) {
			draft := sealing(old[:2]...)
			w.wipe(old[0])
			w.Revise(w.fourAnchors, draft)
		},
		"three anchors die": func(w *world, old []*node) {
			w.Revise(w.fourAnchors, overlap, sealing(old...))
			stop(old[:3]...)
		},
		"all disks are lost at once": func(w *world, old []*node) {
			draft := sealing(old...)
			expires := w.Now.Add(chain.RevisionLifetime)
			for _, n := range old {
				w.restart(n, kv.NewMemory())
			}
			w.run(syncEvery)
			w.stamps(5)
			w.Revise(draft, func(t *chain.Terms) { t.Expires = expires })
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			all := w.unequalLogs()
			lose(w, w.anchors())
			w.publish()
			w.renew()
			if !slices.ContainsFunc(all, func(s *stamped) bool { return !w.dating(s).Sealed() }) {
				t.Fatal("no stamp is lost, so the test shows nothing")
			}
			if r := w.report(w.anchors()[1]); len(r.Lacking) == 0 {
				t.Errorf("an anchor needs no log: %+v", r)
			}
		})
	}
}

func TestALogThatIsClosedAgainIsCopied(t *testing.T) {
	w := newWorld(t)
	all := w.unequalLogs()
	w.Revise(overlap, sealing(w.anchors()...), func(t *chain.Terms) { t.Threshold = 4 })
	w.publish()
	for range maxClosings + 2 {
		all = append(all, w.stamps(1)...)
		w.wipe(w.anchors()[0])
		w.wantCopied()
	}
	w.renew()
	w.wantSealed(all)
}

// The draft is older than any stamp, and the anchors that it replaces are down when it is published.
func TestFormerAnchorsAreAwaitedThoughTheDraftSealsNoLog(t *testing.T) {
	for i, name := range []string{"four, idle", "four", "sole, idle", "sole", "sole, idle and wiped", "sole and wiped"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.newSection()
			if i >= 2 {
				w.Revise(w.oneAnchor)
				w.publish()
			}
			all, old := w.stamps(i%2), w.anchors()
			stop(old...)
			w.Revise(w.oneAnchor, overlap)
			w.publish()
			if r := w.report(w.anchors()[0]); r.State != call.LogAwaitingClosed {
				t.Fatalf("the new anchor is in state %d", r.State)
			}
			for _, n := range old {
				n.down = false
				if i >= 4 {
					w.restart(n, kv.NewMemory())
				}
			}
			w.run(time.Minute)
			w.wantCopied()
			stop(old...)
			w.renew()
			w.wantSealed(all)
		})
	}
}

func TestAnAnchorSaysThatItHasYetToRecoverItsLog(t *testing.T) {
	w := newWorld(t)
	all, old := w.unequalLogs(), w.anchors()
	stop(old[2:]...)
	w.wipe(old[0])
	if r := w.report(old[0]); r.State != call.LogRestoring {
		t.Errorf("with %d of %d stamps it is in state %d", r.Head.Size, len(all), r.State)
	}
	old[2].down = false
	w.run(time.Minute)
	if r := w.report(old[0]); r.State != call.LogSettled || r.Head.Size < int64(len(all)) {
		t.Errorf("with %d of %d stamps it is in state %d", r.Head.Size, len(all), r.State)
	}
}

// `network stamps` asks only the anchors, so other nodes may lack the revision when it exits.
func TestAMemberThatLacksARevisionGivesItsSeals(t *testing.T) {
	w := newWorld(t)
	w.Builder = chaintest.New(chaintest.Config{}) // the same network, before its first revision
	w.publish()
	for range 2 {
		all, before := w.stamps(2), w.Network
		w.renew()
		w.member.env.Net = before
		w.wantSealed(all)
	}
}
