package clientcore

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A follower checks its member against the others, by an audit or by a statement that its member passes on.
//
// Invariant: it audits unless k other members have been checked in the last k times latestAudit, for each k under a
// quorum. With the primary those are a quorum, which shares an honest member with the signers of any receipt. Each audit
// goes to a member that was checked longest ago. So each member that lies or lacks the mail hides it for one latestAudit
// at most, whatever statements it makes or keeps back.

// statementsFor bounds how long a subscription's statements count, since clocks drift. Its pass expires sooner.
const statementsFor = 10 * time.Minute

// checks is what a follower has had from other members during one subscription.
type checks struct {
	subscription mail.Subscription
	began        time.Time
	members      []check
	stated       time.Time // when the latest statement of an empty mailbox was made, at the earliest
}

// check is the part of one member.
type check struct {
	member quorum.PublicKey
	at     time.Time // when it was last audited, or had no mail
	first  time.Time // the earliest time that its statements bear
}

func (c *checks) index(member quorum.PublicKey) int {
	return slices.IndexFunc(c.members, func(other check) bool { return other.member == member })
}

// at returns when a member was last checked, or zero.
func (c *checks) at(member quorum.PublicKey) time.Time {
	if i := c.index(member); i >= 0 {
		return c.members[i].at
	}
	return time.Time{}
}

// of returns a member's part, which it adds if there is none.
func (c *checks) of(member quorum.PublicKey) *check {
	if c.index(member) < 0 {
		c.members = append(c.members, check{member: member})
	}
	return &c.members[c.index(member)]
}

// audited notes that an audit begins, and forgets those who have lost their seats.
func (c *checks) audited(now time.Time, member quorum.PublicKey, roster quorum.Roster) {
	c.members = slices.DeleteFunc(c.members, func(other check) bool { return !roster.Has(other.member) })
	c.of(member).at = now
}

// note takes a statement that covers the subscription. A member's clock may be minutes ahead, so its statement counts as
// made when the subscription began, plus the time by which it follows that member's first.
func (c *checks) note(now time.Time, s *mail.Statement) {
	m := c.of(s.Member)
	if m.first.IsZero() || s.Time.Before(m.first) {
		m.first = s.Time
	}
	if made := c.began.Add(min(s.Time.Sub(m.first), now.Sub(c.began))); s.Empty {
		m.at, c.stated = timer.Later(m.at, made), timer.Later(c.stated, made)
	}
}

// spared returns for how much longer statements spare an audit. That is not positive if one is due.
func (c *checks) spared(now time.Time, roster quorum.Roster) time.Duration {
	var ages []time.Duration
	for _, m := range c.members {
		if roster.Has(m.member) && !m.at.IsZero() {
			ages = append(ages, now.Sub(m.at))
		}
	}
	others := roster.Quorum() - 1
	if c.stated.IsZero() || len(ages) < others {
		return 0
	}
	slices.Sort(ages)
	left := latestAudit - now.Sub(c.stated)
	for i, age := range ages[:others] {
		left = min(left, time.Duration(i+1)*latestAudit-age)
	}
	return left
}

// stated takes a statement that a member has passed on. The member has not checked it, so a false one is no fault.
func (f *follower) stated(from *subscription, s *mail.Statement) {
	now, section := f.m.now, &f.m.section
	if from != f.primary || s.Member == from.member.Key || now.Sub(f.checks.began) > statementsFor {
		return
	}
	if !section.key.Roster.Has(s.Member) || !s.Covers(f.m.network, &f.checks.subscription) {
		return
	}
	f.checks.note(now, s)
	section.audited = s.Serving
}

func (d *drainer) stated(*subscription, *mail.Statement) {}

// notDue rules out the primary, and each member that was checked later than some other.
func (f *follower) notDue() func(*member) bool {
	oldest := f.m.now
	for _, m := range f.m.section.members {
		if m != f.primary.member {
			oldest = timer.Earlier(oldest, f.checks.at(m.Key))
		}
	}
	return func(m *member) bool { return m == f.primary.member || f.checks.at(m.Key).After(oldest) }
}
