package lag_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lag"
	"github.com/lanternet/lanternet/quorum"
)

const (
	lap  = 10 * time.Second
	sync = 2 * time.Millisecond
)

// section is 30 members at different distances.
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
	s.hear(lag.Probe, 0, 30, 0)
	s.hear(lag.Probe, 0, 30, 0)
	return s
}

// hear makes a trip to every member, of which those to some seats are late.
func (s *section) hear(trip lag.Trip, from, to int, late time.Duration) {
	s.now = s.now.Add(lap)
	for seat, key := range s.roster {
		took := time.Duration(seat) * 7 * time.Millisecond
		if trip == lag.Vote {
			took += sync
		}
		if seat >= from && seat < to {
			took += late
		}
		s.Took(s.now, key, trip, took)
	}
}

func (s *section) reads(t *testing.T, when string, want time.Duration) {
	t.Helper()
	if got := s.Read(s.now); (got - want).Abs() > sync {
		t.Errorf("%s it reads %v, not %v", when, got, want)
	}
}

func TestAThirdCanNeitherRaiseTheLagNorHideIt(t *testing.T) {
	s := newSection()
	s.hear(lag.Probe, 0, 10, 9*time.Second)
	s.reads(t, "with a third late", 0)
	s.hear(lag.Probe, 10, 30, 80*time.Millisecond)
	s.reads(t, "with two thirds late", 80*time.Millisecond)
}

func TestANewCoordinatorsVotesDoNotHideTheLag(t *testing.T) {
	s := newSection()
	s.hear(lag.Probe, 0, 30, time.Second)
	for range 3 {
		s.hear(lag.Vote, 0, 30, time.Second)
		s.reads(t, "with votes as late as the probes", time.Second)
	}
	s.hear(lag.Vote, 0, 30, 0)
	s.reads(t, "with prompt votes", 0)
}

func TestPromptFirstVotesDoNotProlongTheLag(t *testing.T) {
	s := newSection()
	s.hear(lag.Probe, 0, 30, time.Second)
	s.hear(lag.Vote, 0, 30, 0)
	s.hear(lag.Vote, 0, 30, 0)
	s.reads(t, "with prompt votes", 0)
}

func TestAnOutageIsNoLag(t *testing.T) {
	s := newSection()
	s.hear(lag.Probe, 0, 30, time.Second)
	for _, key := range s.roster {
		s.Forget(key)
	}
	s.reads(t, "with nobody heard", 0)
	s.hear(lag.Probe, 0, 30, time.Minute)
	s.reads(t, "after what waited out the outage", 0)
}

func TestALongerRouteIsSoonUsual(t *testing.T) {
	s := newSection()
	for range 3 * time.Minute / lap {
		s.hear(lag.Probe, 0, 30, time.Second)
	}
	s.reads(t, "after three minutes", 0)
}
