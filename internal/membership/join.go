package membership

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/atlas"
	"github.com/lanternet/lanternet/internal/env"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/trust"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// A member dials a newcomer back no more often than this.
	probeEvery = time.Second
	// stepEvery is how often a node that is in no section finds out how things stand.
	stepEvery = 2 * time.Second
	// A newcomer that a section answers this often without admitting it draws another place.
	// It does not go by the clock, which may step: the place that it gives up may be granted yet.
	maxKnocks = 60
	// workSlice hashes are tried in one turn, so that the node goes on answering.
	workSlice     = 1 << 14
	maxCandidates = peer.MaxRecent
)

// joining is a node's way into a section.
type joining struct {
	within  address.Prefix
	working *peer.Join
	knocks  int       // with the present ticket
	knocked time.Time // when it last knocked, until it knows what came of that
	knock   env.Timer
}

// knockEvery spreads a newcomer's knocks over the time that it may have to wait for a handover, and two minutes more.
func (m *Membership) knockEvery() time.Duration { return stepEvery + m.env.Net.Params.Batch/maxKnocks }

// candidateFor is how long a member remembers a newcomer that has stopped knocking.
func (m *Membership) candidateFor() time.Duration { return 5 * m.knockEvery() }

// recent gives the verdict on the key that a proof of work was done over.
func (m *Membership) recent(key chain.Ref) error {
	_, err := m.atlas.KeySince(m.env.Now.Add(-m.env.Net.Params.Renewal), m.env.Now, key)
	return err
}

// Aim makes the node pass over any address that it earns outside a prefix.
func (m *Membership) Aim(within address.Prefix) { m.within = within }

// join keeps a node that is in no section working its way into one.
func (m *Membership) join() {
	if !m.knock.Running() && !m.leaving {
		m.knocks = 0
		m.env.Set(&m.knock, 0, m.step)
	}
}

func (m *Membership) stopJoining() {
	m.env.Stop(&m.knock)
	m.working = nil
}

// step finds out how things stand, and then knocks or starts work.
func (m *Membership) step() {
	m.env.Set(&m.knock, m.env.Jitter(stepEvery), m.step)
	if m.working != nil {
		m.scout(m.working)
	}
	m.trust.Poll(m.atlas.Home(), func() {
		own := m.atlas.Own()
		if (m.Placed && m.atlas.Settled()) || m.working != nil || m.leaving || !m.atlas.Live(own.Key) || m.env.Net.Latest().Excludes(wire.Version) {
			return
		}
		if m.Placed && own.Census == nil {
			return // it may well be listed
		}
		if m.Ticket == nil || m.recent(m.Ticket.Key) != nil || m.knocks >= maxKnocks {
			m.working = &peer.Join{Contact: m.env.Self, Key: own.Ref, Nonce: uint64(m.env.Rand.Uint32())}
			m.env.Set(&m.knock, 0, m.work)
			return
		}
		if m.env.Now.Sub(m.knocked) < m.knockEvery()-stepEvery {
			return
		}
		m.Ticket.Contact = m.env.Self
		m.Ticket.Signature = m.env.Sign(m.Ticket.Digest(m.env.Net))
		m.knocks, m.knocked = m.knocks+1, m.env.Now
		m.env.PromiseAll(own.Members, m.Ticket) // after a crash it must come back for this place, not another
		hello := m.trust.Greeting(false)
		hello.Stamp = m.env.Now.UnixMicro()
		m.env.PromiseAll(own.Members, hello) // in the same frame
	})
}

