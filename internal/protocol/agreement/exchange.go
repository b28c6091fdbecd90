package agreement

import (
	"time"

	"github.com/lanternet/lanternet/quorum"
)

const (
	// firstPause is how long a status stands before it is repeated: more than a round trip.
	firstPause = 500 * time.Millisecond
	// A collector has so long to answer a vote, and to propose, which may take it several round trips.
	votePatience     = time.Second
	proposalPatience = firstTimeout
	// maxPause is the most that it takes to notice that a partition has healed.
	maxPause = 4 * time.Second
	// serveGap keeps a member's small requests from drawing a flood of large values.
	serveGap = 250 * time.Millisecond
)

// remember keeps a member's furthest status, and its proposal for a round to come.
func (a *Agreement) remember(seat int, m *Message) {
	last := a.peers[seat].latest
	if last != nil && m.Before(last.Position) {
		return
	}
	kept := &Message{Status: m.Status}
	if m.Round > a.own.Round && a.config.Leader(m.Round) == seat {
		kept.Value = m.Value
		if len(m.Value) == 0 && last != nil && last.Round == m.Round {
			kept.Value = last.Value
		}
	}
	a.peers[seat].latest = kept
}

// hear takes the votes and the proposal from a message of the present round.
func (a *Agreement) hear(seat int, m *Message) {
	a.count(seat, &m.Status)
	if seat != a.config.Leader(m.Round) || m.Prevote == nil || len(m.Value) == 0 {
		return
	}
	if p := a.round.proposal; p != nil {
		p.rejudgeAt = time.Time{}
		return
	}
	p := &proposal{value: m.Value, hash: a.config.Hash(m.Value)}
	if p.hash != m.Prevote.Hash {
		return
	}
	if m.Proof.proves(p.hash) && a.verified(m.Proof) {
		p.polka = m.Proof
	}
	a.round.proposal = p
}

// count tallies a member's votes in the present round.
func (a *Agreement) count(seat int, s *Status) {
	if s.Step >= Prevote && s.Prevote == nil {
		a.round.refused = a.round.refused.With(seat)
	}
	a.tally(seat, Prevote, s.Prevote)
	a.tally(seat, Precommit, s.Precommit)
}

func (a *Agreement) tally(seat int, step Step, vote *Vote) {
	r, at, roster := &a.round, Position{a.own.Round, step}, a.config.Roster
	if vote == nil || r.voted[step].Has(seat) || !at.improves(a.own.Proof) || !at.improves(r.bare) {
		return
	}
	r.voted[step] = r.voted[step].With(seat)
	if r.tallies == nil {
		r.tallies = map[ballot]*quorum.Tally{}
	}
	tally := r.tallies[ballot{step, vote.Hash}]
	if tally == nil {
		tally = a.config.Domain.NewTally(roster, a.config.Digest(at, vote.Hash))
		r.tallies[ballot{step, vote.Hash}] = tally
	}
	tally.Add(roster[seat], vote.Signature)
	if certificate, ok := tally.Certificate(roster.Quorum()); ok {
		r.bare, a.news = &Proof{Position: at, Hash: vote.Hash, Certificate: certificate}, true
	}
}

// learn takes what a message of any round can offer: a better proof, and a
// value that was lacking. Whoever shows a proof has its value, so it is asked.
func (a *Agreement) learn(seat int, m *Message) {
	carries := func(p *Proof) bool { return p != nil && len(m.Value) > 0 && a.config.Hash(m.Value) == p.Hash }
	if carries(a.round.bare) {
		a.adopt(a.round.bare, m.Value)
	}
	proof := m.Proof
	if proof == nil || !proof.improves(a.own.Proof) || !a.verified(proof) {
		return
	}
	a.activate()
	if value := a.valueOf(proof.Hash); value != nil {
		a.adopt(proof, value)
	} else if carries(proof) {
		a.adopt(proof, m.Value)
	} else {
		a.send(quorum.Seats(0).With(seat), Message{Want: &proof.Hash})
	}
}

