package outbox

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/trust"
)

// An offer goes straight to a member of its destination, so the source must first search for the members.
//
// A search belongs to a destination, however much mail waits for it. Only the coordinator's goes on through silence.
// Another member asks once in its turn, by the leaders, and then once more round them. So an outage costs each turn one
// narrow packet for each dark section and about one of the widest in all, and its end wakes no crowd.

const (
	// A destination's members are asked for again once an errand has been stuck for staleAfter timeouts.
	staleAfter = 4
	// A search that goes on through silence is begun only this often.
	relocateEvery = 15 * time.Second
	// A hop costs the square of its width. So maxGuarded guarded questions cost about as much as one of the widest,
	// and so do maxWidened of which only the first is guarded.
	maxGuarded, maxWidened = 4, 10
)

// searches is what a node has lately done to find the members of destinations.
type searches struct {
	bySection map[address.Prefix]*search
	again     load.Budget // for sections whose members are known
}

// search is that for one destination.
type search struct {
	waiting []*errand // to be offered when the members are found
	// When the node last asked at all, asked with guarded packets, and began a persistent search.
	asked, widened, persisted time.Time
	// When it last sent an offer by the relays, and when one of those was last greeted.
	relayed, greeted time.Time
}

func newSearches(g *load.Gauge) searches {
	return searches{bySection: map[address.Prefix]*search{}, again: g.Budget(load.Searches)}
}

func (ss *searches) of(section address.Prefix) *search {
	s, ok := ss.bySection[section]
	if !ok {
		s = new(search)
		ss.bySection[section] = s
	}
	return s
}

func (o *Outbox) shedSearches() {
	maps.DeleteFunc(o.searches.bySection, func(_ address.Prefix, s *search) bool {
		s.waiting = slices.DeleteFunc(s.waiting, func(e *errand) bool { return !o.alive(e) })
		return len(s.waiting) == 0 && o.Env.Now.Sub(s.asked) > relocateEvery
	})
}

// offerUnlisted sends an offer whose destination's members are not known. One offer in a timeout goes by the relays
// as a probe. The rest are withheld until that is greeted, or the members are found.
func (o *Outbox) offerUnlisted(p *parcel) {
	e, now := p.errand, o.Env.Now
	s := o.searches.of(o.destination(e))
	p.withheld = now.Sub(s.relayed) < o.Env.Timeout() && now.Sub(s.greeted) >= o.Env.Timeout()
	if !p.withheld {
		o.relayOffer(s, p)
	}
	if e.state == watched {
		o.search(e, trust.Narrow)
	} else {
		o.search(e, trust.Persistent)
	}
}

// relayOffer sends an offer by the relays. It takes any lane, or a hot leader would have to dial all who make one.
func (o *Outbox) relayOffer(s *search, p *parcel) {
	s.relayed, p.withheld = o.Env.Now, false
	o.Relay.Post(p.errand.stream.Recipient, o.label(p), o.drawLane())
}

// probeGreeted follows the greeting of an offer that went by the relays. Those that were withheld take the same way.
func (o *Outbox) probeGreeted(probe *parcel) {
	s := o.searches.of(o.destination(probe.errand))
	s.greeted = o.Env.Now
	for _, e := range s.waiting {
		if n := len(e.parcels); n > 0 && e.parcels[n-1].withheld {
			o.relayOffer(s, e.parcels[n-1])
		}
	}
}

// searchAgain asks for the members anew if an errand may be stuck because they have changed since they were listed.
func (o *Outbox) searchAgain(e *errand, listed time.Time) {
	now, patience := o.Env.Now, staleAfter*o.Env.Timeout()
	if _, greeted := e.greeter(0); greeted || o.Env.Lagging() {
		patience = longestLate
	}
	if now.Sub(e.since) <= patience || now.Sub(listed) <= relocateEvery {
		return
	}
	running := now.Sub(o.searches.of(o.destination(e)).persisted) <= relocateEvery
	switch {
	case e.state == watched:
		o.search(e, trust.Narrow)
	case running || o.searches.again.Take(now, 1):
		o.search(e, trust.Persistent)
	}
}

