package clientcore

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// A subscription's request names the reader's cursors, and on a slow line many of those take longer than a reader waits
// for a member. So it names only those that members need, a member's time begins once the request can have left, and a
// drain's requests take turns. Acknowledgements go first, since they make the requests smaller.

// spreadTime is how long the other members are given to hear of an acknowledgement that one has taken.
const spreadTime = 5 * time.Second

// seen says how far the streams have been verified. What it leaves out is served again, and skipped.
// It forgets the streams that all members should know to be acknowledged.
func (r *reader) seen() (seen call.Seen) {
	maps.DeleteFunc(r.spreading, func(_ mail.Stream, told time.Time) bool {
		return !told.IsZero() && r.m.now.Sub(told) >= spreadTime
	})
	r.streams = slices.DeleteFunc(r.streams, func(stream mail.Stream) bool {
		_, spreading := r.spreading[stream]
		done := !spreading && r.verifiedTo(stream) == r.cursors[stream].acked
		if done {
			delete(r.known, stream)
		}
		return done
	})
	for _, stream := range r.streams {
		// Members leave out what a device has acknowledged. One that has lost that must serve it again, or the mail
		// would never be dropped. A stream that has come further is always named, or each member would begin a long
		// file again.
		at := r.cursors[stream]
		told, spreading := r.spreading[stream]
		left := (r.readingAs().Shared() || at.reminded) && r.verifiedTo(stream) == at.acked
		if spreading && told.IsZero() {
			left = false // no member has been told yet
		}
		if !left && !at.contested && len(seen) < call.MaxSeen {
			seen = append(seen, call.CursorAt(stream, r.verifiedTo(stream).Number))
		}
	}
	return seen
}

// uploading reports whether the subscription's request may still be leaving.
func (s *subscription) uploading() bool { return s != nil && s.upload.left(s.r.m.now) > 0 }

// answered is for any sign that the member has the request.
func (s *subscription) answered() {
	if s.uploading() {
		s.upload.End()
		s.asked = s.r.m.now
		s.r.policy.uploaded()
	}
}

func (f *follower) uploaded() { f.setAlarm(f.interval) }

func (d *drainer) uploaded() { d.setAlarm(quietTime) }

// attempt is a member that a drain asks under a key.
type attempt struct {
	member *member
	key    chain.Ref
}

// nextMember returns the best of the members that have been sent the fewest large requests. Otherwise near members
// whose answers do not count could take all the turns.
func (d *drainer) nextMember() *member {
	uploads := func(m *member) int { return d.uploads[attempt{m, d.m.section.key.Ref}] }
	due := slices.DeleteFunc(slices.Clone(d.m.section.members), func(m *member) bool { return d.asked[m] })
	if len(due) == 0 {
		return nil
	}
	return slices.MinFunc(d.m.section.byRank(due), func(a, b *member) int { return uploads(a) - uploads(b) })
}

// ask subscribes at a member. The time of that member's first request since the last new letter is no stall. A
// repeat's is, or a drain without a quorum would never end.
func (d *drainer) ask(m *member, seen call.Seen) {
	s := d.subscribe(m, &call.Read{Seen: seen})
	d.open, d.asked[m] = append(d.open, s), true
	if s.uploading() {
		a := attempt{m, d.m.section.key.Ref}
		s.upload.repeat = d.uploads[a] > 0
		d.uploads[a]++
	}
}
