package membership

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/quorum"
)

// After a handover that changed nothing, the same need waits for backoff, doubling up to maxBackoff.
const (
	backoff    = 2 * time.Second
	maxBackoff = 2 * time.Minute
)

// sharedRetries is how many renewals in a row do not start the wait for a batch again. A hostile leader can renew the
// key in place of admitting a newcomer. But a newcomer that avoids the leaders has the same effect, so they are few.
const sharedRetries = 2

// need is how much a section needs its next handover.
type need uint8

const (
	// needNone leaves the key in peace until it is due for renewal.
	needNone need = iota
	// needShared is for changes that may wait to share a handover: joins, and one eviction.
	needShared
	// needSoon is for a leaver, whose process will not wait long, for a member that has forgotten what it signed, and for as many joins as one link
	// admits. A stranger can arrange all that, so they still leave a new key in peace for some seconds.
	needSoon
	// needNow is for a split, a second eviction, and any change to a section that is under strength.
	needNow
	// needMerge is for the steps of a merge, for which another section waits too.
	needMerge
)

// schedule is what a member remembers of the handovers that it has asked for.
type schedule struct {
	// fruitless counts the renewals in a row that came of wanting something else.
	fruitless int
	// tried is the need for which it last asked. A greater one does not wait because that one was not met.
	tried need
}

// need returns the most pressing reason that this member sees for a handover.
func (m *Membership) need() need {
	t := m.term
	silent, joins := m.silent(), len(m.admissible())
	wish, wished := m.wishWithout(silent)
	if !m.mayShrink() {
		silent = nil // they stay listed until there is someone to replace them
	}
	lost := len(slices.DeleteFunc(slices.Clone(silent), func(node quorum.PublicKey) bool { return !t.Roster.Has(node) }))
	weak := len(t.Roster)-lost < m.env.Net.Params.MinSeats
	if len(silent) > 0 && m.evictionsWait(silent) {
		silent, lost = nil, 0
		wish, wished = m.wishWithout(nil)
	}
	switch {
	case wish != chain.Change && wish != chain.Split:
		return needMerge
	case !wished && !m.releasable() && !t.renewing && joins+len(silent) == 0:
		return needNone
	case wish == chain.Split || lost > 1 || weak:
		return needNow
	case m.releasable() || t.renewing || joins >= maxJoins:
		return needSoon
	}
	return needShared
}

// due is the one rule for when to hand over. It returns the time at which a need is to be acted on.
func (m *Membership) due(n need) time.Time {
	t, params := m.term, &m.env.Net.Params
	renewal := t.Birth.Add(params.Renewal)
	if n == needNone {
		return renewal
	}
	at := t.began
	if n == needSoon && t.follows && t.renewing {
		at = at.Add(params.Silence / 15) // the member counts as crashed meanwhile, and can ask only so often
	} else if n <= needSoon && t.follows {
		at = at.Add(params.Silence / 3)
	}
	if n == needShared {
		// One fault may strike every section at the same moment, so each key waits a different time.
		at = timer.Later(at, t.wanted.Add(params.Batch/512*time.Duration(256+int(t.Ref.ID[1]))))
	}
	if n == needShared && m.env.Loaded() {
		// Full machines cannot serve many handovers at once, however short the network's batch is.
		at = timer.Later(at, t.wanted.Add(2*params.Silence/256*time.Duration(t.Ref.ID[1])))
	}
	if m.fruitless > 0 && n <= m.tried {
		doublings := m.fruitless - 1
		if n == needMerge {
			// The sibling may have stopped serving, so it backs off only once bad leaders cannot be the reason.
			doublings = max(0, doublings-t.Roster.Witnesses())
		}
		wait := min(backoff<<min(doublings, 8), maxBackoff)
		at = timer.Later(at, t.began.Add(wait))
	}
	return timer.Earlier(at, renewal)
}

// keepWanting has a new term go on with the last one's wait for a batch, if its handover has left that need unmet.
func (m *Membership) keepWanting(last *term) {
	if unmet := m.fruitless > 0 && m.fruitless <= sharedRetries; unmet && m.need() == needShared {
		m.term.wanted = last.wanted
	}
}

// consider starts the agreement if the key is due for a successor, or sets a timer for when it will be.
func (m *Membership) consider() {
	t := m.term
	if t.agreement == nil || t.decided != nil {
		return
	}
	n := m.need()
	if n != needNone && t.wanted.IsZero() {
		t.wanted = m.env.Now
	}
	if wait := m.due(n).Sub(m.env.Now); wait > 0 {
		m.env.Set(&t.reconsider, wait, m.consider)
		return
	}
	m.tried, m.stirred = n, true
	t.agreement.Wake(m.env.Now)
}
