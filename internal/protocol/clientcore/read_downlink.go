package clientcore

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/mail"
)

// On a slow line a page of mail takes longer than a reader waits for a member. A second member would send the same
// mail over the same line. So the reader's alarm is put off while a page arrives.

const (
	// Each byte that arrives puts the alarm off by byteCredit, up to mostCredit ahead. That takes 128 kbit/s.
	byteCredit, mostCredit = 62 * time.Microsecond, 3 * time.Second
	// A member's bytes count for longestPage, unless they bring a new letter. A node's first page takes at most 9 s on
	// the slowest line, and each further one no longer than all before it, which is less than longestTurn.
	longestPage = 15 * time.Second
)

// Arriving says that so many more bytes have come of a call's next answer, which is not whole yet.
type Arriving struct {
	Call  call.ID
	Bytes int
}

func (in Arriving) apply(m *Machine) {
	if x := m.calls[in.Call]; x != nil && x.arriving != nil {
		x.arriving(in.Bytes)
	}
}

// downlink is how busy a reading keeps the client's own line.
type downlink struct {
	busyUntil time.Time
	since     map[*member]time.Time // when each began to send bytes that have brought no new letter yet
	carried   bool                  // some page has been slow enough to be seen arriving
}

func (s *subscription) arriving(bytes int) {
	s.answered()
	line, now := &s.r.downlink, s.r.m.now
	if line.since == nil {
		line.since = map[*member]time.Time{}
	}
	if line.since[s.member].IsZero() {
		line.since[s.member] = now
	}
	s.arrived, line.carried = s.arrived+bytes, true
	until := timer.Later(line.busyUntil, now).Add(time.Duration(bytes) * byteCredit)
	until = timer.Earlier(timer.Earlier(until, now.Add(mostCredit)), line.since[s.member].Add(longestPage))
	line.busyUntil = timer.Later(line.busyUntil, until)
}

// lineBusy returns for how much longer the bytes so far put the alarm off.
func (r *reader) lineBusy() time.Duration { return r.downlink.busyUntil.Sub(r.m.now) }

// sending returns the subscriptions whose bytes count.
func (d *drainer) sending() []*subscription {
	return slices.DeleteFunc(slices.Clone(d.open), func(s *subscription) bool {
		since, owes := d.downlink.since[s.member]
		return s.arrived == 0 || owes && d.m.now.Sub(since) >= longestPage
	})
}

// wait leaves the line to the member that has sent the most. The others are asked again once that has no more.
func (d *drainer) wait() {
	sending := d.sending()
	slices.SortStableFunc(sending, func(a, b *subscription) int { return b.arrived - a.arrived })
	for _, s := range sending[min(len(sending), 1):] {
		d.close(s)
		delete(d.asked, s.member)
		delete(d.downlink.since, s.member)
		d.spare = 0
	}
}

// wantedOpen returns how many members to read from at present.
func (d *drainer) wantedOpen() int {
	rotated := len(d.open) == 0 && len(d.done) == 0
	if d.lineBusy() > 0 && (rotated || len(d.sending()) > 0) {
		return 1
	}
	return d.needed() + d.spare
}

// wait ends no audit, which must not be at the mercy of the member that it checks.
func (f *follower) wait() {}

// paged turns to a drain if the line is too busy for an audit. A drain gives each member a turn instead.
func (f *follower) paged(*subscription) {
	if f.lineBusy() > 0 && f.m.now.Sub(f.checked) >= longestTurn {
		f.stuck()
	}
}

// auditSeen spares a line that may be slow a second copy of all the mail that is not acknowledged yet.
func (f *follower) auditSeen() call.Seen {
	file := func(stream mail.Stream) bool { return len(f.cursors[stream].bound) > 0 }
	if f.downlink.carried || slices.ContainsFunc(f.streams, file) {
		return f.seen()
	}
	return nil
}
