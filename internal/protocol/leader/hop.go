package leader

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// A missing receipt does not say which hop lost the parcel. So now and then a hop is asked to confirm a
// packet, and names its leader when it does. One that stays suspected is left. One that confirms and then drops
// the packet cannot be found out this way, and is left to the retries, which do not pass through relays and show who does the work.

const (
	// Until a neighbour's leader is known, packets go to so many of its members.
	strangers = 2
	// A neighbour is gone round while so many of its members are suspected, and none is known to work.
	darkAfter = 2 * strangers
	// While all its members are suspected, each pair is tried for darkTurn.
	darkTurn = time.Second / 2
)

// Hops returns the members of a neighbour to which a packet should go. Relays that know
// nothing of it choose the same ones, so the copies of a packet do not multiply.
func (l *Leaders) Hops(s *atlas.Section) []chain.Node {
	if hop, ok := l.hop(s); ok {
		return []chain.Node{hop}
	}
	nodes := slices.DeleteFunc(slices.Clone(s.Members), func(node chain.Node) bool {
		return l.Suspected(node.Key) || node.Key == l.env.Self.Key
	})
	if len(nodes) == 0 && len(s.Members) > 0 { // by the clock, so that more packets cost no more dials
		first := int(l.env.Now.UnixNano() / int64(darkTurn) * strangers % int64(len(s.Members)))
		nodes = slices.Concat(s.Members[first:], s.Members[:first])
	}
	return nodes[:min(strangers, len(nodes))]
}

func (l *Leaders) hop(s *atlas.Section) (chain.Node, bool) {
	key := l.hops[s.Prefix]
	if i := slices.IndexFunc(s.Members, func(node chain.Node) bool { return node.Key == key }); i >= 0 && l.works(key) {
		return s.Members[i], true
	}
	return chain.Node{}, false
}

// Dark reports whether a neighbour seems to be cut off, and if so looks whether it still is.
func (l *Leaders) Dark(s *atlas.Section) bool {
	if _, ok := l.hop(s); ok || l.mutes(s) < min(darkAfter, len(s.Members)) {
		return false
	}
	for _, node := range l.Hops(s) {
		l.probe(s, node)
	}
	return true
}

func (l *Leaders) mutes(s *atlas.Section) (count int) {
	for _, node := range s.Members {
		if l.Suspected(node.Key) {
			count++
		}
	}
	return count
}

// meetNeighbours finds a hop in each, and keeps it awake. It reports whether it is still at work.
func (l *Leaders) meetNeighbours(upkeep bool) (unsettled bool) {
	for i := range l.atlas.Neighbours() {
		s := &l.atlas.Neighbours()[i]
		hop, known := l.hop(s)
		seeking := !known && l.mutes(s) < len(s.Members)
		// One that has only just become a candidate may have a hop that has long ceased to lead, and would name that as a landmark.
		stale := known && l.env.Now.Sub(l.peers[hop.Key].confirmed) >= upkeepEvery
		if seeking || stale || upkeep && !known {
			for _, node := range l.Hops(s) {
				l.probe(s, node)
			}
		}
		unsettled = known && l.measureHop(hop) || unsettled || seeking
	}
	return unsettled
}

// measureHop pings a hop that is new, and reports whether it is still at work.
func (l *Leaders) measureHop(hop chain.Node) bool {
	h := l.record(hop.Key)
	if h.pings >= introductions || l.env.Loaded() {
		return false
	}
	if l.env.Now.Sub(h.pinged) >= l.env.Timeout() {
		l.ping(hop.Contact, h)
	}
	return true
}

// HopTrip returns the round trip to the hop in a neighbour, or zero if there is none that works and has been measured.
func (l *Leaders) HopTrip(s *atlas.Section) time.Duration {
	if hop := l.hops[s.Prefix]; l.works(hop) {
		return l.Trip(hop)
	}
	return 0
}

