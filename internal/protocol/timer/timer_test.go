package timer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/timer"
)

var start = time.Unix(1000, 0)

func runDue(q *timer.Queue, now time.Time) {
	for q.Due(now) {
		q.RunFirst()
	}
}

func TestTimersRunByTimeAndThenInTheOrderOfSetting(t *testing.T) {
	var q timer.Queue
	var ran []int
	for i, at := range []time.Duration{2, 1, 2, 1, 3, 2, 1} {
		q.Set(new(timer.Timer), start.Add(at), func() { ran = append(ran, i) })
	}
	runDue(&q, start.Add(2))
	if !slices.Equal(ran, []int{1, 3, 6, 0, 2, 5}) || !q.Next().Equal(start.Add(3)) {
		t.Errorf("%v ran, and the next is due at %v", ran, q.Next())
	}
}

func TestAMovedTimerRunsOnceAndAStoppedOneWakesNobody(t *testing.T) {
	var q timer.Queue
	var moved, stopped timer.Timer
	runs := 0
	q.Set(&moved, start.Add(2), func() { t.Error("the function that was replaced ran") })
	q.Set(&stopped, start.Add(1), func() { t.Error("a stopped timer ran") })
	q.Set(&moved, start.Add(5), func() { runs++ })
	q.Stop(&stopped)
	q.Stop(&stopped)
	if !q.Next().Equal(start.Add(5)) {
		t.Errorf("the queue wakes at %v", q.Next())
	}
	runDue(&q, start.Add(9))
	if runs != 1 || moved.Running() || !q.Next().IsZero() {
		t.Errorf("%d runs, and the next is due at %v", runs, q.Next())
	}
}
