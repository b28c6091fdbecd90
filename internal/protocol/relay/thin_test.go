package relay_test

import (
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/relay"
	"github.com/lanternet/lanternet/quorum"
)

// The drawn members of one section pass the widest packet to those of the next.
func TestBusyRelaysPassOnFewCopiesWhichStillReachAllTheDrawn(t *testing.T) {
	const widest = 11
	origin := newBench(t)
	for busy, copies := range map[load.Utilization]int{30: widest, 50: 3, 75: 2, 90: 1} {
		packets, drawn := benchAt(t, origin.nodes, 0).ask(far, relay.FirstWidest, ignore)
		got := map[quorum.PublicKey]int{}
		for _, key := range drawn {
			b := benchAt(t, origin.nodes, origin.index(key))
			b.Gauge.Utilized(b.Now, busy, 0)
			b.relay.Packet(origin.Self.Key, packets[0])
			_, to := b.packets()
			for _, next := range to {
				got[next]++
			}
		}
		for _, count := range got {
			if count != copies || len(got) != widest {
				t.Fatalf("at %d%%, one of %d nodes got %d copies", busy, len(got), count)
			}
		}
	}
}

func TestARepeatOfTheWidestIsThinnedOnlyOnACrowdedMachine(t *testing.T) {
	nodes := newBench(t).nodes
	for busy, want := range map[load.Utilization]int{50: 11, 75: 4} {
		b := benchAt(t, nodes, 0)
		b.Gauge.Utilized(b.Now, busy, 0)
		if _, to := b.ask(far, relay.SecondWidest, ignore); len(to) != want {
			t.Errorf("at %d%% it went to %d nodes", busy, len(to))
		}
	}
}

func TestAnswersPayForWidePacketsOnlyWhileThereIsCPUToSpare(t *testing.T) {
	const questions = 100
	nodes := newBench(t).nodes
	for _, busy := range []load.Utilization{30, 70} {
		b, wide := benchAt(t, nodes, 0), 0
		b.Gauge.Utilized(b.Now, busy, 0)
		for range questions {
			packets, to := b.ask(near, relay.FirstWide, ignore)
			wide += packets[0].Attempt
			b.relay.Answer(to[0], b.answerTo(packets[0], 0))
		}
		if (wide == questions) != (busy == 30) {
			t.Errorf("at %d%%, %d questions of %d went wide", busy, wide, questions)
		}
	}
}
