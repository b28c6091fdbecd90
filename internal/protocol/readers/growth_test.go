package readers

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain/chaintest"
)

func TestGrowthForecastsWhenTheRoomIsFull(t *testing.T) {
	const day = 24 * time.Hour
	n, g := chaintest.New(chaintest.Config{}).Network, growth{}
	start := n.Founded
	g.sample(n, start, 100)
	if at := g.reaches(n, start.Add(time.Minute), 200, 1000); !at.IsZero() {
		t.Errorf("after a minute it says %v", at)
	}
	if at := g.reaches(n, start.Add(day), 200, 1000); !at.Equal(start.Add(9 * day)) {
		t.Errorf("after a day it says %v", at)
	}
	g.sample(n, start.Add(day), 200)
	g.sample(n, start.Add(2*day), 200)
	if at := g.reaches(n, start.Add(2*day), 200, 1000); !at.IsZero() {
		t.Errorf("once the growth has stopped it says %v", at)
	}
}
