// Package relay carries packets from section to section by prefix, and their
// answers back along the same path.
//
// Relays promise nothing. They keep only bounded memory and no disk. A parcel is relayed once,
// from leader to leader, and once more round a hop that has just failed. A question about a key that gets no answer is asked again by
// more nodes at each hop, for as long as answers pay for that.
package relay

import (
	"math/bits"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/leader"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// A relay remembers the way back for so long, or for so many timeouts if that is longer, and for so many packets.
	// An answer that comes later is dropped after all its work has been done, and is asked for again.
	flightTime     = 20 * time.Second
	flightTimeouts = 10
	maxFlights     = 1 << 15
	// After freshFor a packet's sender has tried again, and what the packet says of its keys may be out of date.
	freshFor = 3 * time.Second
	// maxKept bounds the bytes of the answers that are kept for latecomers.
	maxKept = 4 << 20
	// maxAnswers bounds the different answers taken from one node for one wide packet.
	// It allows for every member of a destination that is changing its key.
	maxAnswers = 2 * quorum.MaxSeats
	// vouchWait is how long an answer waits for this section to vouch for a key that has just changed.
	vouchWait = time.Second
	// drawFor is how long wide packets of one attempt go to the same nodes.
	drawFor = time.Minute
	// maxWideBytes fits the longest question. Nothing else goes wide.
	maxWideBytes = 128 << 10
	// maxUnanswered sections are remembered so.
	maxUnanswered = 1024
)

// Relay is one node's part in routing.
type Relay struct {
	env     *env.Env
	atlas   *atlas.Atlas
	leaders *leader.Leaders
	// Arrive is given each packet for the node's own section.
	Arrive func(*Arrival)
	// Stranded is given each narrow packet, but a parcel, whose next section seems to be cut off, and that section.
	// It reports whether it has taken the packet, which otherwise goes round.
	Stranded func(*Arrival, address.Prefix) bool

	flights map[quorum.Hash]*flight
	order   []*flight // oldest first
	kept    int
	// The budgets for wide packets: for sections that answer, and for those that do not.
	wide, wideInVain load.Budget
	unanswered       map[address.Prefix]int // wide packets in a row
	bearers          map[bearer]time.Time   // until when each one's credit is used up, likewise

	unconfirmed map[quorum.PublicKey]*unconfirmed // by hop
	held        int                               // bytes in those

	unvouched env.Waitlist
	recheck   env.Timer
}

// flight is a packet that has passed through this node.
type flight struct {
	id       quorum.Hash
	since    time.Time
	wide     bool
	unbacked bool // it waits for a second bearer: see bearer.go
	detoured bool // see detour.go
	hops     int  // the fewest with which a copy has come
	upstream []quorum.PublicKey
	origin   func(*peer.Answer) // if it started here
	next     []nextHop
	passed   []quorum.Hash  // of the answers already sent back
	answers  []*peer.Answer // those themselves, for copies of a wide packet that come late

	guarded bool // see answer.go
	to      address.Address
	sources []*source
	authors []quorum.PublicKey // whose answers have been taken
}

type nextHop struct {
	node    quorum.PublicKey
	answers int
}

func (f *flight) tried(node quorum.PublicKey) bool {
	return slices.ContainsFunc(f.next, func(hop nextHop) bool { return hop.node == node })
}

// New returns a relay. Set Arrive before use.
func New(e *env.Env, a *atlas.Atlas, l *leader.Leaders) *Relay {
	return &Relay{
		env: e, atlas: a, leaders: l,
		flights: map[quorum.Hash]*flight{}, unanswered: map[address.Prefix]int{}, unconfirmed: map[quorum.PublicKey]*unconfirmed{},
		bearers:    map[bearer]time.Time{},
		wide:       e.Gauge.Budget(load.WidePackets),
		wideInVain: e.Gauge.Budget(load.WideInVain),
	}
}

// Send routes a message to the section that holds an address. Answered may be called never, once
// or often, and nothing that it is given has been checked but an Author.
func (r *Relay) Send(to address.Address, m peer.Message, attempt int, answered func(*peer.Answer)) {
	section := r.atlas.Head(to).Prefix
	credit := r.budgetFor(section)
	packet := &peer.Packet{
		Cargo: peer.Cargo{Body: peer.Encode(m)},
		To:    to, Attempt: r.afford(credit, attempt), Salt: r.salt(),
	}
	f, unpaid := r.open(packet.ID(r.env.Net), packet), packet.Attempt > 0
	if len(r.unanswered) >= maxUnanswered {
		clear(r.unanswered)
	}
	if unpaid {
		r.unanswered[section]++
	}
	f.origin = func(answer *peer.Answer) {
		// On strained machines the narrow packet was most likely only late, so an answer earns nothing.
		if delete(r.unanswered, section); unpaid && !r.env.Gauge.Strained(r.env.Now) {
			unpaid = false
			credit.Earn(r.env.Now, price(packet.Attempt))
		}
		answered(answer)
	}
	r.route(f, packet)
}

