package round

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// spares are asked beyond the quorum, so that a slow or dead member or two cost no second trip.
	spares = 2
	// Everyone is asked this often, so that those who were slow get another chance.
	everyoneEvery = 30 * time.Second
	// And in a node's first rounds, whose votes also pay for handshakes.
	firstRounds = 3
	// A member that spoils a vote is passed over for this long.
	barFor = time.Minute
	// No distance on Earth makes a quorum take longer. A time beyond that was taken under load, and holds nothing back once the load has gone.
	longestHold = 500 * time.Millisecond

	unknown = time.Duration(math.MaxInt64 / 4)
)

// panelist is a coordinator's experience of one member.
type panelist struct {
	// fastest is its best time from a proposal to its vote, in this period of
	// everyoneEvery and the one before. An average would follow the load, not the member.
	fastest   [2]time.Duration
	owing     time.Time // when it was sent a proposal, with no vote since
	offers    []heldOffer
	voided    time.Time // when it last disowned its offers
	barred    time.Time // until when
	straggled time.Time // when it last cost a round its joint signature
	demoted   time.Time // when it was last put behind those that keep up
}

// heldOffer is a member's commitment, and when it came.
type heldOffer struct {
	peer.Offer
	since time.Time
}

// dropOldOffers forgets the commitments whose nonces may expire before a proposal reaches their member.
func (p *panel) dropOldOffers(now time.Time, roster quorum.Roster) {
	for _, key := range roster {
		m := p.member(key)
		for len(m.offers) > 0 && now.Sub(m.offers[0].since) > env.NonceLifetime-time.Minute {
			m.offers = m.offers[1:]
		}
	}
}

// panel picks who votes in a round. Asking the whole section costs a third more
// packets and syncs than asking those who would have made the quorum anyway.
type panel struct {
	members  map[quorum.PublicKey]*panelist
	farthest time.Duration // the best time of the last member that a quorum needs
	takes    time.Duration // the same, with some room
	usual    time.Duration // how long rounds have really been taking
	rounds   int           // since the node started
	everyone time.Time     // when all were last asked
	spoilt   *round        // whose joint signature was wrong, until it is known who is to blame
	key      quorum.Hash   // for which the seats below were chosen
	signers  quorum.Seats
	asked    quorum.Seats
}

func (p *panel) member(key quorum.PublicKey) *panelist {
	m, ok := p.members[key]
	if !ok {
		m = &panelist{fastest: [2]time.Duration{unknown, unknown}}
		p.members[key] = m
	}
	return m
}

// delay is how long a member should take, or unknown if it has stopped answering.
func (p *panel) delay(now time.Time, key quorum.PublicKey) time.Duration {
	m := p.member(key)
	if now.Before(m.barred) || (!m.owing.IsZero() && now.Sub(m.owing) > 2*max(p.usual, p.takes)+load.Timeout(0)/4) {
		return unknown
	}
	return min(m.fastest[0], m.fastest[1])
}

// slack is how long a voter's proposal can wait without holding up the round.
func (p *panel) slack(now time.Time, key quorum.PublicKey) time.Duration {
	return max(0, p.farthest-p.delay(now, key)-margin)
}

// voted notes how long the member took, and keeps its offers.
func (m *panelist) voted(now time.Time, took time.Duration, offers []peer.Offer) {
	m.owing, m.fastest[0] = time.Time{}, min(m.fastest[0], took)
	for _, offer := range offers {
		m.offers = append(m.offers, heldOffer{offer, now})
	}
	m.offers = m.offers[max(0, len(m.offers)-stock):]
}

// straggled notes that a member has cost a round its joint signature. If it has done so
// lately too, the signers are drawn again. Once is not enough, since the next may be farther away.
func (p *panel) straggled(now time.Time, key quorum.PublicKey) {
	m := p.member(key)
	if now.Sub(m.straggled) < everyoneEvery/2 {
		m.demoted, p.key = now, quorum.Hash{}
	}
	m.straggled = now
}

