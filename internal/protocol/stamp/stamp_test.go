package stamp

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

func numbered(i int) (h quorum.Hash) {
	binary.BigEndian.PutUint64(h[:], uint64(i))
	return h
}

func TestAQuietNetworkStampsWithoutDelay(t *testing.T) {
	w := newWorld(t)
	began := w.Now
	for range 20 {
		w.collect(w.request())
	}
	if w.Now != began {
		t.Errorf("they took %v", w.Now.Sub(began))
	}
}

func TestTheLogGrowsWithTimeAndNotWithLoad(t *testing.T) {
	w := newWorld(t)
	var all []*stamped
	for range 6000 {
		all = append(all, w.request())
		w.run(10 * time.Millisecond)
	}
	w.run(2*uplinkPace + slowestPace)
	for _, s := range all {
		if _, ok := w.events[s.call].(call.Stamped); !ok {
			t.Fatalf("call %d got %v", s.call, w.events[s.call])
		}
	}
	w.collect(all[5000])
	if size := w.anchors()[0].archive.own.size(); size > burst+65 {
		t.Errorf("the log has %d entries after 63 s", size)
	}
}

func TestOneFaultyNodeStopsNoStampAndNoSeal(t *testing.T) {
	for name, tamper := range map[string]func(w *world, liar *node, m peer.Message) bool{
		"silent": func(*world, *node, peer.Message) bool { return false },
		"lying": func(w *world, liar *node, message peer.Message) bool {
			switch m := message.(type) {
			case *peer.Cosigned:
				m.Cosignature = chain.NewCosignature(w.Network, liar.env.Anchor, m.Root, w.Now.Add(24*time.Hour))
			case *peer.Stamped:
				m.Stamp.Logged = m.Stamp.Logged[:1]
			case *peer.StampLogged:
				m.Signature[0]++
			case *peer.LogPage:
				m.Entries[0].Latest = time.Time{}
			case *peer.Seal:
				m.Timestamp.Seal = nil
			}
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			for i := range 5 {
				w := newWorld(t)
				liar := append(w.anchors(), w.leader)[i]
				w.tamper = func(from *node, m peer.Message) bool { return from != liar || tamper(w, liar, m) }
				all := w.stamps(3)
				w.Revise(sealing(w.anchors()...))
				w.publish()
				w.wantSealed(all)
			}
		})
	}
}

func TestWithTooFewAnchorsAStampIsRefusedUntilTheyReturn(t *testing.T) {
	w := newWorld(t)
	stop(w.anchors()[:2]...)
	if event, refused := w.await(w.request().call).(call.Refused); !refused {
		t.Fatalf("got %v", event)
	}
	w.anchors()[0].down = false
	w.stamps(1)
}

func TestSealsOutlastEveryAnchor(t *testing.T) {
	w := newWorld(t)
	var all []*stamped
	for range 3 {
		old := w.anchors()
		all = append(all, w.stamps(5)...)
		backup := old[1].env.Store.(*kv.Memory).Clone()
		all = append(all, w.stamps(5)...)
		w.restart(old[0], kv.NewMemory())
		w.restart(old[1], backup)
		all = append(all, w.stamps(5)...)

		w.Revise(w.fourAnchors, overlap, sealing(old...))
		sealed, late := len(all), w.stamps(3) // between the draft and its arrival
		all = append(all, late...)
		random := rand.New(rand.NewPCG(1, 1))
		w.tamper = func(*node, peer.Message) bool { return random.IntN(4) > 0 }
		w.publish()
		w.tamper = nil
		w.run(time.Minute)
		stop(old...)
		for _, n := range w.anchors() { // each loses its disk in turn, and copies from the others
			w.restart(n, kv.NewMemory())
			w.run(2 * time.Minute)
		}
		w.Advance(300 * 24 * time.Hour)
		w.settle()
		w.wantSealed(all[:sealed])
		for _, s := range late {
			if got := w.dating(s); !got.Until.Equal(w.Network.Latest().Expires) {
				t.Fatalf("a stamp that came too late for the draft counts until %v", got.Until)
			}
		}
	}
}

