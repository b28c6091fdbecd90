package stamp

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
)

// withEachSize runs a test with four anchors, and with one.
func withEachSize(t *testing.T, test func(w *world)) {
	for _, count := range []int{4, 1} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			w := newWorld(t)
			w.newSection()
			if count == 1 {
				w.Revise(w.oneAnchor)
				w.publish()
			}
			test(w)
		})
	}
}

// wantLasting demands that stamps outlast the overlap of the latest change, and can then be sealed.
func (w *world) wantLasting(all []*stamped) {
	w.Helper()
	w.wantCopied()
	w.Advance(8 * 24 * time.Hour)
	w.renew()
	w.wantSealed(all)
}

func TestAChangeOfAnchorsMayArriveAfterTheFileHasExpired(t *testing.T) {
	withEachSize(t, func(w *world) {
		w.Advance(chain.RevisionLifetime - time.Hour)
		w.settle()
		all := w.stamps(2)
		draft := sealing(w.anchors()...)
		all = append(all, w.stamps(2)...)
		w.Advance(2 * time.Hour)
		w.Revise(draft, w.fourAnchors, overlap)
		w.publish()
		w.wantLasting(all)
	})
}

// newSigners gives each anchor another key, on the same node.
func (w *world) newSigners(t *chain.Terms) {
	var other chain.Terms
	w.fourAnchors(&other)
	t.Anchors = slices.Clone(t.Anchors)
	for i := range t.Anchors {
		t.Anchors[i].Signer = other.Anchors[i].Signer
	}
}

// installSigners restarts each anchor with the key that the latest revision names.
func (w *world) installSigners() {
	for i, n := range w.anchors() {
		w.start(n, n.env.Self, w.Secret(w.Network.Latest().Anchors[i].Signer), n.env.Store)
	}
	w.run(time.Minute)
}

func TestAnAnchorClosesItsLogThoughItsKeyIsReplaced(t *testing.T) {
	withEachSize(t, func(w *world) {
		all := w.stamps(2)
		draft := sealing(w.anchors()...)
		all = append(all, w.stamps(2)...)
		w.Revise(draft, overlap, w.newSigners)
		w.publish()
		w.installSigners()
		w.wantLasting(all)
	})
}

// The old file names the first anchor as the only one, and the others not at all.
func TestAnAnchorThatStartsFromAnOldFileRecoversItsLog(t *testing.T) {
	w := newWorld(t)
	w.newSection()
	w.Revise(w.oneAnchor)
	w.publish()
	old := w.Network
	w.Revise(w.NewAnchors, func(t *chain.Terms) { t.Anchors[0] = old.Latest().Anchors[0] })
	w.publish()
	all, latest := w.stamps(3), w.Network
	for _, n := range w.anchors() {
		w.Network = old
		w.restart(n, kv.NewMemory())
		w.Network = latest
		w.publish()
	}
	w.wantLasting(all)
}

// Each revision is of any kind, and may come after the file's expiry. At each stage an anchor may be restored from its
// keys and any earlier file.
func TestAStampLastsThroughAnyMixOfProcedures(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			mixProcedures(newWorld(t), rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func mixProcedures(w *world, random *rand.Rand) {
	w.newSection()
	var all []*stamped
	var files []*chain.Network
	mayRestore := func() {
		if latest, nodes := w.Network, w.anchors(); random.IntN(2) == 0 {
			w.Network = files[random.IntN(len(files))]
			w.Log("restore from", w.Network.Latest().Number)
			w.restart(nodes[random.IntN(len(nodes))], kv.NewMemory())
			w.Network = latest
			w.publish()
		}
	}
	replaceFirst := func(t *chain.Terms) {
		var other chain.Terms
		w.oneAnchor(&other)
		t.Anchors = slices.Concat(t.Anchors[1:], other.Anchors)
	}
	kinds := []func(*chain.Terms){func(*chain.Terms) {}, w.oneAnchor, w.fourAnchors, w.newSigners, replaceFirst}
	for range 5 {
		files = append(files, w.Network)
		if random.IntN(3) == 0 {
			w.Advance(w.Network.Latest().Expires.Sub(w.Now) - time.Hour)
			w.settle()
		}
		all = append(all, w.stamps(2)...)
		mayRestore()
		old := w.anchors()
		draft := sealing(old...)
		all = append(all, w.stamps(2)...)
		mayRestore()
		w.Advance(2 * time.Hour)
		kind := random.IntN(len(kinds))
		w.Log("revision", w.Revise(draft, overlap, kinds[kind]).Number, "of kind", kind)
		w.publish()
		w.installSigners()
		w.wantCopied()
		stop(slices.DeleteFunc(old, func(n *node) bool { return slices.Contains(w.anchors(), n) })...)
		mayRestore()
		w.Advance(time.Duration(random.IntN(2)) * 8 * 24 * time.Hour)
		w.settle()
	}
	w.run(5 * time.Minute) // A restored anchor gets four closed logs at a time, and also asks those that are off.
	w.wantLasting(all)
}
