package outbox

import (
	"cmp"
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/quorum"
)

// An address that joins goes ahead of those that have had one of the last headStart turns, as a new flow does in fair
// queueing. So a crowd on fewer addresses than that costs it no turn at all.
const headStart = 32

// queue is the streams that wait for admission. Half of what is admitted goes to the IP address whose last turn
// is longest ago, so a crowd of identities gains nothing. The rest goes likewise to the members that
// have passed the calls on, since a hostile one can make up addresses. Among equals the oldest goes first.
type queue struct {
	places    []place
	has       map[*pendingDelivery]bool
	admitted  uint64 // counts admissions
	ahead     int    // by how much weight the turns by address are, of those by member
	byAddress map[uint64]*uint64
	byMember  map[quorum.PublicKey]*uint64
	// The last admission, and 1 if that went by address or else -1.
	last     place
	lastKind int
}

// place is one stream in the queue.
type place struct {
	delivery    *pendingDelivery
	destination address.Prefix
	joined      uint64 // after so many admissions
	// When its address and its member last had an admission, or else joined the queue.
	address, member *uint64
}

// push gives a send's stream a place, unless it has one.
func (q *queue) push(s *send, destination address.Prefix) {
	if q.has[s.delivery] {
		return
	}
	if q.has == nil {
		q.has = map[*pendingDelivery]bool{}
	}
	if q.byAddress == nil || len(q.byAddress) > 4*len(q.places)+quorum.MaxSeats {
		q.byAddress = map[uint64]*uint64{}
	}
	if q.byMember == nil || len(q.byMember) > 2*quorum.MaxSeats { // not with the addresses, which a member can make up
		q.byMember = map[quorum.PublicKey]*uint64{}
	}
	if q.byAddress[s.address] == nil {
		q.byAddress[s.address] = new(max(q.admitted, headStart) - headStart)
	}
	if q.byMember[s.via] == nil {
		q.byMember[s.via] = new(q.admitted)
	}
	q.has[s.delivery] = true
	q.places = append(q.places, place{s.delivery, destination, q.admitted, q.byAddress[s.address], q.byMember[s.via]})
}

// pop returns the stream whose turn it is, of those whose destinations take mail, or nil.
func (q *queue) pop(open func(address.Prefix) bool) *pendingDelivery {
	before := func(a, b *place) bool {
		if q.ahead <= 0 {
			return *a.address < *b.address
		}
		// A member passes over a leader that leaves its oldest call waiting, so that one is overtaken only so often.
		if a.member == b.member && q.admitted-b.joined >= headStart {
			return false
		}
		return cmp.Or(cmp.Compare(*a.member, *b.member), cmp.Compare(*a.address, *b.address)) < 0
	}
	first := -1
	for i := range q.places {
		if p := &q.places[i]; (first < 0 || before(p, &q.places[first])) && open(p.destination) {
			first = i
		}
	}
	if first < 0 {
		return nil
	}
	p := q.places[first]
	if q.last, q.lastKind = p, -1; q.ahead <= 0 {
		q.lastKind = 1
	}
	q.admitted, q.ahead = q.admitted+1, q.ahead+q.lastKind
	*p.address, *p.member = q.admitted+1, q.admitted+1 // behind whoever joins next
	delete(q.has, p.delivery)
	q.places = slices.Delete(q.places, first, first+1)
	return p.delivery
}

// charge counts the last admission by its weight, or whoever has long runs would leave the others one stream for each.
func (q *queue) charge(weight int) {
	extra := max(weight-1, 0)
	*q.last.address += uint64(extra)
	*q.last.member += uint64(extra)
	q.ahead += q.lastKind * extra
}

// prune takes out the streams that have nothing left to wait for.
func (q *queue) prune(idle func(*pendingDelivery) bool) {
	q.places = slices.DeleteFunc(q.places, func(p place) bool {
		if !idle(p.delivery) {
			return false
		}
		delete(q.has, p.delivery)
		return true
	})
}

func (q *queue) remove(d *pendingDelivery) {
	if q.has[d] {
		delete(q.has, d)
		q.places = slices.DeleteFunc(q.places, func(p place) bool { return p.delivery == d })
	}
}
