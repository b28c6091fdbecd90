package outbox

import (
	"maps"
	"math"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/load"
)

// Two limits bound the mail that a coordinator holds without a receipt, and so all the work that it can cause.
// The window is for mail that is on its way, and the circuit breaker for mail that is overdue.

const (
	// At its least it still fills a round and gives each member a turn, though batches wait for seconds. At its most it
	// carries 10,000 messages a second at 0.8 s each.
	leastWindow, firstWindow, mostWindow = 36, 48, 8192
	// So many receipts narrow the window by one while the section is busy, or widen it by one while it is
	// neither busy nor calm. While it is calm each does, so that a backlog soon finds out what can be carried.
	windowStep = 4
	// A busy section narrows the window only once mail takes so long, since a wide window makes rounds large and cheap.
	longestFlight = 10 * time.Second

	// The breaker for a prefix of d bits opens at overdueLimit/√2^d messages. So a dark half of the
	// network holds 90 of a section's messages, and all the prefixes on the way to one address about 300.
	overdueLimit = 128
	// A member that does not lead opens it at a followerShare-th of that, since all of them may be trying.
	followerShare = 8
	// A destination that has said that it is busy is believed for this long, unless it says otherwise.
	busyFor = 10 * time.Second
)

// window limits the mail that is on its way, as TCP's does segments.
type window struct {
	size     float64
	inFlight int
	fullAt   time.Time // when it last kept a call waiting
}

func (w *window) open() bool { return float64(w.inFlight) < w.size }

// receipted moves the window, for mail of some weight that has had its receipt.
func (w *window) receipted(now time.Time, late, took time.Duration, weight int) {
	step := float64(weight) / windowStep
	switch {
	case late > load.Busy && took > longestFlight:
		w.size = max(w.size-step, leastWindow)
	case now.Sub(w.fullAt) > load.Timeout(late):
	case late > load.Calm:
		w.size = min(w.size+step, mostWindow)
	default:
		w.size = min(w.size+float64(weight), mostWindow)
	}
}

// breaker keeps mail for dark or busy destinations waiting for admission, where it costs nothing.
type breaker struct {
	bySection map[address.Prefix]int
	// byPrefix counts for each section no more than its own limit, or a burst to one would block its neighbours.
	byPrefix map[address.Prefix]float64
	busy     map[address.Prefix]time.Time // until when
	answered map[address.Prefix]time.Time // when each section last gave a receipt
}

func newBreaker() breaker {
	return breaker{bySection: map[address.Prefix]int{}, byPrefix: map[address.Prefix]float64{}, busy: map[address.Prefix]time.Time{}, answered: map[address.Prefix]time.Time{}}
}

// limitOf is whole, so that what is added for a section is exactly what is taken away.
func limitOf(p address.Prefix) float64 {
	return math.Ceil(overdueLimit / math.Sqrt(math.Ldexp(1, p.Len())))
}

// add counts so many more messages against a section.
func (b *breaker) add(section address.Prefix, messages int) {
	if messages == 0 {
		return
	}
	before, limit := b.bySection[section], limitOf(section)
	if b.bySection[section] += messages; before+messages == 0 {
		delete(b.bySection, section)
	}
	change := min(float64(before+messages), limit) - min(float64(before), limit)
	for p := section; change != 0; p = p.Parent() {
		if b.byPrefix[p] += change; b.byPrefix[p] == 0 {
			delete(b.byPrefix, p)
		}
		if p.Len() == 0 {
			break
		}
	}
}

// blocks reports whether a section, or a prefix of it that does not hold the node's own, has a share of its limit
// overdue.
func (b *breaker) blocks(section, own address.Prefix, share float64) bool {
	for p := section; len(b.byPrefix) > 0; p = p.Parent() {
		if p != section && p.Covers(own) {
			break
		}
		// Deep prefixes have the same limit as their parents, which one section must not be able to fill.
		if b.byPrefix[p] >= share*limitOf(p) && (p == section || limitOf(p) > limitOf(section)) {
			return true
		}
		if p.Len() == 0 {
			break
		}
	}
	return false
}

// heard notes whether a destination is busy. Mail for one that is counts as overdue from the start.
func (b *breaker) heard(now time.Time, section address.Prefix, busy bool) {
	b.answered[section] = now
	if delete(b.busy, section); busy {
		b.busy[section] = now.Add(busyFor)
	}
}

func (b *breaker) shed(now time.Time) {
	maps.DeleteFunc(b.busy, func(_ address.Prefix, until time.Time) bool { return now.After(until) })
	maps.DeleteFunc(b.answered, func(_ address.Prefix, at time.Time) bool { return now.Sub(at) > 2*busyFor })
}
