package model

import (
	"slices"
	"testing"
)

// A reader follows its mailbox at a liar, which serves no mail. It audits the other members itself, unless the liar has
// passed on enough of their statements that the mailbox is empty. Two of those members lie too, or lack the mail, and one
// is honest and has it.
// The liar can get an honest statement at any moment, and show it at any later one.

const (
	auditTicks = 2 // between two audits
	otherLiars = 2 // who have the first seats
	memberLead = 3 // of the honest member over the reader
	lastMail   = 4 // the latest tick at which the mail comes
)

// following counts ticks from the subscription. Each time but Now is stored plus one, so that zero means never.
type following struct {
	Now, Mail, Audit int8
	Checked          [3]int8 // by an audit or a statement
	Audited          [3]bool
	First            [3]int8 // the earliest time that a member's statements bear, by its own clock
	Found            bool
}

type stating struct{ flaw }

const (
	believesClocks  flaw = "a statement is as old as its time says"
	outlivesPass    flaw = "a statement does not name the subscription"
	anyoneWillDo    flaw = "one recent statement is enough"
	auditsTheNearer flaw = "an audit may go to a member that has lately made a statement"
)

const withheldTooLong = "mail is withheld for longer than an audit for each liar"

func (stating) Finished(s following) bool { return s.Found }
func (stating) Owes(following) promise    { return everyRun }

func (stating) Broken(s following) string {
	if s.Mail > 0 && !s.Found && s.Now+1 > s.Mail+(otherLiars+1)*auditTicks {
		return withheldTooLong
	}
	return ""
}

// covered reports whether k members have been checked in the last k periods, for each k up to the number of liars.
func (m stating) covered(s following) bool {
	slices.Sort(s.Checked[:])
	for k := 1; k <= otherLiars+1 && (k == 1 || m.flaw != anyoneWillDo); k++ {
		if at := s.Checked[len(s.Checked)-k]; at == 0 || s.Now+1 >= at+int8(k)*auditTicks {
			return false
		}
	}
	return true
}

func (m stating) Moves(s following, move mover[following]) {
	if s.Found {
		return
	}
	if next := s; s.Mail == 0 {
		next.Mail = s.Now + 1
		move("mail comes", true, next)
	}
	due := s.Now+1 >= max(s.Audit, 1)+auditTicks && !m.covered(s)
	if next := s; !due && (s.Mail > 0 || s.Now < lastMail) {
		next.Now++
		move("tick", true, next)
	}
	for seat := range s.Checked {
		next := s
		next.Checked[seat] = s.Now + 1
		if seat < otherLiars {
			move("a liar states", false, next)
		} else {
			m.show(s, seat, move)
		}
		if due && m.mayAudit(s, seat) {
			next.Audit, next.Found = s.Now+1, seat >= otherLiars && s.Mail > 0
			next.Audited[seat] = m.flaw == auditsTheNearer
			move("audit", true, next)
		}
	}
}

func (m stating) mayAudit(s following, seat int) bool {
	if m.flaw == auditsTheNearer {
		return !s.Audited[seat] || !slices.Contains(s.Audited[:], false)
	}
	return s.Checked[seat] == slices.Min(s.Checked[:])
}

// show passes on each statement that an honest member could have made so far.
func (m stating) show(s following, seat int, move mover[following]) {
	earliest := int8(0)
	if m.flaw == outlivesPass {
		earliest = -memberLead
	}
	for made := earliest; made <= s.Now; made++ {
		next, bears := s, made+memberLead+1
		if s.First[seat] == 0 || bears < s.First[seat] {
			next.First[seat] = bears
		}
		since := bears - next.First[seat]
		if m.flaw == believesClocks {
			since = bears - 1
		}
		if s.Mail == 0 || made+1 < s.Mail {
			next.Checked[seat] = max(s.Checked[seat], min(since, s.Now)+1)
		}
		move("show a statement", false, next)
	}
}

func TestStatementsStandForAudits(t *testing.T) {
	t.Parallel()
	check(t, "sound", stating{sound}, "")
	for _, f := range []flaw{believesClocks, outlivesPass, anyoneWillDo, auditsTheNearer} {
		check(t, string(f), stating{f}, withheldTooLong)
	}
}
