package repair

import (
	"slices"

	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A node that is catching up believes no receipt whose key has expired (lapsed.go), but it may have signed for the messages after one.
// It takes those without the receipt if it holds the ones before them. Otherwise one that has forgotten must not count as level.
// While the section's key is live, the next root brings them. Once that has expired there may be no next root without this node,
// so it believes the receipt if over a third of the members show the same, or if that erases nothing which any member holds.

// disputes are the outboxes that a member's tree has behind such receipts, with mail that the ledger lacks.
type disputes map[stream.Slot]*stream.Record

// leaveOutRelease takes a want's release back to the ledger's, if the messages between are held, and reports whether it has.
func (r *Repair) leaveOutRelease(w *want) bool {
	live, again := r.live(w), *w.to
	again.Released = live.Released
	if w.to.Box != mail.Outbox || w.to.Released.Number <= live.Released.Number || !r.ledger.Holds(live, w.to.Released) || again.Held() > stream.MaxRun {
		return false
	}
	*w = want{slot: w.slot, from: live.Record(), to: &again, next: again.Head, given: w.given}
	return true
}

// weighLapsed says what becomes of a record whose evidence has lapsed. Nil means that it is believed all the same.
func (r *Repair) weighLapsed(c *Copy, w *want) error {
	live := r.live(w)
	if c.Purpose != CatchUp || !grows(live, w.to) && w.to.Certified.Number <= live.Certain().Number {
		return errLapsed
	}
	if own, _ := r.Condition(r.env.Self.Key); !own.Forgot {
		return errLapsed
	}
	if !r.atlas.Live(r.atlas.Own().Key) && r.undisputed(c.source().Key, w.to, live.Record()) {
		return nil
	}
	return errDisputed
}

// undisputed reports whether a member's record of an outbox may be believed, by what the others' trees were last seen to hold.
// All else that they hold is in the ledger by then.
func (r *Repair) undisputed(source quorum.PublicKey, record, live *stream.Record) bool {
	roster := r.atlas.Own().Roster
	witnesses, opposed := 1, erases(record, live)
	for _, member := range roster {
		if member == source || member == r.env.Self.Key || slices.Contains(r.Without, member) {
			continue
		}
		shown, seen := r.disputed[member]
		other := shown[record.Slot()]
		if other != nil && other.Released == record.Released {
			witnesses++
		}
		opposed = opposed || !seen || other != nil && erases(record, other)
	}
	return witnesses >= roster.Witnesses() || !opposed
}

// conclude ends a copy that has been through all of its tree.
func (r *Repair) conclude(c *Copy) {
	if c.Purpose == CatchUp {
		r.disputed[c.source().Key] = c.disputes
	}
	if len(c.disputes) > 0 {
		r.fail(c, errDisputed)
	} else {
		r.end(c, complete)
	}
}