func TestRetiredAnchorsCannotBackdate(t *testing.T) {
	w := newWorld(t)
	old, past := w.anchors(), w.Now
	w.Revise(w.fourAnchors, overlap, sealing(old...))
	w.publish()
	w.Advance(8 * 24 * time.Hour)
	w.settle()

	// All the old anchors forge a stamp and close their logs over it, and one of the new ones logs it too.
	forged := &stamped{digest: quorum.Hash{1}}
	for _, n := range old {
		backdated := chain.NewCosignature(w.Network, n.env.Anchor, forged.digest, past)
		forged.Cosignatures = append(forged.Cosignatures, backdated)
	}
	id, accomplice := forged.ID(w.Network, forged.digest), w.anchors()[0]
	accomplice.archive.own.append(id, past)
	w.calls++
	w.member.Stamp(w.calls, call.Stamp{Digest: id})
	closed := &peer.ClosedLog{Revision: 2, Head: chain.LogHead{Size: 1, Root: id}}
	closed.Stamp = w.collect(&stamped{call: w.calls, digest: id}).Stamp
	closed.Owner = endorse(old[0].env, closedDigest(w.Network, closed))
	if w.anchors()[1].closer.take(closed) {
		t.Error("a log that was closed after its owner's retirement is kept")
	}
	w.Revise(sealing(w.anchors()...))
	w.publish()
	if accomplice.archive.seal(forged.digest, &forged.Stamp) == nil {
		t.Fatal("the forgery is in no sealed log, so the test shows nothing")
	}
	if got := w.dating(forged); got.Until.After(past.Add(8 * 24 * time.Hour)) {
		t.Errorf("the forgery counts until %v", got.Until)
	}
}

func TestAnAnchorLogsNoStampOfItsPredecessors(t *testing.T) {
	w := newWorld(t)
	old, stamp := w.anchors(), w.stamps(1)[0]
	w.Revise(overlap, func(terms *chain.Terms) { terms.Threshold = 4 })
	w.publish()
	size := old[0].archive.own.size()
	old[0].Receive(old[1].env.Self.Key, &peer.LogStamp{Stamp: stamp.Stamp})
	if old[0].archive.own.size() != size {
		t.Error("it is logged after the log was closed")
	}
}

func TestAHostileAnchorCannotFillALog(t *testing.T) {
	w := newWorld(t)
	anchors, stamp := w.anchors(), w.stamps(1)[0]
	for i := range 5000 {
		anchors[0].Receive(anchors[1].env.Self.Key, &peer.LogStamp{Root: numbered(i), Stamp: stamp.Stamp})
		anchors[2].Receive(w.member.env.Self.Key, &peer.LogStamp{Root: numbered(i), Stamp: stamp.Stamp})
	}
	if a, b := anchors[0].archive.own.size(), anchors[2].archive.own.size(); a > 2*burst+2 || b != 1 {
		t.Errorf("an anchor has logged %d entries, and a stranger %d", a-1, b-1)
	}
}

func TestALogOfAnySizeIsCopiedAndSearched(t *testing.T) {
	const full = peer.LogFanout
	w := newWorld(t)
	owner, other, began := w.anchors()[0].archive.own, w.anchors()[1], w.Now
	at := func(i int) time.Time { return began.Add(time.Duration(i^5) * time.Second) } // a little out of order
	for _, size := range []int{1, 2, full - 1, full, full + 1, 2 * full, full * full, full*full + full + 2} {
		for i := int(owner.size()); i < size; i++ {
			owner.append(numbered(i), at(i))
		}
		head := w.Revise(sealing(w.anchors()[0])).Logs[0]
		owner.append(numbered(size), at(size)) // the log has grown when the revision comes
		w.publish()
		for _, i := range []int{0, size / 2, size - 1, size} {
			path, found := (&search{env: other.env, id: numbered(i), at: at(i)}).under(head)
			if found != (i < size) || found && path.Root(w.Network, numbered(i)) != head.Root {
				t.Fatalf("entry %d of %d: found is %v, with a path of %d", i, size, found, len(path))
			}
		}
	}
}

// BenchmarkAnchors gives one anchor a second of the target's load, as if no leader or member had batched it.
// It covers decoding, the tree, all four anchors' signatures and logs, and each encoded answer, but no socket.
func BenchmarkAnchors(b *testing.B) {
	const rate = 50_000
	w := newWorld(b)
	anchor, frames := w.anchors()[0], make([][]byte, rate)
	for i := range frames {
		frames[i] = peer.Encode(&peer.AskStamp{Root: numbered(i)})
	}
	for b.Loop() {
		for i, frame := range frames {
			m, _ := peer.DecodeAs[*peer.AskStamp](frame)
			anchor.Receive(quorum.PublicKey(numbered(i)), m)
		}
		w.run(slowestPace)
	}
	if logged := anchor.archive.own.size(); logged != int64(b.N) {
		b.Fatalf("%d of %d batches were logged", logged, b.N)
	}
	b.ReportMetric(float64(rate*b.N)/b.Elapsed().Seconds(), "stamps/s")
}
