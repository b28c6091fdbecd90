// Package precopy brings the members of a section in sync before they seal its key, so that little is left to copy
// while mail waits.
//
// A closing state takes all that a quorum reports, and a quorum must hold it. If the hostile members fall silent, that
// means every honest one. So, as in the live migration of a virtual machine, what differs is copied while the section
// still serves, and what can be added meanwhile is throttled. The only power that this package has is to put off a
// member's request to close. Nothing that is safe depends on it, and it goes by the clock and by members' unsigned word.
//
//	idle       -> started    it has copied a leader's snapshot, or Levels from more than a third
//	started    -> throttled  Levels from a quorum
//	started    -> open       there is no quorum in time, or the member is overloaded and its own difference is light
//	throttled  -> open       every member holds the leader's final snapshot and little else, or this one has for a while
//	throttled  -> copying    some member does not, or this one has taken much while the key stayed unsealed
//	throttled  -> open       the same on overloaded machines, unless the member's own difference is heavy
//	copying    -> open       every member holds what every other offers, or the deadline has passed
//
// A member that starts tells only the leader, and throttles itself when the final snapshot comes. So it tells all the
// others just once, when it has compared that. An overloaded one would not wait for them, and tells them nothing
// unasked.
//
// In a hot section more is in flight than the throttle allows members to differ by. So that is drained first: drain.go.
//
// An ordinary handover never gets to copying, which is in exchange.go. One that does goes on with it until the seal, open or not.
package precopy

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/quorum"
)

// Time is counted in ticks, of which the timeout has four, so every wait stretches with the lag.
const (
	ticksPerTimeout = 4
	// A member that has sent no Level is waited for so long after a quorum has.
	stragglerTicks = 2
	// If the key is not sealed after so many, differences may be building up, and a member that has said nothing in as many is gone.
	lateTicks = 16
	// A member that is still in sync waits so many. Only the copying finds out that the quorum is lost.
	inSyncTicks = 3 * lateTicks
	// A hurried one has so many times as many.
	hurry = 4
)

type phase uint8

const (
	idle phase = iota
	started
	throttled
	copying
	stopped
)

// audience is whom a member has sent a Level.
type audience uint8

const (
	nobody audience = iota
	theLeader
	everyone
)

// Precopy is one member's part under one key. A nil one does nothing, and holds nothing up.
type Precopy struct {
	// Hurried says that mail may be waiting for this handover already: a sibling has yielded, or a member that has
	// restarted cannot sign until the next key. Ticks are then shorter. The time that mail to be copied buys is not.
	Hurried bool
	// Leader is that of the agreement's present round.
	Leader chain.Contact
	// Trip is the round trip to the leader for mail.
	Trip time.Duration

	env     *env.Env
	repair  *repair.Repair
	book    *allowance.Book
	section *atlas.Section

	phase phase
	ticks int // since the phase began
	timer env.Timer
	// dirty says that something has happened since the last Flush, and ticked that a tick has.
	dirty, ticked bool
	late          bool // it has done without the copying, and looks only now and then whether it still can

	told         audience
	toldAt       int  // the tick at which it first told all
	far          bool // from the leader's final snapshot
	own          peer.Level
	members      []member // by seat, with this member
	absent       quorum.Seats
	snapshot     *quorum.Hash // the leader's
	snapshotCopy *repair.Copy // of that
	drain        drain
	exchange
}

// member is what this node knows of the progress in one seat.
type member struct {
	peer.Level
	heard bool
	quiet int // ticks since it was
	source
}

func (f *member) gone() bool { return f.quiet >= lateTicks }

// New returns an idle one.
func New(e *env.Env, r *repair.Repair, book *allowance.Book, section *atlas.Section) *Precopy {
	return &Precopy{
		env: e, repair: r, book: book, section: section, drain: drain{env: e, book: book},
		own: peer.Level{Key: section.Ref}, members: make([]member, len(section.Roster)),
	}
}

// Start says that a handover is wanted. It may be called again and again.
func (p *Precopy) Start() {
	if p != nil && p.phase == idle {
		p.enter(started)
		p.noteOwn()
	}
}

// Started reports whether some honest member is known to want a handover.
func (p *Precopy) Started() bool { return p != nil && p.phase != idle }

// Sealed ends the copying. The throttle stays for a while, since the pause needs the lines, but members that are sealed
// for long must be able to repair.
func (p *Precopy) Sealed() {
	p.halt()
	p.env.Set(&p.timer, leastTicks*p.tickEvery(), p.Stop)
}

