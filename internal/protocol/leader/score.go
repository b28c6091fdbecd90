package leader

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// A member's score is the mean cube of its round trips to the others, who stand for the clients too. But 25 are a small sample,
// and a receipt also waits for the way between two leaders. So the leaders of a few neighbours count as landmarks, which
// draws all leaders to one part of the world. Only neighbours with lower prefixes do, or two could chase each other for ever.

const (
	// A new member or landmark is pinged so often. The first ping pays for a handshake, and the second may meet a busy moment.
	introductions = 3
	// A member announces a better score only if that puts it among so many. The others would not lead anyway, and need not keep telling everyone.
	contenders = 2 * standbys
	// The landmarks together count this much beside the members. With more, a badly placed one would draw all the others after it.
	landmarkWeight = 0.75
	// Members whose round trips are all within near score alike. Beyond that a score rises by one for each scoreStep.
	near      = 5 * time.Millisecond
	scoreStep = 1.08
	// No round trip counts as more than longestTrip, which is over any on Earth.
	longestTrip = 500 * time.Millisecond
)

// trip is the measuring of the round trip to one node.
type trip struct {
	best   time.Duration // zero until it is known
	pings  int
	nonce  uint64
	pinged time.Time
}

// measure pings the members and landmarks that are new, and now and then another member.
// It tells all the members of any change that they need to know, and reports whether it is still at work.
func (l *Leaders) measure(upkeep bool) (unsettled bool) {
	members, self := l.atlas.Own().Members, l.record(l.env.Self.Key)
	news, loaded := false, l.env.Loaded() // a better place for the leader is not worth its pings then
	if landmarks := l.ownLandmarks(); !loaded && l.Leads() && !slices.Equal(landmarks, l.landmarks) {
		l.landmarks, news = landmarks, true
	}
	// A score that has become too good must be put right, even if enough others seem better. Theirs may be out of date too.
	if score, ok := l.reckon(); ok && score != self.score && (l.contends(score) || self.score != 0 && score > self.score) {
		self.score, news = score, true
	}
	if upkeep {
		l.lap++
	}
	for i, node := range slices.Concat(members, l.landmarkNodes()) {
		h := l.record(node.Key)
		fresh := h.pings < introductions && node.Key != l.env.Self.Key
		// A busy member does not put its pings off. It alone would then measure in calm, so the slowest would score best.
		due := fresh && l.env.Now.Sub(h.pinged) >= l.env.Timeout()
		if due || i < len(members) && upkeep && i == l.lap%len(members) {
			l.ping(node.Contact, h)
		}
		unsettled = unsettled || fresh
	}
	if news {
		l.env.SendAll(members, (*peer.Pong)(l.introduction(0)))
	}
	return unsettled || news
}

// contends reports whether fewer than contenders other members that might lead are known to be as good as a score.
func (l *Leaders) contends(score peer.Score) bool {
	better := 0
	for _, node := range l.candidates() {
		h := l.record(node.Key)
		mightLead := h.fullness == peer.TakesParcels && !l.Suspected(node.Key)
		if node.Key != l.env.Self.Key && h.rank() < int(score) && mightLead {
			better++
		}
	}
	return score != 0 && better < contenders
}

// ownLandmarks returns a member of each of the lowest of the neighbours that lie below the node's section.
func (l *Leaders) ownLandmarks() (landmarks []quorum.PublicKey) {
	order := func(a, b atlas.Section) int {
		first, second := a.Prefix.First(), b.Prefix.First()
		return bytes.Compare(first[:], second[:])
	}
	for _, s := range slices.SortedFunc(slices.Values(l.atlas.Neighbours()), order) {
		if hop, ok := l.hops[s.Prefix]; ok && order(s, *l.atlas.Own()) < 0 && len(landmarks) < peer.MaxLandmarks {
			landmarks = append(landmarks, l.landmarkIn(&s, hop))
		}
	}
	return landmarks
}

// landmarkIn returns a neighbour's hop, unless the present landmark there is about as far away. Every member connects
// to a new landmark to measure it, and the new scores may change the leader, who is a landmark for others.
func (l *Leaders) landmarkIn(s *atlas.Section, hop quorum.PublicKey) quorum.PublicKey {
	i := slices.IndexFunc(l.landmarks, s.Roster.Has)
	if i < 0 {
		return hop
	}
	present, trip := l.landmarks[i], l.Trip(hop)
	if l.record(hop).pings < introductions || (trip-l.Trip(present)).Abs() <= 2*near+trip/4 {
		return present
	}
	return hop
}

