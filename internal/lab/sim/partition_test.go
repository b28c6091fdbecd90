package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/sim"
)

// In these tests no application resends, and Finish demands the whole backlog within 30 s of healing.
const fiveMinutes = 5 * time.Minute

func loaded(prefixes ...string) *sim.World {
	params := scale(sim.Small(), sim.Full())
	w := sim.New(network(params, scale(7, 25), prefixes...))
	w.Load(10, scale(4.0, 20), fiveMinutes+40*time.Second)
	w.Run(10 * time.Second)
	return w
}

func TestWithNoQuorumOnEitherSideNobodyIsEvicted(t *testing.T) {
	t.Parallel()
	w := loaded("00", "01", "10", "11")
	before := w.Sections()
	var side []*sim.Node
	for _, key := range before {
		members := w.Members(key.Prefix.First())
		side = append(side, members[:len(members)/2]...)
	}
	w.Partition(side...).For(fiveMinutes)
	w.Run(fiveMinutes + 30*time.Second)
	finish(t, w)
	if after := w.Sections(); !slices.EqualFunc(before, after, func(a, b chain.Trusted) bool { return slices.Equal(a.Roster, b.Roster) }) {
		t.Error("the rosters changed")
	}
}

func TestTheEvictedFindTheirWayBack(t *testing.T) {
	t.Parallel()
	w := loaded("0", "1")
	members := w.Members(first("0"))
	minority := movable(w, slices.Clone(members))[:(len(members)-1)/3]
	w.Partition(minority...).For(fiveMinutes)
	w.Run(fiveMinutes - time.Second)
	for _, n := range minority {
		if slices.Contains(w.Members(first("0")), n) {
			t.Errorf("%v was not evicted", n)
		}
	}
	w.Run(31 * time.Second)
	finish(t, w) // at rest every running node is a member or a reserve
}

func TestAPartitionSeparatesMergingSiblings(t *testing.T) {
	t.Parallel()
	for name, due := range map[string]func(left, right chain.Trusted) bool{
		"one has committed":   func(left, _ chain.Trusted) bool { return left.Pledged() },
		"both have committed": func(left, right chain.Trusted) bool { return left.Pledged() && right.Pledged() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := loaded("00", "01", "1")
			starve(w, "00")
			w.Await("the commitment", time.Minute, func() bool { return due(w.Section(first("00")), w.Section(first("01"))) })
			w.Partition(w.Members(first("01"))...).For(fiveMinutes)
			w.Run(fiveMinutes - time.Second)
			during := layout(w)
			w.Run(31 * time.Second)
			finish(t, w)
			if during != "00 01 1" || layout(w) != "0 1" {
				t.Errorf("the sections were %s, and then %s", during, layout(w))
			}
		})
	}
}

func TestMailStaysReadableWithTwelveOfTwentyFiveGone(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		w := sim.New(network(sim.Full(), 25, "0", "1"))
		sender, recipient := w.NewApp(sim.Prefix("0")), w.NewApp(sim.Prefix("1"))
		stream := sender.Open(recipient)
		stream.Send(50, 1000)
		w.Await("the receipt", sim.Deadline, func() bool { return stream.Pending() == 0 })
		for _, n := range movable(w, w.Members(recipient.Address))[:12] {
			n.Crash()
		}
		if restart {
			w.PowerOff(w.Members(recipient.Address)...).Heal()
		}
		recipient.Read(false, 3*time.Second)
		w.Await("reading", sim.Deadline, func() bool { return stream.Unread() == 0 })
		check(t, w.Result())
	}
}
