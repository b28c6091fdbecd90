package node

import (
	"testing"
	"time"
)

func TestEachStepOfTheWallClockIsReportedOnce(t *testing.T) {
	var c wallClock
	wall, running := c.start(), time.Duration(0)
	for _, step := range []time.Duration{0, 8 * time.Second, 0, -time.Hour, 0, time.Hour} {
		wall, running = wall.Add(time.Minute+step), running+time.Minute
		if set := c.compare(wall, running); set != step {
			t.Errorf("a step of %v was taken for one of %v", step, set)
		}
	}
}
