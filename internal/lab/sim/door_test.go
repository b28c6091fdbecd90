package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/ticket"
	"github.com/lanternet/lanternet/quorum"
)

// stranger starts a host that answers when it is dialled, and has no node behind it.
func (w *World) stranger() *Node {
	n := w.addNode(quorum.NewSecret(w.dice.seed()), w.endpoint(len(w.nodes)), w.pool.NewMemory())
	n.hostile = true
	n.Start()
	n.machine = inert{}
	return n
}

// knocker returns a function by which a stranger with no node behind it asks some members for a place, without a ticket.
func (w *World) knocker(members []*Node) func(place address.Address, endpoint string) {
	n := w.stranger()
	return func(place address.Address, endpoint string) {
		join := &peer.Join{Contact: chain.Contact{Key: n.Contact.Key, Endpoint: cmp.Or(endpoint, n.Contact.Endpoint)}, Address: place}
		join.Signature = w.Network.Sign(n.secret, join.Digest(w.Network))
		for _, member := range members {
			n.send(core.Send{To: member.Contact, Data: peer.Encode(join)})
		}
	}
}

// Strangers knock with endpoints that never answer, so that none of them can be admitted. On an open
// network their requests are good, and stand for tickets. On the other they have none.
func TestTicketsThatCannotBeAdmittedKeepNoNewcomerOut(t *testing.T) {
	t.Parallel()
	script := func(limits ticket.Limits, strangers, placesEach int, stay bool) func(*testing.T) {
		return func(t *testing.T) {
			w := ticketed(limits, Section{Prefix("*"), 5})
			members := w.Members(address.Address{})
			for range strangers {
				knock, place := w.knocker(members), address.Address{}
				for range placesEach {
					place = w.dice.seed()
					knock(place, "nowhere:1")
					w.Run(10 * time.Millisecond)
				}
				for at := time.Duration(0); stay && at < 10*time.Minute; at += 3 * time.Second {
					w.After(at, func() { knock(place, "nowhere:1") })
				}
			}
			w.Run(15 * time.Second)
			newcomer := w.Join()
			if !w.runUntil(limits.DialBack+time.Minute, func() bool { return placed(newcomer) }) || w.failed() {
				t.Errorf("the newcomer has no place after a minute; the checks say %v", w.violation)
			}
		}
	}
	for name, limits := range map[string]ticket.Limits{"open": {}, "with tickets": quick} {
		attempt(t, name+", control, 63 strangers", script(limits, 63, 1, true))
		attempt(t, name+", 64 strangers", script(limits, 64, 1, true))
		attempt(t, name+", one stranger asks for 8,192 places and goes", script(limits, 1, 8192, false))
	}
}

// Strangers who can be dialled ask each member for another address, so no request is at enough doors to be admitted. They stand for tickets.
func TestRequestsThatDifferAtEachDoorKeepNoNewcomerOut(t *testing.T) {
	t.Parallel()
	for _, strangers := range []int{63, 64, 128} {
		attempt(t, fmt.Sprint(strangers, " strangers"), func(t *testing.T) {
			w := crowdedDoors(strangers)
			newcomer := w.Join()
			if !w.runUntil(3*time.Minute, func() bool { return placed(newcomer) }) || w.failed() {
				t.Errorf("the newcomer has no place after three minutes; the checks say %v", w.violation)
			}
		})
	}
}

// One machine runs as many nodes as it takes to split its way to a chosen address, and each aims near that. Where there
// are tickets, each applies for one, and another key knocks for the same place without. On an open network the attack works.
func TestChoosingPlacesDoesNotCaptureAnAddress(t *testing.T) {
	t.Parallel()
	script := func(limits ticket.Limits) func(*testing.T) {
		return func(t *testing.T) {
			params, open := Full(), limits.Slots == 0
			params.Batch = 10 * time.Minute
			w := New(Setup{Seed: 1, Params: params, Limits: limits, Sections: []Section{{Prefix("*"), 30}}, Anchors: 4, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, untimed: true})
			victim, honest, founded := address.Address{}, w.Nodes(), len(w.nodes)
			join := func(under address.Prefix) {
				n := w.addNode(quorum.NewSecret(w.dice.seed()), fmt.Sprint("198.51.100.1:", len(w.nodes)), w.pool.NewMemory())
				n.aim = under
				if n.Start(); open {
					return
				}
				knock, place := w.knocker(w.Members(victim)), under.Fill(w.dice.seed())
				for at := time.Duration(0); at < 20*time.Minute; at += 50 * time.Second {
					w.After(at, func() { knock(place, "") })
				}
			}
			seats, of := 0, 1
			for round := 0; round < 3 && 3*seats <= 2*of; round++ {
				prefix := w.Section(victim).Prefix
				var sides [2]int
				for _, n := range w.Nodes() {
					if listed, ok := n.listing(); ok && prefix.Contains(listed.Address) {
						sides[listed.Address.Prefix(prefix.Len()+1).Bit(prefix.Len())]++
					}
				}
				for side, count := range sides {
					for range max(params.SplitSeats, 30*(1-side)) - count {
						join(prefix.Child(side))
					}
				}
				split := w.runUntil(20*time.Minute, func() bool { return w.Section(victim).Prefix != prefix })
				key := w.Section(victim)
				seats, of = w.ledger.count(key.Key, func(n *Node) bool { return !slices.Contains(honest, n) }), len(key.Roster)
				if t.Logf("after %v, %d keys hold %d of the %d seats of %v", w.now, len(w.nodes)-founded, seats, of, key.Ref); !split {
					break
				}
			}
			if open && 3*seats <= 2*of || !open && seats > limits.Slots || w.failed() {
				t.Errorf("they hold %d of %d seats; the checks say %v", seats, of, w.violation)
			}
		}
	}
	attempt(t, "control, an open network", script(ticket.Limits{}))
	attempt(t, "with tickets", script(quick))
}

// Strangers who wait outside may win every place that falls free. So the three minutes above hold for two doorfuls,
// whoever wins, only if one doorful costs under half of that.
func TestOneDoorfulOfStrangersCostsANewcomerAboutAMinute(t *testing.T) {
	t.Parallel()
	w := crowdedDoors(64)
	newcomer := w.Join()
	if !w.runUntil(75*time.Second, func() bool { return placed(newcomer) }) || w.failed() {
		t.Errorf("the newcomer has no place 90 s after the door filled; the checks say %v", w.violation)
	}
}

// crowdedDoors returns an open network in which strangers have been asking each member for another address for 15 s.
func crowdedDoors(strangers int) *World {
	w := ticketed(ticket.Limits{}, Section{Prefix("*"), 5})
	members := w.Members(address.Address{})
	for range strangers {
		n, place := w.stranger(), address.Address(w.dice.seed())
		for i, member := range members {
			place[len(place)-1] = byte(i)
			join := &peer.Join{Contact: n.Contact, Address: place}
			join.Signature = w.Network.Sign(n.secret, join.Digest(w.Network))
			for at := time.Duration(0); at < 4*time.Minute; at += time.Second {
				w.After(at, func() { n.send(core.Send{To: member.Contact, Data: peer.Encode(join)}) })
			}
		}
	}
	w.Run(15 * time.Second)
	return w
}
