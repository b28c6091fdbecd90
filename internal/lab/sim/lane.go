package sim

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/cost"
	"github.com/lanternet/lanternet/internal/lab/meter"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// This file runs hosts in parallel, as a conservative discrete-event simulation does.
//
// Time advances in windows no longer than the least delay between two hosts, so
// nothing that one lane does in a window can reach another in the same window.
// At the barrier after it, one thread runs first the lanes' observations and then
// the world's own events, and hands each lane what the others have sent it. All of
// that is in the order of the lanes, so the number of threads changes nothing.
//
// Within a window, code that runs on a lane may change only what belongs to that
// lane's hosts. It may read the rest of the world, which stands still, but not
// another lane's disks, inboxes or connections. It goes through post or reach to
// another host, and through observe to the world. The race detector enforces this.
//
// A small world has only the world's own lane, where reach and observe act at once.

// leastWindow keeps a network without delays from having a barrier for each event.
// What crosses between its lanes arrives up to this much late.
const leastWindow = 250 * time.Microsecond

// lane is some hosts that one thread runs at a time, with a clock and dice of their own.
type lane struct {
	clock
	w     *World
	index int
	dice  dice
	// network is the world's, but counts signatures into work.
	network *chain.Network
	work    *cost.Work // of the job that is running, if any
	running *Node      // whose turn it is
	pieces  *pieces    // that turn, if it is computed so
	calls   call.ID
	// These are counted in a workload.
	kinds *meter.Table
	book  *meter.Book
	syncs cost.Syncs

	figures Figures // a lane hands these to the world at each barrier
	trace   uint64

	leaving  []crossing
	arriving []event
	observed []event
}

// crossing is an event on its way to another lane.
type crossing struct {
	to *lane
	event
}

// open gives a lane its metered view of the network.
func (l *lane) open() {
	network := *l.w.Network
	if !l.w.setup.Ed25519 {
		network.Scheme = metered{lane: l}
	}
	network.Scheme = cost.Meter(network.Scheme, func(item cost.Item, n int) {
		if l.work != nil {
			l.work[item] += int64(n)
		}
		if l.book != nil && l.running != nil {
			l.running.signing += time.Duration(l.w.setup.Hosts.Prices.Node[item] * float64(n))
		}
		if l.pieces != nil {
			l.pieces.pause()
		}
	})
	l.network = &network
	if l.w.setup.metered {
		l.kinds = new(meter.Table)
		l.book = meter.NewBook(l.kinds)
	}
}

// Now returns the true time.
func (l *lane) Now() time.Time { return l.w.epoch.Add(l.now) }

// newCall returns an ID that no other call in the world has.
func (l *lane) newCall() call.ID {
	l.calls++
	return call.ID(l.index)<<40 | l.calls
}

// post schedules something on a host.
func (l *lane) post(to *host, at time.Duration, do func()) {
	if to.lane == l {
		l.at(at, do)
	} else {
		l.leaving = append(l.leaving, crossing{to.lane, event{at: at, do: do}})
	}
}

// reach does something on a host as soon as may be: at once, or at the start of the next window.
func (l *lane) reach(to *host, do func()) {
	if to.lane == l {
		do()
	} else {
		l.post(to, l.now, do)
	}
}

// observe runs code that changes the world's records, or that looks into other
// hosts: at once, or at the next barrier. It finds w.now as it was when it was asked for.
func (l *lane) observe(do func()) {
	if l.w.scheduler.apart {
		l.observed = append(l.observed, event{at: l.now, do: do})
	} else {
		do()
	}
}

// report fails the run from a lane.
func (l *lane) report(promise Promise, format string, args ...any) {
	detail := fmt.Sprintf(format, args...)
	l.observe(func() { l.w.fail(promise, "%s", detail) })
}

func (l *lane) catchPanic() {
	if cause := recover(); cause != nil {
		l.report(Liveness, "panic in the turn of %v: %v\n%s", l.running, cause, debug.Stack())
	}
}

// record folds a frame into the hash of the run.
func (l *lane) record(from, to int, data []byte) {
	l.trace = fold(l.trace, uint64(l.now), uint64(from<<16^to), uint64(crc32.ChecksumIEEE(data)))
}

func fold(hash uint64, words ...uint64) uint64 {
	const prime = 1099511628211
	for _, word := range words {
		hash = (hash ^ word) * prime
		hash ^= hash >> 32
	}
	return hash
}

