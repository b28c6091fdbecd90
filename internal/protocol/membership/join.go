package membership

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/ticket"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// A member dials a newcomer back no more often than this.
	probeEvery = time.Second
	// stepEvery is how often a node that is in no section finds out how things stand.
	// Load at most doubles it, since members forget a newcomer that stops knocking.
	stepEvery = 2 * time.Second
	// A newcomer that a section answers this often without admitting it draws another address, as far as its ticket allows.
	// It does not go by the clock, which may step: the place that it gives up may be granted yet.
	maxKnocks = 60
	// doorTime is how long a candidate keeps its place at a full door, and so what each doorful of strangers costs.
	doorTime = time.Minute
	// firstVisit is for how many steps a newcomer asks the first section how the network stands. It is a power of two.
	firstVisit    = 4
	maxCandidates = peer.MaxRecent
)

// joining is a node's way into a section.
type joining struct {
	scouting *address.Address // where an anchor is about to move
	knocks   int              // for the present address
	knocked  time.Time        // when it last knocked, until it knows what came of that
	knock    env.Timer
	// unlisted confirms the key that does not list the node at an address at which it has been listed.
	unlisted confirmation
}

// knockEvery spreads a newcomer's knocks over the time that it may have to wait for a handover, and two minutes more.
func (m *Membership) knockEvery() time.Duration { return stepEvery + m.env.Net.Params.Batch/maxKnocks }

// candidateFor is how long a member remembers a newcomer that has stopped knocking.
func (m *Membership) candidateFor() time.Duration { return 5 * m.knockEvery() }

// join keeps a node that is in no section on its way into one.
func (m *Membership) join() {
	if !m.knock.Running() && !m.leaving {
		m.knocks = 0
		m.env.Set(&m.knock, 0, m.step)
	}
}

func (m *Membership) stopJoining() {
	m.env.Stop(&m.knock)
	m.scouting = nil
}

// step finds out how things stand, and then knocks or draws an address.
func (m *Membership) step() {
	m.env.Set(&m.knock, m.env.Jitter(min(stepEvery+m.loadSlack(), 2*stepEvery)), m.step)
	if m.scouting != nil {
		m.scout(m.scouting)
	}
	m.wander()
	m.trust.Poll(m.atlas.Home(), func() {
		own := m.atlas.Own()
		if (m.Placed && m.atlas.Settled()) || m.scouting != nil || m.leaving || !m.atlas.Live(own.Key) || m.env.Net.Latest().Excludes(wire.Version) {
			return
		}
		if m.bequeath() {
			return
		}
		if m.beingCalled() {
			return // it was released for the section that calls it, whose next probe will take it there
		}
		place, held, entitled := m.applicant.Entry()
		if !entitled || (m.Placed && own.Census == nil) {
			return // without the census, it may well be listed
		}
		if doubtful := m.Placed && !m.Unused && !m.innocent && !m.current; doubtful && !m.unlisted.holds(own.Trusted) {
			m.env.SendAll(own.Members, m.trust.Greeting(true)) // a later key may list it
			return
		}
		if !m.Unused || !place.Contains(m.Address) || m.knocks >= maxKnocks {
			m.draw(place)
			return
		}
		if m.env.Now.Sub(m.knocked) < m.knockEvery()-stepEvery {
			return
		}
		m.knocks, m.knocked = m.knocks+1, m.env.Now
		m.env.PromiseAll(own.Members, m.signedJoin(held, quorum.Hash{})) // after a crash it must come back for this address, not another
		hello := m.trust.Greeting(false)
		hello.Stamp = m.env.Now.UnixMicro()
		m.env.PromiseAll(own.Members, hello) // in the same frame
	})
}

