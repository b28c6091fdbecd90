package relay

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/atlas"
	"github.com/lanternet/lanternet/internal/env"
	"github.com/lanternet/lanternet/internal/lag"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/quorum"
)

// widths are how many nodes each attempt goes to at every hop. With a third of
// each section silent, 13 hops are survived by 1 path in 200 at width 1, by 3
// in 5 at width 3, and by 49 in 50 at width 6. Eleven is over a third of any
// section. A hop costs the square of the width, so later attempts cycle.
var widths = [...]int{1, 3, 6, 11}

// guardedWidth is where answers must be signed. Narrower attempts need no
// trail, and so get past a section that cannot vouch.
const guardedWidth = 6

// FirstGuarded is the first attempt of that width.
const FirstGuarded = 2

func width(attempt int) int {
	if attempt == 0 {
		return widths[0]
	}
	return widths[1+(attempt-1)%(len(widths)-1)]
}

const (
	unknownRTT  = 300 * time.Millisecond // what a first contact costs, with its handshakes
	overdue     = 1500 * time.Millisecond
	lagsOverdue = 32               // and so many times the lag
	untried     = time.Millisecond // tips a tie towards a node that has served
	// Nodes are measured until a section has this many near ones: one to use and one spare.
	nearNodes    = 2
	exploreEvery = 250 * time.Millisecond
	quickRounds  = 8
	maxPings     = 4
	// No further stranger is greeted in a section while this many have yet to answer.
	maxPending = 3
	// Until this many nodes are measured, the best so far says little about what near is.
	firstSample = 8
	// A node that is not in line measures none until it has had so many packets.
	worthExploring = 8
	// shunned is how long a node is avoided after its connection broke, and
	// forgiven how long after it last left a packet unanswered.
	shunned  = 10 * time.Second
	forgiven = 10 * time.Minute
)

// record is this node's experience of a possible next hop.
type record struct {
	rtt      time.Duration // 0 until measured
	pings    int
	nonce    uint64
	pingedAt time.Time // of a ping that is still unanswered
	lostAt   time.Time
	// When it last gave any sign of life, and when it last broke its connection or went mute.
	alive, failed time.Time

	proven  bool      // it has brought back an answer
	owing   time.Time // since when it has had a packet and brought back nothing
	strikes int
	struck  time.Time
	pardons int

	heard      time.Time // when it last answered or confirmed a packet
	questioned time.Time // when it was asked to confirm one, and has not
	deadline   env.Timer
	due        time.Time // when that runs out
	busy       time.Time // when it last lagged badly
	mute       time.Time // when it missed that deadline, if it has not been heard since

	slack time.Duration // is part of that deadline
}

// peers picks next hops by round trip and track record.
type peers struct {
	env      *env.Env
	atlas    *atlas.Atlas
	records  map[quorum.PublicKey]*record
	nearest  time.Duration
	measured int
	rounds   int       // of measuring, without a break
	used     time.Time // when it last had a packet to pass on
	uses     int       // how many it has had since a long break
	failed   time.Time // when any hop last did
	timer    env.Timer
	worst    time.Duration // see lag
	worstAt  time.Time
	gathered time.Time
	alarmed  time.Time // when a hop last went mute
	chased   time.Time // when this node was last asked after a packet
}

func newPeers(e *env.Env, a *atlas.Atlas) peers {
	return peers{env: e, atlas: a, records: map[quorum.PublicKey]*record{}}
}

func (p *peers) record(node quorum.PublicKey) *record {
	r, ok := p.records[node]
	if !ok {
		r = new(record)
		p.records[node] = r
	}
	return r
}

// choose returns the nodes to which a packet goes next.
func (p *peers) choose(packet *peer.Packet, avoid func(quorum.PublicKey) bool) []chain.Node {
	if packet.Attempt == 0 {
		p.use()
		p.gather()
		s := p.bypass(p.closer(packet.To), packet.To)
		p.acquit(s)
		return p.best(p.order(s), avoid)
	}
	closer, way := p.closer(packet.To), 0
	// Half the hops of a guarded attempt take any way, to get round a section that has stalled. A question for a client makes only two such.
	random := rand.New(rand.NewPCG(packet.Salt, ^uint64(packet.Hops)))
	if packet.Attempt >= FirstGuarded && random.IntN(2) == 0 && !closer[0].Prefix.Contains(packet.To) {
		way = random.IntN(len(closer))
	}
	nodes := draw(closer[way].Members, packet, packet.Hops)
	return slices.DeleteFunc(nodes, func(node chain.Node) bool { return avoid(node.Key) })
}

