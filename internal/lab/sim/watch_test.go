package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/sim"
)

// idle returns two sections of 25 whose members have met.
func idle() *sim.World {
	w := sim.New(network(sim.Full(), 25, "0", "1"))
	w.Run(time.Minute)
	return w
}

// framesEach runs a world for a while, and returns the frames a second that each node sent.
func framesEach(w *sim.World, span time.Duration) float64 {
	before := w.Result().Frames
	w.Run(span)
	return float64(w.Result().Frames-before) / span.Seconds() / float64(len(w.Nodes()))
}

func TestAnIdleNodeSendsLessThanAFrameASecond(t *testing.T) {
	t.Parallel()
	rate := framesEach(idle(), 5*time.Minute)
	if t.Logf("%.2f frames a second", rate); rate > 0.7 {
		t.Error("that is too many")
	}
}

// The silent report nobody, so every honest member must find out for itself. No connection breaks to tell it.
func TestAMemberThatHangsIsReportedByAllTheHonest(t *testing.T) {
	t.Parallel()
	w := sim.New(network(sim.Full(), 25, "*"))
	members := movable(w, w.Members(first("*")))
	w.Attack(attack.Silent, members[:5]...)
	w.Run(time.Minute)
	hung, start := members[5:8], w.Now() // too many to be spared, and they leave a bare quorum
	w.Pause(hung...)
	seated := func() int {
		return len(slices.DeleteFunc(w.Members(first("*")), func(n *sim.Node) bool { return !slices.Contains(hung, n) }))
	}
	w.Await("an eviction", 3*w.Network.Params.Silence, func() bool { return seated() < len(hung) })
	// One that was found too late for that handover may be spared for two minutes under the next key.
	w.Await("the last eviction", 6*w.Network.Params.Silence-w.Now().Sub(start), func() bool { return seated() == 0 })
	took := w.Now().Sub(start)
	if t.Logf("it took %v", took); took < w.Network.Params.Silence || len(w.Members(first("*"))) != 22 {
		t.Errorf("%d members are left", len(w.Members(first("*"))))
	}
	check(t, w.Result())
}
