package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func newJunkWorld(seed uint64, mbit int) *World {
	return New(Setup{
		Seed: seed, Params: Full(), Sections: []Section{{Prefix("*"), 25}}, Anchors: 1, Uplink: mbit * 1e6 / 8,
		Latency: pauseRoundTrip / 2, Uniform: true, Sync: 2 * time.Millisecond, Hosts: Hosts{Cores: 1}, untimed: true,
	})
}

func TestJunkDoesNotLengthenThePauseBeyondFiveSeconds(t *testing.T) {
	t.Parallel()
	for name, place := range map[string]func(*World){
		"early": func(w *World) { placeJunk(w, 8, 2, 64<<10) },
		"late":  func(w *World) { pourJunk(w, peer.Near, 1, 64<<10) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newJunkWorld(1, 100)
			if times := handOverAfter(w, place); w.failed() || times.pause > 5*time.Second {
				t.Errorf("%s: the pause was %v, and the checks say %v", name, times.pause, w.violation)
			}
		})
	}
}

// The side that has yielded is paused until its sibling has absorbed it, so there a late handover is a long pause.
func TestALiarInTheSiblingKeepsTheSideThatYieldsWaitingLittle(t *testing.T) {
	t.Parallel()
	w := New(Setup{Seed: 1, Params: Small(), Sections: []Section{{Prefix("0"), 5}, {Prefix("1"), 7}}, Anchors: 1, Latency: pauseRoundTrip / 2, Uniform: true})
	w.Run(3 * time.Second)
	newMole(w, w.ordinary("1")[0]).mute = func(m peer.Message) bool {
		level, ok := m.(*peer.Level)
		if ok {
			*level = peer.Level{Key: level.Key}
		}
		return false
	}
	for _, n := range w.ordinary("0")[:2] {
		n.Leave()
	}
	if pause := longestPause(w, 40*time.Second); w.failed() || len(w.Sections()) > 1 || pause > 4*time.Second {
		t.Errorf("the pause was %v, there are %d sections, and the checks say %v", pause, len(w.Sections()), w.violation)
	} else {
		t.Log(pause)
	}
}

// A message on a stream of its own costs several times as much to copy as one more on a stream.
func TestJunkOnManyStreamsDoesNotLengthenThePause(t *testing.T) {
	t.Parallel()
	w := newJunkWorld(1, 100)
	times := handOverAfter(w, func(w *World) {
		pour(w, peer.Near, func(z *mole) *peer.Propose {
			const most = 17 * allowance.Window / allowance.Unit / 8 // a third then fills the window of each honest member once
			m := &peer.Propose{Key: z.key().Ref}
			for len(m.Items) < 64 && z.junked < most {
				m.Items = append(m.Items, z.junk(1, 0).Items...)
			}
			return m
		})
	})
	if w.failed() {
		t.Error(w.violation)
	}
	if t.Logf("%+v", times); times.pause > 5*time.Second {
		t.Errorf("the pause was %v", times.pause)
	}
}

// The section holds some unread mail, for which the deadline is put off, and carries 500 messages a second.
func TestOneLiarDoesNotHoldUpABusySection(t *testing.T) {
	t.Parallel()
	w := newJunkWorld(1, 100)
	key, streams := w.Section(address.Address{}).Ref, make([]*Stream, 20)
	for i := range streams {
		streams[i] = w.NewApp(key.Prefix).Open(w.NewApp(key.Prefix))
	}
	delivered := func() bool { return !slices.ContainsFunc(streams, func(s *Stream) bool { return s.Pending() > 0 }) }
	for range 8 {
		for _, s := range streams[:8] {
			s.Send(16, mail.MaxPayload-1024)
		}
		w.Await("the receipts", 10*time.Minute, delivered)
	}
	// The last of that is still on the leader's line, for seconds. Members would not hear each other in time, and so not wait for the liar.
	w.Run(5 * time.Second)
	for _, s := range streams {
		s.Slowest()
	}
	newMole(w, w.followers()[1]).mute = func(m peer.Message) bool {
		if level, ok := m.(*peer.Level); ok {
			*level = peer.Level{Key: level.Key, Stage: peer.Copying}
		}
		return false
	}
	w.followers()[0].Leave()
	began, slowest := w.now, time.Duration(0)
	for i := 0; w.Section(address.Address{}).Ref == key && !w.failed(); i++ {
		for _, s := range streams[i%2*10:][:10] {
			s.Send(5, 200)
		}
		w.Run(100 * time.Millisecond)
	}
	whole := w.now - began
	w.Await("the receipts", 10*time.Minute, delivered)
	for _, s := range streams {
		slowest = max(slowest, s.Slowest())
	}
	if t.Log("the handover took", whole); w.failed() {
		t.Error(w.violation)
	}
	if t.Log("a message waited", slowest); slowest > 5*time.Second {
		t.Error("that is too long")
	}
	if whole < 30*time.Second {
		t.Error("the handover was not put off, so the test would prove nothing")
	}
}

