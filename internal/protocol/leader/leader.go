// Package leader chooses the member at which a section gathers its mail, and the next hop in each neighbour.
//
// A round costs a section the same however many messages share it, and ends sooner the more central its
// coordinator is. So members pass calls and parcels to one of their number. Safety never depends on that:
// any member may coordinate, and each does so for whatever its leader leaves undone.
//
// There is no election. Each member measures its round trips to the others, and tells them its score. Each then
// follows the best of those that have not failed it. A liar can be first, but only for as long as it does the
// work (conduct.go), and a third's word cannot count against an honest leader. This is the one record of how peers
// serve mail.
//
// A peer is suspected here within a second, since a mistake costs only a detour. Package health takes far longer, and
// counts other evidence, since its verdicts evict.
package leader

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// standbys is how many members are kept ready to lead: the leader and its deputy.
	standbys = 2
	// A leader that has failed is passed over for firstDemotion, and twice as long each time, up to maxStrikes times.
	firstDemotion = time.Minute
	maxStrikes    = 3
	// upkeepEvery is how often a node looks again at peers that did not answer. It is well within the life of an
	// idle connection.
	upkeepEvery = 15 * time.Second
	lookGap     = 250 * time.Millisecond
	// forRounds is the part of a timeout that a peer does not need if it is near. What the lag adds to a timeout it
	// may need in full.
	forRounds = 750 * time.Millisecond
	// A peer has longestBehind to confirm, for as long as it is heard at work once in workTimeouts.
	longestBehind, workTimeouts = 30 * time.Second, 4
)

// Leaders is one node's view of who leads its section and its neighbours.
type Leaders struct {
	Failover Failover
	// Panel is the seats that the leader has last asked to vote in place of all. They are the nearest to it.
	Panel quorum.Seats

	env   *env.Env
	atlas *atlas.Atlas
	peers map[quorum.PublicKey]*record
	hops  map[address.Prefix]quorum.PublicKey // by neighbour
	crews map[address.Prefix]crew
	lap   int // the seat to measure next
	// landmarks are the leaders of neighbours, or former ones, by which the members are scored, as the leader last
	// said.
	landmarks []quorum.PublicKey
	// How many leaders have failed the node lately, and until when they are passed over.
	strikes      int
	demotionsEnd time.Time
	relief       time.Time // when its burden falls by a step
	starved      time.Time // since when the node has been short of CPU
	byLot        bool      // more than one is
	timer        env.Timer
	// When it last looked at the peers, and when also at those that did not answer.
	looked, upkept time.Time
}

// record is this node's experience of one peer.
type record struct {
	trip
	conduct
	score       peer.Score    // by its own word
	burden      peer.Burden   // likewise
	fullness    peer.Fullness // likewise
	confirmed   time.Time     // when it last confirmed a packet; zero if it never has
	asked       time.Time     // when it was first asked to confirm one, if it has not since
	took        time.Duration // how long its last confirmation took
	lost        bool          // its connection has broken since
	worked      time.Time     // when it was last heard at work on mail
	coordinated time.Time     // when that was with a proposal
	served      time.Time     // when it last had a call of this node's accepted
	probed      time.Time
	demoted     time.Time // until when
	forged      time.Time // when it last sent a false certificate
}

// New returns the part.
func New(e *env.Env, a *atlas.Atlas) *Leaders {
	l := &Leaders{
		env: e, atlas: a, peers: map[quorum.PublicKey]*record{},
		hops: map[address.Prefix]quorum.PublicKey{}, crews: map[address.Prefix]crew{},
	}
	l.Failover = Failover{env: e, leaders: l}
	return l
}

func (l *Leaders) record(node quorum.PublicKey) *record {
	h, ok := l.peers[node]
	if !ok {
		h = new(record)
		l.peers[node] = h
	}
	return h
}