// probe sends a member an empty packet to confirm, at most once in a timeout.
func (l *Leaders) probe(s *atlas.Section, node chain.Node) {
	if h := l.record(node.Key); l.env.Now.Sub(h.probed) >= l.env.Timeout() {
		h.probed = l.env.Now
		l.expect(h)
		l.env.Send(node.Contact, &peer.Packet{To: s.Prefix.First(), Confirm: true})
	}
}

// Check makes sure that a member is still there. If it is not, it is suspected after a timeout.
func (l *Leaders) Check(member quorum.PublicKey) {
	if node, ok := l.atlas.Own().Find(member); ok {
		l.probe(l.atlas.Own(), node)
	}
}

func (l *Leaders) expect(h *record) {
	if h.asked.IsZero() {
		h.asked = l.env.Now
	}
}

// Doubts reports whether a hop should confirm the packet that it is about to be sent.
func (l *Leaders) Doubts(node quorum.PublicKey) bool {
	h := l.record(node)
	if l.works(node) && (!h.asked.IsZero() || l.env.Now.Sub(h.confirmed) < l.env.Timeout()) {
		return false
	}
	l.expect(h)
	return true
}

// Awaits returns how much longer a hop that works has for its confirmation, or zero if it owes none.
func (l *Leaders) Awaits(node quorum.PublicKey) time.Duration {
	if h := l.record(node); l.works(node) && !h.asked.IsZero() {
		if wait := l.timeout(h) - l.env.Now.Sub(h.asked); wait > 0 {
			return wait
		}
		return l.timeout(h) // it is at work, and behind
	}
	return 0
}

// Confirm confirms a packet, once the node is fit to be given more.
func (l *Leaders) Confirm(to quorum.PublicKey) {
	if !l.atlas.Seated() {
		l.atlas.Await(func() { l.Confirm(to) })
		return
	}
	l.env.Send(chain.Contact{Key: to}, &peer.Confirm{Leader: l.Leader().Key, Crew: l.crewOf(l.atlas.Own())})
}

// Recorded notes who has answered an offer with its receipt. A hop that confirms and then drops has
// lost the parcel unseen, and names itself as the leader for ever. So a neighbour's member that has done the work takes its place.
func (l *Leaders) Recorded(node quorum.PublicKey) {
	s := l.sectionOf(node)
	if s == nil || s == l.atlas.Own() || l.hops[s.Prefix] == node || l.forger(node) {
		return
	}
	if slices.Contains(l.crewOf(s), node) {
		return // another lane leads to it
	}
	if member, ok := s.Find(node); ok {
		l.hops[s.Prefix] = node
		l.probe(s, member)
	}
}

// Confirmed takes a hop's confirmation. The leader that it names takes its place once that has confirmed too.
func (l *Leaders) Confirmed(from quorum.PublicKey, m *peer.Confirm) {
	h, s := l.peers[from], l.sectionOf(from)
	if h == nil || s == nil || h.forges(l.env.Now) || h.asked.IsZero() {
		return
	}
	h.confirmed, h.took, h.asked, h.lost = l.env.Now, l.env.Now.Sub(h.asked), time.Time{}, false
	if s == l.atlas.Own() {
		l.Failover.noteConfirmation(h.took)
		return
	}
	if hop, known := l.hop(s); known && hop.Key != from && slices.Contains(l.crewOf(s), from) {
		return // every helper is asked to confirm, and a hostile one would name itself
	}
	if _, known := l.hop(s); (!known || m.Leader == from) && l.hops[s.Prefix] != from {
		l.hops[s.Prefix] = from
		l.wake() // it may be a landmark
	}
	if l.hops[s.Prefix] == from && m.Leader == from {
		l.crews[s.Prefix] = crew{m.Crew, l.env.Now}
	}
	if leader, ok := s.Find(m.Leader); !l.forger(m.Leader) && ok && m.Leader != l.hops[s.Prefix] {
		l.probe(s, leader)
	}
}
