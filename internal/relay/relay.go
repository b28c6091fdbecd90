// Package relay carries packets from section to section by prefix, and their
// answers back along the same path.
//
// Relays promise nothing. They keep only bounded memory and no disk, because
// whoever sent a packet sends it again until it is answered, each time to more
// nodes at every hop.
package relay

import (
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

const (
	// A relay remembers the way back for so long, and for so many packets.
	flightTime = 20 * time.Second
	maxFlights = 1 << 15
	// After freshFor a packet's sender has tried again, and what the packet says of its keys may be out of date.
	freshFor = 3 * time.Second
	// maxKept bounds the bytes of packets kept in case the next hop breaks, and of answers kept for latecomers.
	maxKept = 4 << 20
	// maxAnswers bounds the different answers taken from one node for one wide packet.
	// It allows for every member of a destination that is changing its key.
	maxAnswers = 2 * quorum.MaxSeats
	// vouchWait is how long cargo waits for this section to vouch for a key that has just changed.
	vouchWait = time.Second
	// drawFor is how long wide packets of one attempt go to the same nodes.
	drawFor = time.Minute
	// Under congestion one packet in wideEvery may go wide. Beyond poorLinks it is one in wideSeldom, which must be guarded.
	wideEvery  = 10 * time.Second
	wideSeldom = 30 * time.Second
	poorLinks  = 4 * lag.Congested
	// If a guarded one is answered within unqueued, the tries before it were lost and not queued. Others may then follow for lossyFor.
	unqueued = 3 * time.Second
	lossyFor = 15 * time.Second
	// From this lag on no answer could be that quick, and the machines are full.
	swamped = unqueued / 3
)

// Relay is one node's part in routing.
type Relay struct {
	env   *env.Env
	atlas *atlas.Atlas
	peers peers
	// Arrive is given each packet for the node's own section.
	Arrive func(*Arrival)

	flights map[quorum.Hash]*flight
	order   []*flight // oldest first
	kept    int
	widened time.Time // when a packet last went wide under congestion
	through time.Time // when a guarded one was last answered promptly

	unvouched env.Waitlist
	recheck   env.Timer
}

// flight is a packet that has passed through this node.
type flight struct {
	id       quorum.Hash
	since    time.Time
	wide     bool
	hops     int          // the fewest with which a copy has come
	packet   *peer.Packet // while it may need to be sent another way
	upstream []quorum.PublicKey
	origin   func(*peer.Answer) // if it started here
	next     []nextHop
	passed   []quorum.Hash  // of the answers already sent back
	answers  []*peer.Answer // those themselves, for copies of a wide packet that come late

	chased  bool // see chase.go
	arrived bool
	late    env.Timer

	guarded bool // see answer.go
	to      address.Address
	sources []*source
	authors []quorum.PublicKey // whose answers have been taken
}

type nextHop struct {
	node    quorum.PublicKey
	since   time.Time
	answers int
}

func (f *flight) tried(node quorum.PublicKey) bool {
	return slices.ContainsFunc(f.next, func(hop nextHop) bool { return hop.node == node })
}

// New returns a relay. Set Arrive before use.
func New(e *env.Env, a *atlas.Atlas) *Relay {
	return &Relay{env: e, atlas: a, peers: newPeers(e, a), flights: map[quorum.Hash]*flight{}}
}

// Send routes a message to the section that holds an address. If subject is
// set, relays gather a trail for that key. Answered may be called never, once
// or often, and nothing that it is given has been checked but an Author. A first attempt is
// chased if it has no answer within due.
func (r *Relay) Send(to address.Address, m peer.Message, subject *chain.Ref, attempt int, due time.Duration, answered func(*peer.Answer)) Trip {
	packet := &peer.Packet{
		Cargo: peer.Cargo{Body: peer.Encode(m), Subject: subject},
		To:    to, Attempt: r.breadth(attempt), Salt: r.salt(),
	}
	f := r.open(packet.ID(r.env.Net), packet)
	f.origin = func(answer *peer.Answer) {
		if packet.Attempt >= FirstGuarded && r.env.Now.Sub(f.since) < unqueued {
			r.through = r.env.Now
		}
		answered(answer)
	}
	if !f.wide {
		r.env.Set(&f.late, due, func() { r.chase(f) })
	}
	r.route(f, packet)
	return Trip{f}
}

// AnyAttempt draws an attempt for a sender that cannot know which have been tried.
// Every width and both kinds of way get a chance, but the widest costs three times the next, and is drawn seldom.
func (r *Relay) AnyAttempt() int {
	attempts := [...]int{2, 2, 2, 4, 5, 5, 5, 6}
	return attempts[r.env.Rand.IntN(len(attempts))]
}

// salt returns a packet's. The upper half draws the nodes for a wide one, and is the same for everyone for
// a while. So the retries of an outage meet the same nodes, and need few handshakes and share their rounds.
func (r *Relay) salt() uint64 {
	return uint64(r.env.Now.Unix()/int64(drawFor/time.Second))<<32 | uint64(r.env.Rand.Uint32())
}

// breadth returns the attempt that a packet goes as. A wide one costs tens of packets
// and handshakes a hop, so under congestion it goes as a first attempt would. Now and
// then one is let through: links that jitter look the same, and may do so for ever.
func (r *Relay) breadth(attempt int) int {
	if !r.Allows(attempt) {
		return 0
	}
	if attempt > 0 && r.env.Congested() && !r.lossy(attempt) {
		r.widened = r.env.Now
	}
	return min(attempt, peer.MaxAttempt)
}

// Allows reports whether an attempt would go at its own width if it were sent now.
func (r *Relay) Allows(attempt int) bool {
	if attempt == 0 || !r.env.Congested() || r.lossy(attempt) {
		return true
	}
	since, late := r.env.Now.Sub(r.widened), r.env.Lag()
	if late < poorLinks {
		return since >= wideEvery
	}
	return late < swamped && attempt >= FirstGuarded && since >= wideSeldom
}

func (r *Relay) lossy(attempt int) bool {
	return attempt >= FirstGuarded && r.env.Now.Sub(r.through) < lossyFor
}

// Packet takes a packet from a peer.
func (r *Relay) Packet(from quorum.PublicKey, packet *peer.Packet) {
	id := packet.ID(r.env.Net)
	if f, seen := r.flights[id]; seen {
		if len(f.upstream) < quorum.MaxSeats && !slices.Contains(f.upstream, from) {
			f.upstream = append(f.upstream, from)
			for _, answer := range f.answers {
				r.env.Send(chain.Contact{Key: from}, answer)
			}
		}
		// Otherwise a copy raced ahead with its hops used up would stop the real one.
		if f.wide && len(f.next) > 0 && packet.Hops < f.hops {
			f.hops = packet.Hops
			r.forward(f, packet)
		}
		return
	}
	if packet.Hops == peer.MaxHops || !r.atlas.Settled() && !r.atlas.Live(r.atlas.Own().Key) {
		return
	}
	r.env.Counters.Relayed++
	f := r.open(id, packet)
	f.upstream = []quorum.PublicKey{from}
	r.vouched(&packet.Cargo, r.atlas.Own().Prefix.Contains(packet.To), func() { r.route(f, packet) })
}

func (r *Relay) open(id quorum.Hash, packet *peer.Packet) *flight {
	for len(r.order) > 0 && (len(r.order) >= maxFlights || r.env.Now.Sub(r.order[0].since) > flightTime) {
		r.close(r.order[0])
		r.order[0], r.order = nil, r.order[1:]
	}
	f := &flight{id: id, since: r.env.Now, wide: packet.Attempt > 0, hops: packet.Hops}
	f.guarded, f.to = width(packet.Attempt) >= guardedWidth, packet.To
	r.flights[id], r.order = f, append(r.order, f)
	return f
}

func (r *Relay) close(f *flight) {
	r.forget(f)
	r.env.Stop(&f.late)
	f.origin = nil
	delete(r.flights, f.id)
}

func (r *Relay) forget(f *flight) {
	if f.packet != nil {
		r.kept -= f.packet.Size()
		f.packet = nil
	}
	for _, answer := range f.answers {
		r.kept -= answer.Size()
	}
	f.answers = nil
}

// Arrival is a packet that has reached its section.
type Arrival struct {
	*peer.Packet
	relay  *Relay
	flight *flight
}

// Rank is how many of the section's members were drawn before this one to get a copy of the packet.
func (a *Arrival) Rank() int {
	if a.Attempt == 0 || a.Hops == 0 {
		return 0
	}
	drawn := draw(a.relay.atlas.Own().Members, a.Packet, a.Hops-1)
	return max(0, slices.IndexFunc(drawn, func(node chain.Node) bool { return node.Key == a.relay.env.Self.Key }))
}

// Sender returns the node at which the packet started, if that is the one that it came from.
func (a *Arrival) Sender() (node quorum.PublicKey) {
	if a.Hops == 1 && len(a.flight.upstream) > 0 {
		return a.flight.upstream[0]
	}
	return node
}

// Fresh reports whether the packet came so lately that what it says of its sender may be relied on.
func (a *Arrival) Fresh() bool { return a.relay.env.Now.Sub(a.flight.since) < freshFor }

// Pass hands the packet on, when this node turns out not to be the one for it.
func (a *Arrival) Pass() { a.relay.forward(a.flight, a.Packet) }

func (r *Relay) route(f *flight, packet *peer.Packet) {
	if own := r.atlas.Own(); own.Prefix.Contains(packet.To) && own.Roster.Has(r.env.Self.Key) {
		f.arrived = true
		r.Arrive(&Arrival{packet, r, f})
		return
	}
	r.forward(f, packet)
}

func (r *Relay) forward(f *flight, packet *peer.Packet) {
	onward := *packet
	f.arrived = false
	if onward.Hops++; onward.Hops == peer.MaxHops && !f.wide {
		return // the next would drop it, and be taken for mute if it were chased
	}
	nodes := r.peers.choose(packet, func(node quorum.PublicKey) bool {
		return node == r.env.Self.Key || slices.Contains(f.upstream, node) || (!f.wide && f.tried(node))
	})
	for _, node := range nodes {
		if !f.tried(node.Key) {
			f.next = append(f.next, nextHop{node: node.Key, since: r.env.Now})
		}
	}
	r.env.SendAll(nodes, &onward)
	if !f.wide && f.packet == nil && r.kept+packet.Size() <= maxKept && r.flights[f.id] == f {
		f.packet, r.kept = packet, r.kept+packet.Size()
	}
	if !f.wide && len(nodes) > 0 && (f.chased || r.peers.doubts(nodes[0].Key)) {
		r.question(f, len(packet.Body))
	}
}

// vouched adds this section's vouch to a trail, and then goes on. The last
// section adds one too, for its clients, but they can ask again, so it does not wait.
func (r *Relay) vouched(cargo *peer.Cargo, last bool, then func()) {
	if cargo.Subject == nil || len(cargo.Trail) == chain.MaxDepth {
		then()
		return
	}
	tip := *cargo.Subject
	if n := len(cargo.Trail); n > 0 {
		tip = cargo.Trail[n-1].By.Ref(r.env.Net)
	}
	if vouch, ok := r.atlas.Vouch(tip.ID); ok {
		// A path taken on an old view may double back, and a trail must not.
		if subject := cargo.Subject.Prefix; tip.Prefix.Distance(subject) < vouch.By.Prefix.Distance(subject) {
			cargo.Trail = append(cargo.Trail, *vouch)
		}
	} else if !last && tip.Prefix.Neighbours(r.atlas.Own().Prefix) && r.env.Now.Sub(r.env.Cause.Since) < vouchWait {
		r.env.Wait(&r.unvouched, func() { r.vouched(cargo, last, then) })
		if !r.recheck.Running() {
			r.env.Set(&r.recheck, vouchWait, func() { r.env.Resume(&r.unvouched) })
		}
		return
	}
	then()
}

// Changed tells the relay that the atlas has.
func (r *Relay) Changed() {
	r.env.Resume(&r.unvouched)
	r.peers.explore()
}

// Lost sends by another way what was waiting on a peer, so a crash costs no timeout.
func (r *Relay) Lost(node quorum.PublicKey) {
	if !r.peers.lost(node) {
		return
	}
	for _, f := range r.waitingOn(node) {
		r.forward(f, f.packet)
	}
}

// waitingOn returns the flights that last went to a node, and could go to another.
func (r *Relay) waitingOn(node quorum.PublicKey) (flights []*flight) {
	for _, f := range r.order {
		if f.packet != nil && len(f.next) > 0 && f.next[len(f.next)-1].node == node && r.env.Now.Sub(f.since) < freshFor {
			flights = append(flights, f)
		}
	}
	return flights
}
