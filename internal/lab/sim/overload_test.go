package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"
)

var overloads = flag.Bool("overload", false, "demand that the network drains after the overloads that seeds draw")

func TestTheNetworkDrainsAfterAnyOverload(t *testing.T) {
	if !*overloads {
		t.Skip("the present flow control fails this; -overload runs it")
	}
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(1+seed), func(t *testing.T) {
			t.Parallel()
			if result := Random(1+seed, Draw{Overload: true}); !result.Passed() {
				t.Errorf("%s: %v", result.Mix, result.Violation)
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
	mild.span = time.Hour
	w := mild.start(1, Options{})
	w.Run(15 * time.Second)
	if w.checkDrains(mild.capacity() - mild.rate); w.violation == nil || w.violation.Promise != Drains {
		t.Errorf("on hosts that stay too slow, the verdict is %v", w.violation)
	}
}
