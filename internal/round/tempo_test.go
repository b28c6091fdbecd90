package round

import (
	"testing"
	"time"
)

func TestOnlyABusySectionLingers(t *testing.T) {
	if got := linger(calmLag); got != 0 {
		t.Errorf("a calm section lingers %v", got)
	}
	for lag := calmLag; lag < time.Second; lag += time.Millisecond {
		if now, next := linger(lag), linger(lag+time.Millisecond); next > maxLinger || (next <= now && now < maxLinger) {
			t.Fatalf("it lingers %v at a lag of %v, and %v at a little more", now, lag, next)
		}
	}
}
