package load

import (
	"slices"
	"testing"
	"time"
)

var start = time.Unix(1000, 0)

// votes returns the waits of a quorum of 17, of which 8 are hostile.
func votes(honest, hostile time.Duration) []time.Duration {
	return slices.Concat(slices.Repeat([]time.Duration{hostile}, 8), slices.Repeat([]time.Duration{honest}, 9))
}

func TestAThirdCanNeitherRaiseNorHideTheLag(t *testing.T) {
	for honest, hostile := range map[time.Duration]time.Duration{time.Millisecond: time.Hour, 2 * Busy: 0} {
		var g Gauge
		for range 10 {
			g.Voted(start, votes(honest, hostile))
		}
		if got := g.Read(start); got != honest {
			t.Errorf("the honest wait %v and the others say %v, and the lag is %v", honest, hostile, got)
		}
	}
}

func TestTheLagRisesInTwoRoundsAndFallsSlowly(t *testing.T) {
	const ms = time.Millisecond
	var g Gauge
	for i, round := range []struct{ waited, want time.Duration }{{80 * ms, 0}, {80 * ms, 80 * ms}, {0, 80 * ms}, {0, 40 * ms}, {0, 20 * ms}} {
		if g.Voted(start, votes(round.waited, round.waited)); g.Read(start) != round.want {
			t.Errorf("after round %d the lag is %v, want %v", i, g.Read(start), round.want)
		}
	}
}

func TestOnePauseDoesNotMakeANodeBusyAndSteadyWaitingDoes(t *testing.T) {
	var g Gauge
	if g.Waited(start, time.Minute); g.Read(start) > Calm {
		t.Errorf("after one pause the lag is %v", g.Read(start))
	}
	for range 20 {
		g.Waited(start, 2*Busy)
	}
	if g.Read(start) <= Busy {
		t.Errorf("after 20 late turns the lag is %v", g.Read(start))
	}
}

func TestALagThatNothingRenewsFades(t *testing.T) {
	var g Gauge
	for range 100 {
		g.Waited(start, 2*Busy)
		g.Voted(start, votes(time.Hour, time.Hour))
	}
	if soon, later := g.Read(start.Add(time.Second)), g.Read(start.Add(time.Minute)); soon <= Busy || later > Calm {
		t.Errorf("the lag is %v after a second, and %v after a minute", soon, later)
	}
}

func TestTheTimeoutGrowsWithTheLag(t *testing.T) {
	for lag, want := range map[time.Duration]time.Duration{0: time.Second, Calm: time.Second, Busy: 3200 * time.Millisecond, 2 * Busy: 5600 * time.Millisecond, 2*Busy + time.Second: 11600 * time.Millisecond} {
		if got := Timeout(lag); got != want {
			t.Errorf("at a lag of %v the timeout is %v, want %v", lag, got, want)
		}
	}
}

func TestTheLagOfANodeThatTakesFewTurnsFallsWithinSeconds(t *testing.T) {
	var g Gauge
	for range 100 {
		g.Waited(start, time.Second)
	}
	now := start
	for range 30 {
		now = now.Add(time.Second / 3)
		g.Waited(now, time.Microsecond)
	}
	if g.Read(now) > Calm {
		t.Errorf("after 10 s the lag is %v", g.Read(now))
	}
}

// A process that mostly sleeps is run at once, however full its machine, and only now and then has to wait.
func TestANodeThatWaitsInOneTurnOfTenIsNeverTakenForCalm(t *testing.T) {
	var g Gauge
	now := start
	for turn := range 1000 {
		wait := time.Microsecond
		if turn%10 == 0 {
			wait = 200 * time.Millisecond
		}
		now = now.Add(time.Second / 3)
		if g.Waited(now, wait); g.Peak(now) < 4*Calm {
			t.Fatalf("in turn %d the peak is %v", turn, g.Peak(now))
		}
	}
	if peak := g.Peak(now.Add(20 * time.Second)); peak > Calm {
		t.Errorf("20 s later the peak is %v", peak)
	}
}

func TestRoundsOfLongAgoDoNotMakeASectionBusyAgain(t *testing.T) {
	var g Gauge
	for range 3 {
		g.Voted(start, votes(2*Busy, 2*Busy))
	}
	later := start.Add(time.Minute)
	if g.Voted(later, votes(0, 0)); g.Read(later) > Calm {
		t.Errorf("after a prompt round the lag is %v", g.Read(later))
	}
}

func TestAPauseAloneIsNotAttestedAsLoad(t *testing.T) {
	var g Gauge
	now := time.Unix(1, 0)
	for turn := range 600 {
		wait := time.Microsecond
		if turn == 10 || turn == 50 {
			wait = 20 * time.Second
		}
		now = now.Add(100 * time.Millisecond)
		g.Waited(now, wait)
		if g.Attests(now) {
			t.Fatalf("it attests in turn %d", turn)
		}
	}
	for _, wait := range []time.Duration{20 * time.Second, time.Microsecond, 50 * time.Millisecond} {
		g.Waited(now, wait)
	}
	if !g.Attests(now) {
		t.Error("it does not attest, though work has waited since the pause")
	}
}

func TestAShortPauseIsAttestedOnlyUntilCalmTurnsFollow(t *testing.T) {
	var g Gauge
	now := time.Unix(1, 0)
	for range 3 {
		g.Waited(now, 2*time.Second)
		if !g.Attests(now) || !g.Attests(now.Add(2*time.Second)) {
			t.Fatal("it does not attest, though it may be starved")
		}
		for turn := 1; turn <= 50; turn++ {
			now = now.Add(100 * time.Millisecond)
			g.Waited(now, time.Microsecond)
			if want := turn < 10; g.Attests(now) != want {
				t.Fatalf("after %d calm turns Attests is not %v", turn, want)
			}
		}
	}
	g.Waited(now, 50*time.Millisecond)
	if !g.Attests(now) {
		t.Error("it does not attest, though work has waited since the pause")
	}
}
