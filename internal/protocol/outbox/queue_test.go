package outbox

import (
	"slices"
	"testing"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/quorum"
)

// join queues a stream that has come from an IP address by way of a member.
func (q *queue) join(from uint64, via byte, destination address.Prefix) *pendingDelivery {
	s := &send{delivery: new(pendingDelivery), address: from, via: quorum.PublicKey{via}}
	q.push(s, destination)
	return s.delivery
}

func anywhere(address.Prefix) bool { return true }

// drain returns the streams in the order of their turns.
func (q *queue) drain() (order []*pendingDelivery) {
	for d := q.pop(anywhere); d != nil; d = q.pop(anywhere) {
		order = append(order, d)
	}
	return order
}

func TestTheStreamsOfOneAddressGoInOrder(t *testing.T) {
	var q queue
	var joined []*pendingDelivery
	for range 10 {
		joined = append(joined, q.join(1, 1, address.Prefix{}))
	}
	q.remove(joined[3])
	if !slices.Equal(q.drain(), slices.Delete(joined, 3, 4)) {
		t.Error("they came out in another order")
	}
}

// The crowd calls every member, and so has the turn of each.
func TestACrowdOnOneAddressHasOneTurn(t *testing.T) {
	var q queue
	for i := range 1000 {
		q.join(1, byte(i%25), address.Prefix{})
	}
	for range 100 {
		q.pop(anywhere)
	}
	honest := q.join(2, 24, address.Prefix{})
	if ahead := slices.Index(q.drain(), honest); ahead > 2 {
		t.Errorf("%d streams went ahead of the other address's", ahead)
	}
}

func TestAMemberThatMakesUpAddressesHasEveryOtherTurnAtMost(t *testing.T) {
	var q queue
	for i := range uint64(1000) {
		q.join(100+i, 1, address.Prefix{})
	}
	honest := q.join(2, 2, address.Prefix{})
	if ahead := slices.Index(q.drain(), honest); ahead > 2 {
		t.Errorf("%d streams went ahead of the other member's", ahead)
	}
}

func TestAnAddressThatHasJustBeenAdmittedGoesAfterANewcomer(t *testing.T) {
	var q queue
	q.join(1, 1, address.Prefix{})
	q.drain()
	again, newcomer := q.join(1, 1, address.Prefix{}), q.join(2, 1, address.Prefix{})
	if !slices.Equal(q.drain(), []*pendingDelivery{newcomer, again}) {
		t.Error("one address had two turns in a row")
	}
}

func TestAStreamForABlockedSectionKeepsItsPlaceAndHoldsUpNobody(t *testing.T) {
	var q queue
	dark, other := section(0, 1), section(1, 1)
	first, second, third := q.join(1, 1, dark), q.join(1, 1, other), q.join(1, 1, other)
	if q.pop(func(p address.Prefix) bool { return p != dark }) != second || !slices.Equal(q.drain(), []*pendingDelivery{first, third}) {
		t.Error("they came out in another order")
	}
}

func TestTheQueueForgetsAddressesThatHaveGone(t *testing.T) {
	var q queue
	q.join(0, 1, section(0, 1)) // which stays
	for i := range uint64(10_000) {
		q.join(1+i, 1, section(1, 1))
		q.pop(func(p address.Prefix) bool { return p == section(1, 1) })
	}
	if len(q.byAddress) > 100 {
		t.Errorf("it remembers %d addresses", len(q.byAddress))
	}
}

// Between any two of its streams the member brings enough others, which leave again, to have the addresses forgotten.
func TestAMemberGainsNoTurnsByHavingAddressesForgotten(t *testing.T) {
	var q queue
	for i := range uint64(50 * 400) {
		if d := q.join(100+i, 1, address.Prefix{}); i%400 > 0 {
			q.remove(d)
		}
	}
	honest := q.join(2, 2, address.Prefix{})
	if ahead := slices.Index(q.drain(), honest); ahead > 2 {
		t.Errorf("%d streams went ahead of the other member's", ahead)
	}
}

func TestNewcomersOvertakeAMembersOldestCallOnlySoOften(t *testing.T) {
	var q queue
	q.join(1, 1, address.Prefix{})
	q.drain()
	q.charge(1000)
	q.ahead = 0
	oldest := q.join(1, 1, address.Prefix{})
	for from := range uint64(headStart + 2) {
		q.join(2+from, 1, address.Prefix{})
		if q.pop(anywhere) == oldest {
			return
		}
	}
	t.Error("it is still waiting")
}
