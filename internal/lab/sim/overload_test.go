package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/load"
)

func TestTheNetworkDrainsAfterAnyOverload(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(1+seed), func(t *testing.T) {
			t.Parallel()
			if result := Random(1+seed, Draw{Overload: true}); !result.Passed() {
				t.Errorf("%s: %v", result.Mix, result.Violation)
			}
		})
	}
}

// Which nodes go, and so who leads afterwards, changes with the least change to a run. This plays one overload in many such ways.
func TestTheNetworkDrainsWhoeverLeadsAfterAnOverload(t *testing.T) {
	if flag.Lookup("long").Value.String() != "true" {
		t.Skip("it takes ten minutes of CPU")
	}
	t.Parallel()
	for way := range 60 {
		t.Run(fmt.Sprint(way), func(t *testing.T) {
			t.Parallel()
			o := drawOverload(newDice(12, 5), nil)
			o.busy *= 1 + float64(way)/1000
			if result := o.run(12, Options{}); !result.Passed() {
				t.Error(result.Violation)
			}
		})
	}
}

func TestTheCheckOfDrainingTellsAnOverloadThatEndsFromOneThatLasts(t *testing.T) {
	t.Parallel()
	mild := overload{nodes: 50, hosts: 2, rate: 2, busy: 0.25, triggers: []string{slowName}, span: 5 * time.Second, share: 1, slowdown: 8}
	if result := mild.run(1, Options{}); !result.Passed() {
		t.Error(result.Violation)
	}
	mild.span, mild.slowdown = time.Hour, 40 // beyond what longer batches can make up for
	w := mild.start(1, Options{})
	w.Run(15 * time.Second)
	if checkDrains(w, mild.capacity()-mild.rate); w.violation == nil || w.violation.Promise != Drains {
		t.Errorf("on hosts that stay too slow, the verdict is %v", w.violation)
	}
}

func TestMembersSoonFeelAShortageOfCPUAndItsEnd(t *testing.T) {
	t.Parallel()
	o := overload{nodes: 50, hosts: 2, rate: 10, busy: 0.25}
	w := o.start(1, Options{})
	var members []*Node // reserves have no part in the mail
	for _, key := range w.Sections() {
		members = append(members, w.ledger.members(key.Key)...)
	}
	await := func(what string, feels func(time.Duration) bool) {
		for took := time.Second; took <= 15*time.Second; took += time.Second { // no more often, since asking takes CPU too
			w.Run(time.Second)
			unaware := slices.DeleteFunc(slices.Clone(members), func(n *Node) bool {
				status, _ := n.Status()
				return feels(status.Lag)
			})
			if len(unaware) <= len(members)/10 {
				t.Logf("%s took %v", what, took)
				return
			}
		}
		t.Errorf("%s took over 15 s", what)
	}
	shortage := w.fleet.slowHosts(w.fleet.hosts, 30)
	await("feeling the lag", func(late time.Duration) bool { return late >= load.Busy })
	w.Run(5 * time.Second)
	shortage.Heal()
	await("feeling its end", func(late time.Duration) bool { return late < load.Busy/4 })
	if w.failed() {
		t.Error(w.violation)
	}
}
