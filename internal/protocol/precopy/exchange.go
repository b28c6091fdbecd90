package precopy

import (
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/quorum"
)

// While copying, each member offers its tree to all, and offers another when it has outgrown that one. The others store an
// offer aside, and join it to their ledgers once a quorum has stored the same. If they joined it at once, a hostile
// member could offer each something different, for as long as it liked, and the copying would drive them apart.

const (
	// A member makes a new offer once it holds so much beyond the last.
	outgrown = allowance.Window / 2
	// Only so many copies run at full speed at once, or their answers would queue ahead of the votes for mail.
	lanes = 6
	// slowest is the weight that an honest member is expected to copy in a second. The deadline is put off by a second for
	// so much of what there is to copy. A lie costs nothing, so it buys no time: only mail does.
	slowest = 1 << 20
	// After a member's first offer, only heavier ones than this buy time. What the throttle lets through does not.
	heavy = 8 * allowance.Window
	// While the deadline is far off, the throttle lets so much through in each tick, whether or not it has been copied.
	trickle = 48 << 10
	// To name a tree costs nothing, so after a copy its source rests for a tick, and one more for so many records that brought nothing.
	idleRecords = 1024
	// The deadline is at least so many ticks away, which is enough to compare with everyone and to find little.
	leastTicks = 32
)

// exchange is the state of the copying.
type exchange struct {
	began   time.Time
	earned  int64 // the weight for which the deadline is put off
	offered int   // the tick of the last offer
	order   []int // in which seats are copied
}

// source is how far this member has come with another's offers.
type source struct {
	copy    *repair.Copy // under way, which stores an offer or joins it
	tried   quorum.Hash  // the last offer that it set out to store
	stored  quorum.Hash
	joined  quorum.Hash // the last offer that it set out to join
	counted int64       // of the copy's weight
	total   int64       // of all copies
	aside   int64       // of those since the last join. So little is not worth one.
	offers  int
	rests   int   // until this tick, before its next offer is looked at
	gained  int64 // since the lanes were last reviewed
	crawls  bool  // the copy is too slow to count against the lanes
}

// Storing reports whether offers are being stored and served, which a sweep would take away.
func (p *Precopy) Storing() bool {
	return p != nil && p.phase == copying && p.env.Now.Sub(p.began) < 2*p.env.Net.Params.Renewal
}

func (p *Precopy) begin() {
	p.env.Log.Info("members differ, and copy each other before the handover", "key", p.section.Ref)
	p.began, p.order = p.env.Now, p.env.Rand.Perm(len(p.members))
	// Another member may lack all that has come since the key's root.
	p.earned = p.excess(p.section.Root, math.MaxInt64-1)
	p.own.Stage, p.own.Holds = peer.Copying, make([]quorum.Hash, len(p.members))
	p.offer()
	p.announce()
}

func (p *Precopy) offer() {
	root, err := p.repair.States.Commit(p.section.Prefix)
	if err != nil {
		return
	}
	seat := p.section.Roster.Seat(p.env.Self.Key)
	p.own.Root, p.own.Holds[seat], p.offered = root, root, p.ticks
	p.book.Throttle.Cover()
	p.members[seat].source = source{tried: root, stored: root, joined: root}
}

// copy keeps the lanes full, and at each tick says how far the member has come.
func (p *Precopy) copy() {
	running, pending := 0, false
	for seat := range p.members {
		if f := &p.members[seat]; p.account(seat, f) && !f.crawls {
			running++
		}
	}
	for _, seat := range p.order {
		f := &p.members[seat]
		for running < lanes && p.start(seat, f) {
			if p.account(seat, f) {
				running++
			}
		}
		_, more := p.next(seat, f)
		pending = pending || (more || f.copy.Running()) && p.present(seat)
	}
	if p.ticked || !pending && p.own.Stage != peer.Done {
		p.review(pending)
	}
	p.openIf(func(f *member) bool { return f.Stage == peer.Done || f.gone() })
	if p.left() <= 0 {
		p.own.Open = true
	}
}

func (p *Precopy) present(seat int) bool {
	return !p.absent.Has(seat) && !p.members[seat].gone()
}

// account notes what a source's copy has brought, and reports whether it is still running.
func (p *Precopy) account(seat int, f *member) bool {
	c := f.copy
	if c == nil {
		return false
	}
	gain := c.Weight() - f.counted
	f.counted, f.total, f.gained = c.Weight(), f.total+gain, f.gained+gain
	if c.Purpose == repair.Report {
		f.aside += gain
	}
	if f.offers == 1 || c.Weight() > heavy {
		p.earned += gain
	}
	if f.total > p.book.Most(len(p.members)-p.section.Roster.Quorum()) {
		p.repair.Copies.Stop(c) // no honest member can have been given so much
	}
	if c.Running() {
		return true
	}
	if c.Purpose == repair.Report && c.Complete() {
		f.stored, p.own.Holds[seat] = c.Root, c.Root
	}
	f.copy, f.rests = nil, p.ticks+1+max(0, c.Compared()-int(c.Weight()/allowance.Unit))/idleRecords
	return false
}

