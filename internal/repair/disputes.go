package repair

import (
	"slices"

	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A node that is catching up believes no receipt whose key has expired (lapsed.go), but it may have signed for the messages after one.
// It takes those without the receipt if it holds the ones before them. Otherwise the next root brings them, while the section's key is live.
// Once that has expired there may be no next root without this node. It then believes the receipt if over a third of the members show the
// same, or if it has seen all the mail that a quorum signed for, and the receipt erases none. One that has forgotten is not level until it has.

// disputes are the outboxes that a member's tree has behind such receipts, with mail that the ledger lacks. At most maxSkipped are noted.
type disputes map[stream.Slot]*stream.Record

// exceeds reports whether a record has mail that a box lacks, or shows more of it to be certified.
func exceeds(record *stream.Record, live *stream.Entry) bool {
	return grows(live, record) || record.Certified.Number > live.Certain().Number
}

// adjoins reports whether an outbox holds the messages up to a record's release, and has room for the rest.
func (r *Repair) adjoins(live *stream.Entry, record *stream.Record) bool {
	later := record.Box == mail.Outbox && record.Released.Number > live.Released.Number
	return later && r.ledger.Holds(live, record.Released) && (record.Head.Number <= live.Head.Number || record.Head.Number-live.Released.Number <= stream.MaxRun)
}

// leaveOutRelease takes a want's release back to the ledger's, if the messages between are held, and reports whether it has.
func (r *Repair) leaveOutRelease(w *want) bool {
	live, again := r.live(w), *w.to
	if !r.adjoins(live, w.to) {
		return false
	}
	again.Released = live.Released
	*w = want{slot: w.slot, from: live.Record(), to: &again, next: again.Head, given: w.given}
	return true
}

func (r *Repair) forgot() bool {
	own, _ := r.Condition(r.env.Self.Key)
	return own.Forgot
}

// weighLapsed says what becomes of a record whose evidence has lapsed. Nil means that it is believed all the same.
func (r *Repair) weighLapsed(c *Copy, w *want) error {
	live := r.live(w)
	switch {
	case c.Purpose != CatchUp || !exceeds(w.to, live):
		return errLapsed
	case r.undisputed(c.source().Key, w.to, live.Record()):
		return nil
	}
	return errDisputed
}

// undisputed reports whether a member's record of an outbox may be believed, by what the others' trees were last seen to hold.
// All else that they hold is in the ledger by then. One that has forgotten must have seen them all.
func (r *Repair) undisputed(source quorum.PublicKey, record, live *stream.Record) bool {
	if r.atlas.Live(r.atlas.Own().Key) {
		return false
	}
	roster, forgot := r.atlas.Own().Roster, r.forgot()
	// A certificate puts the receipt on the true chain. Without one, a liar could give each member a branch that no state can join with the others'.
	accepted := record.Certified.Number > live.Certain().Number
	witnesses, opposed := 1, erases(record, live) || !forgot && (!r.surveyed || !accepted)
	for _, member := range roster {
		if member == source || member == r.env.Self.Key || slices.Contains(r.Without, member) {
			continue
		}
		shown, seen := r.disputed[member]
		other := shown[record.Slot()]
		if other != nil && other.Released == record.Released {
			witnesses++
		}
		opposed = opposed || forgot && !seen || other == nil && len(shown) == maxSkipped || other != nil && erases(record, other)
	}
	return witnesses >= roster.Witnesses() || !opposed
}

// conclude ends a copy that has been through all of its tree.
func (r *Repair) conclude(c *Copy) {
	if c.Purpose == CatchUp {
		r.disputed[c.source().Key] = c.disputes
	}
	if len(c.disputes) > 0 && r.forgot() {
		r.fail(c, errDisputed)
	} else {
		r.end(c, complete)
	}
}

// revisit is for a survey that has copied enough. A member whose disputed mail can be taken now counts only once it has been copied again.
func (r *Repair) revisit(s *Survey) {
	r.surveyed = true
	for member := range s.heard {
		for slot, record := range r.disputed[member] {
			live := r.live(&want{slot: slot, to: record})
			if exceeds(record, live) && (r.adjoins(live, record) || r.undisputed(member, record, live.Record())) {
				r.Stop(s.copies[member])
				delete(s.heard, member)
				delete(s.copies, member)
				break
			}
		}
	}
}
