package core_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// The only holder of a letter is cut off, and all its fellows that could show the restore have been restored too.
func TestNeighboursTellARestoreFromAPowerCut(t *testing.T) {
	t.Parallel()
	for _, age := range []time.Duration{20 * time.Second, 25 * time.Second, 30 * time.Second, 10 * time.Minute} {
		for _, neighbour := range []string{"Up", "Restarts", "ReturnsLate"} {
			t.Run(fmt.Sprint(age, "/", neighbour), func(t *testing.T) {
				t.Parallel()
				r := restoringIn(restoringNetwork(t, 1, 7), 6, 1)
				near := r.nodes[:7]
				r.snapshot()
				r.run(age)
				r.receiptWithoutTheAbsent() // which takes 12 s
				r.cut = r.holders
				if neighbour != "Up" {
					stop(near)
				}
				r.comeBack(true)
				if neighbour == "ReturnsLate" {
					r.run(10 * time.Minute)
					r.mustDenyNothing()
				}
				r.revive()
				r.mustDenyNothing()
				r.run(time.Minute)
				r.mustDenyNothing()
				r.mustWaitFor(r.forgetful, r.holders)

				r.cut = nil
				r.run(time.Minute)
				if letters, complete := r.drain(r.forgetful[0]); letters != 1 || !complete {
					t.Errorf("once the holder is back a drain has %d letters, and is complete: %v", letters, complete)
				}
			})
		}
	}
}

func (r *restoring) mustDenyNothing() {
	r.Helper()
	if count := r.emptyMailbox(); count > 0 {
		r.Fatalf("%d members deny a letter that has a receipt", count)
	}
}

func TestAPowerCutBesideDeadMembersOfBothSectionsStopsNeither(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 1, 7)
	w.run(time.Minute)
	stop(w.nodes)
	w.startAll(w.nodes[:6])
	w.startAll(w.nodes[7:13])
	w.run(10 * time.Second)
	w.must("a letter", w.sendOnce(0))
}

// restoreLast restores the last section to a minute before something was done.
func (w *network) restoreLast(done func()) []*node {
	last, backups := w.nodes[len(w.nodes)-seats:], map[*node]*kv.Memory{}
	for _, n := range last {
		backups[n] = n.store.Clone()
	}
	done()
	w.run(time.Minute)
	for _, n := range last {
		n.machine, n.store = nil, backups[n]
	}
	w.startAll(last)
	return last
}

func TestSourcesRefillASectionThatWasRestoredWhole(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		depth, streams, windows, size int
		meanwhile                     func(*network)
	}{
		"Neighbour":      {1, 1, 1, 10, nil},
		"Distant":        {2, 3, 1, 10, nil},
		"LongStream":     {1, 1, 2, 2000, nil},
		"SourceRestarts": {1, 1, 1, 10, func(w *network) { w.startAll(w.nodes[:seats]) }},
		"SourceIsDown": {2, 1, 1, 10, func(w *network) {
			stop(w.nodes[:seats])
			w.run(10 * time.Minute)
			w.revive()
		}},
		"AMemberOfTheSourceLies": {1, 1, 1, 10, func(w *network) {
			w.lie(w.nodes[:1], func(m peer.Message) {
				if page, ok := m.(*peer.Retained); ok && len(page.Messages) > 1 {
					page.Messages[1].Payload = []byte("forged")
				}
			})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, sent := newNetwork(t, c.depth), 0
			send := func(s *writer, count int) {
				id := w.call(w.nodes[0], call.Send{Messages: s.write(count, c.size)})
				w.run(5 * time.Second)
				w.must("the letters", w.outcome(id))
				sent += count
			}
			writers := make([]writer, c.streams)
			for i := range writers {
				writers[i] = w.writer(byte(i))
			}
			send(&writers[0], 1)
			w.run(time.Minute)
			last := w.restoreLast(func() {
				for i := range c.streams * c.windows {
					send(&writers[i%c.streams], min(3+(c.windows-1)*200, mail.Window))
				}
			})
			if c.meanwhile != nil {
				c.meanwhile(w)
			}
			w.run(time.Minute)
			for _, n := range last {
				if letters, complete := w.drain(n); letters != sent || !complete {
					t.Errorf("%s has %d letters of %d, and its drain is complete: %v", n.Endpoint, letters, sent, complete)
				}
			}
			send(&writers[0], 1)
		})
	}
}

