package load

import (
	"testing"
	"time"
)

func TestALongRunOfSuccessesSavesUpOnlySoMuchLeave(t *testing.T) {
	b := new(Gauge).Budget(Rate{Calm: 2, Loaded: 8, Burst: 1})
	for range 10_000 {
		b.Earn(start, 4)
	}
	if got := takeAll(&b, start); got != mostEarned+1 {
		t.Errorf("it gave %d at once", got)
	}
}

func TestUnderLoadProbesComeAtTheSlowerRate(t *testing.T) {
	var g Gauge
	b, probes := g.Budget(Rate{Calm: 1, Loaded: 10, Burst: 1}), 0
	for since := time.Duration(0); since < 100*g.Timeout(start); since += time.Second {
		g.Attested(start.Add(since))
		probes += takeAll(&b, start.Add(since))
	}
	if probes != 10 {
		t.Errorf("it gave %d in 100 timeouts", probes)
	}
}
