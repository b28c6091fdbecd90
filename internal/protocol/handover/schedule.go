package handover

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/recovery"
	"github.com/lanternet/lanternet/internal/protocol/registrant"
	"github.com/lanternet/lanternet/internal/protocol/roster"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/internal/protocol/term"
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
	// needSoon is for a leaver, whose process will not wait long, for a recovering member, for a full disk that the
	// key's root keeps full, and for as many joins as one link admits. A stranger can arrange all that, so they still
	// leave a new key in peace for some seconds.
	needSoon
	// needNow is for a split, a second eviction, and any change to a section that is under strength.
	needNow
	// needMerge is for the steps of a merge, for which another section waits too.
	needMerge
)

// Schedule decides when a member wants its key to have a successor, and then wakes the agreement.
// That is at the latest when the key is due for renewal.
type Schedule struct {
	env      *env.Env
	term     *term.Term
	roster   *roster.Roster
	renewals *recovery.Renewals
	register *registrant.Registrant

	timer      env.Timer
	wanted     time.Time // when the member first had a reason for a successor in this term
	lastWanted time.Time // the same for the last term
	// fruitless counts the renewals in a row that came of wanting something else.
	fruitless int
	// tried is the need for which the member last asked. A greater need does not wait because that one was not met.
	tried need
}

func (s *Schedule) begin() {
	s.env.Stop(&s.timer)
	s.wanted, s.lastWanted = time.Time{}, s.wanted
}

// Consider wakes the agreement if the key is due for a successor, or sets a timer for when it will be.
func (s *Schedule) Consider() {
	t := s.term
	if t.Agreement == nil || t.Decided != nil {
		return
	}
	n := s.assess()
	if n != needNone && s.wanted.IsZero() {
		s.wanted = s.env.Now
	}
	if wait := s.due(n).Sub(s.env.Now); wait > 0 {
		s.env.Set(&s.timer, wait, s.Consider)
		return
	}
	if may := s.register.MayBegin(); !may {
		return
	}
	s.tried = n
	t.Stir()
	t.Agreement.Wake(s.env.Now)
}

// ResetBackoff is for a new reason to hand over, which is not to wait because earlier handovers changed nothing.
func (s *Schedule) ResetBackoff() { s.fruitless = 0 }

// NoteSuccession counts the handover from the last term as fruitless, if it came early and changed nothing.
func (s *Schedule) NoteSuccession(last *term.Term) {
	t := s.term
	s.fruitless++
	changed := t.Key.Census != last.Key.Census || t.Pledge != last.Pledge
	if changed || t.Birth.Sub(last.Birth) >= s.env.Net.Params.Renewal {
		s.fruitless = 0
	}
}

// ResumeWait has a new term go on with the last term's wait for a batch, if the handover has left that need unmet.
func (s *Schedule) ResumeWait() {
	if s.fruitless == 0 || s.fruitless > sharedRetries {
		return
	}
	if n := s.assess(); n == needShared {
		s.wanted = s.lastWanted
	}
}

// assess brings the roster's evidence up to date, and returns the most pressing reason for a handover.
func (s *Schedule) assess() need {
	t, r := s.term, s.roster
	silent := r.Evictor.Assess()
	r.Candidates.Prune()
	joins := len(r.Candidates.Admissible())
	wish, wished := r.WishWithout(silent)
	if !t.MayShrink() {
		silent = nil // they stay listed until there is someone to replace them
	}
	reserve := func(node quorum.PublicKey) bool { return !t.Roster.Has(node) }
	lost := len(slices.DeleteFunc(slices.Clone(silent), reserve))
	weak := len(t.Roster)-lost < s.env.Net.Params.MinSeats
	if len(silent) > 0 && r.Evictor.CanWait(silent) {
		silent, lost = nil, 0
		wish, wished = r.WishWithout(nil)
	}
	switch awaited := r.Releasable() || s.renewals.Wanted() || t.RootTakesRoom; {
	case wish != chain.Change && wish != chain.Split:
		return needMerge
	case !wished && !awaited && joins+len(silent) == 0:
		return needNone
	case wish == chain.Split || lost > 1 || weak:
		return needNow
	case awaited || joins >= successor.MaxJoins:
		return needSoon
	}
	return needShared
}

// due is the one rule for when to hand over. It returns the time at which a need is to be acted on.
func (s *Schedule) due(n need) time.Time {
	t, params := s.term, &s.env.Net.Params
	renewal := t.Birth.Add(params.Renewal)
	if n == needNone {
		return renewal
	}
	at := t.Began
	if n == needSoon && t.Follows && s.renewals.Wanted() {
		at = at.Add(params.Silence / 15) // the member counts as crashed meanwhile, and can ask only so often
	} else if n <= needSoon && t.Follows {
		at = at.Add(params.Silence / 3)
	}
	if n == needShared {
		// One fault may strike every section at the same moment, so each key waits a different time.
		at = timer.Later(at, s.wanted.Add(params.Batch/512*time.Duration(256+int(t.Ref.ID[1]))))
	}
	if n == needShared && s.env.Loaded() {
		// Full machines cannot serve many handovers at once, however short the network's batch is.
		at = timer.Later(at, s.wanted.Add(2*params.Silence/256*time.Duration(t.Ref.ID[1])))
	}
	if s.fruitless > 0 && n <= s.tried {
		doublings := s.fruitless - 1
		if n == needMerge {
			// The sibling may have stopped serving, so a merge backs off only once bad leaders cannot be the reason.
			doublings = max(0, doublings-t.Roster.Witnesses())
		}
		wait := min(backoff<<min(doublings, 8), maxBackoff)
		at = timer.Later(at, t.Began.Add(wait))
	}
	return timer.Earlier(at, renewal)
}