// Stop ends it for good.
func (p *Precopy) Stop() {
	if p != nil {
		p.halt()
		p.book.Throttle.Lift()
	}
}

func (p *Precopy) halt() {
	p.phase = stopped
	p.env.Stop(&p.timer)
	p.drain.stop()
	for i := range p.members {
		p.repair.Copies.Stop(p.members[i].copy)
	}
}

// Holding reports whether the member is to keep back its request to close.
func (p *Precopy) Holding() bool { return p != nil && p.phase != stopped && !p.own.Open }

// Copying reports whether so many members are doing so, and for so long, that no leader need start a turn.
func (p *Precopy) Copying() bool {
	if p == nil || p.phase != copying {
		return false
	}
	open := p.count(func(f *member) bool { return f.Open || f.gone() })
	return !p.own.Open || open < p.section.Roster.Quorum() && p.left() > -leastTicks*p.tickEvery()
}

// Snapshot names the leader's snapshot, and the copy that joins it to this member's ledger. The leader itself needs none.
func (p *Precopy) Snapshot(root quorum.Hash, c *repair.Copy) {
	if p.own.Stage == peer.Started && (p.snapshot == nil || p.snapshotCopy != c) {
		p.snapshot, p.snapshotCopy, p.far, p.dirty = &root, c, false, true
	}
}

// Copied says that some copy has ended.
func (p *Precopy) Copied() {
	if p != nil {
		p.dirty = true
	}
}

// Level takes a member's word.
func (p *Precopy) Level(from quorum.PublicKey, m *peer.Level) {
	f := &p.members[p.section.Roster.Seat(from)]
	if m.Stage >= min(f.Stage, peer.Copying) { // or else it was overtaken
		f.Level, f.heard, f.quiet, p.dirty = *m, true, 0, true
	}
	if m.Drain && from == p.Leader.Key {
		p.drain.begin(ticksPerTimeout * p.tickEvery())
	}
	if p.count(func(f *member) bool { return f.heard }) >= p.section.Roster.Witnesses() {
		p.Start()
	}
}

// Due reports whether Flush has something to do.
func (p *Precopy) Due() bool { return p != nil && p.dirty && p.phase != idle && p.phase != stopped }

// Flush acts on what has happened. Nobody waits for the absent. It reports whether a tick has passed.
func (p *Precopy) Flush(absent quorum.Seats) (ticked bool) {
	if !p.Due() {
		return false
	}
	p.absent = absent
	if p.phase == started {
		p.gather()
	}
	if p.phase == throttled {
		p.compare()
	}
	if p.phase == throttled && p.told != everyone {
		p.announce()
	}
	if p.phase == copying {
		p.copy()
	}
	ticked, p.dirty, p.ticked = p.ticked, false, false
	return ticked
}

// gather waits for a quorum's Levels. Until then the throttle rests on the leader's word, and so ends by itself:
// a third must not be able to keep a member throttled for a handover that nobody else wants.
func (p *Precopy) gather() {
	heard, throttle := p.count(func(f *member) bool { return f.heard }), &p.book.Throttle
	quorate, over := heard >= p.section.Roster.Quorum(), p.ticks >= lateTicks
	if quorate {
		if over := p.leadDrain(); !over {
			return
		}
	}
	if !throttle.Imposed() && (quorate || p.snapshot != nil && !over) {
		throttle.Impose()
	}
	if quorate {
		p.enter(throttled)
		return
	}
	if over {
		throttle.Lift()
		p.env.Stop(&p.timer)
	}
	nearer := !over && p.measure()
	compared := p.far || p.own.Stage == peer.Near || p.ticks >= p.drain.patience()
	switch {
	case p.told == everyone:
		if nearer {
			p.announce()
		}
		// Levels get lost. But no key is sealed before more than a third of its members have started, and they start the rest.
		p.own.Open = p.own.Open || p.ticks-p.toldAt >= ticksPerTimeout
	case heard >= p.section.Roster.Witnesses() && !p.snapshotCopy.Running():
		p.announce()
	case p.own.Open:
	case compared && p.onlyLate():
		p.own.Open = true
		p.tellLeader()
	case compared:
		p.announce()
	case p.told == nobody:
		p.tellLeader()
	}
}

