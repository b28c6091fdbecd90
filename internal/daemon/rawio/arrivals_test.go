package rawio

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestArrivalsLeaveOutRestsAndStepsOfTheClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a Arrivals
		expect := func(what string, stamp time.Time, step, want time.Duration) {
			t.Helper()
			if a.advance(time.Now(), stamp, step); time.Since(a.Latest()) != want {
				t.Errorf("%s: it has waited %v, not %v", what, time.Since(a.Latest()), want)
			}
			time.Sleep(time.Minute)
		}
		ago := func(d time.Duration) time.Time { return time.Now().Add(-d) }
		expect("a timestamp", ago(time.Second), 0, time.Second)
		expect("none", time.Time{}, 0, 0)
		expect("the clock set back", ago(-time.Hour), -time.Hour, 0)
		expect("the rest of what came before that", ago(-time.Hour), 0, 0)
		expect("the clock set forward", ago(time.Hour), time.Hour, 0)
		expect("the rest of what came before that, a minute later", ago(time.Hour), 0, time.Minute)
		a.Resume()
		time.Sleep(time.Second)
		expect("what came while the reader was away", ago(30*time.Second), 0, time.Second)
	})
}
