package agreement

import "github.com/lanternet/lanternet/quorum"

// A member that has lost its record may have voted, and may have been locked. It goes from round to round with the rest, but votes for no value
// until neither can matter. Suppose that all the others have said how far they had come since it lost the record, and that none was beyond round r.
//
//   - Nobody enters a round before a quorum has reached the last, so it cannot have prevoted beyond r+1, nor precommitted beyond r.
//   - Once they have all left r, any value that its precommit can help to decide has an honest member locked on it, which shows that polka or a later one.
//
// So from r+2 on it votes as if it were locked on the latest polka. This holds while the hostile and the forgetful together are fewer than a quorum.
// It can spare some of the others in both steps, if those too are still fewer: all that it needs is one in each quorum that is honest and remembers.

// wariness is what such a member has learned so far.
type wariness struct {
	asked   bool
	others  quorum.Seats
	spares  func(quorum.Seats) bool // whether it can do without some of those
	reached uint32                  // the latest round that any of the rest was in
}

// Beware says that this member may have lost some of its record.
func (a *Agreement) Beware() { a.wary = new(wariness) }

// Furthest tells a wary member the latest round that any of the others has been in. Only those that are known to be gone for good may be left out.
func (a *Agreement) Furthest(others quorum.Seats, round uint32) {
	if a.wary != nil && !a.wary.asked {
		*a.wary = wariness{asked: true, others: others, spares: func(quorum.Seats) bool { return false }, reached: round}
	}
}

// Bound is Furthest for a member that can spare some of the others. It may be called again as more of them are heard.
func (a *Agreement) Bound(others quorum.Seats, spares func(quorum.Seats) bool, round uint32) {
	if w := a.wary; w != nil {
		if w.asked {
			round = min(round, w.reached)
		}
		*w = wariness{asked: true, others: others, spares: spares, reached: round}
	}
}

// Reassure says that the member cannot have voted after all.
func (a *Agreement) Reassure() { a.wary = nil }

// Wary reports whether the member still votes for no value. If it has ceased to be after Furthest, no honest member had decided when it was asked.
func (a *Agreement) Wary() bool { return a.wary != nil }

// Awaited returns the members that keep this one wary, once it has itself come far enough.
func (a *Agreement) Awaited() quorum.Seats {
	if !a.wary.outrun(a.own.Round) {
		return 0
	}
	awaited := a.wary.others &^ a.reached(Position{Round: a.wary.reached + 1})
	for seat := range (a.wary.others &^ awaited).All() {
		if proof := a.peers[seat].latest.Proof; proof != nil && proof.improves(a.own.Proof) && a.verified(proof) {
			awaited = awaited.With(seat) // its value has been asked for
		}
	}
	if a.wary.spares(awaited) {
		return 0
	}
	return awaited
}

// outrun reports whether a round is one in which the member cannot have voted.
func (w *wariness) outrun(round uint32) bool {
	return w != nil && w.asked && uint64(round) >= uint64(w.reached)+2
}

// sitsOut reports whether a round is one of the last two in which it may have. Earlier ones are not hurried, since a liar can name any round.
func (w *wariness) sitsOut(round uint32) bool {
	return w != nil && w.asked && round >= w.reached && !w.outrun(round)
}

// recover ends a member's wariness, if it is time to.
func (a *Agreement) recover() bool {
	if !a.wary.outrun(a.own.Round) || a.Awaited() != 0 {
		return false
	}
	a.wary, a.own.lock, a.dirty = nil, a.own.Proof, true
	return true
}
