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

func TestAFileFillsTheWindowOnlyWhileNoOtherMailComes(t *testing.T) {
	const small = 20 * time.Millisecond
	for _, c := range []struct {
		name    string
		perPart time.Duration
		other   time.Duration // when the last other message came, from the start of the file
		want    map[time.Duration]int
	}{
		{"idle", small / 2, -time.Minute, map[time.Duration]int{small * 30: idleParts, time.Minute: idleParts}},
		{"just before", small / 2, -small, map[time.Duration]int{time.Second / 2: 2, 3 * time.Second: idleParts}},
		{"beside", small / 2, 5 * time.Second, map[time.Duration]int{7 * time.Second: 2, 34 * time.Second: 2, 38 * time.Second: idleParts}},
		{"slow lines", 400 * time.Millisecond, -time.Minute, map[time.Duration]int{time.Minute: 4}},
	} {
		for until, want := range c.want {
			p := newPace()
			for age := time.Duration(0); age < until; {
				took, quiet := small+time.Duration(p.parts())*c.perPart, time.Minute
				if age+took > c.other {
					quiet = age + took - c.other
				}
				p.step(took, isIdle(quiet, age))
				age += took
			}
			if got := p.parts(); got > want || got < want-1 {
				t.Errorf("%s: after %v a burst has %d parts, and should have %d", c.name, until, got, want)
			}
		}
	}
}
