package membership

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/agreement"
	"github.com/lanternet/lanternet/internal/env"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// A leader waits gatherFor for stragglers, and up to gatherMax if it cannot yet do what it wants.
	gatherFor = 400 * time.Millisecond
	gatherMax = 1200 * time.Millisecond
	maxJudged = 64
)

// wish returns the kind of link that the section needs now, beyond joins and departures.
func (m *Membership) wish() (chain.Kind, bool) {
	t, params := m.term, &m.env.Net.Params
	var sides [2]int
	for _, node := range t.Nodes() {
		if !slices.ContainsFunc(m.leaves, func(l peer.Leave) bool { return l.Node == node.Key }) {
			sides[node.Address.Prefix(t.Prefix.Len()+1).Bit(t.Prefix.Len())]++
		}
	}
	_, partnered := m.partner()
	switch {
	case partnered && t.siblingSynced:
		return chain.Merge, true
	case !t.Pledged() && t.Prefix.Len() > 0 && (m.bound() || sides[0]+sides[1] < params.MinSeats):
		return chain.Commit, true
	case !t.Pledged() && t.Prefix.Len() < chain.MaxDepth && min(sides[0], sides[1]) >= params.SplitSeats:
		return chain.Split, true
	}
	return chain.Change, len(t.Roster) < params.MaxSeats && len(t.Census.Reserves) > 0
}

// savedAgreement reads the votes that this node cast under the term's key before a restart.
func (m *Membership) savedAgreement(t *term) *agreement.Agreement {
	stored, _ := m.env.Store.Get(votesKey)
	record, ours := bytes.CutPrefix(stored, t.Ref.ID[:])
	if !ours {
		record = nil
	}
	saved, err := agreement.New(agreement.Config{
		Domain: m.env.Net.Domain, Key: t.Ref.ID, Generation: t.Generation, Roster: t.Roster, Secret: m.env.Secret,
		Valid: func(_ time.Time, value []byte) bool { return m.valid(t, value) },
	}, record)
	if err != nil {
		panic(err) // the record is our own, and the store has checksummed it
	}
	return saved
}

// resumeAgreement goes on from those.
func (m *Membership) resumeAgreement(t *term) {
	t.agreement = m.savedAgreement(t)
	// A link, or a decision on record, seals the key before anything can be signed under it.
	if t.link != nil {
		m.atlas.Seal()
	}
	m.stirred = true
	m.Flush()
}

// valid judges a new proposal.
func (m *Membership) valid(t *term, value []byte) bool {
	hash := quorum.Hash(sha256.Sum256(value))
	var p Proposal
	if wire.Decode(value, &p) != nil {
		return false
	}
	sound, judged := t.judged[hash]
	if !judged {
		err := p.authentic(m.env.Net, t.Trusted, t.Census)
		if err == nil {
			_, _, err = p.Outcome(m.env.Net, t.Trusted, t.Census)
		}
		if sound = err == nil; !sound {
			m.env.Reject("proposal", err)
		}
		if len(t.judged) < maxJudged {
			t.judged[hash] = sound
		}
	}
	return sound && m.timely(t, &p) == nil
}

// timely makes the checks that depend on this node's clock and view. They
// apply to new proposals only, never to one that a quorum has prevoted for.
func (m *Membership) timely(t *term, p *Proposal) error {
	params := &m.env.Net.Params
	if p.Birth.Sub(m.env.Now).Abs() > params.Skew {
		return errors.New("the birth time is not now")
	}
	switch sibling, partnered := m.partner(); {
	case p.Kind == chain.Merge && (!partnered || sibling.Pledge != p.Sibling):
		return errors.New("the sibling has not committed")
	case p.Kind == chain.Split && m.bound():
		return errors.New("a neighbour is waiting to merge")
	case p.Kind == chain.Commit && !m.bound() && !m.starves(t, p):
		return errors.New("there is no need to merge")
	}
	return nil
}