// next returns the copy that a source is due, if any.
func (p *Precopy) next(seat int, f *member) (*repair.Copy, bool) {
	switch {
	case f.copy.Running():
	case f.stored != f.joined && f.aside > outgrown && p.joining() && p.holders(seat, f.stored) >= p.section.Roster.Quorum():
		return &repair.Copy{Purpose: repair.Precopy, Root: f.stored}, true
	case f.Stage >= peer.Copying && f.Root != f.tried && p.section.Roster[seat] != p.env.Self.Key:
		return &repair.Copy{Purpose: repair.Report, Root: f.Root}, true
	}
	return nil, false
}

// start begins that copy.
func (p *Precopy) start(seat int, f *member) bool {
	c, due := p.next(seat, f)
	if !due || c.Purpose == repair.Report && p.ticks < f.rests {
		return false
	}
	if c.Purpose == repair.Precopy {
		f.joined, f.aside = c.Root, 0
	} else {
		f.tried, f.offers = c.Root, f.offers+1
		c.From, _ = p.repair.States.Commit(p.section.Prefix) // if the disk has failed, the node is about to stop
	}
	c.Scope, c.Sources = p.section.Prefix, append(c.Sources, p.section.Members[seat].Contact)
	f.copy, f.counted, f.crawls = p.repair.Copies.Start(c), 0, false
	return true
}

// joining reports whether offers are still joined. Those who have joined one differ from those who
// have not, so that ends once the key can be sealed at any moment, and well before time is up.
func (p *Precopy) joining() bool {
	open := p.count(func(f *member) bool { return f.Open })
	return open < p.section.Roster.Witnesses() && p.env.Now.Sub(p.began) < p.longest()/2
}

// holders counts those who have stored an offer.
func (p *Precopy) holders(seat int, root quorum.Hash) int {
	return p.count(func(f *member) bool { return f.holds(seat, root) })
}

func (f *member) holds(seat int, root quorum.Hash) bool {
	return seat < len(f.Holds) && f.Holds[seat] == root
}

// review renews the member's offer if it must, and tells the others of any change.
func (p *Precopy) review(pending bool) {
	self := p.section.Roster.Seat(p.env.Self.Key)
	taken := p.holders(self, p.own.Root) >= p.section.Roster.Quorum()
	throttle := &p.book.Throttle
	// Without a quorum nothing can be sealed, and survivors must be able to repair each other for their readers.
	if p.count(func(f *member) bool { return !f.gone() }) < p.section.Roster.Quorum() {
		throttle.Lift()
	} else if !throttle.Imposed() {
		throttle.Impose()
	}
	// At first mail is not let in for what has been copied. If nobody is hostile, all are then soon in sync, and it
	// waits less.
	if taken && p.ticks >= lateTicks {
		throttle.Copied() // so mail flows as fast as the members can copy it
	}
	throttle.Wide = !p.own.Open && p.ticks >= lateTicks && p.left() > leastTicks*p.tickEvery()
	if throttle.Wide && p.ticked {
		throttle.Refill(trickle)
	}
	// A copy may fail and is not repeated, so an offer that is not taken is replaced too, but ever more rarely.
	old := p.ticks-p.offered > max(leastTicks, p.ticks/2)
	// What was invalid, or has been released since, has used the window and has not made the tree grow.
	spent := throttle.Covered() == 0 && throttle.Used() > outgrown
	// Certified mail reaches the others anyway. To offer it as it comes would have them fetch what is already on its way.
	flowing := throttle.Flowing(p.env.Now) && p.ticks-p.offered < lateTicks
	grown := (taken || old) && (spent || !flowing && p.excess(p.own.Root, outgrown) > outgrown)
	if grown || old && !taken {
		p.offer()
	}
	p.own.Stage = peer.Done
	for seat := range p.members {
		f := &p.members[seat]
		if pending || !taken || p.present(seat) && !f.holds(self, p.own.Root) {
			p.own.Stage = peer.Copying
		}
		if p.ticked && p.ticks%ticksPerTimeout == 0 {
			f.crawls, f.gained = f.gained < slowest, 0
		}
	}
	said := &p.members[self]
	stored := said.quiet > 0 && !slices.Equal(said.Holds, p.own.Holds) // at most once in a tick, and not for each copy
	moved := said.Stage != p.own.Stage || said.Open != p.own.Open
	if stored || moved || said.quiet >= ticksPerTimeout {
		p.announce()
	}
}

// longest is the most that the copying may last, however much mail there is. It leaves half of what life the key had left.
func (p *Precopy) longest() time.Duration {
	return min(p.env.Net.Params.Renewal, p.section.Expiry(p.env.Net).Sub(p.began)/2)
}

// left returns the time until the deadline.
func (p *Precopy) left() time.Duration {
	wait := min(time.Duration(p.earned/slowest)*time.Second+leastTicks*p.tickEvery(), p.longest())
	return wait - p.env.Now.Sub(p.began)
}