// SendRound is like Send, but makes one narrow attempt, which goes round the hop between two neighbours.
func (r *Relay) SendRound(to address.Address, m peer.Message, near, far address.Prefix, answered func(*peer.Answer)) {
	packet := &peer.Packet{Cargo: peer.Cargo{Body: peer.Encode(m)}, To: to, Salt: r.salt()}
	packet.Last = min(bits.LeadingZeros64(near.Distance(far))+1, address.MaxLen)
	f := r.open(packet.ID(r.env.Net), packet)
	f.origin = answered
	r.route(f, packet)
}

// Allow adds budget for one wide packet to an address, for a caller that has a bound of its own.
// A node that is lagging gets none.
func (r *Relay) Allow(to address.Address, attempt int) {
	r.budgetFor(r.atlas.Head(to).Prefix).Earn(r.env.Now, price(attempt))
}

func (r *Relay) budgetFor(section address.Prefix) *load.Budget {
	if r.unanswered[section] >= len(widths)-1 {
		return &r.wideInVain
	}
	return &r.wide
}

// Post routes a parcel, which gets no answer this way, in a lane.
func (r *Relay) Post(to address.Address, m *peer.Parcel, lane int) {
	packet := &peer.Packet{Cargo: peer.Cargo{Body: peer.Encode(m)}, To: to, Salt: r.salt(), Lane: lane}
	r.route(r.open(packet.ID(r.env.Net), packet), packet)
}

// SendTo is like Send, but goes straight to nodes that are thought to be of that section, and wants no answer.
// They get the same packet, so a leader to which all pass it on opens it once.
func (r *Relay) SendTo(to address.Address, m peer.Message, nodes ...chain.Contact) {
	packet := &peer.Packet{Cargo: peer.Cargo{Body: peer.Encode(m)}, To: to, Salt: r.salt(), Hops: 1}
	packet.Path = []peer.Hop{{Prefix: r.atlas.Own().Prefix, Node: r.env.Self.Key}}
	for _, node := range nodes {
		r.env.Send(node, packet)
	}
}

// salt returns a packet's. The upper half draws the nodes for a wide one, and is the same for everyone for
// a while. So the retries of an outage meet the same nodes, and need few handshakes and share their rounds.
func (r *Relay) salt() uint64 {
	return uint64(r.env.Now.Unix()/int64(drawFor/time.Second))<<32 | uint64(r.env.Rand.Uint32())
}

// afford returns the attempt that a packet goes as, which is a first one if there is no budget for more.
func (r *Relay) afford(budget *load.Budget, attempt int) int {
	attempt = min(attempt, peer.MaxAttempt)
	if attempt == 0 || !budget.Take(r.env.Now, price(attempt)) {
		return 0
	}
	return attempt
}

// price returns what a wide packet is charged. The three widths come to 26, so a search that goes on has one at full
// width in every 30 s.
func price(attempt int) int { return width(attempt) + 2 }