// measure compares the member's state with the final snapshot, and reports whether it has just been found near.
func (p *Precopy) measure() bool {
	if p.own.Stage != peer.Started || p.snapshot == nil || p.far {
		return false
	}
	if c := p.snapshotCopy; c != nil {
		p.far = c.Weight() > allowance.Window || !c.Running() && !c.Whole()
	}
	if p.far || p.snapshotCopy.Running() {
		return false
	}
	// What it has beyond the snapshot is left for the pause, and so takes up the throttle's window. The rest all will have.
	p.book.Throttle.Refill(allowance.Window)
	if !p.book.Throttle.Reserve(p.excess(*p.snapshot, allowance.Window)) {
		p.book.Throttle.Reserve(allowance.Window)
		p.far = true
		return false
	}
	p.own.Stage, p.own.Root = peer.Near, *p.snapshot
	return true
}

// compare is all that an ordinary handover needs: members that are near one snapshot are near each other.
func (p *Precopy) compare() {
	if due := p.ticked && p.ticks%lateTicks == 0; p.late && p.env.Loaded() && !due {
		return
	}
	if p.ticks < lateTicks && p.measure() {
		p.announce()
	}
	differs := func(f *member) bool {
		return f.Stage >= peer.Copying || f.Stage == peer.Near && p.own.Stage == peer.Near && f.Root != p.own.Root
	}
	// One member that copies makes all copy. So one that is near, and has taken little since, at first only stops waiting.
	overdue := p.ticks >= lateTicks
	inSync := p.own.Stage == peer.Near && p.book.Throttle.Used() <= outgrown && p.ticks < inSyncTicks
	p.own.Open = p.own.Open || overdue && inSync
	far := p.far || overdue && !inSync || p.count(differs) > 0
	if far && p.onlyLate() {
		news := !p.own.Open
		p.own.Open, p.late = true, true
		if news {
			p.announce()
		}
		return
	}
	if far {
		p.enter(copying)
		p.begin()
		return
	}
	p.openIf(func(f *member) bool {
		straggles := !f.heard && p.ticks >= stragglerTicks
		return f.Stage == peer.Near || straggles || f.Open && p.env.Loaded()
	})
}

// onlyLate reports whether to do without the copying. On overloaded machines members always differ by what is on its
// way, and for each to copy each takes far longer than for a leader to gather their reports. So it must be worth that.
func (p *Precopy) onlyLate() bool {
	if !p.env.Loaded() || p.snapshotCopy.Weight() > heavy {
		return false
	}
	return p.snapshot == nil || p.snapshotCopy.Running() || p.excess(*p.snapshot, heavy) <= heavy
}

// openIf lets the member ask to close if something is true of all who are present.
func (p *Precopy) openIf(inSync func(*member) bool) { p.own.Open = p.own.Open || p.allPresent(inSync) }

func (p *Precopy) allPresent(match func(*member) bool) bool {
	for seat := range p.members {
		if !p.absent.Has(seat) && !match(&p.members[seat]) {
			return false
		}
	}
	return true
}

// excess weighs what this member holds beyond a tree, or returns more than a limit.
func (p *Precopy) excess(base quorum.Hash, limit int64) int64 {
	own, err := p.repair.States.Commit(p.section.Prefix)
	if err != nil {
		return limit + 1
	}
	return p.repair.States.Weigh(own, base, limit)
}

func (p *Precopy) count(match func(*member) bool) (n int) {
	for i := range p.members {
		if match(&p.members[i]) {
			n++
		}
	}
	return n
}

// noteOwn counts the member's own Level among the others', and returns it.
func (p *Precopy) noteOwn() *peer.Level {
	self := &p.members[p.section.Roster.Seat(p.env.Self.Key)]
	self.Level, self.heard, self.quiet = p.own, true, 0
	self.Holds = slices.Clone(p.own.Holds)
	return &self.Level
}

func (p *Precopy) tellLeader() {
	p.told = theLeader
	p.env.SendAll([]chain.Node{{Contact: p.Leader}}, p.noteOwn())
}

func (p *Precopy) announce() {
	if p.told != everyone {
		p.told, p.toldAt = everyone, p.ticks
	}
	p.env.SendAll(p.section.Members, p.noteOwn())
}

func (p *Precopy) enter(next phase) {
	p.phase, p.ticks, p.dirty = next, 0, true
	p.env.Set(&p.timer, p.tickEvery(), p.tick)
}

func (p *Precopy) tickEvery() time.Duration {
	// The others wait for this member's request to close, so its own starvation is no reason to hold that back for longer than they do.
	tick := min(p.env.Timeout(), load.Timeout(2*load.Busy)) / ticksPerTimeout
	if p.Hurried {
		return tick / hurry
	}
	return tick
}

func (p *Precopy) tick() {
	p.ticks, p.dirty, p.ticked = p.ticks+1, true, true
	for i := range p.members {
		p.members[i].quiet++
	}
	p.env.Set(&p.timer, p.tickEvery(), p.tick)
}
