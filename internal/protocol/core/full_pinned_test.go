package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
)

// unreadAtAHandover leaves letters in the root of the second section's key, and returns what acknowledges them.
func unreadAtAHandover(t *testing.T, letters, size int) (w *network, read func()) {
	w, erin := newNetwork(t, 1).warm(), application("erin", 3)
	in, run := w.from(application("friend", 0), erin, ""), min(letters, 500_000/size, 200)
	for range letters / run {
		w.must("some letters", w.try(in.write(run, size)))
	}
	for first := w.status(w.nodes[seats]).Ref; w.status(w.nodes[seats]).Ref == first; {
		w.run(time.Minute)
	}
	return w, func() { w.acknowledge(erin, in) }
}

func mailBytes(n *node) int64 { return tableBytes(n, kv.Bodies) + tableBytes(n, kv.Kept) }

func TestFullDisks(t *testing.T) {
	t.Parallel()
	for _, size := range []int{400, 50_000} {
		for full := seats/3 + 1; full <= seats; full++ {
			t.Run(fmt.Sprintf("LetGoOfReadMailInTheRoot/%d/%d", size, full), func(t *testing.T) {
				t.Parallel()
				w, read := unreadAtAHandover(t, 1_600_000/size, size)
				members := w.nodes[seats:][:full]
				for _, n := range members {
					w.turn(n, core.Disk{Full: true, Spent: full == seats})
				}
				key := w.status(members[0]).Ref
				if w.run(3 * time.Minute); w.status(members[0]).Ref != key {
					t.Fatal("the key was renewed, though its root has only unread mail")
				}
				read()
				w.run(time.Minute)
				for _, n := range members {
					if kept := mailBytes(n); kept > 10_000 {
						t.Errorf("%s still stores %d bytes of mail", n.Endpoint, kept)
					}
				}
				key = w.status(members[0]).Ref
				if w.run(5 * time.Minute); w.status(members[0]).Ref != key {
					t.Error("the key was renewed again, for no room")
				}
			})
		}
	}
	for full := range seats {
		t.Run(fmt.Sprint("OneThatWantsANewKeyStopsNothing/", full), func(t *testing.T) {
			t.Parallel()
			w, read := unreadAtAHandover(t, 30, 50_000)
			member := w.nodes[seats+full]
			w.turn(member, core.Disk{Full: true})
			read()
			key, s := w.status(member).Ref, w.from(application("friend", 0), application("erin", 3), "later")
			for range 20 {
				w.run(2 * time.Minute)
				w.must("a letter", w.try(s.write(1, 100)))
			}
			if w.status(member).Ref != key {
				t.Error("one member had the key renewed")
			}
			if w.run(25 * time.Minute); mailBytes(member) > 50_000 {
				t.Error("the usual renewal has not freed the read mail")
			}
		})
	}
}

// The recipient reads one sender's mail under each key.
func TestFullDisksHaveRoomSoonAfterMailIsReadBitByBit(t *testing.T) {
	t.Parallel()
	w, erin, member := newNetwork(t, 1).warm(), application("erin", 3), seats
	var reads []func()
	for i := range 8 {
		in := w.from(application(fmt.Sprint("friend", i), 0), erin, "")
		for range 3 {
			w.must("some letters", w.try(in.write(10, 50_000)))
		}
		reads = append(reads, func() { w.acknowledge(erin, in) })
	}
	awaitKey := func() time.Duration {
		start := w.now
		for first := w.status(w.nodes[member]).Ref; w.status(w.nodes[member]).Ref == first; {
			w.run(time.Second)
		}
		return w.now.Sub(start)
	}
	awaitKey()
	for _, n := range w.nodes[seats:] {
		w.turn(n, core.Disk{Full: true})
	}
	var took time.Duration
	for _, read := range reads {
		read()
		took = awaitKey()
	}
	var late error
	if took > time.Minute {
		late = fmt.Errorf("the key that frees the last mail came after %v", took)
	}
	knownbug.Expect(t, "HG118", `came after [12]m`, late)
}