// wander has a node that has no place visit another section, if the last has shown it no live key. That one may have
// stopped. It waits twice as long each time, since it may only be slow to fetch the chain. An anchor stays, since its operator may be making a checkpoint for it.
func (m *Membership) wander() {
	if m.Placed || m.atlas.Anchor() || m.atlas.Live(m.atlas.Own().Key) {
		return
	}
	if m.knocks++; m.knocks >= firstVisit && m.knocks&(m.knocks-1) == 0 {
		m.atlas.Move(m.randomAddress(), chain.Home)
	}
}

func (m *Membership) randomAddress() (a address.Address) {
	for i := 0; i < len(a); i += 8 {
		binary.BigEndian.PutUint64(a[i:], m.env.Rand.Uint64())
	}
	return a
}

func (m *Membership) signedJoin(held *ticket.Ticket, pledge quorum.Hash) *peer.Join {
	join := &peer.Join{Contact: m.env.Self, Address: m.Address, Ticket: held, Pledge: pledge}
	join.Signature = m.env.Sign(join.Digest(m.env.Net))
	return join
}

// useAddress notes that the node is listed. If it is evicted, or leaves and comes back, it draws another address.
func (m *Membership) useAddress() {
	if m.Unused {
		m.Unused = false
		m.save()
	}
}

// withdraw makes sure that a leaver is not listed, and that nothing came of its last knock.
// If it went at once it might be admitted after all, and a section would seat a node that is dead.
func (m *Membership) withdraw() {
	if m.env.Now.Sub(m.knocked) <= m.candidateFor() {
		return
	}
	m.trust.Poll(m.Address, func() {
		if m.atlas.Own().Census != nil {
			m.knocked = time.Time{}
		}
	})
}

// draw chooses an address under the prefix that the node is entitled to.
func (m *Membership) draw(under address.Prefix) {
	place := under.Fill(m.randomAddress())
	m.search.drawn = m.env.Now
	m.env.Log.Info("has an address", "address", place.Prefix(16))
	if m.Placed && m.atlas.Anchor() {
		m.scouting, m.knocks = &place, 0
		m.env.Set(&m.knock, 0, m.step) // which scouts
	} else {
		m.move(place)
	}
}

// scout moves an anchor to its new address, once it holds a fresh key there. Until then it
// follows its old section, where a trail can start. Any other node can move first and ask for a checkpoint,
// but that may need this one's signature.
func (m *Membership) scout(place *address.Address) {
	if m.knocks++; m.knocks >= maxKnocks {
		m.scouting = nil // that section may have stopped
		return
	}
	m.trust.Poll(*place, func() {
		if m.scouting == place && !m.leaving && !m.atlas.Overdue(m.atlas.Head(*place).Key) {
			m.move(*place)
		}
	})
}

func (m *Membership) move(place address.Address) {
	m.Roamed = m.Roamed || m.Placed && !m.Unused
	m.Placed, m.Address, m.Unused, m.scouting, m.knocks = true, place, true, nil, 0
	m.Drawn = m.env.Now
	m.Forgot, m.Newest, m.innocent, m.drew = false, chain.Ref{}, true, true // whatever key lists it there is a new one
	m.save()
	m.atlas.Move(place, chain.Neighbourhood)
	m.env.Set(&m.knock, 0, m.step)
}

// candidate is a newcomer that has knocked at this member.
type candidate struct {
	peer.Join
	came    time.Time
	knocked time.Time
	probed  time.Time
	reached bool
	astray  bool // as for a fellow, which would only be evicted
}

// ticketed reports whether a node may have the address that it asks for: now, and as a proposal under this key will be judged.
func (m *Membership) ticketed(join *peer.Join) bool {
	return m.door.Check(timer.Later(m.env.Now, m.term.Birth), join) == nil
}

