// Package membership moves a node, and its section, from key to key.
//
// The members of a key agree on its one successor. Each then seals: it signs no
// more streams under the old key. A member of the new key activates once it has
// merged the state of a quorum of sealed members of each parent. Any certificate
// under the old key has an honest signer among those, so nothing is lost.
package membership

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/atlas"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/env"
	"github.com/lanternet/lanternet/internal/kv"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/repair"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/internal/trust"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// maxHeld bounds the keys whose state a node offers. Those who lag further join a later one.
const maxHeld = 16

// standing is what a node must remember about its place.
type standing struct {
	Placed  bool
	Address address.Address
	Ticket  *peer.Join
	// Held are the keys under which it has activated, and whose state it still has.
	Held []chain.Ref
	// Forgot is the highest generation that has been dropped from Held.
	Forgot uint64
}

var (
	standingKey = kv.Key(kv.Self, []byte("standing"))
	votesKey    = kv.Key(kv.Self, []byte("votes"))
)

// Code implements the canonical encoding.
func (s *standing) Code(c *wire.Coder) {
	c.Bool(&s.Placed)
	s.Address.Code(c)
	wire.Optional(c, &s.Ticket)
	wire.List(c, &s.Held, maxHeld)
	c.Uint(&s.Forgot)
}

// forget drops keys from Held.
func (s *standing) forget(drop func(chain.Ref) bool) {
	s.Held = slices.DeleteFunc(s.Held, func(key chain.Ref) bool {
		if drop(key) {
			s.Forgot = max(s.Forgot, key.Generation)
		}
		return drop(key)
	})
}

// Settle records that a node has an address, and has activated under a key.
func Settle(store kv.Store, place address.Address, key chain.Ref) {
	store.Put(standingKey, wire.Encode(&standing{Placed: true, Address: place, Held: []chain.Ref{key}}))
}

// Membership is one node's part.
type Membership struct {
	env    *env.Env
	atlas  *atlas.Atlas
	trust  *trust.Trust
	repair *repair.Repair
	ledger *stream.Ledger

	standing
	term *term
	liveness
	joining
	departure
	schedule

	candidates []*candidate
	tickets    tickets
	leaves     []peer.Leave // in their turn, the urgent first
	compaction *compaction
	inherited  bool
	stirred    bool // the agreement may have something to do
}

// New restores a node's standing.
func New(e *env.Env, a *atlas.Atlas, t *trust.Trust, r *repair.Repair, ledger *stream.Ledger) *Membership {
	m := &Membership{env: e, atlas: a, trust: t, repair: r, ledger: ledger, term: new(term), tickets: tickets{}}
	m.fellows, m.serving = map[quorum.PublicKey]*fellow{}, map[quorum.Hash]quorum.Seats{}
	kv.Load(e.Store, standingKey, &m.standing)
	m.inherited = len(m.Held) > 0
	if m.Placed {
		a.Move(m.Address, chain.Neighbourhood)
	} else {
		// Any section's key will do to work on.
		a.Move(address.Address(e.Net.Digest("visit", &e.Self.Key)), chain.Home)
	}
	e.Set(&m.chore, e.Jitter(m.tickEvery())/2, m.tick)
	e.Set(&m.beat, m.beatEvery()+time.Duration(e.Rand.Int64N(int64(m.beatEvery())+1)), m.patrol)
	return m
}

func (m *Membership) save() { m.env.Store.Put(standingKey, wire.Encode(&m.standing)) }

// Holds reports whether the node has activated under a key and still has its
// state. If asked about a seal, it reports instead whether the node still has
// all that it signed under the key and will sign no more. That is also true of
// one that was too late to activate, and the successor may need its word for a quorum.
func (m *Membership) Holds(key chain.Ref, sealed bool) bool {
	held := slices.Contains(m.Held, key)
	if !sealed || (!held && key.Generation <= m.Forgot) {
		return held
	}
	_, linked := m.atlas.Successor(key.ID)
	overtaken := slices.ContainsFunc(m.atlas.Heads(key.Prefix), func(head chain.Trusted) bool { return head.Generation > key.Generation })
	return linked || overtaken || (m.term.Ref == key && m.term.decided != nil)
}

// Changed tells the part that the atlas has.
func (m *Membership) Changed() {
	own := m.atlas.Own()
	if !m.Placed {
		m.join()
		return
	}
	// Only a promise makes the disk sync. A node that signs nothing could lose all its live keys in a crash.
	m.env.Promise(m.env.Self, m.trust.Greeting(false))
	if own.Ref != m.term.Ref || (m.term.Census == nil && own.Census != nil) {
		m.begin(*own)
	}
	if own.Census != nil && !m.atlas.Settled() {
		m.outside()
		return
	}
	if !m.atlas.Settled() {
		m.join()
		return
	}
	m.stopJoining()
	m.spendTicket()
	m.knocked = time.Time{}
	m.approachSibling()
	m.answerAskers()
	m.consider()
}

// Stage says how far the node has come.
func (m *Membership) Stage() call.Stage {
	t := m.term
	_, linked := m.atlas.Successor(t.Ref.ID)
	switch {
	case m.left:
		return call.Left
	case m.leaving:
		return call.Leaving
	case m.working != nil:
		return call.Working
	case !m.Placed:
		return call.Seeking
	case !m.atlas.Settled():
		return call.Knocking
	case !m.atlas.Live(m.atlas.Own().Key):
		return call.Expired
	case !t.member:
		return call.Reserve
	case !t.synced:
		return call.CatchingUp
	case t.decided != nil || linked:
		return call.Sealed
	}
	return call.Member
}

// Renewal returns the key that the section has agreed on but cannot use without a checkpoint.
// The link may have been fetched: after a restart, too few may be left under the old key to sign it again.
func (m *Membership) Renewal() *chain.Ref {
	t := m.term
	if t.decided == nil || m.atlas.Live(t.Key) {
		return nil
	}
	digest := t.decided.Digest(m.env.Net)
	pending, ok := m.atlas.Unproved(func(key chain.Trusted) bool {
		return key.Prefix.Contains(m.Address) && slices.Contains(key.Origins, digest)
	})
	if !ok {
		return nil
	}
	return &pending.Ref
}