// Packet takes a packet from a peer.
func (r *Relay) Packet(from quorum.PublicKey, packet *peer.Packet) {
	if packet.Confirm {
		r.leaders.Confirm(from)
	}
	if len(packet.Body) == 0 || packet.Attempt > 0 && packet.Size() > maxWideBytes {
		return
	}
	if packet.Attempt > 0 {
		packet.Hops = max(packet.Hops, 1) // or this node would seem to have started it
	}
	id := packet.ID(r.env.Net)
	if f, seen := r.flights[id]; seen {
		if len(f.upstream) < quorum.MaxSeats && !slices.Contains(f.upstream, from) {
			f.upstream = append(f.upstream, from)
			for _, answer := range f.answers {
				r.env.Send(chain.Contact{Key: from}, answer)
			}
		}
		if f.unbacked && len(f.upstream) > 1 && packet.Hops < peer.MaxHops {
			f.unbacked, f.hops = false, packet.Hops
			r.route(f, packet)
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
	own := r.atlas.Own()
	last := own.Prefix.Contains(packet.To)
	if f.unbacked = f.wide && (!last || !own.Roster.Has(r.env.Self.Key)) && !r.credits(from, packet); !f.unbacked {
		r.route(f, packet)
	}
}

func (r *Relay) open(id quorum.Hash, packet *peer.Packet) *flight {
	lifetime := max(flightTime, flightTimeouts*r.env.Timeout())
	for len(r.order) > 0 && (len(r.order) >= maxFlights || r.env.Now.Sub(r.order[0].since) > lifetime) {
		r.close(r.order[0])
		r.order[0], r.order = nil, r.order[1:]
	}
	f := &flight{id: id, since: r.env.Now, wide: packet.Attempt > 0, hops: packet.Hops}
	f.guarded, f.to = width(packet.Attempt) >= guardedWidth, packet.To
	r.flights[id], r.order = f, append(r.order, f)
	return f
}

func (r *Relay) close(f *flight) {
	for _, answer := range f.answers {
		r.kept -= answer.Size()
	}
	f.origin, f.answers = nil, nil
	if r.flights[f.id] == f {
		delete(r.flights, f.id)
	}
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
	return a.relay.rank(a.Packet)
}

// From returns the node that handed the packet over, or this one.
func (a *Arrival) From() quorum.PublicKey {
	if len(a.flight.upstream) == 0 {
		return a.relay.env.Self.Key
	}
	return a.flight.upstream[0]
}

// Fresh reports whether the packet came so lately that what it says of its sender may be relied on.
func (a *Arrival) Fresh() bool { return a.relay.env.Now.Sub(a.flight.since) < freshFor }

// PassTo hands the packet to another member of the section.
func (a *Arrival) PassTo(member chain.Contact) {
	onward := *a.Packet
	onward.Passed = true
	a.relay.hand(a.flight, member, onward)
	a.relay.hold(a.flight, a.Packet, member.Key)
}

// ShareWith hands the packet from the leader to a helper, which serves it whoever it takes the leader to be.
func (a *Arrival) ShareWith(helper chain.Contact) {
	onward := *a.Packet
	onward.Passed, onward.Shared = true, true
	onward.Salt++ // the helper may have passed this very packet on, and would drop a copy
	a.relay.hand(a.flight, helper, onward)
}

func (r *Relay) route(f *flight, packet *peer.Packet) {
	if own := r.atlas.Own(); own.Prefix.Contains(packet.To) && own.Roster.Has(r.env.Self.Key) {
		r.Arrive(&Arrival{packet, r, f})
		return
	}
	if next, dark := r.darkAhead(packet); dark && r.Stranded != nil && r.Stranded(&Arrival{packet, r, f}, next) {
		return
	}
	r.forward(f, packet)
}

func (r *Relay) forward(f *flight, packet *peer.Packet) {
	onward := *packet
	onward.Hops++
	if !f.wide && len(packet.Path) < peer.MaxHops {
		hop := peer.Hop{Prefix: r.atlas.Own().Prefix, Node: r.env.Self.Key, Took: r.env.Now.Sub(f.since)}
		onward.Path = append(slices.Clip(packet.Path), hop)
	}
	nodes, helper := r.next(packet)
	onward.Passed, onward.Shared = helper, helper
	for _, node := range nodes {
		if node.Key != r.env.Self.Key && !slices.Contains(f.upstream, node.Key) {
			r.hand(f, node.Contact, onward)
			r.hold(f, packet, node.Key)
		}
	}
}

func (r *Relay) hand(f *flight, node chain.Contact, packet peer.Packet) {
	if !f.tried(node.Key) {
		f.next = append(f.next, nextHop{node: node.Key})
	}
	packet.Confirm = !f.wide && r.leaders.Doubts(node.Key)
	r.env.Send(node, &packet)
}

// vouched adds this section's vouch to a trail, and then goes on. The last
// section adds one too, for its clients, but they can ask again, so it does not wait.
func (r *Relay) vouched(answer *peer.Answer, last bool, then func()) {
	if answer.Subject == nil || len(answer.Trail) == chain.MaxDepth {
		then()
		return
	}
	tip := *answer.Subject
	if n := len(answer.Trail); n > 0 {
		tip = answer.Trail[n-1].By.Ref(r.env.Net)
	}
	if vouch, ok := r.atlas.Vouch(tip.ID); ok {
		// A path taken on an old view may double back, and a trail must not.
		if subject := answer.Subject.Prefix; tip.Prefix.Distance(subject) < vouch.By.Prefix.Distance(subject) {
			answer.Trail = append(answer.Trail, *vouch)
		}
	} else if !last && tip.Prefix.Neighbours(r.atlas.Own().Prefix) && r.env.Now.Sub(r.env.Cause.Since) < vouchWait {
		r.env.Wait(&r.unvouched, func() { r.vouched(answer, last, then) })
		if !r.recheck.Running() {
			r.env.Set(&r.recheck, vouchWait, func() { r.env.Resume(&r.unvouched) })
		}
		return
	}
	then()
}

// Leads reports whether narrow packets, and so the answers that wait for a vouch, pass through this node.
func (r *Relay) Leads() bool { return r.leaders.Leads() }

// Changed tells the relay that the atlas has.
func (r *Relay) Changed() { r.env.Resume(&r.unvouched) }
