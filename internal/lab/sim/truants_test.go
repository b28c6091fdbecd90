package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/sim"
)

// Eight of 25 answer every probe and roll call, and sign nothing else. While they keep their seats, one more fault stops the section.
func TestAThirdThatSignsOnlyRollCallsIsEvicted(t *testing.T) {
	t.Parallel()
	params := sim.Full()
	params.Renewal, params.Lifetime, params.Grace, params.Skew = time.Minute, 6*time.Minute, 20*time.Second, 20*time.Second
	w := sim.New(network(params, 25, "*"))
	members, founded := movable(w, w.Members(first("*"))), w.Section(first("*")).Generation
	hostile, honest := members[:8], members[8:]
	w.Attack(attack.Silent, hostile...)
	seated := func(n *sim.Node) bool { return slices.Contains(w.Members(first("*")), n) }
	w.Await("the evictions", 24*params.Renewal, func() bool { return !slices.ContainsFunc(hostile, seated) })
	t.Logf("evicted after %d handovers", w.Section(first("*")).Generation-founded)
	if i := slices.IndexFunc(honest, func(n *sim.Node) bool { return !seated(n) }); i >= 0 {
		t.Errorf("honest member %d has lost its seat", i)
	}
	honest[0].Crash()
	stream := w.NewApp(address.Prefix{}).Open(w.NewApp(address.Prefix{}))
	stream.Send(1, 1)
	// Draining may restart the crashed member, so the message must arrive before that.
	if w.Run(30 * time.Second); stream.Pending() > 0 {
		t.Error("the message has not arrived with one honest member down")
	}
	w.Drain()
	check(t, w.Result())
}
