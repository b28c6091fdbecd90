package membership

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/env"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/quorum"
)

// liveness is who in the section has been heard from. Votes count, as heartbeats do.
type liveness struct {
	heard map[quorum.PublicKey]time.Time
	down  map[quorum.PublicKey]bool // its connection broke, and it has not been heard since
	deaf  time.Time                 // when this node last failed to hear a quorum
	beat  env.Timer
	tidy  time.Time
	// vacant is since when the section has had both free seats and reserves, or zero.
	vacant time.Time
}

func (m *Membership) beatEvery() time.Duration { return m.env.Net.Params.Silence / 3 }

// quiet is how long a node can go unheard without anything being wrong.
func (m *Membership) quiet() time.Duration { return 2 * m.beatEvery() }

// roll starts listening for the nodes of a new census, and drops requests that it has met.
func (m *Membership) roll(census *chain.Census) {
	m.env.Gauge.Follow(census.Roster())
	for node := range m.heard {
		if _, ok := census.Find(node); !ok {
			delete(m.heard, node)
			delete(m.down, node)
		}
	}
	for _, node := range census.Nodes() {
		if _, ok := m.heard[node.Key]; !ok {
			m.heard[node.Key] = m.env.Now
		}
	}
	if len(census.Reserves) == 0 || len(census.Members) == m.env.Net.Params.MaxSeats {
		m.vacant = time.Time{}
	} else if m.vacant.IsZero() {
		m.vacant = m.env.Now
	}
	m.leaves = slices.DeleteFunc(m.leaves, func(leave peer.Leave) bool {
		_, present := census.Find(leave.Node)
		return !present
	})
}

// Heard notes a message from a peer. Only the section's own business counts: a
// node that has lost its disk may be busy in a neighbour under the same key.
func (m *Membership) Heard(node quorum.PublicKey, message peer.Message) {
	switch message := message.(type) {
	case *peer.Propose, *peer.Vote, *peer.Ballot, *peer.Ready:
	case *peer.Hello:
		if !message.Head.Prefix.Overlaps(m.term.Ref.Prefix) {
			return
		}
		if message.Sent != 0 {
			m.env.Gauge.Sent(m.env.Now, node, time.UnixMicro(message.Sent))
		}
	default:
		return
	}
	if _, ok := m.heard[node]; ok {
		m.heard[node] = m.env.Now
		delete(m.down, node)
	}
}

// Lost notes a broken connection.
func (m *Membership) Lost(node quorum.PublicKey) {
	if _, ok := m.heard[node]; ok && !m.down[node] {
		m.down[node], m.stirred = true, true
	}
}

// silent returns the nodes that are due for eviction. Silence counts only
// while this node hears a quorum: otherwise it may be the one that is cut off.
func (m *Membership) silent() (silent []quorum.PublicKey) {
	t, now := m.term, m.env.Now
	m.heard[m.env.Self.Key] = now
	audible := slices.DeleteFunc(slices.Clone(t.Roster), func(member quorum.PublicKey) bool { return now.Sub(m.heard[member]) > m.quiet() })
	if len(audible) < t.Roster.Quorum() {
		m.deaf = now
		m.atlas.Untell()
	}
	// An eviction costs a handover, which a section that is merely slow can least afford.
	limit := m.env.Net.Params.Silence + 4*m.env.Lag()
	for _, node := range t.Nodes() {
		if now.Sub(m.heard[node.Key]) >= limit && now.Sub(m.deaf) >= limit && len(silent) < peer.MaxSilent {
			silent = append(silent, node.Key)
		}
	}
	return silent
}

// tick is the one timer of an idle node.
func (m *Membership) tick() {
	m.env.Set(&m.beat, m.beatEvery(), m.tick)
	t := m.term
	if !m.Placed || !m.atlas.Settled() {
		return
	}
	audience := t.Members
	if t.member {
		audience = t.Nodes()
	}
	hello := m.trust.Greeting(false)
	hello.Serving, hello.Sent = t.member && t.synced, m.env.Now.UnixMicro()
	m.env.SendAll(audience, hello)
	m.trust.Tick()
	m.silent()
	if !t.synced || m.deaf.Equal(m.env.Now) || !m.atlas.Live(t.Key) {
		m.trust.Poll(m.Address, nil) // the section may have moved on without this node
	}
	if t.link != nil && !m.atlas.Live(t.Key) {
		m.atlas.Accept(&chain.Proof{Links: []chain.Link{*t.link}}) // or it is forgotten before the operator comes
	}
	m.consider()
	m.shed()
	if m.tidy.IsZero() {
		m.tidy = m.env.Now.Add(m.env.Jitter(m.env.Net.Params.Lifetime))
	} else if m.env.Now.After(m.tidy) {
		m.tidy = time.Time{}
		m.atlas.Tidy()
	}
}
