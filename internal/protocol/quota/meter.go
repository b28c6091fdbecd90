package quota

import (
	"container/heap"
	"time"
)

const (
	// maxDebt bounds how long an account that has the rate to itself is made to wait.
	maxDebt = 10 * time.Second
	// An account gets at least one part in maxSharers of the rate, so that all are forgotten in the end.
	maxSharers = 256
)

// Meter is a token bucket for each account, and all of them are refilled from one supply. It is shared
// equally among the buckets that are not full, as in fair queueing. So more accounts get no more in
// all, however they pace themselves, and one that takes less than an equal share never waits.
type Meter[K comparable] struct {
	burst, refill time.Duration
	crowd         int

	// served is how long the supply would have taken to give one account all that it could have had so far.
	served  time.Duration
	at      time.Time
	buckets map[K]*bucket[K]
	order   buckets[K]
}

type bucket[K comparable] struct {
	account K
	full    time.Duration // once served has come this far
	place   int
}

// NewMeter returns a meter on which a unit takes refill to earn back, and an account may
// be burst units ahead. The supply is enough for crowd accounts at that rate.
func NewMeter[K comparable](refill time.Duration, burst int64, crowd int) *Meter[K] {
	return &Meter[K]{burst: refill * time.Duration(burst), refill: refill, crowd: crowd, buckets: map[K]*bucket[K]{}}
}

// Charge takes some units from an account, or gives them back.
func (m *Meter[K]) Charge(now time.Time, account K, units int64) {
	m.advance(now)
	b := m.buckets[account]
	if b == nil {
		b = &bucket[K]{account: account, full: m.served}
		m.buckets[account] = b
		heap.Push(&m.order, b)
	}
	b.full = min(max(b.full+time.Duration(units)*m.refill, m.served), m.served+m.burst+maxDebt)
	heap.Fix(&m.order, b.place)
}

// Wait returns how long it is until an account may have more, if the supply stays shared as it is now.
func (m *Meter[K]) Wait(now time.Time, account K) time.Duration {
	m.advance(now)
	if b := m.buckets[account]; b != nil {
		return max(b.full-m.served-m.burst, 0) * m.sharers()
	}
	return 0
}

// sharers is how many times slower than at best a bucket is being refilled.
func (m *Meter[K]) sharers() time.Duration {
	return time.Duration(min((len(m.order)+m.crowd-1)/m.crowd, maxSharers))
}

// advance hands out the supply up to now, and forgets the buckets that it fills.
func (m *Meter[K]) advance(now time.Time) {
	left := max(now.Sub(m.at), 0)
	m.at = now
	for len(m.order) > 0 {
		first, sharers := m.order[0], m.sharers()
		if first.full-m.served > left/sharers {
			m.served, m.at = m.served+left/sharers, now.Add(-(left % sharers)) // the rest is kept, or short steps would serve nobody
			return
		}
		left, m.served = left-(first.full-m.served)*sharers, first.full
		delete(m.buckets, heap.Pop(&m.order).(*bucket[K]).account)
	}
}

// buckets is a heap, with the first to be full on top.
type buckets[K comparable] []*bucket[K]

func (h buckets[K]) Len() int           { return len(h) }
func (h buckets[K]) Less(i, j int) bool { return h[i].full < h[j].full }

func (h buckets[K]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i, j
}

func (h *buckets[K]) Push(x any) {
	x.(*bucket[K]).place = len(*h)
	*h = append(*h, x.(*bucket[K]))
}

func (h *buckets[K]) Pop() any {
	last := len(*h) - 1
	b := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return b
}
