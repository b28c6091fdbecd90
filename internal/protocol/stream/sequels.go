package stream

import (
	"slices"

	"github.com/lanternet/lanternet/mail"
)

// Sequels finds the inboxes that hold the rest of a stream, behind its gaps. Only a quorum that has lost mail opens one.
type Sequels struct {
	entries *entries
	bodies  *Bodies
	bases   map[mail.Stream][]mail.Position // in order, by the original stream
}

func (s *Sequels) note(e *Entry) {
	if !e.Stream.IsSequel() {
		return
	}
	original := e.Stream.Original()
	switch i, noted := slices.BinarySearchFunc(s.bases[original], e.Stream.Base, order); {
	case noted != e.Empty():
	case !noted:
		s.bases[original] = slices.Insert(s.bases[original], i, e.Stream.Base)
	case len(s.bases[original]) > 1:
		s.bases[original] = slices.Delete(s.bases[original], i, i+1)
	default:
		delete(s.bases, original)
	}
}

// inboxes returns the original inbox of a stream, and then its sequels.
func (s *Sequels) inboxes(name mail.Stream) []*Entry {
	all := []*Entry{s.entries.get(mail.Inbox, name.Original())}
	for _, base := range s.bases[name.Original()] {
		all = append(all, s.entries.get(mail.Inbox, name.Sequel(base)))
	}
	return all
}

// Reach returns the last position of an inbox that a member may sign for, as the sender numbers it.
func (s *Summary) Reach() mail.Position {
	if s.Vouched().Number == 0 {
		return mail.Position{}
	}
	return s.Stream.OriginalPosition(s.Vouched())
}

// Open reports whether an inbox may take mail. A sequel may once this node has seen a live certificate for it.
func (s *Summary) Open() bool { return !s.Stream.IsSequel() || s.Witnessed().Number > 0 }

// Furthest returns the open inbox of a stream that reaches furthest.
func (s *Sequels) Furthest(name mail.Stream) *Entry {
	furthest := s.entries.get(mail.Inbox, name.Original())
	for _, base := range s.bases[furthest.Stream] {
		if e := s.entries.get(mail.Inbox, name.Sequel(base)); e.Open() && e.Reach().Number > furthest.Reach().Number {
			furthest = e
		}
	}
	return furthest
}

// For returns the name of the open inbox in which the message with some original number belongs.
func (s *Sequels) For(name mail.Stream, number uint64) mail.Stream {
	for _, e := range slices.Backward(s.inboxes(name)) {
		if e.Open() && e.Stream.Base.Number < number {
			return e.Stream
		}
	}
	return name
}

// Has reports whether any inbox of a stream has had the message with some original number, even as unverified.
func (s *Sequels) Has(name mail.Stream, number uint64) bool {
	return slices.ContainsFunc(s.inboxes(name), func(e *Entry) bool {
		return number > e.Stream.Base.Number && number-e.Stream.Base.Number <= e.Head.Number
	})
}

// Vouch reports whether a sequel lets a member sign the receipt for an original position.
func (s *Sequels) Vouch(name mail.Stream, original mail.Position) bool {
	return !name.IsSequel() && slices.ContainsFunc(s.inboxes(name)[1:], func(e *Entry) bool {
		own := e.Stream.OwnPosition(original)
		return own.Number > 0 && own.Number <= e.Witnessed().Number && s.bodies.holds(e, own)
	})
}

// Gap returns the messages that are missing directly before a stream's furthest inbox.
func (s *Sequels) Gap(name mail.Stream) mail.Gap {
	if len(s.bases[name]) == 0 {
		return mail.Gap{}
	}
	gap := mail.Gap{First: 1, Last: s.Furthest(name).Stream.Base.Number}
	for _, e := range s.inboxes(name) {
		if e.Stream.Base.Number < gap.Last {
			gap.First = max(gap.First, e.Reach().Number+1)
		}
	}
	if gap.First > gap.Last {
		return mail.Gap{}
	}
	return gap
}

// Follow reports whether a stream has an open sequel that begins after a number.
func (s *Sequels) Follow(name mail.Stream, number uint64) bool {
	return slices.ContainsFunc(s.inboxes(name), func(e *Entry) bool { return e.Open() && e.Stream.Base.Number == number })
}

// Passed reports whether a later sequel has gone at least as far as a position of an inbox. That number then has had
// its receipt.
func (s *Sequels) Passed(name mail.Stream, p mail.Position) bool {
	furthest := s.Furthest(name)
	return furthest.Stream.Base.Number > name.Base.Number && p.Number <= furthest.Reach().Number-name.Base.Number
}

// Repeats reports whether an earlier inbox has had all the numbers of a sequel, up to a position.
func (s *Sequels) Repeats(name mail.Stream, p mail.Position) bool {
	return slices.ContainsFunc(s.inboxes(name), func(e *Entry) bool {
		return e.Open() && e.Stream.Base.Number < name.Base.Number && name.OwnPosition(e.Reach()).Number >= p.Number
	})
}
