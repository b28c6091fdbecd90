// Package membership moves a node, and its section, from key to key.
//
// The members of a key agree on its one successor, and on the state with which it
// closes (closing.go and leader.go). The link names that state by its root. A member
// of the new key fetches it from anyone, checks it by hashes alone, and then activates.
// So no state that hostile members can bring about has to be proved twice, and none stops a handover.
//
// A node's time under one key is a term, which goes through the phases in term.go.
package membership

import (
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/admission"
	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// maxHeld bounds the keys whose successors a node waits for. A key stands for all earlier ones whose prefixes it covers, so it takes a split to add one.
const maxHeld = 16

// standing is what a node must remember about its place.
type standing struct {
	Placed  bool
	Address address.Address
	// Drawn is when it drew that address, if it did.
	Drawn time.Time
	// Unused says that no census has listed it at that address yet.
	Unused bool
	// Roamed says that it has been listed at another address since its disk was empty.
	Roamed bool
	// Held are the keys under which it has activated, and whose state it still has.
	Held []chain.Ref
	// Adopted is the key from whose root its ledger has grown. It is zero at a distant reserve.
	Adopted chain.Ref
	// Requested says that it has asked to close that key. Frozen is its state when it sealed the key, if it has.
	Requested bool
	Frozen    *quorum.Hash
	// Forgot says that its disk was an old or an empty one. Newest is then a key that had no successor when it came back, or zero.
	Forgot bool
	Newest chain.Ref
}

var (
	standingKey = kv.Key(kv.Self, []byte("standing"))
	votesKey    = kv.Key(kv.Self, []byte("votes"))
)

// Code implements the canonical encoding.
func (s *standing) Code(c *wire.Coder) {
	c.Bool(&s.Placed)
	s.Address.Code(c)
	c.Time(&s.Drawn)
	c.Bool(&s.Unused)
	c.Bool(&s.Roamed)
	wire.List(c, &s.Held, maxHeld)
	s.Adopted.Code(c)
	c.Bool(&s.Requested)
	wire.Optional(c, &s.Frozen)
	c.Bool(&s.Forgot)
	s.Newest.Code(c)
}

// hasDrawn reports whether Drawn is set. The disk gives the zero time back as 1970.
func (s *standing) hasDrawn() bool { return s.Drawn.UnixMilli() > 0 }

// Settle records that a node has an address, and has activated under a key.
func Settle(store kv.Store, place address.Address, key chain.Ref) {
	store.Put(standingKey, wire.Encode(&standing{Placed: true, Address: place, Held: []chain.Ref{key}, Adopted: key}))
}

// Membership is one node's part.
type Membership struct {
	env    *env.Env
	atlas  *atlas.Atlas
	trust  *trust.Trust
	repair *repair.Repair
	ledger *stream.Ledger
	book   *allowance.Book

	applicant *admission.Applicant
	door      *admission.Door

	standing
	term *term
	liveness
	joining
	departure
	schedule
	doubt
	marks
	estate

	candidates []*candidate
	leaves     []peer.Leave // in their turn
	noticed    time.Time    // when the last of those came
	compaction *compaction
	heirs      map[quorum.PublicKey]peer.Join
	stirred    bool // the agreement may have something to do
}

// New restores a node's standing.
func New(e *env.Env, a *atlas.Atlas, t *trust.Trust, r *repair.Repair, ledger *stream.Ledger, book *allowance.Book,
	applicant *admission.Applicant, start Start,
) *Membership {
	m := &Membership{env: e, atlas: a, trust: t, repair: r, ledger: ledger, book: book, term: new(term), applicant: applicant, door: admission.NewDoor(e)}
	m.fellows, m.serving = map[quorum.PublicKey]*fellow{}, map[quorum.Hash]quorum.Seats{}
	kv.Load(e.Store, standingKey, &m.standing)
	m.started, m.summoned = e.Now, map[chain.Ref]time.Time{}
	m.without, r.Told = start.Without, e.Now
	m.attainment = attainment{minSeats: e.Net.Params.MinSeats, generation: start.Attained}
	r.Condition = func(asker quorum.PublicKey) (peer.Condition, *peer.Mark) { return m.condition(), m.markOf(asker) }
	r.Prove, r.Proved = m.prove, m.proved
	r.Heir = m.isHeir
	if m.restoreMarks(); !m.Placed {
		m.forget()
	}
	// No disk can say that it is intact, not even a founder's, which may be a copy from before the first start.
	m.innocent = start.Intact && m.Placed
	if !m.Placed && start.Place != nil {
		m.Placed, m.Address, m.Drawn = true, *start.Place, e.Now // it may have strayed there
	}
	m.keyCheck = keyCheck{env: e, atlas: a, trust: t, passed: m.innocent}
	fresh := start.NeverSeated && !m.Placed && !e.Net.Genesis().Roster.Has(e.Self.Key)
	m.search = seatSearch{env: e, atlas: a, trust: t, over: start.Intact || fresh, drawn: m.Drawn}
	m.heirs, m.sweepAt = map[quorum.PublicKey]peer.Join{}, e.Now.Add(e.Jitter(sweepEvery))
	ledger.Retain(m.Frozen != nil)
	if m.Placed {
		a.Move(m.Address, chain.Neighbourhood)
	} else {
		// Any section will do to learn how the network stands.
		a.Move(address.Address(e.Net.Digest("visit", &e.Self.Key)), chain.Home)
	}
	e.Set(&m.chore, e.Jitter(m.tickEvery())/2, m.tick)
	e.Set(&m.beat, m.beatEvery()+time.Duration(e.Rand.Int64N(int64(m.beatEvery())+1)), m.patrol)
	return m
}

func (m *Membership) save() { m.env.Store.Put(standingKey, wire.Encode(&m.standing)) }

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
	m.useAddress()
	if m.current {
		m.search.settled()
	}
	m.knocked = time.Time{}
	t := m.term
	if sibling, ok := m.partner(); ok && t.knockedAt != sibling.Ref {
		t.knockedAt = sibling.Ref
		m.knockNextDoor(t)
	}
	m.mirror(t)
	m.answerAskers()
	m.consider()
}

