package outbox

import (
	"maps"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/quorum"
)

// A slow destination gives no receipt, just like one whose listed members have gone. If every standby of every source
// then asked wide for the census, all those questions would land on the slow destination. So a standby's offer asks for a
// confirmation, and a standby that gets one asks no wider.
//
// A liar can confirm too. But the holders face over a third of any live census, so one faces an honest node. If that
// node is there it takes the offer. If it has gone, its holder finds the new census, and offers to over a third of that.

// partners are the members of destinations to which this node has lately made an offer as a standby.
type partners struct {
	view
	offered  map[quorum.PublicKey]offer
	answered map[address.Prefix]time.Time // when a partner there last confirmed
}

type offer struct {
	destination address.Prefix
	at          time.Time
}

func newPartners(v view) *partners {
	return &partners{view: v, offered: map[quorum.PublicKey]offer{}, answered: map[address.Prefix]time.Time{}}
}

// expect notes an offer, and reports whether its addressees are to confirm it.
func (ps *partners) expect(d *pendingDelivery, to []chain.Contact) bool {
	if d.state != standby {
		return false
	}
	for _, partner := range to {
		ps.offered[partner.Key] = offer{ps.destination(d), ps.Env.Now}
	}
	return true
}

func (ps *partners) confirmed(node quorum.PublicKey) {
	if o, ok := ps.offered[node]; ok {
		delete(ps.offered, node)
		ps.answered[o.destination] = ps.Env.Now
	}
}

// reached reports whether a standby's partner at a delivery's destination has lately confirmed an offer.
func (ps *partners) reached(d *pendingDelivery) bool {
	return d.state == standby && ps.recent(ps.answered[ps.destination(d)])
}

// recent reports whether a time lies within this turn, and its searches.
func (ps *partners) recent(t time.Time) bool {
	return ps.Env.Now.Sub(t) < 2*staleAfter*ps.Env.Timeout()
}

func (ps *partners) shed() {
	maps.DeleteFunc(ps.offered, func(_ quorum.PublicKey, o offer) bool { return !ps.recent(o.at) })
	maps.DeleteFunc(ps.answered, func(_ address.Prefix, at time.Time) bool { return !ps.recent(at) })
}