// Suspected reports whether a peer has been asked for a sign of life in vain, or is a forger, whose signs are worth
// nothing.
func (l *Leaders) Suspected(node quorum.PublicKey) bool {
	h, ok := l.peers[node]
	return ok && (h.lost || h.forges(l.env.Now) ||
		!h.asked.IsZero() && l.env.Now.Sub(h.asked) >= l.timeout(h) && !l.behind(h))
}

// behind reports whether a peer has been at work on mail since it was asked, and so has only not got to the question
// yet. One that lied could as well confirm.
func (l *Leaders) behind(h *record) bool {
	now := l.env.Now
	return h.worked.After(h.asked) && now.Sub(h.worked) < workTimeouts*l.env.Timeout() && now.Sub(h.asked) < longestBehind
}

// Heard notes a message from a peer, if it is one that a leader sends.
func (l *Leaders) Heard(node quorum.PublicKey, m peer.Message) {
	switch m.(type) {
	case *peer.Propose, *peer.Deferred, *peer.Delivered, *peer.Greeting:
		if h, ok := l.peers[node]; ok {
			h.worked = l.env.Now
			if proposal, ok := m.(*peer.Propose); ok {
				h.coordinated = l.env.Now
				h.proposed(l.env.Now, proposal)
				own := l.atlas.Own()
				chosen := proposal.Key == own.Ref && proposal.Voters.Len() < len(own.Roster)
				if chosen && proposal.Voters != l.Panel && l.Leader().Key == node {
					l.Panel = proposal.Voters
				}
			}
		}
	}
}

// WorkedSince reports whether a member has sent such a message since some time.
func (l *Leaders) WorkedSince(member quorum.PublicKey, since time.Time) bool {
	h, ok := l.peers[member]
	return ok && h.worked.After(since)
}

// AtWorkSince reports whether another member leads, and has proposed a round since some time.
func (l *Leaders) AtWorkSince(since time.Time) bool {
	return !l.Leads() && l.record(l.Leader().Key).coordinated.After(since)
}

// Served notes that a member has had one of this node's calls accepted.
func (l *Leaders) Served(member quorum.PublicKey) { l.record(member).served = l.env.Now }

// ServedSince reports whether it has done so since some time.
func (l *Leaders) ServedSince(member quorum.PublicKey, since time.Time) bool {
	h, ok := l.peers[member]
	return ok && !h.served.Before(since)
}

// timeout is how long a peer has to confirm a packet. That takes no round, so one that has confirmed before gets
// less than a round does.
func (l *Leaders) timeout(h *record) time.Duration {
	if h.confirmed.IsZero() {
		return l.env.Timeout()
	}
	return l.env.Timeout() - max(forRounds-2*h.took, 0)
}

// works reports whether a node has confirmed a packet, and has not been suspected since.
func (l *Leaders) works(node quorum.PublicKey) bool {
	if node == l.env.Self.Key {
		return l.atlas.Seated()
	}
	h, ok := l.peers[node]
	return ok && !h.confirmed.IsZero() && !l.Suspected(node)
}

func (l *Leaders) demoted(node chain.Node) bool { return l.env.Now.Before(l.record(node.Key).demoted) }

// better orders members for the lead.
func (l *Leaders) better(a, b chain.Node) int {
	byRoom := cmp.Compare(l.record(a.Key).fullness, l.record(b.Key).fullness)
	if byRoom != 0 && l.QuorumHasRoom() { // otherwise every leader turns parcels away
		return byRoom
	}
	if first, second := l.record(a.Key).burden, l.record(b.Key).burden; first != second && max(first, second) == peer.Swamped {
		return cmp.Compare(first, second)
	}
	if l.byLot && l.env.Now.Before(l.demotionsEnd) {
		return l.drawn(a, b)
	}
	return cmp.Compare(l.record(a.Key).rank(), l.record(b.Key).rank())
}