// Copied tells the part that a copy or a survey has ended.
func (m *Membership) Copied() {
	t := m.term
	if t.Key == nil || t.Ref != m.atlas.Own().Ref {
		return
	}
	m.catchUp(t)
	m.weighInquest(t)
	m.weighQualms(t)
	m.answerBequests(t)
	t.precopy.Copied()
	m.answerAskers()
	if t.agreement == nil || t.decided != nil {
		return
	}
	if t.mirror != nil {
		m.consider()
	}
	if t.phase == sealed {
		m.propose(t)
		t.agreement.Rejudge()
		m.stirred = true
	}
}

// Stage says how far the node has come.
func (m *Membership) Stage() call.Stage {
	t := m.term
	_, linked := m.atlas.Successor(t.Ref.ID)
	_, _, entitled := m.applicant.Entry()
	switch {
	case m.left:
		return call.Left
	case m.leaving:
		return call.Leaving
	case !entitled && (!m.Placed || !m.atlas.Settled()):
		return call.Applying
	case !m.Placed || m.scouting != nil:
		return call.Seeking
	case !m.atlas.Settled():
		return call.Knocking
	case !m.atlas.Live(m.atlas.Own().Key):
		return call.Expired
	case !t.member:
		return call.Reserve
	case !t.synced() || m.Forgot || t.qualms != nil && m.current && (t.phase != sealed || m.awaitedByQualms(t) != 0):
		return call.CatchingUp
	case t.phase == sealed || linked || !m.current:
		return call.Sealed
	}
	return call.Member
}

// Lacks says what a node that is listed has yet to copy from its section.
func (m *Membership) Lacks() call.Lack {
	switch t := m.term; {
	case !m.atlas.Settled():
	case !t.synced():
		return call.LacksMail
	case !t.distant && !m.trust.Rooted(t.Ref):
		return call.LacksHistory
	}
	return ""
}

// Decision returns the successor on which this member has decided, if its key has expired, and its link if it has that.
func (m *Membership) Decision() (*chain.Statement, *chain.Link) {
	t := m.term
	if !t.member || t.Census == nil || m.atlas.Live(t.Key) {
		return nil, nil
	}
	value, _ := m.savedAgreement(t).Decision()
	_, decided, _, err := m.outcome(t, value)
	switch {
	case err != nil:
		return nil, nil
	case t.link != nil && t.link.Digest(m.env.Net) == decided.Digest(m.env.Net):
		return decided, t.link
	}
	return decided, nil
}

// Reoffer makes the link from an expired key a candidate again, for a checkpoint to confirm.
func (m *Membership) Reoffer() {
	if t := m.term; t.link != nil && !m.atlas.Live(t.Key) {
		m.atlas.Accept(&chain.Proof{Links: []chain.Link{*t.link}})
	}
}
