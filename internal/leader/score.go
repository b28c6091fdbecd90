package leader

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// A new member is pinged so often. The first ping pays for a handshake, and the second may meet a busy moment.
	introductions = 3
	// Only so many members tell all when their scores change. The others' go with their pings and pongs.
	contenders = 2 * standing
	// Members whose round trips are all within near score alike. Beyond that a score rises by one for each scoreStep.
	near      = 5 * time.Millisecond
	scoreStep = 1.08
)

// trip is the measuring of the round trip to one member.
type trip struct {
	best   time.Duration // zero until it is known
	pings  int
	nonce  uint64
	pinged time.Time
}

// measure pings the members that are new, and now and then another. It tells all of a change in a
// score that matters, which measures them again, and reports whether it is still at work.
func (l *Leaders) measure(upkeep bool) (unsettled bool) {
	members, self, score := l.atlas.Own().Members, l.health(l.env.Self.Key), l.reckon()
	changed, mattered := score != self.score, l.contends()
	self.score = score
	changed = changed && (mattered || l.contends())
	if upkeep {
		l.lap++
	}
	for seat, node := range members {
		h := l.health(node.Key)
		fresh := h.pings < introductions && node.Key != l.env.Self.Key
		due := fresh && l.env.Now.Sub(h.pinged) >= l.env.Timeout() && (h.pings == 0 || !l.env.Busy())
		if due || changed || upkeep && seat == l.lap%len(members) {
			l.ping(node.Contact, h)
		}
		unsettled = unsettled || fresh
	}
	return unsettled || changed
}

// contends reports whether the node has a score, and fewer than contenders members have a better one.
func (l *Leaders) contends() bool {
	candidates := l.candidates()
	self := func(node chain.Node) bool { return node.Key == l.env.Self.Key }
	return l.health(l.env.Self.Key).score != 0 && slices.ContainsFunc(candidates[:min(contenders, len(candidates))], self)
}

func (l *Leaders) ping(to chain.Contact, h *health) {
	if to.Key != l.env.Self.Key {
		h.pings, h.nonce, h.pinged = h.pings+1, l.env.Rand.Uint64(), l.env.Now
		l.env.Send(to, &peer.Ping{Nonce: h.nonce, Score: l.health(l.env.Self.Key).score})
	}
}

// trips returns the known round trips to the members, shortest first. The node's own is zero.
func (l *Leaders) trips() []time.Duration {
	trips := []time.Duration{0}
	for _, key := range l.atlas.Own().Roster {
		if h, ok := l.peers[key]; ok && h.best > 0 {
			trips = append(trips, h.best)
		}
	}
	slices.Sort(trips)
	return trips
}

// reckon returns the node's score, or zero until a quorum has been measured. It is the mean cube of its round
// trips. The members stand for the clients and the other sections too, and it is the farthest that set the slowest waits.
func (l *Leaders) reckon() peer.Score {
	trips := l.trips()
	if len(trips) < l.atlas.Own().Roster.Quorum() {
		return 0
	}
	sum := 0.0
	for _, trip := range trips {
		distance := float64(max(trip, near)) / float64(near)
		sum += float64(distance * distance * distance)
	}
	return peer.Score(min(1+math.Log(sum/float64(len(trips)))/(3*math.Log(scoreStep)), math.MaxUint8))
}

// Trip returns the round trip to a member, or zero if it is not known.
func (l *Leaders) Trip(node quorum.PublicKey) time.Duration {
	if h, ok := l.peers[node]; ok {
		return h.best
	}
	return 0
}

// Reach returns the round trips within which the node reaches a quorum, and nine in ten of the members.
func (l *Leaders) Reach() (toQuorum, toMost time.Duration) {
	trips := l.trips()
	last := len(trips) - 1
	return trips[min(max(l.atlas.Own().Roster.Quorum()-1, 0), last)], trips[last-len(trips)/10]
}

// Ping answers a peer, and notes a member's score.
func (l *Leaders) Ping(from quorum.PublicKey, m *peer.Ping) {
	l.env.Send(chain.Contact{Key: from}, &peer.Pong{Nonce: m.Nonce, Score: l.health(l.env.Self.Key).score})
	l.scored(from, m.Score)
}

// Pong times the answer to a ping.
func (l *Leaders) Pong(from quorum.PublicKey, m *peer.Pong) {
	h, ok := l.peers[from]
	if !ok || h.pings == 0 || h.nonce != m.Nonce {
		return
	}
	took := max(l.env.Now.Sub(h.pinged), time.Microsecond)
	h.best = min(cmp.Or(h.best, took), took)
	l.scored(from, m.Score)
}

func (l *Leaders) scored(node quorum.PublicKey, score peer.Score) {
	if l.atlas.Own().Roster.Has(node) && l.health(node).score != score {
		l.peers[node].score = score
		l.wake()
	}
}