// draw returns the members to which a wide packet goes at one hop. All relays
// of that hop draw the same ones, so the copies do not multiply.
func draw(members []chain.Node, packet *peer.Packet, hop int) []chain.Node {
	return shuffled(members, packet.Salt>>32, uint64(packet.Attempt)<<32|uint64(hop))[:min(width(packet.Attempt), len(members))]
}

func shuffled(members []chain.Node, seed1, seed2 uint64) []chain.Node {
	nodes := slices.Clone(members)
	rand.New(rand.NewPCG(seed1, seed2)).Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// closer returns the neighbours that are closer to an address, the closest first. If there
// is none, it returns the node's own section, whose other members may know better.
func (p *peers) closer(to address.Address) (closer []*atlas.Section) {
	own, target := p.atlas.Own(), to.Prefix(address.MaxLen)
	for i := range p.atlas.Neighbours() {
		if s := &p.atlas.Neighbours()[i]; len(s.Members) > 0 && s.Prefix.Distance(target) < own.Prefix.Distance(target) {
			closer = append(closer, s)
		}
	}
	if len(closer) == 0 {
		return []*atlas.Section{own}
	}
	slices.SortStableFunc(closer, func(a, b *atlas.Section) int {
		return cmp.Or(cmp.Compare(a.Prefix.Distance(target), b.Prefix.Distance(target)), cmp.Compare(b.Generation, a.Generation))
	})
	return closer
}

// use notes a packet to pass on. A few do not pay for meeting the neighbours: in an outage every member has some.
func (p *peers) use() {
	if p.env.Now.Sub(p.used) >= forgiven {
		p.uses = 0
	}
	if p.uses, p.used = p.uses+1, p.env.Now; p.uses == worthExploring {
		p.explore()
	}
}

// near is the round trip up to which nodes count as equally near.
func (p *peers) near() time.Duration { return 2*p.nearest + 10*time.Millisecond }

// order returns a section's members as they are to be tried. That is by seat, unless two have
// gone mute: the silent may hold all the first seats, but cannot know where a shuffle will put them.
func (p *peers) order(s *atlas.Section) []chain.Node {
	mute := 0
	for i := range s.Members {
		if r, ok := p.records[s.Members[i].Key]; ok && !r.mute.IsZero() {
			mute++
		}
	}
	if mute < 2 {
		return s.Members
	}
	return shuffled(s.Members, binary.BigEndian.Uint64(s.Ref.ID[:]), 0)
}

// best returns the cheapest node, and of equals the first. So the
// relays of one region choose the same one, and their parcels share its rounds.
func (p *peers) best(nodes []chain.Node, avoid func(quorum.PublicKey) bool) []chain.Node {
	best, least := -1, time.Duration(0)
	for i := range nodes {
		if avoid(nodes[i].Key) {
			continue
		}
		if cost := p.cost(&nodes[i]) + p.risk(nodes[i].Key); best < 0 || cost < least {
			best, least = i, cost
		}
	}
	if best < 0 {
		return nil
	}
	if r := p.record(nodes[best].Key); r.owing.IsZero() {
		r.owing = p.env.Now
	}
	return nodes[best : best+1]
}

// cost estimates the delay of going through a node.
func (p *peers) cost(node *chain.Node) time.Duration {
	r, ok := p.records[node.Key]
	if !ok {
		return unknownRTT
	}
	now := p.env.Now
	if !r.owing.IsZero() && now.Sub(r.owing) > overdue && now.Sub(r.owing) > overdue+lagsOverdue*p.env.Lag()+4*p.env.Slack() {
		r.owing, r.strikes, r.struck = time.Time{}, r.strikes+1, now
		p.ping(node.Contact, r)
		p.explore()
	}
	if now.Sub(r.struck) > forgiven {
		r.strikes = 0
	}
	cost := max(cmp.Or(r.rtt, unknownRTT), p.near())
	if now.Sub(r.lostAt) < shunned || now.Sub(r.mute) < muteFor || (!r.pingedAt.IsZero() && r.strikes > 0) {
		cost += time.Minute
	}
	if now.Sub(r.busy) < busyFor {
		cost += busyCost
	}
	// An answer can be lost anywhere down the path. So a node that has served
	// before gets the benefit of the doubt, and one that has not gets none.
	if r.proven && r.mute.IsZero() {
		return cost + time.Duration(max(0, r.strikes-2))*overdue
	}
	if p.env.Linger == 0 || !r.mute.IsZero() { // otherwise it is the hub that is wanted
		cost += untried
	}
	return cost + time.Duration(r.strikes)*overdue
}

func (p *peers) answered(node quorum.PublicKey) {
	r := p.record(node)
	r.proven, r.owing, r.strikes, r.lostAt = true, time.Time{}, 0, time.Time{}
	p.heard(r)
}

// lost reports whether the node had been used as a next hop.
func (p *peers) lost(node quorum.PublicKey) bool {
	r, ok := p.records[node]
	if ok {
		r.lostAt, r.owing, r.pingedAt, r.questioned = p.env.Now, time.Time{}, time.Time{}, time.Time{}
		r.failed, p.failed = p.env.Now, p.env.Now
		p.env.Stop(&r.deadline)
		p.explore()
	}
	return ok
}

func (p *peers) ping(to chain.Contact, r *record) {
	r.pings, r.nonce, r.pingedAt = r.pings+1, p.env.Rand.Uint64(), p.env.Now
	p.env.Send(to, &peer.Ping{Nonce: r.nonce})
}

func (p *peers) pong(from quorum.PublicKey, r *record) {
	rtt, first := max(p.env.Now.Sub(r.pingedAt), time.Microsecond), r.rtt == 0
	r.rtt, r.pingedAt, r.lostAt = min(cmp.Or(r.rtt, rtt), rtt), time.Time{}, time.Time{}
	r.alive, p.nearest = p.env.Now, min(cmp.Or(p.nearest, rtt), rtt)
	if first {
		p.measured++
		p.ping(chain.Contact{Key: from}, r) // the first one paid for the handshakes
	}
}

// explore measures a few more nodes soon, in each neighbour that lacks near
// ones. The longer that goes on the slower it gets: on a busy machine no node
// looks near, and a handshake with each would make it busier.
func (p *peers) explore() {
	if !p.timer.Running() && p.atlas.Own().Roster.Has(p.env.Self.Key) {
		p.env.Set(&p.timer, p.env.Jitter(exploreEvery*time.Duration(1+max(0, p.rounds-quickRounds))), p.measure)
	}
}

func (p *peers) measure() {
	if p.env.Lag() >= lag.Congested/2 {
		p.env.Set(&p.timer, p.env.Jitter(quickRounds*exploreEvery), p.measure) // it would measure only the queues
		return
	}
	p.rounds++
	own := p.atlas.Own()
	current := map[quorum.PublicKey]bool{}
	needed := p.uses >= worthExploring && p.env.Now.Sub(p.used) < forgiven || p.inLine(own)
	for _, section := range p.atlas.Neighbours() {
		for _, node := range section.Members {
			current[node.Key] = true
		}
		if needed {
			p.survey(p.order(&section), 1)
		}
	}
	if !p.timer.Running() {
		p.rounds = 0
	}
	for node := range p.records {
		if !current[node] && !own.Roster.Has(node) {
			delete(p.records, node)
		}
	}
}

// inLine reports whether this node is likely to be given packets. They go to the
// first near seat, so one with enough near members before it need not meet its
// neighbours yet. That spares most nodes most of their connections.
func (p *peers) inLine(own *atlas.Section) bool {
	seat := own.Roster.Seat(p.env.Self.Key)
	if seat < 0 || seat >= len(own.Members) {
		return false
	}
	if seat < firstSample {
		return true
	}
	near, unmeasured := p.survey(own.Members[:seat], firstSample)
	return near < nearNodes && unmeasured == 0
}

// survey pings so many strangers among some nodes, unless enough of those are known to be near.
func (p *peers) survey(nodes []chain.Node, strangers int) (near, unmeasured int) {
	var unknown, doubtful []chain.Node
	pending := 0
	for _, node := range nodes {
		switch r, ok := p.records[node.Key]; {
		case !ok || r.pings == 0 || (r.rtt == 0 && p.env.Now.Sub(r.lostAt) > shunned && r.pingedAt.IsZero()):
			unknown = append(unknown, node)
		case r.rtt == 0 && p.env.Now.Sub(r.pingedAt) < overdue:
			pending++
		case p.measured >= firstSample && r.rtt != 0 && p.cost(&node) <= p.near()+untried:
			near++
		case r.rtt != 0 && r.pings < maxPings && r.pingedAt.IsZero():
			doubtful = append(doubtful, node)
		}
	}
	if near >= nearNodes {
		return near, len(unknown) + pending
	}
	targets := unknown[:min(strangers, len(unknown))] // in seat order
	if pending > 0 {
		p.explore()
	}
	if pending >= maxPending {
		targets = nil
	}
	// A second look costs no handshake, and the first may have met a busy moment.
	if p.rounds > quickRounds && len(doubtful) > 0 {
		targets = append(targets, doubtful[p.env.Rand.IntN(len(doubtful))])
	}
	for _, node := range targets {
		p.ping(node.Contact, p.record(node.Key))
		p.explore()
	}
	return near, len(unknown) + pending
}
