package stream

import (
	"bytes"
	"maps"
	"slices"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// A member that is catching up must take mail that it may have signed for, even if the evidence has expired. But
// whoever has kept that key can forge such evidence. So the box says that its mark is unverified, in the member's tree
// too. The member neither signs for it nor counts as a witness to it, until live evidence or a root confirms it. A root
// may have an inbox's mail as unverified too. The one exception is a position that the recipient has acknowledged, for
// which a member signs on the recipient's word and the sender's.

// codeUnverified also gives the box's end, which no box with unverified mail has, and its lift. The other fields must
// have been coded.
func (s *Summary) codeUnverified(c *wire.Coder) {
	const unverified, ending, liftFollows uint8 = 1, 2, 3
	var kind uint8
	if s.Unverified {
		kind = unverified
	} else if s.Ends > 0 && s.Finished() {
		kind = ending
	}
	if s.Lift.Number > 0 {
		kind += liftFollows
	}
	wire.Small(c, &kind, ending+liftFollows)
	if c.Reading() {
		s.Unverified, s.Ends, s.Lift = kind%liftFollows == unverified, 0, mail.Lift{}
	}
	if kind >= liftFollows {
		s.Lift.Code(c)
		kind -= liftFollows
	}
	if kind == ending {
		s.Ends.Code(c)
		c.Require(s.Ends > 0 && s.Finished(), "a box ends that is not finished")
	}
	if s.Unverified {
		s.Verified.Code(c)
		c.Require(s.Verified.Number <= s.Attested().Number, "what is verified lies beyond what is not")
	}
}

// Witnessed returns the last attested mark that a box has had from a root, or on evidence that was live.
func (s *Summary) Witnessed() mail.Position {
	if s.Unverified {
		return s.Verified
	}
	return s.Attested()
}

// Vouched returns the last position of an inbox that a member may sign for: what it has witnessed, or else what the
// recipient has acknowledged. No expired key can forge that, and the mail before it is owed to nobody. Its bodies are
// gone, so no source could certify it again.
func (s *Summary) Vouched() mail.Position {
	if seen := s.Witnessed(); seen.Number >= s.Released.Number {
		return seen
	}
	return s.Released
}

// SignedRelease returns a header which shows that the sender's chain runs through an inbox's release, or none. It tries
// some that are shown, and the inbox's own. An acknowledgement does not show that, since a recipient that discards mail
// signs whatever head a member has listed.
func (l *Ledger) SignedRelease(e *Entry, shown []mail.Header) []mail.Header {
	for _, h := range slices.Concat(shown, e.Rivals, mail.Headers(l.First(e, 0, e.Head.Number, 1)...)) {
		if position, err := h.Check(l.net, e.Stream); err == nil && (position == e.Released || h.After == e.Released) {
			return []mail.Header{h}
		}
	}
	return nil
}

// confirm notes that live evidence has been seen for a position, which may be zero.
func (l *Ledger) confirm(e *Entry, attested mail.Position) {
	switch {
	case !e.Unverified:
	case attested == e.Attested():
		e.Unverified, e.Verified = false, mail.Position{}
	case attested.Number > e.Verified.Number && l.Bodies.holds(e, attested):
		e.Verified = attested
	}
}

// UnverifiedInboxes returns the inboxes that hold unverified mail, in order.
func (l *Ledger) UnverifiedInboxes() []Slot { return l.unverifiedIn(mail.Inbox) }

func (l *Ledger) unverifiedIn(box mail.Box) []Slot {
	slots := slices.SortedFunc(maps.Keys(l.unverified), func(a, b Slot) int { return bytes.Compare(a[:], b[:]) })
	return slices.DeleteFunc(slots, func(slot Slot) bool { return l.unverified[slot] != box })
}

// ConfirmOutboxes is for a ledger that has adopted a root. Whatever unverified mail is left in them is the root's word.
func (l *Ledger) ConfirmOutboxes() {
	for _, slot := range l.unverifiedIn(mail.Outbox) {
		if before, ok := l.entries.at(slot); ok {
			e := l.Versions.edit(before)
			l.confirm(e, e.Attested())
			l.save(slot, before, e)
		}
	}
}

func (l *Ledger) noteUnverified(slot Slot, e *Entry) {
	if e.Unverified {
		l.unverified[slot] = e.Box
	} else {
		delete(l.unverified, slot)
	}
}
