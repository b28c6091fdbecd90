// Package repair brings a node's ledger up to what its peers hold.
//
// It is the one sync behind handover, restart, reserves and background repair.
// A node compares hash trees with a peer, and fetches the boxes in which the
// peer is ahead. It takes a box on its evidence, or because more than a third
// of a roster report it. A peer counts as synced only once everything that it
// reported has been taken, so a liar can at worst fail to count.
package repair

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/allowance"
	"github.com/lanternet/lanternet/internal/atlas"
	"github.com/lanternet/lanternet/internal/env"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/internal/trust"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// A session that has made no progress for a beat asks again, and after several starts afresh.
	beat      = time.Second
	idleBeats = 8
	// spares are asked beyond those needed, when nothing is known of who will answer.
	spares = 2
	// These bound one session: questions and fetches in flight, boxes
	// outstanding before it stops asking, and all that it may have on hand.
	maxAsked    = 64
	maxRepeated = 16
	maxFetched  = 64
	maxClaims   = 1024
	maxBacklog  = 1 << 15
	// maxPerBeat paces the questions, or a near peer that makes up an endless tree
	// would have all of this node's time. A distant one is no faster than this anyway.
	maxPerBeat = 1024

	backgroundEvery = time.Minute
	nudgeEvery      = 5 * time.Second
	backgroundFor   = 30 * time.Second
)

// Goal is to sync with enough members of a key.
type Goal struct {
	From   atlas.Section
	Scope  address.Prefix
	Sealed bool // only members that have sealed the key count
	// Handover marks a first activation, which must take everything even if the key has expired.
	Handover bool
	Need     int // peers, not counting this node
	// First are enough members who are known to be able. If it is empty, some are drawn.
	First quorum.Seats
	Done  func()

	began    time.Time
	rest     []chain.Contact // who are asked only if those are not done in time
	optional bool            // no promise rests on it, so it may leave outboxes behind
	sessions []*session
	synced   quorum.Seats
	timer    env.Timer
}

// session is the sync with one peer.
type session struct {
	id      uint64
	goal    *Goal
	peer    chain.Contact
	todo    []stream.Subtree // the peer's, last first
	asked   []question
	pages   []question // the rest of crowded leaves, of which one is asked for each beat
	claims  int        // that must be taken before the peer counts
	queue   []*want    // to fetch from this peer
	fetched int
	lately  int // subtrees asked about in this beat
	idle    int // beats without progress
	synced  bool
	// binding claims are an inventory's, on which others' word depends, so the peer cannot take them back.
	binding bool
}

// question is a Compare that awaits its answer.
type question struct {
	prefix address.Prefix
	skip   int
}

// Repair is one node's part, as asker and as source.
type Repair struct {
	env    *env.Env
	atlas  *atlas.Atlas
	trust  *trust.Trust
	ledger *stream.Ledger
	book   *allowance.Book
	// Holds reports whether the node has activated under a key and still has its
	// state, and if asked, whether it has sealed it.
	Holds func(key chain.Ref, sealed bool) bool

	sessions map[uint64]*session
	wants    map[stream.Slot]*want
	touched  []stream.Slot
	stock    *stock

	background *Goal
	lastNudge  time.Time
	nudgePause time.Duration
	timer      env.Timer
}

// New returns the part. Set Holds before use.
func New(e *env.Env, a *atlas.Atlas, t *trust.Trust, ledger *stream.Ledger, book *allowance.Book) *Repair {
	r := &Repair{env: e, atlas: a, trust: t, ledger: ledger, book: book, sessions: map[uint64]*session{}, wants: map[stream.Slot]*want{}}
	r.rest()
	return r
}

// Start pursues a goal until it is met or stopped. Done is never called from within Start.
func (r *Repair) Start(g *Goal) {
	if g.Need <= 0 {
		r.env.Set(&g.timer, 0, g.Done)
		return
	}
	g.began = r.env.Now
	r.env.Set(&g.timer, beat, func() { r.beat(g) })
	reported := r.useExcesses(g)
	for _, i := range r.env.Rand.Perm(len(g.From.Members)) {
		switch member := g.From.Members[i].Contact; {
		case member.Key == r.env.Self.Key:
		case !reported && (g.First.Has(g.From.Roster.Seat(member.Key)) || g.First == 0 && len(g.sessions) < g.Need+spares):
			r.open(g, member)
		default:
			g.rest = append(g.rest, member)
		}
	}
}