// spendTicket drops the ticket of a node that is listed. If it is evicted, or leaves and comes back, it works for another.
func (m *Membership) spendTicket() {
	if m.Ticket != nil {
		m.Ticket = nil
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

func (m *Membership) work() {
	for range workSlice {
		m.working.Nonce++
		place, ok := Place(m.env.Net, m.working)
		if !ok || !m.within.Contains(place) {
			continue
		}
		m.env.Log.Info("found an address", "address", place.Prefix(16))
		if m.Placed && m.atlas.Anchor() {
			m.env.Set(&m.knock, 0, m.step) // which scouts
		} else {
			m.move(place)
		}
		return
	}
	m.env.Set(&m.knock, time.Millisecond, m.work)
}

// scout moves an anchor to the place that it has earned, once it holds a fresh key there. Until then it
// follows its old section, where a trail can start. Any other node can move first and ask for a checkpoint,
// but that may need this one's signature.
func (m *Membership) scout(ticket *peer.Join) {
	place, worked := Place(m.env.Net, ticket)
	if !worked || m.recent(ticket.Key) != nil {
		m.working = nil
		return
	}
	m.trust.Poll(place, func() {
		if m.working == ticket && !m.leaving && !m.atlas.Overdue(m.atlas.Head(place).Key) {
			m.move(place)
		}
	})
}

// move takes up the place that the work in hand has earned.
func (m *Membership) move(place address.Address) {
	m.Placed, m.Address, m.Ticket, m.working, m.knocks = true, place, m.working, nil, 0
	m.save()
	m.atlas.Move(place, chain.Neighbourhood)
	m.env.Set(&m.knock, 0, m.step)
}

// candidate is a newcomer that has knocked at this member.
type candidate struct {
	peer.Join
	place   address.Address
	knocked time.Time
	probed  time.Time
	reached bool
	astray  bool // as for a fellow, which would only be evicted
}

// Join takes a newcomer's knock, and checks that it can be dialled.
func (m *Membership) Join(from quorum.PublicKey, join *peer.Join) {
	t := m.term
	if t.member && join.Key == (chain.Ref{}) {
		m.welcome(from, join)
		return
	}
	place, worked := Place(m.env.Net, join)
	if !t.member || t.Census == nil || from != join.Contact.Key || !worked || m.env.Net.Latest().Expired(m.env.Now) {
		return
	}
	if _, present := t.Find(from); present || !t.Prefix.Contains(place) {
		m.env.Send(chain.Contact{Key: from}, m.trust.Greeting(false))
		return
	}
	if err := m.recent(join.Key); atlas.Missing(err) {
		m.trust.Await(join.Key, trust.Nobody, func() { m.Join(from, join) })
		return
	} else if err != nil {
		return
	}
	m.forgetCandidates()
	i := slices.IndexFunc(m.candidates, func(c *candidate) bool { return c.Contact.Key == from })
	if (i < 0 || m.candidates[i].Join != *join) && !join.Signed(m.env.Net) {
		return
	}
	if i < 0 && len(m.candidates) >= maxCandidates {
		return
	}
	// The knocks come at random times, so allow for the slowest.
	if m.tickets.present(place, m.env.Now.Add(maxKnocks*(m.knockEvery()+stepEvery))) {
		m.fruitless = 0
	}
	if !m.tickets.good(m.env.Now, place) {
		return
	}
	if i < 0 {
		i, m.candidates = len(m.candidates), append(m.candidates, new(candidate))
	}
	c := m.candidates[i]
	c.reached = c.reached && c.Join == *join
	c.Join, c.place, c.knocked = *join, place, m.env.Now
	if !c.reached && m.env.Now.Sub(c.probed) >= probeEvery {
		c.probed, m.env.Probes = m.env.Now, append(m.env.Probes, join.Contact)
	}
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

// recentJoins returns the requests at the door whose tickets are still good.
func (m *Membership) recentJoins() (joins []quorum.Hash) {
	m.forgetCandidates()
	for _, c := range m.candidates {
		if m.recent(c.Key) == nil {
			joins = append(joins, c.Digest(m.env.Net))
		}
	}
	return joins
}

// forgetCandidates drops those who have been admitted, belong elsewhere, have gone away or have run out of time.
func (m *Membership) forgetCandidates() {
	t := m.term
	m.candidates = slices.DeleteFunc(m.candidates, func(c *candidate) bool {
		_, present := t.Find(c.Contact.Key)
		stale := m.env.Now.Sub(c.knocked) > m.candidateFor() || !m.tickets.good(m.env.Now, c.place)
		return present || stale || !t.Prefix.Contains(c.place)
	})
}

// admissible forgets stale candidates, and returns those who could be admitted, first come first.
func (m *Membership) admissible() (joins []peer.Join) {
	m.forgetCandidates()
	for _, c := range m.candidates {
		if c.astray {
			continue
		}
		if c.reached && len(m.term.Census.Reserves) < maxReserves && m.recent(c.Key) == nil {
			joins = append(joins, c.Join)
		}
	}
	return joins
}
