package inbox

import (
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/relay"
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
	// The mail that has waited for a handover comes within afterHandover.
	afterHandover = 5 * time.Second
)

// spread is how much mail the section's inboxes take, and from how many sections.
type spread struct {
	since   time.Time
	weight  int                     // since then
	sources map[address.Prefix]bool // likewise
	wanted  int                     // coordinators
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
// It does not fall while a handover hinders the section, when less mail means a backlog.
func (s *spread) review(now time.Time, hindered bool) bool {
	elapsed := now.Sub(s.since)
	seconds := max(elapsed, spreadPeriod).Seconds()
	wanted := 1 + int(float64(s.weight)/seconds/coordinatorRate)
	if sources := len(s.sources); sources > crowd && elapsed < afterHandover {
		wanted = max(wanted, sources/coordinatorSources)
	}
	risen := wanted > s.wanted
	if risen {
		s.wanted = wanted
	}
	if elapsed < spreadPeriod {
		return risen
	}
	if 2*wanted <= s.wanted && !hindered {
		s.wanted = wanted
	}
	s.since, s.weight = now, 0
	clear(s.sources)
	return true
}

// enlist keeps the crew as large as the mail needs, if this node leads.
func (in *Inbox) enlist() {
	now := in.Env.Now
	hindered := in.spread.wanted > 1 && !in.Untroubled(now.Add(-afterHandover))
	if in.spread.review(now, hindered) {
		in.Leaders.Enlist(in.spread.wanted)
	}
}

// hot reports whether the section has a crew, by this node's own count of its mail.
func (in *Inbox) hot() bool { return in.spread.wanted > 1 }

// recordsOffers reports whether this node records an offer at once, over the connection that brought it. A hot leader
// could not dial all who make one. A leader that records nothing is still given them, since that is how it is found out.
func (in *Inbox) recordsOffers() bool {
	return in.hot() && in.Leaders.RecordedSince(in.Env.Now.Add(-afterHandover-in.Env.Timeout()))
}

// helperFor returns the member that should record a parcel that has come to the leader. An offer stays there, since
// its helper may be what lost it.
func (in *Inbox) helperFor(packet *relay.Arrival, m *peer.Parcel) chain.Contact {
	in.enlist()
	helper, ok := in.Leaders.Helper(in.Atlas.Own(), packet.Lane)
	if !ok || packet.Shared || len(m.Messages) == 0 {
		return in.Env.Self
	}
	return helper.Contact
}