// expectDrain demands that a drain which begins now has so many letters, and counts toward a complete one or not.
func (w *network) expectDrain(member *node, want int, complete bool) {
	w.Helper()
	letters, end := w.drainToEnd(member)
	if counts := end != nil && end.Serving == w.status(member).Ref; letters != want || counts != complete {
		w.Fatalf("a drain has %d letters, and is complete: %v", letters, counts)
	}
}

// Each member gets one page of the 26 in five seconds.
func TestNoDrainIsCompleteBeforeTheLostMailIsBack(t *testing.T) {
	t.Parallel()
	for _, meanwhile := range []string{"Nothing", "AllRestart", "AllAreRestoredAgain"} {
		t.Run(meanwhile, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1)
			w.run(time.Minute)
			s, paged := w.writer(0), map[quorum.PublicKey]time.Time{}
			w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
				if !is[*peer.Retained](m) {
					return true
				}
				due := w.now.Sub(paged[to]) > 4*time.Second
				if due {
					paged[to] = w.now
				}
				return due
			}
			last := w.restoreLast(func() {
				for range 26 {
					w.must("some letters", w.try(s.write(2, mail.MaxPayload)))
				}
			})
			w.run(20 * time.Second)
			w.expectDrain(last[0], 0, false)
			switch meanwhile {
			case "AllRestart":
				w.startAll(last)
			case "AllAreRestoredAgain":
				w.restoreLast(func() {})
			}
			w.run(30 * time.Second)
			w.expectDrain(last[0], 0, false)
			w.pass = nil
			w.run(30 * time.Second)
			w.expectDrain(last[0], 52, true)
		})
	}
}

// Only one disk is old, and nothing is lost.
func TestARefillThatBringsNothingHoldsUpNoDrainForLong(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2)
	w.run(time.Minute)
	last := w.nodes[3*seats:]
	backup := last[0].store.Clone()
	w.run(time.Minute)
	stop(w.nodes[:seats])
	last[0].store = backup
	w.startAll(last)
	w.run(22 * time.Second)
	w.expectDrain(last[0], 0, true)
}

// The letter's sender is in the same section, so no source retains it, and the refill soon ends.
func TestARestoredSectionTellsItsReaders(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	w.run(time.Minute)
	tells := func(members []*node, want bool) {
		t.Helper()
		for _, n := range members {
			if _, end := w.drainToEnd(n); end == nil || end.Restored.IsZero() == want {
				t.Fatalf("at %s a drain ends with %+v", n.Endpoint, end)
			}
		}
	}
	last := w.nodes[seats:]
	w.startAll(last)
	w.run(time.Minute)
	tells(last, false)
	w.restoreLast(func() {
		w.must("a letter", w.try(w.from(application("neighbour", 3), application("recipient", 3), "").write(1, 1)))
	})
	w.run(5 * time.Minute)
	tells(last, true)
	w.startAll(last)
	w.run(time.Minute)
	tells(last, true)
	w.run(call.RestoredFor(w.Network))
	tells(last, false)
}

func TestAStreamThatHasPassedAGapIsRefilled(t *testing.T) {
	t.Parallel()
	w, s := losingALetter(t)
	base := s.at
	id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	w.run(2 * time.Minute)
	w.answeredAt(id, s.at)
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		if page, ok := m.(*peer.Retained); ok { // the gap's letter is retained no longer
			page.Messages = slices.DeleteFunc(page.Messages, func(m mail.Message) bool { return m.Number() == 1 })
		}
		return true
	}
	last := w.restoreLast(func() { w.must("two letters", w.try(s.write(2, 1))) })
	w.run(30 * time.Second)
	if w.recordedAt(last, inSequel(s, base)) < seats {
		t.Fatal("the letters have not come back")
	}
	w.expectDrain(last[0], 3, true)
}

// The keepers are off when the section is restored, and so can show that only later.
func TestARestoreIsShownLate(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(w *network, restored []*node){
		"Control": func(*network, []*node) {},
		"AfterRestarts": func(w *network, restored []*node) {
			for range 20 {
				w.startAll(restored)
				w.run(15 * time.Second)
			}
		},
		"NewCountersComeFirst": func(w *network, _ []*node) {
			w.pass = losing[*peer.CheckKey]
			w.revive()
			w.run(time.Minute)
			w.pass = nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1)
			w.run(time.Minute)
			restored := w.restoreLast(func() {
				w.must("a letter", w.sendOnce(0))
				stop(w.nodes[:seats])
			})
			w.run(30 * time.Second)
			meanwhile(w, restored)
			w.revive()
			if w.run(time.Minute); !w.drainsWhole(restored[0], 1) {
				t.Fatal("the letter has not come back")
			}

			stop(restored)
			w.startAll(restored[1:])
			if w.run(10 * time.Second); w.sendOnce(1) != nil {
				t.Error("a later power cut is taken for a restore")
			}
		})
	}
}