// candidates returns the members that have not failed this node lately, best first, and by seat among equals.
func (l *Leaders) candidates() []chain.Node {
	members := slices.DeleteFunc(slices.Clone(l.atlas.Own().Members), l.demoted)
	slices.SortStableFunc(members, l.better)
	return members
}

// Leader returns the first candidate that works, to which this node passes its work. The node takes the lead itself
// only once all before it are suspected. Otherwise every member would lead whenever a leader and its deputy are late.
func (l *Leaders) Leader() chain.Contact {
	if first := l.first(l.works); first.Key != l.env.Self.Key {
		return first
	}
	return l.first(func(node quorum.PublicKey) bool {
		return l.works(node) || node != l.env.Self.Key && !l.Suspected(node)
	})
}

// first returns the best candidate of some kind, or else this node.
func (l *Leaders) first(fit func(quorum.PublicKey) bool) chain.Contact {
	best, found := chain.Node{Contact: l.env.Self}, false
	for _, node := range l.atlas.Own().Members {
		if fit(node.Key) && !l.demoted(node) && (!found || l.better(node, best) < 0) {
			best, found = node, true
		}
	}
	return best.Contact
}

// Leads reports whether the node is its own leader.
func (l *Leaders) Leads() bool { return l.Leader().Key == l.env.Self.Key }

// Lost notes that the connection to a peer has broken, so a crash costs no timeout.
func (l *Leaders) Lost(node quorum.PublicKey) {
	if h, ok := l.peers[node]; ok && !h.lost {
		h.lost = true
		l.wake()
	}
}

// Changed tells the part that the atlas has.
func (l *Leaders) Changed() { l.wake() }

// wake has the node look for what it should find out, though not more often than lookGap, whatever peers do.
func (l *Leaders) wake() {
	l.env.Set(&l.timer, max(l.looked.Add(lookGap).Sub(l.env.Now), 0), l.look)
}

// look measures the members, and makes sure of those that the node would need next, so that mail need not find out.
func (l *Leaders) look() {
	if !l.atlas.Own().Roster.Has(l.env.Self.Key) {
		return
	}
	l.looked = l.env.Now
	upkeep := l.env.Now.Sub(l.upkept) >= upkeepEvery
	if upkeep {
		l.upkept = l.env.Now
		l.forget()
	}
	unsettled := l.measure(upkeep)
	ready := 0
	for _, node := range l.candidates() {
		switch {
		case ready == standbys:
		case node.Key == l.env.Self.Key:
			unsettled = l.meetNeighbours(upkeep) || unsettled
			ready++
		case l.works(node.Key):
			ready++
		case !l.Suspected(node.Key):
			l.probe(l.atlas.Own(), node)
			ready, unsettled = ready+1, true
		case upkeep:
			l.probe(l.atlas.Own(), node)
		}
	}
	wait := l.upkept.Add(upkeepEvery).Sub(l.env.Now)
	if unsettled {
		wait = min(wait, l.env.Timeout())
	}
	l.env.Set(&l.timer, wait, l.look)
}

// forget drops the records of nodes that are no longer members here or next door.
func (l *Leaders) forget() {
	maps.DeleteFunc(l.peers, func(node quorum.PublicKey, _ *record) bool { return l.sectionOf(node) == nil })
	maps.DeleteFunc(l.crews, func(_ address.Prefix, c crew) bool { return l.env.Now.Sub(c.named) > crewFor })
	for _, h := range l.peers {
		h.outward.shed(l.env.Now)
		h.inward.shed(l.env.Now)
	}
}

// sectionOf returns the node's own section or the neighbour of which a node is a member, or nil.
func (l *Leaders) sectionOf(node quorum.PublicKey) *atlas.Section {
	if own := l.atlas.Own(); own.Roster.Has(node) {
		return own
	}
	neighbours := l.atlas.Neighbours()
	if i := slices.IndexFunc(neighbours, func(s atlas.Section) bool { return s.Roster.Has(node) }); i >= 0 {
		return &neighbours[i]
	}
	return nil
}