// BenchmarkPauseUnderJunk is BenchmarkHandoverPause with lines of a limited speed, and 25 members, of whom a hostile
// third leaves no honest one to spare. It also reports how long the handover took in all, and an honest message at worst.
func BenchmarkPauseUnderJunk(b *testing.B) {
	for _, mbit := range []int{100, 1000} {
		for _, s := range []struct {
			name  string
			place func(w *World)
		}{
			{"none", func(*World) {}},
			{"one member, 1,024 messages each", func(w *World) { placeJunk(w, 1, 1024, 0) }},
			{"a third, 64 messages each", func(w *World) { placeJunk(w, 8, 64, 0) }},
			{"a third, one large message each", func(w *World) { placeJunk(w, 8, 1, 64<<10) }},
			{"a third, 1,024 messages each", func(w *World) { placeJunk(w, 8, 1024, 0) }},
			{"one member, 32 large messages each", func(w *World) { placeJunk(w, 1, 32, 64<<10) }},
			{"a third, 8 large messages each", func(w *World) { placeJunk(w, 8, 8, 64<<10) }},
			{"certified, 16 MiB", func(w *World) { leaveBehind(w, 256) }},
			{"certified, 64 MiB", func(w *World) { leaveBehind(w, 1024) }},
			{"a third, 256 streams each", func(w *World) { scatterJunk(w, 8, 256, 1, 0) }},
			{"a third pours small messages early", func(w *World) { pourJunk(w, peer.Started, 64, 0) }},
			{"a third pours large messages early", func(w *World) { pourJunk(w, peer.Started, 1, 64<<10) }},
			{"a third pours small messages late", func(w *World) { pourJunk(w, peer.Near, 64, 0) }},
			{"a third pours large messages late", func(w *World) { pourJunk(w, peer.Near, 1, 64<<10) }},
			{"a third lies that it is behind", func(w *World) { lieBehind(w) }},
			{"one member, a full account each", func(w *World) { scatterJunk(w, 1, 30, 1000, 0) }},
		} {
			b.Run(fmt.Sprint(mbit, " Mbit/", s.name), func(b *testing.B) {
				var worst handoverTimes
				for seed := uint64(1); b.Loop(); seed++ {
					w := newJunkWorld(seed, mbit)
					got := handOverAfter(w, s.place)
					if w.failed() {
						b.Fatal(w.violation)
					}
					worst = handoverTimes{max(worst.pause, got.pause), max(worst.whole, got.whole), max(worst.wait, got.wait)}
				}
				b.ReportMetric(worst.pause.Seconds(), "pause-s")
				b.ReportMetric(worst.whole.Seconds(), "handover-s")
				b.ReportMetric(worst.wait.Seconds(), "wait-s")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

type handoverTimes struct {
	pause time.Duration // the longest without a quorum of honest members that sign
	whole time.Duration // from the notice to such a quorum under the next key
	wait  time.Duration // the longest that a message of an honest stream took to be accepted
}

// handOverAfter has a member leave once something has been done, and times the handover.
func handOverAfter(w *World, prepare func(*World)) (times handoverTimes) {
	const step = pauseRoundTrip / 2
	probe, leaver, old := w.fill(10), w.followers()[0], w.Section(address.Address{}).Ref
	prepare(w)
	leaver.Leave()
	probe.Slowest()
	began, signed := w.now, w.now
	for steps, done := 0, false; !done && !w.failed(); steps++ {
		if steps%10 == 0 {
			probe.Send(1, 0)
		}
		w.Run(step)
		key, signing := w.signers(leaver)
		if signing {
			signed, done = w.now, key != old
		}
		if times.pause, times.whole = max(times.pause, w.now-signed), w.now-began; times.whole > 2*Full().Renewal {
			w.fail(Genuine, "there is no handover")
		}
	}
	w.Await("the honest stream's acceptance", 10*time.Minute, func() bool { return probe.accepted == probe.sent() })
	times.wait = probe.Slowest()
	return times
}

// signers returns the key, if there is one, under which a quorum of honest members is signing, or else all but the leaver.
func (w *World) signers(leaver *Node) (chain.Ref, bool) {
	staying := slices.DeleteFunc(slices.Clone(w.nodes), func(n *Node) bool { return n.hostile || n == leaver })
	signing := map[chain.Ref]int{}
	for _, n := range staying {
		if status, _ := n.Status(); status.Stage == call.Member {
			if signing[status.Ref]++; signing[status.Ref] == min(status.Key.Roster.Quorum(), len(staying)) {
				return status.Ref, true
			}
		}
	}
	return chain.Ref{}, false
}

// pourJunk has a third give each honest member more junk ten times a second, as far as
// its lines allow, from when some member has come to a stage until the handover is over.
func pourJunk(w *World, stage peer.Stage, messages, size int) {
	pour(w, stage, func(z *mole) *peer.Propose { return z.junk(messages, size) })
}

func pour(w *World, stage peer.Stage, junk func(*mole) *peer.Propose) {
	moles, honest := turnHostile(w, 8)
	key := w.Section(address.Address{}).Ref
	var pour func()
	pour = func() {
		for _, z := range moles {
			for _, victim := range shuffled(w.dice, slices.Clone(honest)) {
				if z.node.lineFree < w.now+pauseRoundTrip {
					z.say(victim, junk(z))
				}
			}
		}
		if w.Section(address.Address{}).Ref == key {
			w.After(pauseRoundTrip, pour)
		}
	}
	poured := false
	for _, z := range moles {
		z.swallow = func(_ quorum.PublicKey, m peer.Message) bool {
			if level, ok := m.(*peer.Level); ok && level.Stage >= stage && !poured {
				poured = true
				w.After(0, pour)
			}
			return false
		}
	}
}

// lieBehind has a third say for ever that it lacks what the others hold.
func lieBehind(w *World) {
	moles, _ := turnHostile(w, 8)
	for _, z := range moles {
		mute := z.mute
		z.mute = func(m peer.Message) bool {
			if level, ok := m.(*peer.Level); ok {
				*level = peer.Level{Key: level.Key, Stage: peer.Copying}
			}
			return mute(m)
		}
	}
}
