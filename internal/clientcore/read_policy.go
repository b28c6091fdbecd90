package clientcore

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/timer"
)

// A follower asks a second member now and then, to notice a first that withholds
// mail. It asks less and less often while it finds nothing.
const (
	soonestAudit = 2 * time.Second
	latestAudit  = 16 * time.Second
)

// follower reads from one member for as long as it serves well: until it fails, or keeps back mail that another one served.
type follower struct {
	*reader
	failures int
	began    time.Time

	primary  *subscription // nil between two
	auditor  *subscription // nil between audits
	audited  []*member
	interval time.Duration
	owed     *news // the first mail that an auditor had before the primary
}

func (f *follower) start() {
	f.began = f.m.now
	f.m.section.pick(&f.task.scope, nil, func(m *member, err error) {
		if err != nil {
			f.task.trouble = err
			f.restart()
			return
		}
		f.primary, f.audited, f.interval, f.owed = f.subscribe(m, f.seen(f.streams)), []*member{m}, soonestAudit, nil
		f.setAlarm(f.interval)
	})
}

// restart turns to the best member again, after a wait.
func (f *follower) restart() {
	f.endAudit()
	f.stopAlarm()
	f.primary = nil
	f.failures++
	if f.m.now.Sub(f.began) > soonestAudit {
		f.failures = 1
	}
	f.m.set(new(timer.Timer), &f.task.scope, f.m.backoff(f.failures), func() {
		if f.salvager != nil {
			f.adopt(newDrainer(f.reader))
		} else {
			f.start()
		}
	})
}

func (f *follower) endAudit() {
	if f.auditor != nil {
		f.m.end(&f.auditor.scope)
		f.auditor = nil
	}
}

func (f *follower) hear(n *news) {
	switch {
	case n.from == f.primary && n.kind == newsFailure:
		f.restart()
	case n.from != f.auditor:
	case n.kind != newsRun:
		f.endAudit()
	case n.fresh > 0 && f.owed == nil:
		f.owed = n
		f.setAlarm(soonestAudit)
	}
}

func (f *follower) ring() {
	primary := f.primary
	if !primary.heard || (f.owed != nil && primary.served[f.owed.stream] < f.owed.last) {
		f.drop(primary, errMute)
		f.restart()
		return
	}
	f.endAudit()
	audited := func(m *member) bool { return slices.Contains(f.audited, m) }
	f.m.section.pick(&primary.scope, audited, func(m *member, err error) {
		if err == nil {
			f.auditor, f.audited = f.subscribe(m, nil), append(f.audited, m)
		} else {
			f.audited = f.audited[:1]
		}
		if err != nil && !errors.Is(err, errNoMember) {
			f.task.trouble = err
		}
		f.owed, f.interval = nil, min(2*f.interval, latestAudit)
		f.setAlarm(f.m.jitter(f.interval))
	})
}

// A drain is slow if readPatience brings less than leastPace bytes, where each
// letter counts letterWeight more than its payload. So a trickle cannot hold it to one member.
const (
	leastPace    = 32 << 10
	letterWeight = 1 << 10
)

// drainer reads from one member, and then has enough of them to include an honest one say whether
// there is more. It adds another for each that fails, and more whenever those that it has are slow.
type drainer struct {
	*reader
	done     map[*member]bool // have said that they have nothing more
	asked    map[*member]bool
	open     []*subscription
	spare    int // how many more than needed to keep open
	paced    int // what has come since the alarm was set
	choosing bool
	choice   scope
	lost     bool // the last search for the section failed
	letters  int  // that were new, since the alarm last rang
}

func newDrainer(r *reader) *drainer {
	return &drainer{reader: r, choice: scope{parent: &r.task.scope}, done: map[*member]bool{}, asked: map[*member]bool{}}
}

func (d *drainer) start() {
	d.setAlarm(readPatience)
	d.fill()
}

// needed returns how many members to read from at present, spares aside. At zero the drain is done.
func (d *drainer) needed() int {
	if len(d.done) == 0 {
		return 1
	}
	needed := d.m.section.witnesses()
	for _, m := range d.m.section.members {
		if d.done[m] {
			needed--
		}
	}
	return max(needed, 0)
}

// fill finishes the drain, or opens the subscriptions that it is short of.
func (d *drainer) fill() {
	if d.needed() == 0 {
		d.finish()
		return
	}
	if d.choosing || len(d.open) >= d.needed()+d.spare {
		return
	}
	d.choosing = true
	d.m.section.whenReady(&d.choice, func(err error) {
		d.choosing, d.lost = false, err != nil
		if err != nil {
			d.task.trouble = err
			return
		}
		seen := d.seen(d.streams)
		for len(d.open) < d.needed()+d.spare {
			m := d.m.section.best(func(m *member) bool { return d.asked[m] })
			if m == nil {
				return
			}
			d.open, d.asked[m] = append(d.open, d.subscribe(m, seen)), true
		}
	})
}

// finish ends the reading or, if the drain was only to see that the section serves, goes on to follow.
func (d *drainer) finish() {
	d.stopAlarm()
	if d.drain {
		d.m.finish(d.task, nil)
		return
	}
	for len(d.open) > 0 {
		d.close(d.open[0])
	}
	d.m.end(&d.choice)
	d.salvager.stop()
	d.adopt(&follower{reader: d.reader})
}

func (d *drainer) hear(n *news) {
	switch n.kind {
	case newsCaughtUp:
		if len(d.done) == 0 {
			d.setAlarm(readPatience)
		}
		d.done[n.from.member] = true
		d.close(n.from)
	case newsFailure:
		d.close(n.from)
	default:
		d.letters += n.fresh
		d.paced += n.fresh*letterWeight + n.bytes
		if d.paced >= leastPace {
			d.paced = 0
			d.setAlarm(readPatience)
		}
	}
	d.fill()
}

func (d *drainer) close(s *subscription) {
	d.m.end(&s.scope)
	d.open = slices.DeleteFunc(d.open, func(other *subscription) bool { return other == s })
}

func (d *drainer) ring() {
	searching := d.choosing && !d.lost
	if d.salvager != nil && d.letters == 0 && !searching {
		d.salvager.stalled()
	}
	d.letters = 0
	if !d.choosing { // or it is not the members that are slow
		d.spare += max(d.needed(), len(d.open))
	}
	d.asked = maps.Clone(d.done)
	for _, s := range d.open {
		d.asked[s.member] = true
	}
	d.setAlarm(readPatience)
	d.fill()
}
