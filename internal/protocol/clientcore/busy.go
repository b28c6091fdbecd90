package clientcore

import (
	"fmt"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/mail"
)

// busyFor returns for how much longer the client holds its section's word that it is busy. Meanwhile it does nothing
// only because it waits: it makes no paired calls, pings, inquiries, audits or refreshes.
func (s *section) busyFor() time.Duration { return max(s.busyUntil.Sub(s.m.now), 0) }

func (s *section) busy() bool { return s.busyFor() > 0 }

// nextProbe returns when one stream may ask again ahead of its time. The gap is for all streams together.
func (s *section) nextProbe(gap time.Duration) time.Time {
	return timer.Later(s.probed.Add(gap), s.busyUntil)
}

// takeBusy takes such a word from a member. It checks only one that is newer than the last, so one check serves all
// streams. A word that has run out, or is under another key than the client's newest, says nothing.
func (s *section) takeBusy(from *member, word *mail.Busy) error {
	head, left := s.m.trust.head(), word.Left(s.m.now)
	if word.Key.Generation > head.Generation {
		s.refreshUnless(mail.BusyPeriod)
	}
	if left <= 0 || word.Key != head.Ref || !word.Period.After(s.busyPeriod) {
		return nil
	}
	if err := word.Verify(s.m.network, head.Roster); err != nil {
		return s.m.judge(from, fmt.Errorf("%w: the statement that the section is overloaded: %w", chain.ErrInvalid, err))
	}
	s.busyPeriod, s.busyUntil = word.Period, timer.Later(s.busyUntil, s.m.now.Add(left))
	return nil
}