func (w *network) drainsWhole(member *node, want int) bool {
	letters, complete := w.drain(member)
	return complete && letters == want
}

// The restored members hear nothing of each other's mail, so each has to find that log itself.
func TestMailIsRefilledFromTheOnlyLogThatHasIt(t *testing.T) {
	t.Parallel()
	for keeper := range seats {
		w := newNetwork(t, 1)
		w.run(time.Minute)
		s := w.writer(0)
		restored := w.restoreLast(func() { w.must("a letter", w.try(s.write(1, 1))) })
		w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
			if page, ok := m.(*peer.Retained); ok && from != w.nodes[keeper] {
				page.Messages = nil
			}
			return !is[*peer.Propose](m) || !slices.Contains(restored, from)
		}
		if w.run(20 * time.Second); w.recordedAt(restored, &s) < seats {
			t.Errorf("%d members have found the log of member %d", w.recordedAt(restored, &s), keeper)
		}
	}
}

// A counter never falls, so it stays ahead of a clock that has been put right.
func TestMailIsRefilledThoughTheCountersAreAheadOfTheClock(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	w.run(time.Minute)
	for _, n := range w.nodes[seats:] {
		n.store.Put(kv.Key(kv.Self, []byte("mark")), wire.Encode(&peer.Mark{At: w.now.Add(time.Hour).UnixMilli()}))
	}
	w.startAll(w.nodes[seats:])
	w.run(time.Minute)
	restored := w.restoreLast(func() { w.must("a letter", w.sendOnce(0)) })
	if w.run(time.Minute); !w.drainsWhole(restored[0], 1) {
		t.Error("the letter has not come back")
	}
}

// Each case has a long stream between two short ones, in one source's log.
func TestALongStreamIsRefilledAndHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	const long = 1 // its nonce
	without := func(page *peer.Retained, lacks func(number uint64) bool) {
		page.Messages = slices.DeleteFunc(page.Messages, func(m mail.Message) bool {
			return m.Stream.Nonce[0] == long && lacks(m.Number())
		})
	}
	for name, c := range map[string]struct {
		size int
		lost bool
		// arrives may change what a member of the source sends, so long after the restore.
		arrives func(member int, after time.Duration, m peer.Message) bool
	}{
		"File": {size: 32 << 10},
		"EveryLogHasAHole": {arrives: func(member int, _ time.Duration, m peer.Message) bool {
			if page, ok := m.(*peer.Retained); ok {
				without(page, func(number uint64) bool { return number == uint64(100*(member+1)) })
			}
			return true
		}},
		"NoLogHasItsStart": {lost: true, arrives: func(_ int, _ time.Duration, m peer.Message) bool {
			if page, ok := m.(*peer.Retained); ok {
				without(page, func(number uint64) bool { return number == 1 })
			}
			return true
		}},
		"NeverCertified": {lost: true, arrives: func(_ int, _ time.Duration, m peer.Message) bool {
			again, ok := m.(*peer.Recertified)
			return !ok || again.Attestation.Stream.Nonce[0] != long
		}},
		"CertifiedLate": {arrives: func(_ int, after time.Duration, m peer.Message) bool {
			return !is[*peer.Recertified](m) || after > 6*time.Minute
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, want := newNetwork(t, 1), uint64(2)
			before, file, behind := w.writer(0), w.writer(long), w.writer(2)
			w.run(time.Minute)
			last := w.restoreLast(func() {
				w.must("a letter", w.try(before.write(1, 10)))
				for range 64 {
					w.must("some parts", w.try(file.write(16, max(c.size, 200))))
					w.run(time.Second)
				}
				w.must("a letter", w.try(behind.write(1, 10)))
			})
			restored := w.now
			w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
				return c.arrives == nil || c.arrives(slices.Index(w.nodes, from), w.now.Sub(restored), m)
			}
			w.run(10 * time.Minute)
			if !c.lost {
				want += file.at.Number
			}
			for _, n := range last {
				if recorded := w.status(n).Counters.Recorded; recorded != want {
					t.Errorf("%s has got %d messages back, and not %d", n.Endpoint, recorded, want)
				}
			}
		})
	}
}

