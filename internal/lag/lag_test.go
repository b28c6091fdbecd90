package lag_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lag"
	"github.com/lanternet/lanternet/quorum"
)

const beat = 10 * time.Second

// section is 30 members whose clocks are minutes apart.
type section struct {
	lag.Gauge
	roster quorum.Roster
	now    time.Time
}

func newSection() *section {
	s := &section{now: time.Unix(1<<30, 0)}
	for seat := range 30 {
		s.roster = append(s.roster, quorum.PublicKey{byte(seat + 1)})
	}
	s.Follow(s.roster)
	s.hear(0, 30, 0)
	s.hear(0, 30, 0)
	return s
}

// hear lets a beat pass, and has some seats' heartbeats arrive late.
func (s *section) hear(from, to int, late time.Duration) {
	s.now = s.now.Add(beat)
	for seat, key := range s.roster {
		left := s.now.Add(time.Duration(seat-15) * time.Minute)
		if seat >= from && seat < to {
			left = left.Add(-late)
		}
		s.Sent(s.now, key, left)
	}
}

func TestAThirdCanNeitherRaiseTheLagNorHideIt(t *testing.T) {
	s := newSection()
	if s.hear(0, 10, time.Hour); s.Read(s.now) != 0 {
		t.Errorf("a third raised it to %v", s.Read(s.now))
	}
	if s.hear(10, 30, 40*time.Millisecond); s.Read(s.now) != 80*time.Millisecond {
		t.Errorf("two thirds are 40 ms late each way, and it reads %v", s.Read(s.now))
	}
}

func TestAnOutageIsNoLag(t *testing.T) {
	s := newSection()
	s.hear(0, 30, time.Second)
	if s.now = s.now.Add(time.Minute); s.Read(s.now) != 0 {
		t.Errorf("with nobody heard it reads %v", s.Read(s.now))
	}
	if s.hear(0, 30, time.Minute); s.Read(s.now) != 0 {
		t.Errorf("what waited out the outage raised it to %v", s.Read(s.now))
	}
}

func TestALongerRouteIsSoonUsual(t *testing.T) {
	s := newSection()
	for range 3 * time.Minute / beat {
		s.hear(0, 30, time.Second)
	}
	if got := s.Read(s.now); got != 0 {
		t.Errorf("it still reads %v", got)
	}
}
