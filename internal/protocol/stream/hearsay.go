package stream

import (
	"bytes"
	"maps"
	"slices"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// A member that is catching up must take mail that it may have signed for, even if the evidence has expired. But
// whoever has kept that key can forge such evidence. So the box says that its mark is hearsay, in the member's tree
// too. The member neither signs for it nor counts as a witness to it, until live evidence or a root confirms it. A root
// may have an inbox's mail as hearsay too. The one exception is a position that the recipient has acknowledged, for
// which a member signs on the recipient's word.

// codeHearsay also gives the box's end, which no box with hearsay has. The other fields must have been coded.
func (s *Summary) codeHearsay(c *wire.Coder) {
	const hearsay, ending uint8 = 1, 2
	var kind uint8
	if s.Hearsay {
		kind = hearsay
	} else if s.Ends > 0 && s.Finished() {
		kind = ending
	}
	wire.Small(c, &kind, ending)
	if c.Reading() {
		s.Hearsay, s.Ends = kind == hearsay, 0
	}
	if kind == ending {
		s.Ends.Code(c)
		c.Require(s.Ends > 0 && s.Finished(), "a box ends that is not finished")
	}
	if s.Hearsay {
		s.Firsthand.Code(c)
		c.Require(s.Firsthand.Number <= s.Attested().Number, "what is firsthand lies beyond the hearsay")
	}
}

// Witnessed returns the last attested mark that a box has had from a root, or on evidence that was live.
func (s *Summary) Witnessed() mail.Position {
	if s.Hearsay {
		return s.Firsthand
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

// confirm notes that live evidence has been seen for a position, which may be zero.
func (l *Ledger) confirm(e *Entry, attested mail.Position) {
	switch {
	case !e.Hearsay:
	case attested == e.Attested():
		e.Hearsay, e.Firsthand = false, mail.Position{}
	case attested.Number > e.Firsthand.Number && l.Bodies.holds(e, attested):
		e.Firsthand = attested
	}
}

// Doubted returns the inboxes that hold hearsay, in order.
func (l *Ledger) Doubted() []Slot { return l.doubted(mail.Inbox) }

func (l *Ledger) doubted(box mail.Box) []Slot {
	slots := slices.SortedFunc(maps.Keys(l.hearsay), func(a, b Slot) int { return bytes.Compare(a[:], b[:]) })
	return slices.DeleteFunc(slots, func(slot Slot) bool { return l.hearsay[slot] != box })
}

// ConfirmOutboxes is for a ledger that has adopted a root. Whatever hearsay is left in them is the root's word.
func (l *Ledger) ConfirmOutboxes() {
	for _, slot := range l.doubted(mail.Outbox) {
		if before, ok := l.entries.at(slot); ok {
			e := l.Versions.edit(before)
			l.confirm(e, e.Attested())
			l.save(slot, before, e)
		}
	}
}

func (l *Ledger) noteHearsay(slot Slot, e *Entry) {
	if e.Hearsay {
		l.hearsay[slot] = e.Box
	} else {
		delete(l.hearsay, slot)
	}
}