// Join takes a newcomer's knock, and checks that it can be dialled.
func (m *Membership) Join(from quorum.PublicKey, join *peer.Join) {
	t := m.term
	if t.member && join.Pledge != (quorum.Hash{}) {
		m.welcome(from, join)
		return
	}
	if !t.member || t.Census == nil || from != join.Contact.Key || m.env.Net.Latest().Expired(m.env.Now) {
		return
	}
	if _, present := t.Find(from); present || !t.Prefix.Contains(join.Address) {
		m.trust.Greet(from)
		return
	}
	m.forgetCandidates()
	i := slices.IndexFunc(m.candidates, func(c *candidate) bool { return c.Contact.Key == from })
	known := i >= 0 && m.candidates[i].Equal(join)
	full, hopeless := i < 0 && len(m.candidates) >= maxCandidates, slices.IndexFunc(m.candidates, m.hopeless)
	if hopeless < 0 && !m.door.Seen(join.Address) { // or those who have given way would push each other out, and all be new again
		hopeless = slices.IndexFunc(m.candidates, m.passedOver)
	}
	if full && hopeless < 0 || m.door.Resting(join.Address) {
		return
	}
	if !known && (!join.Signed(m.env.Net) || !m.ticketed(join)) {
		return
	}
	if m.door.First(join.Address) {
		m.fruitless = 0
	}
	if full {
		m.candidates = slices.Delete(m.candidates, hopeless, hopeless+1)
	}
	if i < 0 {
		i, m.candidates = len(m.candidates), append(m.candidates, &candidate{came: m.env.Now})
	}
	c := m.candidates[i]
	c.Join, c.knocked, c.reached = *join, m.env.Now, c.reached && known
	if !c.reached && m.env.Now.Sub(c.probed) >= probeEvery {
		c.probed, m.env.Probes = m.env.Now, append(m.env.Probes, join.Contact)
	}
}

// hopeless reports whether a candidate has had time to show that it could be admitted, and has not. It gives way at a full door.
func (m *Membership) hopeless(c *candidate) bool {
	return (!c.reached || c.astray) && m.env.Now.Sub(c.came) >= 2*probeEvery
}

// passedOver reports whether a candidate has waited for longer than it takes to admit all at a full door. It may be asking too few members for the same thing.
func (m *Membership) passedOver(c *candidate) bool {
	return m.env.Now.Sub(c.came) >= doorTime
}

// timeCandidate notes whether a newcomer's clock is right, from the greeting that follows each knock.
func (m *Membership) timeCandidate(from quorum.PublicKey, hello *peer.Hello) {
	i := slices.IndexFunc(m.candidates, func(c *candidate) bool { return c.Contact.Key == from })
	if i >= 0 && hello.Stamp != 0 {
		m.candidates[i].astray = m.astray(hello)
	}
}

// Reached notes that a candidate answers where it said it would.
func (m *Membership) Reached(contact chain.Contact) {
	for _, c := range m.candidates {
		if c.Contact == contact && !c.reached {
			c.reached = true
			m.consider()
			return
		}
	}
}

// recentJoins returns the requests at the door.
func (m *Membership) recentJoins() (joins []quorum.Hash) {
	m.forgetCandidates()
	for _, c := range m.candidates {
		joins = append(joins, c.Digest(m.env.Net))
	}
	return joins
}

// forgetCandidates drops those who have been admitted, belong elsewhere, have gone away or have run out of time.
func (m *Membership) forgetCandidates() {
	t := m.term
	m.candidates = slices.DeleteFunc(m.candidates, func(c *candidate) bool {
		_, present := t.Find(c.Contact.Key)
		stale := m.env.Now.Sub(c.knocked) > m.candidateFor() || !m.ticketed(&c.Join)
		return present || stale || !t.Prefix.Contains(c.Address)
	})
}

// admissible forgets stale candidates, and returns those who could be admitted, first come first.
func (m *Membership) admissible() (joins []peer.Join) {
	m.forgetCandidates()
	for _, c := range m.candidates {
		if c.astray {
			continue
		}
		if c.reached && len(m.term.Census.Reserves) < maxReserves {
			joins = append(joins, c.Join)
		}
	}
	return joins
}
