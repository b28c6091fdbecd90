package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// A drawn crash seldom falls within a handover, which is short. These are aimed at each moment of one, under load.
func TestCrashesAtEachMomentOfAHandover(t *testing.T) {
	t.Parallel()
	events := map[string]func(w *World) (links int){
		"change": func(w *World) int { w.ordinary("0")[0].Leave(); return 1 },
		"split": func(w *World) int {
			for range 5 {
				w.JoinUnder(Prefix("00"))
				w.JoinUnder(Prefix("01"))
			}
			return 3
		},
		"merge": func(w *World) int {
			for _, n := range w.ordinary("0")[:4] {
				n.Leave()
			}
			return 4
		},
	}
	replace := func(disk func(*Node)) func(*World) {
		return func(w *World) {
			nodes := w.Nodes()
			outage := w.PowerOff(nodes...)
			disk(pick(w.dice, slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return n.anchor })))
			outage.For(time.Second)
		}
	}
	faults := map[string]func(w *World){
		"power loss": func(w *World) { w.PowerOff(w.Nodes()...).For(time.Second) },
		"old disks":  replace((*Node).RollBack),
		"no disks":   replace((*Node).Wipe),
		"kills in a row": func(w *World) {
			for i := range 8 {
				w.after(time.Duration(i)*300*time.Millisecond, func() {
					w.Kill(shuffled(w.dice, w.Nodes())[:4]...).For(100 * time.Millisecond)
				})
			}
		},
	}
	seed, step := uint64(0), 17
	if flag.Lookup("long").Value.String() == "true" {
		step = 1
	}
	for _, event := range slices.Sorted(maps.Keys(events)) {
		for _, fault := range slices.Sorted(maps.Keys(faults)) {
			for moment := 0; moment < 48; moment += step {
				seed++
				seed := seed
				t.Run(fmt.Sprint(event, ", ", fault, ", ", moment), func(t *testing.T) {
					t.Parallel()
					sections := []Section{{Prefix("0"), 7}, {Prefix("1"), 7}}
					w := New(Setup{Seed: seed, Params: Small(), Sections: sections, Anchors: 1, Latency: 50 * time.Millisecond, Sync: 10 * time.Millisecond, Resend: true})
					w.Load(6, 15, 20*time.Second)
					w.Run(3 * time.Second)
					for _, n := range w.Nodes() {
						n.Backup()
					}
					w.Run(2 * time.Second)
					links := events[event](w)
					// The moments are twelve after each of the first few seals.
					seals := map[chain.Ref]bool{}
					for end := w.now + time.Minute; len(seals) <= moment/12%links && w.now < end && !w.failed(); w.Run(5 * time.Millisecond) {
						for _, n := range w.Nodes() {
							if status, ok := n.Status(); ok && status.Stage == call.Sealed {
								seals[status.Ref] = true
							}
						}
					}
					w.Run(time.Duration(moment%12)*40*time.Millisecond + w.dice.between(0, 40*time.Millisecond))
					faults[fault](w)
					w.Run(20 * time.Second)
					if result := w.Finish(); !result.Passed() {
						t.Errorf("%v; raised %v; the nodes are %v", result.Violation, result.Raised, w.stages())
					}
				})
			}
		}
	}
}
