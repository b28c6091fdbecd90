package clientcore

import (
	"testing"
	"time"
)

func TestAFileGoesFastAndRarelyDoublesTheWaitOfOtherMail(t *testing.T) {
	const small, parts = 400 * time.Millisecond, 2000
	for perPart, wanted := range map[time.Duration]int{small / 400: 25, small / 40: 10, small / 4: 2, small: 1} {
		var all, harmful time.Duration
		p, bursts := newPace(), 0
		for sent := 0; sent < parts; bursts++ {
			took := small + time.Duration(p.window)*perPart
			sent, all = sent+p.window, all+took
			if took > 2*small {
				harmful += took
			}
			p.burstTook(took)
		}
		if bursts > parts/wanted || harmful > all/100 {
			t.Errorf("at %v a part: %d bursts, and other mail is held up for %v of %v", perPart, bursts, harmful, all)
		}
	}
}

// The times are those of a real section at three sites, which a file does not slow.
func TestJitterIsNotTakenForAQueue(t *testing.T) {
	p, times := newPace(), []time.Duration{802, 789, 709, 683, 736, 604, 856, 838, 738}
	for i := range 100 {
		p.burstTook(times[i%len(times)] * time.Millisecond)
		if i > 10 && p.window < maxParts {
			t.Fatalf("burst %d has %d parts", i, p.window)
		}
	}
}