// substitute replaces by spares the signers that cannot give a share in time: those that have no commitment in stock,
// and those that still owe the vote for which they straggled. It changes nothing unless there are enough spares.
func (p *panel) substitute(roster quorum.Roster, signers, asked quorum.Seats) quorum.Seats {
	var ready quorum.Seats
	for seat := range asked.All() {
		m := p.member(roster[seat])
		if behind := !m.owing.IsZero() && m.straggled.After(m.owing); len(m.offers) > 0 && !behind {
			ready = ready.With(seat)
		}
	}
	chosen := signers & ready
	for seat := range (ready &^ signers).All() {
		if chosen.Len() < signers.Len() {
			chosen = chosen.With(seat)
		}
	}
	if chosen.Len() < signers.Len() {
		return signers
	}
	return chosen
}

// finished notes how long a round took.
func (p *panel) finished(took time.Duration) { p.usual += (min(took, load.Timeout(0)) - p.usual) / 4 }

// choose returns the signers, who are a quorum, all who are asked, and how long
// to wait before asking the rest. The signers are kept for as long as they answer.
func (p *panel) choose(now time.Time, own *atlas.Section) (signers, asked quorum.Seats, patience time.Duration) {
	p.rounds++
	period := now.Sub(p.everyone) >= everyoneEvery
	gone := func(key quorum.PublicKey) bool { return p.delay(now, key) == unknown }
	if p.key == own.Ref.ID && slices.ContainsFunc(own.Roster.Members(p.asked), gone) {
		p.key = quorum.Hash{}
	}
	if p.rounds > 1 && (period || p.rounds <= firstRounds || p.signers == 0 || p.key != own.Ref.ID) {
		p.draw(now, own)
	}
	asked = p.asked
	if period || p.signers == 0 || p.rounds < firstRounds {
		asked = everyone(own)
	}
	if period {
		p.everyone = now
		for _, m := range p.members {
			if m.fastest[0] != unknown || !m.owing.IsZero() {
				m.fastest = [2]time.Duration{unknown, m.fastest[0]}
			}
		}
	}
	return p.signers, asked, p.takes + p.takes/4 + 2*minGrace + 3*max(0, p.usual-p.takes)
}

// draw picks the fastest quorum and some spares, or nobody if too few have been timed.
func (p *panel) draw(now time.Time, own *atlas.Section) {
	n, need := len(own.Roster), own.Roster.Quorum()
	delays, seats := make([]time.Duration, n), make([]int, n)
	for i := range seats {
		seats[i], delays[i] = i, p.delay(now, own.Roster[i])
	}
	p.key, p.signers, p.asked, p.farthest = own.Ref.ID, 0, 0, 0
	sorted := slices.Sorted(slices.Values(delays))
	takes := sorted[need-1]
	if takes == unknown {
		return
	}
	// Of those who are about as fast as the quorum, all coordinators prefer the same
	// ones: the longest seated, so that the set outlasts most changes of key.
	p.farthest, p.takes = min(takes, longestHold), takes+max(takes/16, minGrace)
	for i, key := range own.Roster {
		if delays[i] = max(delays[i], p.takes); delays[i] != unknown && now.Sub(p.member(key).demoted) < barFor {
			delays[i] += p.takes
		}
	}
	slices.SortStableFunc(seats, func(a, b int) int { return cmp.Compare(delays[a], delays[b]) })
	for i, seat := range seats[:min(need+spares, n)] {
		if delays[seat] == unknown {
			break
		}
		if p.asked = p.asked.With(seat); i < need {
			p.signers = p.asked
		}
	}
}

func everyone(s *atlas.Section) quorum.Seats { return 1<<len(s.Roster) - 1 }

// bar passes over a member for a while. The fastest are asked first, and nobody
// is faster than one that makes its answers up.
func (m *panelist) bar(now time.Time) { m.barred, m.offers = now.Add(barFor), nil }

func (r *Rounds) bar(round *round, seats quorum.Seats) {
	for seat := range seats.All() {
		r.panel.member(round.section.Roster[seat]).bar(r.env.Now)
	}
}
