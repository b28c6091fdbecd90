package relay

import (
	"maps"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/quorum"
)

// A relay cannot tell who started a wide packet, and junk would use up any limit that it set for honest bearers. But past its first hop
// a real one comes from several. So a relay widens a packet on one bearer's word only as far as that has credit, and otherwise
// waits for a second. A node's own packets have a credit apart, which nothing that it relays can use up.

const (
	// A bearer has credit for bearerBurst packets, and gets one back in bearerEvery. Each bearerBytes count as one more.
	bearerBurst = 64
	bearerEvery = time.Second / 2
	bearerBytes = 16 << 10
	// Beyond maxBearers, those with all their credit are forgotten.
	maxBearers = 1024
)

type bearer struct {
	node   quorum.PublicKey
	origin bool
}

// credits reports whether to widen a packet on one bearer's word, and if so counts it.
func (r *Relay) credits(from quorum.PublicKey, packet *peer.Packet) bool {
	now, b := r.env.Now, bearer{from, packet.Hops == 1}
	spent := timer.Later(r.bearers[b], now).Add(bearerEvery * time.Duration(1+packet.Size()/bearerBytes))
	if spent.Sub(now) > bearerBurst*bearerEvery {
		return false
	}
	if len(r.bearers) >= maxBearers {
		maps.DeleteFunc(r.bearers, func(_ bearer, until time.Time) bool { return until.Before(now) })
	}
	r.bearers[b] = spent
	return true
}
