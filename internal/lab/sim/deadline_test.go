package sim

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/mail"
)

func fourSmallSections() *World {
	setup := Setup{Seed: 1, Params: Small(), Anchors: 1, Latency: 20 * time.Millisecond, Sync: time.Millisecond}
	setup.Params.Silence = time.Hour // so that nobody is evicted
	for _, prefix := range []string{"00", "01", "10", "11"} {
		setup.Sections = append(setup.Sections, Section{Prefix(prefix), 7})
	}
	return New(setup)
}

// The recipient's section stops for no reason that the checker knows, as it would from a bug.
func TestOnlyAnOutageThatAMessageMeetsExcusesIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		from, to string
		outage   func(w *World)
		excused  bool
	}{
		"no outage":                      {"00", "01", func(*World) {}, false},
		"a section elsewhere is down":    {"00", "01", func(w *World) { w.PowerOff(w.ordinary("11")...) }, false},
		"a section elsewhere is cut off": {"00", "01", func(w *World) { w.Partition(w.ordinary("11")...) }, false},
		"a minority on the way is down":  {"00", "01", func(w *World) { w.Kill(w.ordinary("00")[:2]...) }, false},
		"both ends are cut off together": {"00", "01", func(w *World) { w.Partition(append(w.ordinary("00"), w.ordinary("01")...)...) }, false},
		"the source has no quorum":       {"00", "01", func(w *World) { w.Pause(w.ordinary("00")[:3]...) }, true},
		"the source is cut off":          {"00", "01", func(w *World) { w.Partition(w.ordinary("00")...) }, true},
		"a relaying section is down":     {"00", "11", func(w *World) { w.PowerOff(w.ordinary("10")...) }, true},
		"bad weather":                    {"00", "01", func(w *World) { w.Storm(Weather{Loss: 0.1}) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := fourSmallSections()
			s := w.NewApp(Prefix(c.from)).Open(w.NewApp(Prefix(c.to)))
			s.Send(1, 100)
			w.Run(10 * time.Second)
			for _, n := range w.Members(s.to.Address) {
				n.machine = inert{}
			}
			c.outage(w)
			s.Send(1, 100)
			w.Run(Deadline + 2*time.Second)
			if late := w.failed() && w.violation.Promise == Timely; late == c.excused {
				t.Errorf("the checks say %v", w.violation)
			}
		})
	}
}

// Mail goes from 10 to 11, and all the anchors are in 00. The recipient's section stops as it would from a bug, or seals.
func TestTheAnchorsExcuseOnlyASectionThatNeedsThem(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		away            int
		sealed, excused bool
	}{
		"one anchor goes":               {1, false, false},
		"two anchors go":                {2, false, false},
		"two anchors go, and it sealed": {2, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			setup := strickenSetup(Small(), []int{0, 1, 2, 3})
			setup.Register, setup.untimed = true, false
			w := strickenFrom(t, setup, 7, "00", "01", "10", "11")
			s := w.NewApp(Prefix("10")).Open(w.NewApp(Prefix("11")))
			w.Run(10 * time.Second)
			var away *Outage
			leave := func() { away = w.PowerOff(w.nodes[:c.away]...) }
			if c.sealed {
				w.ambushOnce("Preview", "11", leave)
				w.Await("the ambush", w.Network.Params.Lifetime, func() bool { return away != nil })
			} else {
				for _, n := range w.Members(s.to.Address) {
					n.machine = inert{}
				}
				w.After(Deadline/2, leave)
			}
			s.Send(1, 100)
			w.Run(Deadline + 2*time.Second)
			if late := w.failed() && w.violation.Promise == Timely; late == c.excused || s.Pending() == 0 {
				t.Errorf("%d messages wait, and the checks say %v", s.Pending(), w.violation)
			}
		})
	}
}

func TestARunThatNeedsTheDeadRaisedIsNoPass(t *testing.T) {
	t.Parallel()
	w := fourSmallSections()
	w.Load(4, 1, 5*time.Second)
	w.Run(5 * time.Second)
	for _, n := range w.ordinary("10")[:3] {
		n.Crash()
	}
	if result := w.Finish(); result.Violation != nil || result.Passed() {
		t.Errorf("violation %v, raised %v", result.Violation, result.Raised)
	}
}

func TestAHostileInboxDoesNotLicenseATrim(t *testing.T) {
	t.Parallel()
	w := fourSmallSections()
	s := w.NewApp(Prefix("00")).Open(w.NewApp(Prefix("01")))
	s.Send(1, 100)
	w.Run(10 * time.Second)
	w.Partition(w.Members(s.to.Address)...)
	s.Send(1, 100)
	w.Run(10 * time.Second)
	l, liar := s.letters[1], w.ordinary("01")[0]
	liar.hostile = true
	claimed := []write{{key: []byte("the liar's inbox"), value: l.Payload}}
	w.post.written(liar, claimed)
	w.post.synced(liar, [][]write{claimed})
	if w.failed() || l.keys[mail.Inbox] == nil {
		t.Fatalf("the liar's inbox went unseen, or a check failed too early: %v", w.violation)
	}
	w.post.written(w.ordinary("00")[0], []write{{key: l.keys[mail.Outbox], value: l.position.Hash[:], old: l.Payload}})
	if !w.failed() {
		t.Error("the trim passed")
	}
}
