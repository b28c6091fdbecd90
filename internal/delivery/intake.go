package delivery

import "time"

const (
	// A congested section takes a new stream only if it has fewer waiting than
	// it has lately cleared in about clearWithin, or than leastBacklog.
	clearWithin  = 2 * time.Second
	leastBacklog = 16
	// Beyond leastBacklog, it is left to the members that carry this part of
	// them already. Their rounds have room, and another's would be new ones.
	leastShare = 8
	// A hub takes more, since they fit in its next round, and its clients would go on to other members.
	hubBacklog = 128
	// The waiting streams are counted this often.
	countEvery = clearWithin / 8
)

// intake keeps what a congested section has accepted to what it can soon deliver.
// Every member sees most of the outboxes, so they all come to much the same answer.
type intake struct {
	waiting int     // errands, but for those so old that something else must be wrong
	cleared float64 // receipts, each fading over clearWithin
	counted time.Time
}

// welcomes reports whether the node may take up another stream for a client.
func (d *Desk) welcomes() bool {
	if !d.hasRoom(0) {
		return false
	}
	if !d.congested() {
		return true
	}
	d.count()
	in := &d.intake
	backlog := int(in.cleared)
	if d.Env.Linger > 0 {
		backlog = max(backlog, hubBacklog)
	}
	return in.waiting < leastBacklog || (in.waiting < backlog && leastShare*d.throttle.carried >= in.waiting)
}

func (d *Desk) count() {
	in, now := &d.intake, d.Env.Now
	elapsed := now.Sub(in.counted)
	if elapsed < countEvery {
		return
	}
	in.waiting, in.counted = 0, now
	in.cleared *= clearWithin.Seconds() / (clearWithin.Seconds() + elapsed.Seconds())
	for _, e := range d.errands {
		if e.held > 0 && now.Sub(e.since) < waryFor {
			in.waiting++
		}
	}
}