func retainedBy(n *node) (size int) {
	n.store.Scan(kv.Key(kv.Retained), kv.Beyond(kv.Key(kv.Retained)), func(_, value []byte) bool {
		size += len(value)
		return true
	})
	return size
}

func TestRetainedMailIsBoundedAndOnlyForItsSection(t *testing.T) {
	t.Parallel()
	const disk = 64 << 20
	w := newNetwork(t, 2)
	source, member, other, s := w.nodes[1], w.nodes[3*seats], w.nodes[seats], w.writer(0)
	w.startWith(source, core.Config{DiskBytes: disk})
	w.run(5 * time.Second)
	for range 20 {
		w.must("a letter", w.try(s.write(1, 60_000)))
	}
	if size := retainedBy(source); size == 0 || size > disk/128 {
		t.Errorf("the source retains %d bytes", size)
	}
	given := func(asker, under *node) bool {
		pages := only[*peer.Retained](w.tell(source, asker.Key, &peer.AskRetained{Key: w.status(under).Ref, Before: 1 << 63}))
		return len(pages) > 0 && len(pages[0].Messages) > 0
	}
	if !given(member, member) || given(other, member) || given(other, other) {
		t.Error("the mail does not go to just the members of its destination")
	}
	if w.run(2*w.Params.Renewal + time.Minute); retainedBy(source) > 0 {
		t.Error("the source still retains the mail")
	}
}

// witnessesNoRestore counts the members at which a drain is complete, and has no word of a restore.
func (w *network) witnessesNoRestore(members []*node) (count int) {
	ids := map[*node]call.ID{}
	members = slices.DeleteFunc(members, func(n *node) bool { return n.machine == nil })
	for _, n := range members {
		ids[n] = w.call(n, call.Read{Pass: mail.NewPass(w.Network, application("recipient", 3), n.Key, w.now)})
	}
	w.run(0)
	for _, n := range members {
		denies := func(event call.Event) bool {
			end, ok := event.(call.CaughtUp)
			return ok && end.Serving != (chain.Ref{}) && end.Restored.IsZero()
		}
		if slices.ContainsFunc(w.events[ids[n]], denies) {
			count++
		}
		w.turn(n, core.Call{ID: ids[n], Request: call.Hangup{}})
	}
	return count
}

// Each history restores a whole section, starts all nodes at random moments, and may then restart some or merge.
func TestNoHistoryHidesARestore(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, register := rand.New(rand.NewPCG(seed, 0)), seed%3 == 0
			w := newAlteredNetwork(t, 1, func(config *genesis.Config) {
				config.Register, config.Nodes[0].Anchor, config.Nodes[seats].Anchor = register, false, true
			})
			w.run(time.Minute)
			near, restored := w.nodes[:seats], w.nodes[seats:]
			var backups []*kv.Memory
			for _, n := range restored {
				backups = append(backups, n.store.Clone())
			}
			w.run(time.Minute)
			for i, n := range restored {
				n.machine, n.store = nil, backups[i]
			}
			var off []*node
			if register {
				stop(near)
				w.now, off = w.now.Add(w.Params.Lifetime), near
			}
			watch := func(seconds int) {
				t.Helper()
				for range seconds {
					w.run(time.Second)
					if w.witnessesNoRestore(w.fellowsOf(restored[0])) > 0 {
						t.Fatalf("a member of %v denies the restore", w.status(restored[0]).Ref)
					}
				}
			}
			for _, n := range slices.Concat(restored, off) {
				w.start(n)
				watch(random.IntN(2) * random.IntN(12))
			}
			watch(20)
			if seed%2 == 0 {
				w.turn(restored[2], core.Leave{})
				w.turn(restored[3], core.Leave{})
				if watch(60); w.status(restored[0]).Ref.Prefix.Len() > 0 {
					t.Fatal("the section has not merged")
				}
			}
			w.start(w.fellowsOf(restored[0])[0])
			watch(20)
			w.run(time.Second) // for a new pass
			if _, end := w.drainToEnd(restored[0]); end == nil || end.Restored.IsZero() {
				t.Errorf("in the end a drain ends with %+v", end)
			}
		})
	}
}

// fellowsOf returns the members of a node's section.
func (w *network) fellowsOf(member *node) []*node {
	roster := w.status(member).Key.Roster
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !roster.Has(n.Key) })
}