// landmarkNodes returns those of the landmarks that are members of neighbours.
func (l *Leaders) landmarkNodes() (nodes []chain.Node) {
	for _, key := range l.landmarks {
		if s := l.sectionOf(key); s != nil && s != l.atlas.Own() {
			if node, ok := s.Find(key); ok {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

func (l *Leaders) ping(to chain.Contact, h *record) {
	if to.Key != l.env.Self.Key {
		h.pings, h.nonce, h.pinged = h.pings+1, l.env.Rand.Uint64(), l.env.Now
		l.env.Send(to, l.introduction(h.nonce))
	}
}

// introduction returns a ping with all that the node says of itself.
func (l *Leaders) introduction(nonce uint64) *peer.Ping {
	self := l.record(l.env.Self.Key)
	return &peer.Ping{
		Nonce: nonce, Score: self.score, Burden: self.burden, Fullness: self.fullness, Landmarks: l.landmarks,
	}
}

// trips returns the known round trips to some nodes, shortest first. The node's own is zero.
func (l *Leaders) trips(nodes []quorum.PublicKey) (trips []time.Duration) {
	for _, key := range nodes {
		if trip := l.Trip(key); trip > 0 || key == l.env.Self.Key {
			trips = append(trips, trip)
		}
	}
	slices.Sort(trips)
	return trips
}

// reckon returns the node's score, once a quorum and the landmarks have been measured.
func (l *Leaders) reckon() (peer.Score, bool) {
	roster := l.atlas.Own().Roster
	members, landmarks := l.trips(roster), l.trips(l.landmarks)
	measuring := func(node chain.Node) bool { return l.record(node.Key).pings < introductions }
	if l.Failover.retired || len(members) < roster.Quorum() || slices.ContainsFunc(l.landmarkNodes(), measuring) {
		return 0, false
	}
	mean := meanCube(members)
	if len(landmarks) > 0 {
		mean = (mean + float64(landmarkWeight*meanCube(landmarks))) / (1 + landmarkWeight)
	}
	return peer.Score(min(1+math.Log(mean)/(3*math.Log(scoreStep)), math.MaxUint8)), true
}

// meanCube is in units of near.
func meanCube(trips []time.Duration) (mean float64) {
	for _, trip := range trips {
		distance := float64(max(trip, near)) / float64(near)
		mean += float64(distance * distance * distance) // the conversion forbids a fused operation, which only some processors have
	}
	return mean / float64(len(trips))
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
	roster := l.atlas.Own().Roster
	trips := l.trips(roster)
	if len(trips) == 0 {
		return 0, 0
	}
	last := len(trips) - 1
	return trips[min(roster.Quorum()-1, last)], trips[last-len(trips)/10]
}

// Ping answers a peer, and notes what a member says of itself.
func (l *Leaders) Ping(from quorum.PublicKey, m *peer.Ping) {
	l.env.Send(chain.Contact{Key: from}, (*peer.Pong)(l.introduction(m.Nonce)))
	l.told(from, m)
}

// Pong takes a new score, or times the answer to a ping.
func (l *Leaders) Pong(from quorum.PublicKey, m *peer.Pong) {
	l.told(from, (*peer.Ping)(m))
	h, ok := l.peers[from]
	if !ok || h.pings == 0 || h.nonce != m.Nonce {
		return
	}
	// A member can keep a ping for minutes, and three such would set how long a coordinator's batches wait.
	took := min(max(l.env.Now.Sub(h.pinged), time.Microsecond), longestTrip)
	h.best = min(cmp.Or(h.best, took), took)
}

// told notes a member's score, and the leader's landmarks.
func (l *Leaders) told(node quorum.PublicKey, m *peer.Ping) {
	if node == l.env.Self.Key || !l.atlas.Own().Roster.Has(node) {
		return
	}
	if h := l.record(node); h.score != m.Score || h.burden != m.Burden || h.fullness != m.Fullness {
		h.score, h.burden, h.fullness = m.Score, m.Burden, m.Fullness
		l.wake()
	}
	if !slices.Equal(l.landmarks, m.Landmarks) && l.Leader().Key == node {
		l.landmarks = m.Landmarks
		l.wake()
	}
}
