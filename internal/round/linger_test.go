package round

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lag"
)

func TestOnlyABusySectionLingers(t *testing.T) {
	if got := linger(lag.Calm); got != 0 {
		t.Errorf("a calm section lingers %v", got)
	}
	for late := lag.Calm; late < time.Second; late += time.Millisecond {
		if now, next := linger(late), linger(late+time.Millisecond); next > maxLinger || (next <= now && now < maxLinger) {
			t.Fatalf("it lingers %v at a lag of %v, and %v at a little more", now, late, next)
		}
	}
}
