package clientcore

import (
	"slices"

	"github.com/lanternet/lanternet/mail"
)

// Bind says that the Count letters after a position are acknowledged together or not at all, as the parts of a file
// are. It replaces an earlier Bind after the same position, so a Count of 0 undoes that.
type Bind struct {
	Identity *Identity
	Stream   mail.Stream
	After    mail.Position
	Count    uint64
}

func (in Bind) apply(m *Machine) {
	cursors := m.inboxOf(in.Identity).cursors
	at := cursors[in.Stream]
	at.bound = slices.DeleteFunc(at.bound, func(old Bind) bool {
		return old.After == in.After || old.After.Number+old.Count <= at.acked.Number
	})
	if in.Count > 0 {
		at.bound = append(at.bound, in)
	}
	cursors[in.Stream] = at
}

// whole returns the latest position, up to a given one, that divides no bound letters.
func (at *cursor) whole(position mail.Position) mail.Position {
	for _, b := range at.bound {
		if b.After.Number < position.Number && position.Number < b.After.Number+b.Count {
			return b.After
		}
	}
	return position
}
