package sim

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
)

// restoreRun gives old or empty disks to more members than the hostile third, and counts none of them as faulty.
// No deadline applies until the faults have been over for a while. All other checks do.
func restoreRun(seed uint64, besieged bool, options Options) (Result, string) {
	d := newDice(seed, 11)
	setup := Setup{Seed: seed, Params: Small(), Anchors: 1, Latency: pick(d, []time.Duration{time.Millisecond, 50 * time.Millisecond}), Sync: 5 * time.Millisecond, Options: options}
	setup.Params.MinSeats, setup.Params.SplitSeats, setup.Params.MaxSeats = 7, 8, 10
	setup.Sections = []Section{{Prefix("0"), 10}, {Prefix("1"), 10}}
	w := New(setup)
	w.mixer.plain = true
	const span, grace = 200 * time.Second, 15 * time.Minute
	for at := time.Duration(0); at < span+grace; at += 10 * time.Second {
		w.after(at, func() { w.deadlines.stormy = w.now })
	}
	w.Load(4, 1.5, span)
	if besieged {
		w.Besiege(pick(d, []attack.Kind{attack.Equivocate, attack.LieInSync, attack.Withhold}))
	}
	ages := []time.Duration{2 * time.Second, 10 * time.Second, 40 * time.Second}
	age, inTurn, cutFor, churn := pick(d, ages), d.chance(0.3), pick(d, []time.Duration{0, 10 * time.Second, 80 * time.Second}), d.IntN(4)
	side := pick(d, []string{"0", "1"})
	honest := func() []*Node {
		return slices.DeleteFunc(shuffled(d, w.Members(Prefix(side).First())), func(n *Node) bool { return !n.Up() || n.hostile || n.anchor || n.leaving })
	}
	restore := func(nodes []*Node, wipe bool) {
		w.Kill(nodes...).For(d.between(0, 3*time.Second))
		for _, n := range nodes {
			if wipe {
				n.Wipe()
			} else {
				n.RollBack()
			}
			n.forgot = -1
		}
	}
	w.Run(20 * time.Second)
	switch members := honest(); churn {
	case 1:
		w.after(d.between(0, age+5*time.Second), func() { w.mixer.leave(members[0]) })
	case 2:
		w.after(d.between(0, age), func() { w.mixer.grow(10 * time.Second) })
	case 3:
		w.after(d.between(0, age), func() { w.mixer.shrink(5 * time.Second) })
	}
	members, wipe := honest(), d.chance(0.2)
	count := min(1+d.IntN(4), len(members))
	if inTurn {
		count = len(members)
	}
	old, rest := members[:count], members[count:]
	for _, n := range old {
		n.Backup()
	}
	// Some miss the last mail, and others are away when the old disks come back.
	absent, holders := rest[:len(rest)/2], rest[len(rest)/2:]
	w.Run(age / 2)
	if cutFor > 0 && !inTurn {
		w.Partition(absent...).For(age / 2)
	}
	w.Run(age / 2)
	present := func(nodes []*Node) []*Node {
		return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return !n.Up() || n.leaving })
	}
	// What they have found out must outlast a second restart, of some or of all, at any step of their way back.
	if again := newDice(seed, 12); again.chance(0.5) {
		w.after(again.between(0, 15*time.Second), func() {
			nodes := present(shuffled(again, slices.Concat(old, rest)))
			w.PowerOff(nodes[:min(len(nodes), 1+again.IntN(15))]...).For(again.between(0, 3*time.Second))
		})
	}
	if inTurn {
		for _, n := range old {
			restore(present([]*Node{n}), wipe)
			w.Run(d.between(4*time.Second, 15*time.Second))
		}
	} else {
		if cutFor > 0 {
			w.Partition(holders...).For(cutFor)
		}
		restore(present(old), wipe)
	}
	w.Run(span - w.now)
	w.Heal()
	for w.now < span+grace && !w.failed() && slices.ContainsFunc(w.post.streams, func(s *Stream) bool { return s.overdue() != nil }) {
		w.Run(10 * time.Second)
	}
	return w.Outlive(), fmt.Sprintf("%d disks, empty %v, in turn %v, %v old, cut %v, churn %d", count, wipe, inTurn, age, cutFor, churn)
}

// LANTERNET_RESTORES is how many seeds to run, if more than the first few.
func TestOldAndEmptyDisksBeyondTheThird(t *testing.T) {
	seeds, _ := strconv.ParseUint(os.Getenv("LANTERNET_RESTORES"), 10, 64)
	for seed := uint64(1); seed <= max(seeds, 12); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var options Options
			// A log shows why a seed failed. It is off because of its size, so turn it on for one. No gain was measured, and it has no journal entry.
			if os.Getenv("LANTERNET_RESTORES_LOG") != "" {
				options.Log = os.Stdout
			}
			besieged := seed%3 == 0
			if result, what := restoreRun(seed, besieged, options); result.Violation != nil {
				t.Errorf("%s, hostile third %v: %v", what, besieged, result.Violation)
			}
		})
	}
}