// search has an errand wait for its destination's members, and asks for them unless it just has with that effort.
func (o *Outbox) search(e *errand, effort trust.Effort) {
	s, now := o.searches.of(o.destination(e)), o.Env.Now
	if !slices.Contains(s.waiting, e) {
		s.waiting = append(s.waiting, e)
	}
	if e.offered && o.mayWiden {
		o.mayWiden = false
		o.Env.Set(&o.widening, o.Env.Timeout(), o.widenSearches)
	}
	switch effort {
	case trust.Narrow:
		if now.Sub(s.asked) < staleAfter*o.Env.Timeout() && !e.offered || s.asked.Equal(now) {
			return
		}
	case trust.Persistent:
		if now.Sub(s.persisted) <= relocateEvery {
			return
		}
		s.persisted = now
	case trust.Guarded, trust.Widest:
		s.widened = now
	}
	s.asked = now
	known, _ := o.Trust.Members(e.stream.Recipient)
	o.Trust.LocateWith(e.stream.Recipient, effort, func() { o.found(s, len(known) > 0) })
}

// found offers what has waited for a search. The way is open, so the node's other searches may be widened too.
func (o *Outbox) found(s *search, relocated bool) {
	waiting, widened := s.waiting, !s.widened.IsZero()
	*s = search{}
	if relocated && len(waiting) > 0 {
		o.searches.again.Earn(o.Env.Now, 2)
	}
	for _, e := range waiting {
		due := e.state != watched || e.offered || len(e.sends) > 0 // or it waits from an earlier turn
		if due && o.alive(e) && e.held > 0 {
			o.offer(e, nil)
		}
	}
	if widened {
		o.Env.Set(&o.widening, o.Env.Timeout(), o.guardSearches)
	}
}

// widenSearches asks again for the destinations of this member's turn. One that lies behind a hostile leader looks just
// like a dark one, so each that has accepted mail is asked for. A lone search is wide enough to pass any hostile third.
func (o *Outbox) widenSearches() {
	errands, sought := o.unwidened()
	for i, e := range errands[:min(len(errands), maxWidened)] {
		effort := trust.Wide
		switch {
		case i > 0 && !e.kept:
			return
		case sought == 1:
			effort = trust.Widest
		case i == 0 || sought <= maxGuarded:
			effort = trust.Guarded
		}
		if e.kept {
			o.Relay.Allow(e.stream.Recipient, int(effort))
		}
		o.search(e, effort)
	}
}

// guardSearches asks for all the destinations of this member's turn with guarded packets, as far as the budget goes.
func (o *Outbox) guardSearches() {
	errands, sought := o.unwidened()
	for _, e := range errands {
		if sought == 1 {
			o.search(e, trust.Widest)
		} else {
			o.search(e, trust.Guarded)
		}
	}
}

// unwidened returns an errand of this member's turn for each search that has not just had a guarded question, and how
// many searches the turn has in all. Accepted mail comes first, and then the destination that has gone longest without.
func (o *Outbox) unwidened() (errands []*errand, sought int) {
	last := map[*errand]time.Time{}
	for _, section := range slices.SortedFunc(maps.Keys(o.searches.bySection), address.Prefix.Compare) {
		s := o.searches.bySection[section]
		if e := o.neediest(s); e != nil {
			errands, last[e] = append(errands, e), s.widened
		}
	}
	sought = len(errands)
	errands = slices.DeleteFunc(errands, func(e *errand) bool {
		return o.Env.Now.Sub(last[e]) < staleAfter*o.Env.Timeout()
	})
	o.Env.Rand.Shuffle(len(errands), func(i, j int) { errands[i], errands[j] = errands[j], errands[i] })
	slices.SortStableFunc(errands, func(a, b *errand) int {
		switch {
		case a.kept == b.kept:
			return last[a].Compare(last[b])
		case a.kept:
			return -1
		}
		return 1
	})
	return errands, sought
}

// neediest returns an errand of this member's turn that waits for a search, an accepted one if there is any, or nil.
func (o *Outbox) neediest(s *search) (found *errand) {
	for _, e := range s.waiting {
		if o.alive(e) && e.offered && (found == nil || e.kept) {
			found = e
		}
	}
	return found
}