func (m *Membership) starves(t *term, p *Proposal) bool {
	gone := p.gone(t.Roster)
	for _, leave := range p.Deferred {
		gone[leave.Node] = true
	}
	return len(slices.DeleteFunc(t.Nodes(), func(node chain.Node) bool { return gone[node.Key] })) < m.env.Net.Params.MinSeats
}

// gathering is a leader's collection of Readies.
type gathering struct {
	since       time.Time
	readies     []peer.Ready
	commitments map[quorum.PublicKey]*quorum.Commitment
	timer       env.Timer
}

func (m *Membership) gather() {
	t := m.term
	if t.gathering == nil {
		t.gathering = &gathering{since: m.env.Now, commitments: map[quorum.PublicKey]*quorum.Commitment{}}
	}
	m.env.Set(&t.gathering.timer, gatherFor, func() {
		if m.propose(); t.gathering != nil {
			m.gather()
		}
	})
	prepare := &peer.Prepare{Key: t.Ref}
	m.env.SendAll(t.Nodes(), prepare)
	m.Prepare(m.env.Self.Key, prepare)
}

func (m *Membership) stopGathering() {
	if g := m.term.gathering; g != nil {
		m.env.Stop(&g.timer)
		m.term.gathering = nil
	}
}

// Ready takes a node's answer to a Prepare.
func (m *Membership) Ready(from quorum.PublicKey, ready *peer.Ready) {
	t := m.term
	// Only members' reports count, and enough of the reserves' would overfill a proposal.
	if t.gathering == nil || from != ready.Node || (len(ready.Silent)+len(ready.Recent) > 0 && !t.Roster.Has(from)) {
		return
	}
	if _, ok := t.Find(from); !ok || !m.env.Net.Signed(from, ready.Digest(m.env.Net, t.Ref.ID), ready.Signature) {
		return
	}
	g := t.gathering
	g.commitments[from], ready.Commitment = ready.Commitment, nil
	g.readies = append(slices.DeleteFunc(g.readies, func(old peer.Ready) bool { return old.Node == from }), *ready)
	m.propose()
}

// propose offers the most that the evidence at hand allows, unless more is worth waiting for.
func (m *Membership) propose() {
	t := m.term
	p := Proposal{Birth: chain.Millis(m.env.Now), Readies: t.gathering.readies, Leaves: m.leaves}
	knocking := m.admissible()
	for _, join := range knocking {
		if len(p.Joins) < maxJoins && p.recent(t.Roster, join.Digest(m.env.Net)) {
			p.Joins = append(p.Joins, join)
		}
	}
	if p.Birth.Before(t.Birth) {
		p.Birth = t.Birth
	}
	waited := m.env.Now.Sub(t.gathering.since)
	expected := func(node chain.Node) bool {
		return !p.ready(node.Key, false) && !m.absent(node.Key)
	}
	stragglers := slices.ContainsFunc(t.Nodes(), expected)
	if stragglers && waited < gatherFor {
		return
	}
	wish, wanted := m.wish()
	if !t.Pledged() && t.Prefix.Len() > 0 && m.starves(t, &p) {
		wish = chain.Commit
	}
	if wish == chain.Change || wish == chain.Commit {
		p.Readies = m.prudent(t, &p)
	}
	best := m.feasible(t, p, wish)
	// Those who woke this node may know of a newcomer or a leaver that has yet to reach it.
	needless := m.atlas.Age(t.Key) < m.env.Net.Params.Renewal
	if best.Kind != wish && waited < gatherMax+2*m.env.Lag() && (wanted || stragglers || needless || len(knocking) > len(p.Joins)) {
		return
	}
	best.Plan = m.plan(t, &best)
	m.stopGathering()
	if _, relied := t.agreement.Collector(); relied {
		m.repair.OfferInventory(t.Section)
	}
	t.agreement.Propose(m.env.Now, wire.Encode(&best))
	m.stirred = true
}

