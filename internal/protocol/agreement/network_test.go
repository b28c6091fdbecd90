package agreement

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/quorum"
)

func TestEveryRosterSizeDecidesAndFallsSilent(t *testing.T) {
	for n := 1; n <= quorum.MaxSeats; n++ {
		w := newWorld(t, configs(n, quorum.Ed25519()), 0)
		w.run(time.Hour, nil)
		if w.sent != 0 || w.members[0].disk != nil || !w.members[0].wakeAt.IsZero() {
			t.Fatalf("%d idle members did some work", n)
		}
		w.wake(w.members[0])
		w.settle(gathering + 6*latency) // a proposal, and two steps there and back
		w.run(time.Minute, nil)
		for _, m := range w.members {
			if !m.wakeAt.IsZero() {
				t.Fatalf("seat %d of %d still has a timer", m.seat, n)
			}
		}
	}
}

func TestAMinorityWaitsCheaply(t *testing.T) {
	w := newWorld(t, configs(25, hashes{}), 0)
	minority := w.members[1:9]
	w.wake(minority...)
	w.run(10*time.Minute, nil)
	if most := len(minority) * 24 * int(10*time.Minute/maxPause+4); w.sent > most {
		t.Errorf("%d messages, want at most %d", w.sent, most)
	}
	for _, m := range w.members {
		if m.disk != nil {
			t.Fatalf("seat %d voted", m.seat)
		}
	}
	w.wake(w.members[9]) // more than a third, and so the leader joins in
	w.settle(gathering + 7*latency)
}

func TestWhenAllGoesWellMembersTellOnlyTheLeader(t *testing.T) {
	w := newWorld(t, configs(25, hashes{}), 0)
	w.wake(w.members...)
	if w.settle(time.Second); w.sent > 8*len(w.members) {
		t.Errorf("%d messages", w.sent)
	}
}

func TestAHubSavesTheTripsToADistantLeader(t *testing.T) {
	const far = 10 * latency
	for name, c := range map[string]struct {
		hubIsUp bool
		within  time.Duration
	}{"a hub that works": {true, 2*far + 4*latency}, "a silent one": {false, 6 * far}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, configs(25, hashes{}), 0)
			w.delays = func(from, to *member, m *Message) []time.Duration {
				switch {
				case from.seat == 0 || to.seat == 0:
					return []time.Duration{far}
				case from.seat == 1 && !c.hubIsUp:
					return nil
				}
				return prompt(from, to, m)
			}
			for _, m := range w.members {
				m.Hub = 1 << 1
			}
			w.wake(w.members...)
			if w.settle(gathering + c.within); w.sent > 16*len(w.members) {
				t.Errorf("%d messages", w.sent)
			}
		})
	}
}

func TestTheOthersFinishWhatALeaderLeavesOff(t *testing.T) {
	for _, last := range []Step{Prevote, Precommit} {
		w := newWorld(t, configs(25, hashes{}), 0)
		w.delays = func(from, to *member, m *Message) []time.Duration {
			if from.seat == 0 && (m.Step > last || m.Proof.decides()) {
				from.hostile = true // so nobody waits for it
				return nil
			}
			return prompt(from, to, m)
		}
		w.wake(w.members...)
		if w.settle(gathering + votePatience + 6*latency); w.members[1].own.Round != 0 {
			t.Errorf("it took another round after step %d", last)
		}
	}
}

func TestSilentLeaders(t *testing.T) {
	for _, c := range []struct {
		name   string
		down   bool
		hint   quorum.Seats
		within time.Duration
	}{
		{"down", true, 0, 21 * time.Second},
		{"down and known to be", true, 0xff, time.Second},
		{"up with nothing to propose", false, 0, 21 * time.Second},
		{"down, and everyone is thought to be", true, 1<<25 - 1, time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, configs(25, hashes{}), 0)
			for _, m := range w.members {
				m.Absent(w.now, c.hint)
				if m.mute = m.seat < 8; m.mute && c.down {
					m.Agreement = nil
				}
			}
			w.wake(w.members...)
			t.Log(w.settle(c.within))
		})
	}
}

func TestDecidesSoonAfterALongPartition(t *testing.T) {
	for _, cut := range []int{5, 12} { // with a quorum on one side, and on neither
		t.Run(fmt.Sprint(cut), func(t *testing.T) {
			w := newWorld(t, configs(25, hashes{}), 0)
			w.delays = func(from, to *member, m *Message) []time.Duration {
				if (from.seat < cut) != (to.seat < cut) {
					return nil
				}
				return prompt(from, to, m)
			}
			for _, m := range w.members {
				m.mute = m.seat >= cut // so that a quorum runs through rounds until the timeouts are at their longest
			}
			w.wake(w.members...)
			w.run(5*time.Minute, nil)
			w.delays = prompt
			for _, m := range w.members {
				m.mute = false
			}
			t.Log(w.settle(maxPause + maxTimeout))
		})
	}
}

func TestAMemberThatHeardNothingIsTold(t *testing.T) {
	w := newWorld(t, configs(4, hashes{}), 0)
	late := w.members[3]
	late.Agreement = nil
	w.wake(w.members[0])
	w.settle(time.Second)
	w.run(time.Minute, nil)
	for _, m := range w.members {
		w.start(m)
	}
	w.settle(4 * latency)
}

// BenchmarkDecision is the CPU time of all 25 members together, for one decision with no faults.
func BenchmarkDecision(b *testing.B) {
	all := configs(25, quorum.Ed25519())
	for b.Loop() {
		w := newWorld(b, all, 0)
		w.wake(w.members[0])
		w.run(time.Minute, nil)
		w.settle(0)
		b.ReportMetric(float64(w.sent), "messages")
	}
}
