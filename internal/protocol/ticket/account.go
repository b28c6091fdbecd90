package ticket

import (
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Account is all that one anchor remembers of one IP address.
//
// An anchor signs for one node in a slot at a time. The node may replace a claim that the anchor does not keep, since
// too few may have signed it, and the anchor then never keeps the earlier claim. The signers of one claim and the
// keepers of another share an honest anchor. So a slot yields one place in a ticket's lifetime.
type Account struct {
	Seen   time.Time     // when the address last answered
	Credit time.Duration // for how long it has, since its last ticket
	Spent  []Spent
	Kept   []Ticket // certified claims, without proofs, and at most one for each slot
}

// Spent is a slot that the anchor has signed for.
type Spent struct {
	Claim
	Until time.Time
}

// Code implements the canonical encoding.
func (s *Spent) Code(c *wire.Coder) {
	s.Claim.Code(c)
	c.Time(&s.Until)
}

// Code implements the canonical encoding.
func (a *Account) Code(c *wire.Coder) {
	c.Time(&a.Seen)
	wire.Small(c, &a.Credit, math.MaxInt64)
	wire.List(c, &a.Spent, MaxSlots)
	wire.List(c, &a.Kept, MaxSlots)
}

// Answered notes that the address has been dialled back. It cannot save up for more than one ticket.
func (a *Account) Answered(limits Limits, now time.Time) {
	if gap := now.Sub(a.Seen); gap > 0 && gap <= limits.Lapse() {
		a.Credit = min(a.Credit+gap, limits.DialBack)
	}
	a.Seen = now
	a.Spent = slices.DeleteFunc(a.Spent, func(s Spent) bool { return !now.Before(s.Until) })
}

// NewClaim words a claim under the latest revision.
func (l Limits) NewClaim(n *chain.Network, now time.Time, node quorum.PublicKey, ip IP, slot int) Claim {
	now = chain.Millis(now)
	return Claim{n.LatestID(), node, ip, slot, now, chain.Millis(now.Add(l.Lifetime))}
}

// Fresh reports whether a claim may still gather signatures. By the time that it may not, its address has paid for another.
func (l Limits) Fresh(n *chain.Network, now time.Time, m *Claim) bool {
	return now.Sub(m.Issued) <= l.DialBack+n.Params.Skew && m.Issued.Sub(now) <= n.Params.Skew
}

// Spend pays for a claim, if it is in order and the address has the credit and the slot. The caller has just dialled its node there.
// Once that is on disk, the anchor may sign.
func (a *Account) Spend(n *chain.Network, limits Limits, now time.Time, m Claim) {
	worded := m == limits.NewClaim(n, m.Issued, m.Node, m.IP, m.Slot)
	if !worded || !limits.Fresh(n, now, &m) || m.Slot >= limits.Slots || a.Wait(limits, now, m.Slot, m.Node) > 0 {
		return
	}
	sameSlot := func(s Spent) bool { return s.Slot == m.Slot }
	if i := slices.IndexFunc(a.Spent, sameSlot); i >= 0 && !m.Replaces(a.Spent[i].Claim) {
		return
	}
	a.Spent = slices.DeleteFunc(a.Spent, sameSlot)
	// A claim that is backdated frees its slot no sooner for that.
	a.Credit, a.Spent = 0, append(a.Spent, Spent{m, chain.Millis(now.Add(limits.Lifetime + n.Params.Skew))})
}

// Replaces reports whether a claim is a later one of the same node for the same slot.
func (m *Claim) Replaces(old Claim) bool {
	sameSlot := m.IP == old.IP && m.Slot == old.Slot
	return sameSlot && m.Node == old.Node && m.Issued.After(old.Issued)
}

// Keeps reports whether the account has a claim's certificate.
func (a *Account) Keeps(m Claim) bool {
	return slices.ContainsFunc(a.Kept, func(t Ticket) bool { return t.Claim == m })
}

// Keep adds a certified claim, and reports whether it could: it must be good, and no other may hold its slot.
func (a *Account) Keep(n *chain.Network, now time.Time, t Ticket) bool {
	a.Kept = slices.DeleteFunc(a.Kept, func(old Ticket) bool { return !now.Before(old.Expires) })
	if slices.ContainsFunc(a.Kept, func(old Ticket) bool { return old.Slot == t.Slot }) {
		return false
	}
	if slices.ContainsFunc(a.Spent, func(s Spent) bool { return s.Replaces(t.Claim) }) {
		return false
	}
	if _, err := t.certified(n, now); err != nil {
		return false
	}
	a.Kept = append(a.Kept, Ticket{Claim: t.Claim, Certificate: t.Certificate})
	return true
}

// Wait returns how much longer the address must go on answering before a node there can have a slot.
func (a *Account) Wait(limits Limits, now time.Time, slot int, node quorum.PublicKey) time.Duration {
	wait := max(limits.DialBack-a.Credit, 0)
	for _, s := range a.Spent {
		replaceable := s.Node == node && now.Before(s.Expires) && !a.Keeps(s.Claim)
		if s.Slot == slot && !replaceable {
			wait = max(wait, s.Until.Sub(now))
		}
	}
	for _, t := range a.Kept {
		if t.Slot == slot {
			wait = max(wait, t.Expires.Sub(now))
		}
	}
	return wait
}

// Paid returns the last claim that a node has paid for. So one that has lost its disk gets its ticket back.
// One that the others have certified counts too, since this anchor may have been the last to be asked, or have lost its own disk.
func (a *Account) Paid(node quorum.PublicKey) (last Claim, paid bool) {
	for _, s := range a.Spent {
		if s.Node == node {
			last, paid = s.Claim, true
		}
	}
	for _, t := range a.Kept {
		if t.Node == node && (!paid || t.Issued.After(last.Issued)) {
			last, paid = t.Claim, true
		}
	}
	return last, paid
}

// Idle reports whether the account may be forgotten.
func (a *Account) Idle(limits Limits, now time.Time) bool {
	return now.Sub(a.Seen) > limits.Lifetime && !slices.ContainsFunc(a.Spent, func(s Spent) bool { return now.Before(s.Until) }) &&
		!slices.ContainsFunc(a.Kept, func(t Ticket) bool { return now.Before(t.Expires) })
}