// prudent leaves out the Readies of reserves that wait behind one that is not ready.
// To seat them is to seat it too, and if it is dead the section may lose its quorum.
// One that has outstayed an eviction is alive, and must not keep the seats empty for ever.
func (m *Membership) prudent(t *term, p *Proposal) []peer.Ready {
	gone := p.gone(t.Roster)
	first := slices.IndexFunc(t.Census.Reserves, func(node chain.Node) bool { return !p.ready(node.Key, false) && !gone[node.Key] })
	if first < 0 || (!m.vacant.IsZero() && m.env.Now.Sub(m.vacant) > 2*m.env.Net.Params.Silence) {
		return p.Readies
	}
	behind := chain.Census{Reserves: t.Census.Reserves[first:]}
	return slices.DeleteFunc(slices.Clone(p.Readies), func(ready peer.Ready) bool {
		_, waits := behind.Find(ready.Node)
		return waits
	})
}

// feasible returns the first that can be done of: what is wished, a plain
// change, either with fewer leavers, and a renewal, which always can.
func (m *Membership) feasible(t *term, p Proposal, wish chain.Kind) Proposal {
	if sibling, ok := m.partner(); ok {
		p.Sibling = sibling.Pledge
	}
	for leaves := len(p.Leaves); leaves >= 0; leaves-- {
		for _, kind := range []chain.Kind{wish, chain.Change} {
			try := p
			try.Kind, try.Leaves = kind, p.Leaves[:leaves]
			if kind == chain.Commit {
				try.Deferred = p.Leaves[leaves:]
			}
			statement, _, err := try.Outcome(m.env.Net, t.Trusted, t.Census)
			if err == nil && m.timely(t, &try) == nil && (kind != chain.Change || statement.Children[0].Census != t.Key.Census) {
				return try
			}
		}
	}
	return Proposal{Kind: chain.Renew, Birth: p.Birth}
}

// Ballot takes a step of the agreement from a member.
func (m *Membership) Ballot(from quorum.PublicKey, b *peer.Ballot) {
	again := func() { m.Ballot(from, b) }
	if m.early(from, b.Key, again) || !m.term.member || !m.term.Roster.Has(from) {
		return
	}
	if link := m.term.link; link != nil {
		if b.Message.Again {
			m.env.Send(chain.Contact{Key: from}, &peer.Linked{Link: *link})
		}
		return
	}
	if m.term.agreement == nil {
		m.atlas.Await(again)
		return
	}
	m.term.agreement.Receive(m.env.Now, from, &b.Message)
	m.stirred = true
	if b.Message.Position == (agreement.Position{}) {
		m.consider() // the same reason has most likely ripened here, and the sender will not wait for the next tick
	}
}

// Flush carries out what the agreement wants done.
func (m *Membership) Flush() {
	t := m.term
	if !m.stirred || t.agreement == nil || t.link != nil {
		return
	}
	m.stirred = false
	var absent quorum.Seats
	for seat, member := range t.Roster {
		if m.absent(member) {
			absent = absent.With(seat)
		}
	}
	t.agreement.Absent(m.env.Now, absent)
	t.agreement.Allow(4 * m.env.Lag())
	out := t.agreement.Flush(m.env.Now)
	if out.Record != nil {
		m.env.Store.Put(votesKey, slices.Concat(t.Ref.ID[:], out.Record))
	}
	for _, send := range out.Sends {
		var to []chain.Node
		for seat := range send.To.All() {
			to = append(to, t.Members[seat])
		}
		m.env.PromiseAll(to, &peer.Ballot{Key: t.Ref, Message: *send.Message})
	}
	if m.env.Stop(&t.wake); !out.WakeAt.IsZero() {
		m.env.Set(&t.wake, out.WakeAt.Sub(m.env.Now), func() { m.stirred = true })
	}
	if value, decided := t.agreement.Decision(); decided && t.decided == nil {
		m.seal(t, value)
	}
	if !t.agreement.Wanted() {
		m.stopGathering()
	} else if t.gathering == nil {
		m.gather()
	}
}