// open starts a session by comparing.
func (r *Repair) open(g *Goal, with chain.Contact) {
	r.ask(r.enlist(g, with), question{prefix: g.Scope})
}

func (r *Repair) enlist(g *Goal, with chain.Contact) *session {
	s := &session{id: r.env.Rand.Uint64(), goal: g, peer: with}
	g.sessions, r.sessions[s.id] = append(g.sessions, s), s
	return s
}

// widen asks everyone, once the first have had time for a few round trips.
func (r *Repair) widen(g *Goal) {
	if r.env.Now.Sub(g.began) < beat/2+min(8*r.env.Lag(), 4*beat) {
		return
	}
	for _, member := range g.rest {
		r.open(g, member)
	}
	g.rest = nil
}

// Stop abandons a goal, which may be nil. What was taken stays.
func (r *Repair) Stop(g *Goal) {
	if g == nil {
		return
	}
	r.env.Stop(&g.timer)
	for _, s := range g.sessions {
		delete(r.sessions, s.id)
	}
	g.sessions = nil
	r.review()
}

func (r *Repair) ask(s *session, q question) {
	s.asked = append(s.asked, q)
	r.compare(s, q)
}

func (r *Repair) compare(s *session, q question) {
	r.env.Send(s.peer, &peer.Compare{
		Session: s.id, Key: s.goal.From.Ref, Sealed: s.goal.Sealed,
		Mine: r.ledger.Subtree(q.prefix), Marks: r.ledger.Marks(q.prefix, s.id), Skip: q.skip,
	})
}

func (r *Repair) beat(g *Goal) {
	r.env.Set(&g.timer, beat, func() { r.beat(g) })
	for _, s := range slices.Clone(g.sessions) {
		if len(s.pages) > 0 {
			r.ask(s, s.pages[0])
			s.pages = s.pages[1:]
		}
		paced := s.lately >= maxPerBeat
		if s.lately = 0; paced {
			r.advance(s)
		}
		if s.idle++; s.synced || s.idle < 2 {
			continue
		}
		if s.idle >= idleBeats && s.claims > 0 && !s.binding {
			// Its claims may be out of date, and so never be confirmed.
			delete(r.sessions, s.id)
			g.sessions = slices.DeleteFunc(g.sessions, func(old *session) bool { return old == s })
			r.open(g, s.peer)
		} else if s.idle == 2 || s.idle%4 == 0 {
			// A busy peer has lost nothing, so only a few are repeated, which is enough to find out.
			for _, q := range s.asked[:min(len(s.asked), maxRepeated)] {
				r.compare(s, q)
			}
		}
	}
	r.widen(g)
	r.review()
}

// Compare answers a peer, once this node is what the peer needs it to be.
func (r *Repair) Compare(from quorum.PublicKey, m *peer.Compare) {
	if !m.Key.Prefix.Covers(m.Mine.Prefix) {
		return
	}
	if !r.Holds(m.Key, m.Sealed) || !r.trust.Kin(from, m.Mine.Prefix) {
		r.atlas.Await(func() { r.Compare(from, m) })
		return
	}
	contents := &peer.Contents{Session: m.Session, Prefix: m.Mine.Prefix, Skip: m.Skip}
	if r.ledger.Subtree(m.Mine.Prefix).Hash != m.Mine.Hash {
		contents.Cut, contents.Listed = r.ledger.Expand(m.Mine.Prefix, m.Skip)
		contents.Listed = stream.Unmarked(contents.Listed, m.Session, m.Marks)
	}
	if m.Sealed {
		r.env.Promise(chain.Contact{Key: from}, contents)
	} else {
		r.env.Send(chain.Contact{Key: from}, contents)
	}
}

