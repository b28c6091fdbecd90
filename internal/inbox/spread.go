package inbox

import (
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/relay"
	"github.com/lanternet/lanternet/quorum"
)

// A coordinator sends every message to all of its section, and needs a connection to every source. So one member's
// core and line can carry only so much. Beyond that the leader enlists a crew, each of which runs rounds of its own.

const (
	// coordinatorRate is the weight of mail in a second for which a section takes one more coordinator.
	// At 25 copies of a kilobyte that is 200 Mbit/s, and its rounds are full enough to be cheap.
	coordinatorRate = 1000
	// Over crowd sources in a second are more than a node keeps connections for. There is then a coordinator for each
	// coordinatorSources, which leaves room for those that send less often.
	crowd, coordinatorSources = 96, 16
	// Both are measured over spreadPeriod.
	spreadPeriod = time.Second
)

// spread is how much mail the section's inboxes take, and from how many sections.
type spread struct {
	since   time.Time
	weight  int                     // since then
	sources map[address.Prefix]bool // likewise
	wanted  int                     // coordinators
	shared  time.Time               // when this node was last given a parcel as one of a crew
}

// note counts mail that has been recorded, whoever coordinated it. Only certified mail is, so junk cannot scatter
// the rounds.
func (s *spread) note(source address.Prefix, weight int) {
	s.weight += weight
	if len(s.sources) < quorum.MaxSeats*coordinatorSources {
		s.sources[source] = true
	}
}

// review works out how many coordinators are wanted, and reports whether the crew should be chosen again.
// The number rises at once, but falls only once it is twice too many, since a change may reorder parcels.
func (s *spread) review(now time.Time) bool {
	elapsed := now.Sub(s.since)
	seconds := max(elapsed, spreadPeriod).Seconds()
	wanted := 1 + int(float64(s.weight)/seconds/coordinatorRate)
	if sources := int(float64(len(s.sources)) / seconds); sources > crowd {
		wanted = max(wanted, sources/coordinatorSources)
	}
	risen := wanted > s.wanted
	if risen {
		s.wanted = wanted
	}
	if elapsed < spreadPeriod {
		return risen
	}
	if 2*wanted <= s.wanted {
		s.wanted = wanted
	}
	s.since, s.weight = now, 0
	clear(s.sources)
	return true
}

// enlist keeps the crew as large as the mail needs, if this node leads.
func (in *Inbox) enlist() {
	if in.spread.review(in.Env.Now) {
		in.Leaders.Enlist(in.spread.wanted)
	}
}

// inCrew reports whether this node records parcels as one of a crew. Anyone can say that it should, so the section
// must also be hot by this node's own count.
func (in *Inbox) inCrew() bool {
	s := &in.spread
	return s.wanted > 1 && in.Env.Now.Sub(s.since) < 2*spreadPeriod && in.Env.Now.Sub(s.shared) < in.Env.Timeout()
}

// helperFor returns the member that should record a parcel that has come to the leader. An offer stays there, since
// its helper may be what lost it.
func (in *Inbox) helperFor(packet *relay.Arrival, m *peer.Parcel) chain.Contact {
	in.enlist()
	if packet.Shared {
		in.spread.shared = in.Env.Now
	}
	helper, ok := in.Leaders.Helper(in.Atlas.Own(), packet.Lane)
	if !ok || packet.Shared || len(m.Messages) == 0 {
		return in.Env.Self
	}
	return helper.Contact
}
