package trust

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/relay"
	"github.com/lanternet/lanternet/quorum"
)

// A message that has had no receipt is offered straight to a member of its destination, so its source needs their
// endpoints. It asks for the census as it would for links, checks it against the key, and keeps it for the next time.

// locateAttempts lets a question go at every width, and round a section that has stalled.
const locateAttempts = 8

// Effort is what a search for members does when its question has brought none.
type Effort uint8

// The efforts, cheapest first. One that asks once more is the attempt as which that question is routed.
const (
	Narrow     Effort = 0                          // it ends
	Wide       Effort = relay.FirstWide            // it asks once more, round the leaders
	Guarded    Effort = relay.FirstGuarded         // it asks once more, as narrowly as answers are signed
	Widest     Effort = relay.FirstWidest          // it asks once more, by over a third of each section
	Repeated   Effort = Effort(relay.SecondWidest) // likewise, after a question of that width has had no answer
	Persistent Effort = Widest + 1                 // it goes through all the widths twice
)

// location is one search for members.
type location struct {
	place    address.Address
	effort   Effort
	hint     quorum.PublicKey // a member that is asked first, or Nobody
	since    time.Time
	attempts int  // its own, since anyone can keep the fetch that it joins going with a made-up key
	wide     int  // the attempt as which its question is routed, if not zero
	listens  bool // to all the answers to that question, and asks no other
	wanted   func() bool
	then     func()
}

// search asks who the members at an address are, and runs then if it finds out.
func (fr *fetcher) search(place address.Address, then func()) {
	always := func() bool { return true }
	fr.locate(&location{place: place, effort: Persistent, since: fr.env.Now, wanted: always, then: then})
}

func (fr *fetcher) locate(l *location) {
	l.attempts++
	fr.need(want{place: l.place, scope: fr.atlas.Head(l.place).Prefix, hint: l.hint, census: true, wide: l.wide}, func(f *fetch) {
		if l.listens && len(f.ended) < maxWants {
			f.ended = append(f.ended, l)
		}
		switch {
		case fr.located(l):
			l.then()
		case l.attempts == locateAttempts, !l.wanted():
		case l.hint != Nobody:
			l.hint = Nobody
			fr.locate(l)
		case f.delegated || f.pages > 0 || l.effort == Persistent:
			fr.locate(l)
		case l.effort != Narrow:
			l.effort, l.wide = Narrow, int(l.effort)
			fr.locate(l)
		case len(f.ended) < maxWants:
			f.ended = append(f.ended, l)
		}
	})
}

func (fr *fetcher) located(l *location) bool {
	members, at := fr.censuses.members(l.place)
	return len(members) > 0 && !at.Before(l.since)
}

// toldLate takes a routed answer whose fetch has ended. A short search could otherwise never succeed on a slow path.
func (fr *fetcher) toldLate(f *fetch, m *peer.Tell) {
	if len(f.ended) == 0 || m.Census == nil {
		return
	}
	fr.learn(m)
	if !fr.censuses.list(m) {
		return
	}
	ended := f.ended
	f.ended = slices.DeleteFunc(slices.Clone(ended), func(l *location) bool { return fr.located(l) && !l.listens })
	for _, l := range ended {
		if fr.located(l) {
			l.then()
		}
	}
}
