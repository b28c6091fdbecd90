package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/quorum"
)

// A missing answer does not say which hop lost the packet, or whether any did.
// So a first attempt that is late gets chased: each relay asks the next whether
// it has the packet, and one that hears nothing sends it another way. That takes
// a round trip between neighbours, and a few bytes. A relay may lie, and then it
// is left to the retries.

const (
	// A hop has two round trips to confirm a packet, and leastWait, and twice the lag.
	leastWait = 40 * time.Millisecond
	maxLag    = 2 * time.Second
	lagHalves = 2 * time.Second
	// A hop that lags by busyLag counts as busyCost further off for busyFor, so that another near one shares its work.
	busyLag  = 300 * time.Millisecond
	busyCost = 50 * time.Millisecond
	busyFor  = 3 * time.Second
	// sendTime is allowed for each byte that the question may be stuck behind, as on a link of 8 Mbit/s.
	sendTime = time.Microsecond
	// maxWays bounds the nodes to which one relay gives a packet for want of a confirmation.
	// It is over a third of any section, since the silent may hold all the first seats.
	maxWays = 11
	// muteFor is how long a node is passed over that did not confirm a packet.
	// It need not be long, since the next one that it is given is chased at once.
	muteFor = 30 * time.Second
	// Once a hop has gone mute, one that has not been heard from counts as so much further off.
	// It may be silent too, or have yet to learn who is further on. This is under busyCost, so work is still shared.
	unheardCost = 40 * time.Millisecond
)

// Trip is a packet that started at this node.
type Trip struct{ flight *flight }

// Arrived reports whether the packet has been chased to its section, and is
// still to be answered. That is on the relays' word.
func (t Trip) Arrived() bool { return t.flight != nil && t.flight.arrived && t.flight.origin != nil }

// Chase answers a peer that asks after a packet, and passes the question on.
func (r *Relay) Chase(from quorum.PublicKey, m *peer.Chase) {
	f, ok := r.flights[m.Packet]
	if !ok || f.wide || !slices.Contains(f.upstream, from) {
		return
	}
	r.env.Send(chain.Contact{Key: from}, &peer.Sighting{Packet: f.id, Arrived: f.arrived})
	r.peers.chased = r.env.Now
	r.chase(f)
}

func (r *Relay) chase(f *flight) {
	if f.chased {
		return
	}
	if f.chased = true; len(f.next) > 0 {
		r.question(f, 0)
	}
}

// question has a flight's latest hop confirm it, or be passed over. So many bytes have only just been sent there.
func (r *Relay) question(f *flight, ahead int) {
	node := f.next[len(f.next)-1].node
	r.env.Send(chain.Contact{Key: node}, &peer.Chase{Packet: f.id})
	r.env.Counters.Chases++
	record := r.peers.record(node)
	if record.deadline.Running() {
		return
	}
	// Slack is for the first choice alone, or a packet would pay it for every silent member on its way.
	if record.questioned, record.slack = r.env.Now, 0; len(f.next) == 1 {
		record.slack = r.env.Slack()
	}
	// Each hop that fails makes it likelier that all are just slow.
	wait := 2*cmp.Or(record.rtt, unknownRTT) + time.Duration(len(f.next))*(leastWait+2*r.peers.lag()) + time.Duration(ahead)*sendTime + record.slack
	record.due = r.env.Now.Add(wait)
	r.env.Set(&record.deadline, wait, func() { r.passOver(node, record) })
	// These are the long waits, which a pong can cut short.
	if len(f.next) > 1 || record.rtt == 0 {
		r.peers.ping(chain.Contact{Key: node}, record)
	}
}

// Pong takes the answer to a ping. If that followed a question, the node has had
// the question too, however slow the way there, and need not be waited for much longer.
func (r *Relay) Pong(from quorum.PublicKey, pong *peer.Pong) {
	record, ok := r.peers.records[from]
	if !ok || record.pingedAt.IsZero() || record.nonce != pong.Nonce {
		return
	}
	wait := leastWait + 2*r.peers.lag() + record.slack
	if record.deadline.Running() && !record.pingedAt.Before(record.questioned) && wait < record.due.Sub(r.env.Now) {
		record.due = r.env.Now.Add(wait)
		r.env.Set(&record.deadline, wait, func() { r.passOver(from, record) })
	}
	r.peers.pong(from, record)
}

// passOver sends another way what was waiting on a node that has not confirmed it.
func (r *Relay) passOver(node quorum.PublicKey, record *record) {
	record.mute, r.peers.alarmed = r.env.Now, r.env.Now
	record.failed, r.peers.failed = r.env.Now, r.env.Now
	r.peers.explore()
	for _, f := range r.waitingOn(node) {
		if f.chased = true; len(f.next) < maxWays {
			r.env.Counters.Detours++
			r.forward(f, f.packet)
		}
	}
}

// Sighting takes a next hop's confirmation.
func (r *Relay) Sighting(from quorum.PublicKey, m *peer.Sighting) {
	record, ok := r.peers.records[from]
	if !ok {
		return
	}
	// Even if the packet has long gone another way: it is the late ones that show the lag.
	if !record.questioned.IsZero() {
		r.peers.timed(record, r.env.Now.Sub(record.questioned))
	}
	r.peers.heard(record)
	// Any loss is then further on, where the relays are learning. To turn to another would start that again.
	record.owing = time.Time{}
	if f, ok := r.flights[m.Packet]; ok && m.Arrived && !f.arrived && f.tried(from) {
		f.arrived = true
		for _, node := range f.upstream {
			r.env.Send(chain.Contact{Key: node}, m)
		}
	}
}

// heard notes that a node is doing its part.
func (p *peers) heard(r *record) {
	if p.env.Stop(&r.deadline); r.mute.Equal(p.alarmed) {
		p.alarmed = time.Time{} // it was only slow
	}
	r.heard, r.alive, r.questioned, r.mute = p.env.Now, p.env.Now, time.Time{}, time.Time{}
}

// timed notes a round trip to a node under the present load.
func (p *peers) timed(r *record, took time.Duration) {
	if r.rtt == 0 {
		return
	}
	lag := min(took-r.rtt, maxLag)
	if lag > p.lag() {
		p.worst, p.worstAt = lag, p.env.Now
	}
	if lag > busyLag+2*p.env.Slack() {
		r.busy = p.env.Now
	}
}

// lag is how much longer than their best the hops have lately taken, at worst.
// On a busy machine most answers are still prompt, so a mean would say little.
// The section's own median says only when to assume the worst.
func (p *peers) lag() time.Duration {
	if p.env.Congested() {
		return maxLag
	}
	return p.worst >> (p.env.Now.Sub(p.worstAt) / lagHalves)
}

// doubts reports whether a packet for a node should be chased without waiting
// for it to be late. Once one hop has gone mute, each of the others is asked once.
// So is one that has never served, while packets are being chased: it may be one of the silent.
func (p *peers) doubts(node quorum.PublicKey) bool {
	r := p.record(node)
	if r.heard.IsZero() && p.env.Now.Sub(p.chased) < muteFor {
		return true
	}
	return !r.mute.IsZero() || (r.heard.Before(p.alarmed) && p.env.Now.Sub(p.alarmed) < forgiven)
}

// risk is what it may cost to leave a way that works for a node that is only known to be near.
func (p *peers) risk(node quorum.PublicKey) time.Duration {
	if r, ok := p.records[node]; p.env.Now.Sub(p.alarmed) >= forgiven || ok && r.mute.IsZero() && p.env.Now.Sub(r.heard) < forgiven {
		return 0
	}
	return unheardCost
}