// runTo runs the lane's events up to a time, unless a promise is broken first.
func (l *lane) runTo(end time.Duration) {
	defer l.catchPanic()
	for _, e := range l.arriving {
		l.at(e.at, e.do)
	}
	clear(l.arriving)
	l.arriving = l.arriving[:0]
	second, events := l.now, 0
	for ; !l.w.failed() && l.step(end); events++ {
		if l.now-second > time.Second {
			second, events = l.now, 0
		} else if events > stormEvents*(len(l.w.nodes)+1) {
			l.report(Liveness, "a storm of %d events in one second", events)
			return
		}
	}
}

// scheduler runs the lanes of a large world. A small world has none but its own.
type scheduler struct {
	w        *World
	lanes    []*lane
	window   time.Duration
	apart    bool  // the lanes are running
	speaking *lane // whose time the log shows
}

// openLanes makes the lanes of a large world, and works out its window.
func (s *scheduler) openLanes() {
	w := s.w
	w.open()
	for i := range w.setup.Lanes {
		l := &lane{w: w, index: 1 + i, dice: newDice(w.setup.Seed, 1<<32|uint64(i))}
		l.open()
		s.lanes = append(s.lanes, l)
	}
	s.window = max(w.fabric.leastLatency(), leastWindow)
}

// runWindows is Run for a world with lanes.
func (s *scheduler) runWindows(end time.Duration) {
	w := s.w
	defer w.catchPanic()
	for w.now < end && !w.failed() {
		w.collect()
		barrier := min(w.now+s.window, end)
		s.exchange()
		s.runLanes(barrier)
		w.now = barrier
		s.takeObservations()
		w.lane.runTo(barrier)
	}
}

// exchange hands each lane the events that others have posted to it.
func (s *scheduler) exchange() {
	hand := func(l *lane) {
		for _, c := range l.leaving {
			c.to.arriving = append(c.to.arriving, c.event)
		}
		clear(l.leaving)
		l.leaving = l.leaving[:0]
	}
	for _, l := range s.lanes {
		hand(l)
	}
	hand(&s.w.lane)
}

func (s *scheduler) runLanes(end time.Duration) {
	s.apart = true
	defer func() { s.apart = false }()
	if s.w.setup.Log != nil { // so that its lines come in one order
		for _, s.speaking = range s.lanes {
			s.speaking.runTo(end)
		}
		s.speaking = &s.w.lane
		return
	}
	inParallel(len(s.lanes), s.threads(), func(i int) { s.lanes[i].runTo(end) })
}

// eachNode does something for every node, between two windows, on the nodes' lanes and under their rules.
func (s *scheduler) eachNode(do func(*Node)) {
	byLane := make([][]*Node, 1+len(s.lanes))
	for _, n := range s.w.nodes {
		byLane[n.host.index] = append(byLane[n.host.index], n)
	}
	s.apart = len(s.lanes) > 0
	inParallel(len(byLane), s.threads(), func(i int) {
		for _, n := range byLane[i] {
			do(n)
		}
	})
	s.apart = false
	s.takeObservations()
}

func (s *scheduler) takeObservations() {
	w := s.w
	barrier := w.now
	for _, l := range s.lanes {
		for _, e := range l.observed {
			if !w.failed() {
				w.now = e.at
				e.do()
			}
		}
		clear(l.observed)
		l.observed = l.observed[:0]
		w.figures.Add(l.figures)
		l.figures = Figures{}
	}
	w.now = barrier
}

// collect frees what is on no disk any more, when that is worth while.
func (w *World) collect() {
	each := func(n int, do func(int)) { inParallel(n, w.scheduler.threads(), do) }
	if w.pool.Collect(each) {
		each(len(w.nodes), func(i int) { w.nodes[i].disk.letGo() })
	}
}

// threads is how many a world may use. A small one is likely to be one of many.
func (s *scheduler) threads() int {
	if len(s.lanes) == 0 || s.w.setup.Log != nil {
		return 1
	}
	return cmp.Or(s.w.setup.Threads, runtime.GOMAXPROCS(0))
}

// inParallel calls do for each number below n, on so many threads.
func inParallel(n, threads int, do func(i int)) {
	var taken atomic.Int64
	work := func() {
		for i := int(taken.Add(1)) - 1; i < n; i = int(taken.Add(1)) - 1 {
			do(i)
		}
	}
	var workers sync.WaitGroup
	for range min(threads, n) - 1 {
		workers.Go(work)
	}
	work()
	workers.Wait()
}
