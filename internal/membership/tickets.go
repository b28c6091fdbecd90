package membership

import (
	"maps"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
)

// maxTickets bounds the tickets that newcomers can make a member remember, at about 100 bytes each.
// Each took a proof of work that falls in this section, and far fewer would keep its door full.
const maxTickets = 8192

// tickets says until when each proof of work is good, by the place that it earns. One is good for a single
// admission, and only for as long as an honest newcomer would knock with it. So whoever causes
// handovers, by joining and leaving or by knocking at only some of the members, pays for them.
//
// A member forgets all this when it restarts. A spent ticket is then good once more if over a third have forgotten it.
type tickets map[address.Address]time.Time

// present notes a ticket, and reports whether it is new.
func (t tickets) present(place address.Address, until time.Time) bool {
	if _, known := t[place]; known || len(t) >= maxTickets {
		return false
	}
	t[place] = until
	return true
}

func (t tickets) good(now time.Time, place address.Address) bool { return now.Before(t[place]) }

// spend ends the tickets of all who are listed.
func (t tickets) spend(now time.Time, census *chain.Census) {
	for _, node := range census.Nodes() {
		t[node.Address] = now
	}
}

// forget drops the tickets whose keys can no longer be recent.
func (t tickets) forget(now time.Time, params *chain.Params) {
	maps.DeleteFunc(t, func(_ address.Address, until time.Time) bool {
		return now.Sub(until) > params.Skew+params.Lifetime+params.Renewal
	})
}