// Contents takes a peer's answer.
func (r *Repair) Contents(from quorum.PublicKey, m *peer.Contents) {
	s, ok := r.sessions[m.Session]
	if !ok || s.peer.Key != from {
		return
	}
	i := slices.Index(s.asked, question{m.Prefix, m.Skip})
	if i < 0 || len(s.todo)+len(s.pages)+s.claims > maxBacklog {
		return
	}
	s.asked, s.idle = slices.Delete(s.asked, i, i+1), 0
	if len(m.Listed) == stream.MaxListed {
		s.pages = append(s.pages, question{m.Prefix, m.Skip + len(m.Listed)})
	}
	for _, subtree := range slices.Backward(m.Cut) {
		if m.Prefix.Covers(subtree.Prefix) && subtree.Prefix != m.Prefix {
			s.todo = append(s.todo, subtree)
		}
	}
	for i := range m.Listed {
		if slot := m.Listed[i].Slot(); m.Prefix.Contains(slot) {
			r.claim(s, slot, &m.Listed[i])
		}
	}
	r.advance(s)
}

// advance does whatever a session can do next, and counts it once nothing is left.
func (r *Repair) advance(s *session) {
	if r.sessions[s.id] != s {
		return
	}
	r.pump(s)
	for len(s.todo) > 0 && len(s.asked) < maxAsked && s.claims < maxClaims && s.lately < maxPerBeat {
		theirs := s.todo[len(s.todo)-1]
		s.todo = s.todo[:len(s.todo)-1]
		if q := (question{prefix: theirs.Prefix}); r.ledger.Subtree(q.prefix).Hash != theirs.Hash && !slices.Contains(s.asked, q) {
			s.lately++
			r.ask(s, q)
		}
	}
	if s.synced || len(s.todo)+len(s.asked)+len(s.pages)+s.claims > 0 {
		return
	}
	s.synced = true
	g, before := s.goal, s.goal.synced
	if g.synced = before.With(g.From.Roster.Seat(s.peer.Key)); g.synced != before && g.synced.Len() == g.Need {
		// Not at once: the caller may be in the middle of changing the ledger.
		r.env.Set(&g.timer, 0, func() {
			r.env.Set(&g.timer, beat, func() { r.Stop(g) }) // releases still on their way are welcome
			g.Done()
		})
	}
}

// rest schedules the next background sync, with one random member. It mends
// what faults left behind while the evidence for it is still good.
func (r *Repair) rest() {
	r.env.Set(&r.timer, r.env.Jitter(backgroundEvery), func() {
		own := *r.atlas.Own()
		if contact, ok := r.env.Pick(own.Members); ok {
			own.Members = []chain.Node{{Contact: contact}}
			r.inBackground(own, 1)
		} else {
			r.rest()
		}
	})
}

// Nudge syncs soon, because the node has seen that it is behind. Under overload
// every node is always a little behind, so nudges that keep coming count for less and less.
func (r *Repair) Nudge() {
	since := r.env.Now.Sub(r.lastNudge)
	if since < r.nudgePause || r.background != nil {
		return
	}
	if r.nudgePause = min(2*r.nudgePause, backgroundFor); since > 2*r.nudgePause {
		r.nudgePause = nudgeEvery
	}
	r.lastNudge = r.env.Now
	own := r.atlas.Own()
	need := min(own.Roster.Witnesses(), len(own.Roster)-1)
	if r.env.Congested() {
		need = min(need, 1) // most differences are only on their way, and to list them all would hold them up
	}
	r.inBackground(*own, need)
}

func (r *Repair) inBackground(from atlas.Section, need int) {
	if !r.atlas.Settled() {
		r.rest()
		return
	}
	end := func() {
		r.background = nil
		r.rest()
	}
	g := &Goal{From: from, Scope: from.Prefix, Need: need, Done: end, optional: true}
	r.background = g
	limit := backgroundFor
	if need == 1 {
		limit = nudgeEvery // one peer may well be dead, and must not keep a nudge waiting
	}
	r.env.Set(&r.timer, limit, func() {
		r.Stop(g)
		end()
	})
	r.Start(g)
}
