package repair

import (
	"cmp"
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A closing state must be able to hold a mark whose evidence has expired since it was stored, or one member's could
// stop a handover. But whoever has kept that key can forge such evidence. So it is in doubt, and by itself destroys
// nothing.
//
// There is one rule, for each box by itself: the state must satisfy the reports of all but a third of the members.
// Whatever a quorum has signed for is in one of those, since over a third are honest and have signed. A state satisfies
// a report if it keeps all of its mail, or if what it drops is owed to nobody. That is so if the report has it only as
// unverified mail, or if over a third of the members have seen live evidence against it, since one of those is honest.
//
// The honest members' reports are enough for that. They have seen only one chain certified. And over a third of the
// members are honest and signed for each message of an outbox, so either all of those have released it or one still
// holds it. If the section at the far end is captured, and has told them different things, it may take every member's
// report.

// Scales weigh the records of one box by that rule. Package model searches it.
type Scales struct {
	Ledger *stream.Ledger
	Roster quorum.Roster
	// Root is what the root of the closing key has in the box.
	Root *stream.Record
	// InDoubt reports whether a record's attested mark may rest on a key that has expired, or is provisional.
	InDoubt func(*stream.Record) bool
	// Lapsed reports whether the evidence for that mark is at hand, and is under such a key.
	Lapsed func(*stream.Record) bool
}

// destroys reports whether a record's attested mark does away with mail of another: by releasing it, or by being its
// rival.
func destroys(ledger *stream.Ledger, record, old *stream.Record) bool {
	if old.Box == mail.Inbox {
		return ledger.Records.Misses(record, old.Head)
	}
	return old.Held() > 0 && old.Released != record.Released && old.Released.Number <= record.Released.Number
}

// covers is the ledger's Covers, but a closing state may hold again what an outbox has released since the key's root.
func (s Scales) covers(state, old *stream.Record) bool {
	if old.Box == mail.Inbox || old.Released.Number <= state.Released.Number {
		return s.Ledger.Records.Covers(state, old)
	}
	again := *old
	again.Released = state.Released
	return state.Released.Number >= s.Root.Released.Number && s.Ledger.Records.Covers(state, &again)
}

// Keeps reports whether a state's record covers a report's, with no help from evidence that is in doubt.
func (s Scales) Keeps(state, old *stream.Record) bool {
	return old.Empty() || s.covers(state, old) && (!destroys(s.Ledger, state, old) || !s.InDoubt(state))
}

// whollyUnverified reports whether all that an outbox holds is behind an unverified receipt, and has no certificate.
func whollyUnverified(record *stream.Record) bool {
	return record.Unverified && record.Certified.Number == 0
}

// rivals reports whether two records of an inbox are known to be of different chains.
func (s Scales) rivals(a, b *stream.Record) bool {
	return destroys(s.Ledger, a, b) || destroys(s.Ledger, b, a)
}

// mayDrop reports whether what a state's record does not keep of a report's is owed to nobody.
func (s Scales) mayDrop(state, old *stream.Record, reported []*stream.Record) bool {
	if !state.Empty() && (!state.Top.Covers(old.Top) || !state.Lift.Covers(old.Lift)) {
		return false
	}
	var against func(witness *stream.Record, seen mail.Position) bool
	if old.Box == mail.Inbox {
		own := old.Witnessed()
		if !s.rivals(state, old) || old.Released.Number > state.Released.Number && s.Ledger.Records.Passes(state, old.Released) {
			return false
		}
		if old.Unverified && own.Number <= state.Head.Number && !s.Ledger.Records.Misses(state, own) {
			return true
		}
		against = func(witness *stream.Record, seen mail.Position) bool {
			return seen.Number <= own.Number && s.Ledger.Records.Misses(old, seen) || seen.Number > own.Number && s.Ledger.Records.Misses(witness, own)
		}
	} else {
		if s.takesBack(state, old) {
			return true
		}
		if whollyUnverified(old) || !s.covers(state, old) {
			return whollyUnverified(old) && state.Doubt.Covers(old.Doubt)
		}
		last := old.Head.Number
		if s.Ledger.Records.Passes(old, state.Released) {
			last = state.Released.Number
		}
		against = func(_ *stream.Record, seen mail.Position) bool {
			return seen.Number >= last || s.Ledger.Records.Misses(old, seen)
		}
	}
	count := 0
	for _, witness := range reported {
		if seen := witness.Witnessed(); seen.Number > 0 && against(witness, seen) {
			count++
		}
	}
	return count >= s.Roster.Witnesses()
}

// bare reports whether an outbox holds nothing, behind a receipt that has lapsed and that the root lacks.
func (s Scales) bare(record *stream.Record) bool {
	empty := record.Box == mail.Outbox && record.Held() == 0
	return empty && record.Released != s.Root.Released && s.Lapsed(record)
}

// takesBack reports whether a state has a doubt in place of a report's bare receipt. If that receipt is genuine, the
// inbox will give another. Messages behind a receipt must stay, since a reader may have had them on their certificate.
func (s Scales) takesBack(state, old *stream.Record) bool {
	doubts := state.Doubt == stream.Unconfirmed && (state.Forked || !old.Forked)
	return doubts && state.Released.Number < old.Released.Number && s.bare(old)
}

// Unfounded reports whether a record has a bare receipt that no honest member need have witnessed. No state may have
// such a one: if it is forged, the section would never carry the messages before it.
func (s Scales) Unfounded(record *stream.Record, reported []*stream.Record) bool {
	return s.bare(record) && confirming(reported, record) < s.Roster.Witnesses()
}

// founded returns the reports' records, with a doubt in place of each receipt that is unfounded.
func (s Scales) founded(reported []*stream.Record) []*stream.Record {
	founded := slices.Clone(reported)
	for i, record := range reported {
		if s.Unfounded(record, reported) {
			founded[i] = &stream.Record{Summary: stream.Summary{
				Stream: record.Stream, Head: s.Root.Released, Released: s.Root.Released,
				Forked: record.Forked, Doubt: stream.Unconfirmed, Top: record.Top, Lift: record.Lift,
			}}
		}
	}
	return founded
}

// needed is how many reports a state must satisfy. That is a quorum, or one less if the roster divides by three.
// Exactly a third could otherwise be too few to witness a receipt and too many to leave out, and then no state would
// do.
func (s Scales) needed() int { return len(s.Roster) - s.Roster.Witnesses() + 1 }

// Weigh counts the reports' records of one box that a state's satisfies, and says whether they are enough.
// The members that the operator has given up, and that have not reported, count if those that it does not satisfy are
// on branches of their own, with no accepted mail.
func (s Scales) Weigh(state *stream.Record, reported []*stream.Record, givenUp int) (satisfied int, enough bool) {
	for _, old := range reported {
		switch {
		case s.Keeps(state, old) || s.mayDrop(state, old, reported):
			satisfied++
		case old.Box == mail.Inbox && !s.rivals(state, old):
			givenUp = 0
		case old.Box == mail.Outbox && (old.Certified.Number > 0 || s.Ledger.Records.Passes(state, old.Released)):
			givenUp = 0
		}
	}
	return satisfied, satisfied+givenUp >= s.needed() && s.Ledger.Records.Covers(state, s.Root)
}

// Choose returns the record that satisfies the most of the reports' records, whose bodies must all be on the disk. It
// returns nil if that is too few.
func (s Scales) Choose(reported []*stream.Record, givenUp int) (best *stream.Record) {
	most := 0
	for _, record := range s.choices(s.founded(reported)) {
		if satisfied, enough := s.Weigh(record, reported, givenUp); enough && satisfied > most {
			best, most = record, satisfied
		}
	}
	return best
}

// choices returns, for each attested mark among the reports' records of a box, their join as far as it goes with that
// mark. The furthest comes first.
func (s Scales) choices(reported []*stream.Record) (choices []*stream.Record) {
	furthest := slices.DeleteFunc(slices.Clone(reported), (*stream.Record).Empty)
	slices.SortStableFunc(furthest, func(a, b *stream.Record) int { return cmp.Compare(b.Attested().Number, a.Attested().Number) })
	for i, chosen := range furthest {
		if slices.ContainsFunc(furthest[:i], func(other *stream.Record) bool { return other.Attested() == chosen.Attested() }) {
			continue
		}
		var fitting []*stream.Record
		for _, record := range furthest {
			if record.Box == mail.Outbox {
				if again, ok := s.holdingAgain(record, chosen.Released); ok {
					fitting = append(fitting, again)
				}
			} else if s.Ledger.Records.Passes(chosen, record.Released) {
				acknowledged := *record
				acknowledged.Head = chosen.Head
				fitting = append(fitting, &acknowledged)
			}
		}
		choice := s.Ledger.Records.Join(fitting...)
		for _, record := range reported {
			choice.Doubt, choice.Top = choice.Doubt.Join(record.Doubt), choice.Top.Join(record.Top)
			choice.Lift = choice.Lift.Join(record.Lift)
		}
		choice.JoinCursors(reported...)
		choices = append(choices, choice)
	}
	return choices
}

// holdingAgain returns a record with its release taken back to a position, unless it is before
// that. It fails if the messages between are not on the disk, or do not lead there.
func (s Scales) holdingAgain(record *stream.Record, to mail.Position) (*stream.Record, bool) {
	if record.Released.Number < to.Number || record.Released == to {
		return record, true
	}
	again := *record
	if again.Released = to; overfull(&again, s.Root, closingRuns) {
		return nil, false
	}
	missing, err := s.Ledger.Records.Lacks(&again, again.Head, true)
	return &again, err == nil && missing.Number == 0
}
