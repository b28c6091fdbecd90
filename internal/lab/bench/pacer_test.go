package bench

import (
	"testing"
	"time"
)

func TestAPacerRestsAfterAStallAndDoesNotMakeUpForIt(t *testing.T) {
	const ms = time.Millisecond
	due := time.Unix(0, 0)
	for late, want := range map[time.Duration]time.Duration{0: ms, 3 * ms: ms, 20 * ms: 41 * ms, time.Second: 1251 * ms} {
		p := pacer{gap: ms, next: due}
		if got := p.after(due.Add(late)).Sub(due); got != want {
			t.Errorf("after a turn that is %v late the next comes %v after its time, want %v", late, got, want)
		}
	}
}
