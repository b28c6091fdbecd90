package inbox

import (
	"encoding/binary"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/peer"
)

// A coordinator sends every message to all of its section, so one member's core and line can carry only so much.
// Beyond that the leader shares the incoming parcels with other members, by stream. Each then runs rounds of its own.

const (
	// coordinatorRate is the weight of mail in a second for which a section takes one more coordinator.
	// At 25 copies of a kilobyte that is 200 Mbit/s, and its rounds are full enough to be cheap.
	coordinatorRate = 1000
	// The rate is measured over spreadPeriod, and the helpers are chosen again as often.
	spreadPeriod = time.Second
)

// spread is how much mail the section's inboxes take, and who shares it.
type spread struct {
	since   time.Time
	weight  int // since then
	wanted  int // coordinators
	helpers []chain.Contact
}

// note counts mail that has been recorded, whoever coordinated it. Only certified mail is, so junk cannot scatter the rounds.
func (s *spread) note(now time.Time, weight int) {
	if elapsed := now.Sub(s.since); elapsed >= spreadPeriod {
		// A change moves streams from one helper to another, which may reorder them. So the number falls only once it is twice too many.
		if wanted := 1 + int(float64(s.weight)/elapsed.Seconds()/coordinatorRate); wanted > s.wanted || 2*wanted <= s.wanted {
			s.wanted = wanted
		}
		s.since, s.weight, s.helpers = now, 0, nil
	}
	s.weight += weight
}

// helperFor returns the member that should record a parcel. An offer stays with the leader, since its helper may be what lost it.
func (in *Inbox) helperFor(m *peer.Parcel) chain.Contact {
	s := &in.spread
	if s.note(in.Env.Now, 0); s.wanted <= 1 || len(m.Messages) == 0 {
		return in.Env.Self
	}
	if s.helpers == nil {
		s.helpers = in.Leaders.Helpers(s.wanted)
	}
	name := binary.BigEndian.Uint64(m.Stream.Sender[:]) ^ binary.BigEndian.Uint64(m.Stream.Nonce[:])
	return s.helpers[name%uint64(len(s.helpers))]
}