func (a *Agreement) verified(p *Proof) bool {
	return a.config.Domain.Verify(a.config.Roster, a.config.Digest(p.Position, p.Hash), &p.Certificate) == nil
}

// adopt keeps a verified proof with its value, if it is the best so far.
func (a *Agreement) adopt(proof *Proof, value []byte) {
	if proof == a.round.bare {
		a.round.bare = nil
	}
	if proof.improves(a.own.Proof) {
		a.own.Proof, a.own.value = proof, value
		a.changed()
	}
}

// valueOf returns the value with this hash, or nil.
func (a *Agreement) valueOf(hash quorum.Hash) []byte {
	if a.own.Proof.proves(hash) {
		return a.own.value
	}
	if p := a.round.proposal; p != nil && p.hash == hash {
		return p.value
	}
	return nil
}

// answer gives a member the value that it wants, or the decision that it has missed.
func (a *Agreement) answer(now time.Time, seat int, m *Message) {
	var value []byte
	if m.Want != nil && a.active {
		value = a.valueOf(*m.Want)
	}
	owed := a.decided() && (m.Again || !m.Proof.decides())
	if owed && !m.Proof.proves(a.own.Proof.Hash) && (m.Prevote == nil || m.Prevote.Hash != a.own.Proof.Hash) {
		value = a.own.value
	}
	if value != nil {
		if now.Sub(a.peers[seat].served) < serveGap {
			return
		}
		a.peers[seat].served = now
	}
	if owed || value != nil {
		a.send(quorum.Seats(0).With(seat), Message{Value: value})
	}
}

// broadcast announces a new status at once, and an old one ever more rarely.
func (a *Agreement) broadcast(now time.Time) {
	_, relied := a.Collectors()
	switch {
	case a.news:
		a.announce(false)
		if a.pause = firstPause; relied {
			a.repeatAt = now.Add(a.patience() + a.allowance)
			return
		}
	case a.due(now, a.repeatAt), a.hushed && !relied:
		a.open, a.repeated = a.open || a.own.Step != Waiting, a.repeated || relied
		a.announce(true)
		a.pause = min(2*a.pause, maxPause)
	default:
		return
	}
	a.repeatAt = now.Add(a.pause + a.allowance)
}

func (a *Agreement) patience() time.Duration {
	if a.own.Step == Waiting && !a.decided() {
		return proposalPatience
	}
	return votePatience
}

// announce sends this member's status. A leader adds its proposal for those
// that have yet to prevote.
func (a *Agreement) announce(again bool) {
	a.news = false
	to, m := a.audience(), Message{Again: again}
	if a.decided() && !again {
		to = a.others() // those that decided first are waiting to hear it
	}
	if bare := a.round.bare; bare != nil && !a.decided() {
		m.Want = &bare.Hash
	}
	collectors, relied := a.Collectors()
	if a.own.Step == Waiting {
		collectors = 1 << a.config.Leader(0) // there is no vote for a hub to count
	}
	spreads := a.leads() || collectors.Has(a.seat) && a.Polka()
	if a.hushed = relied && !again && !spreads && m.Want == nil; a.hushed {
		to &= collectors
		if a.decided() {
			to = 0 // most likely the decision came from there
		}
	}
	if vote := a.own.Prevote; vote != nil && a.leads() && !a.decided() {
		waiting := to &^ a.reached(Position{a.own.Round, Prevote})
		a.send(waiting, Message{Again: again, Value: a.valueOf(vote.Hash)})
		to &^= waiting
	}
	a.send(to, m)
}

func (a *Agreement) others() quorum.Seats {
	return quorum.Seats(uint64(1)<<len(a.peers)-1) &^ (1 << a.seat)
}

// audience returns those that need to hear this member's status.
func (a *Agreement) audience() quorum.Seats {
	seats := a.others()
	for seat, peer := range a.peers {
		if peer.decided && a.decided() {
			seats &^= 1 << seat
		}
	}
	return seats
}

// send adds this member's status to m.
func (a *Agreement) send(to quorum.Seats, m Message) {
	if to != 0 {
		m.Status = a.own.Status
		a.sends = append(a.sends, Send{To: to, Message: &m})
	}
}
