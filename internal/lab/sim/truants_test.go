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
	// The first member to hold the link has yet to hand it round, and until then the simulator goes by the old key.
	w.Await("the link's arrival", time.Second, func() bool {
		return !slices.ContainsFunc(honest, func(n *sim.Node) bool {
			status, _ := n.Status()
			return status.Key.Roster.Has(hostile[0].Contact.Key)
		})
	})
	honest[0].Crash()
	w.NewApp(address.Prefix{}).Open(w.NewApp(address.Prefix{})).Send(1, 1)
	w.Drain()
	check(t, w.Result())
}
