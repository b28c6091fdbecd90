package repair

import (
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A node that is catching up may have signed for mail whose evidence has expired since, and its report must have that
// mail. So it takes it, but as unverified, and never in place of mail that may be owed. An inbox it only extends. The
// messages after a receipt it takes without the receipt, if it holds the ones before them. Otherwise it goes through
// the trees of enough members, and takes the earliest that it has been shown, or one that over a third witness. One
// that has forgotten is not level until it has, unless the mail is promised to nobody, and no root can come to settle
// it.

// disputes are the outboxes that a member's tree has behind such receipts, with mail that the ledger lacks. At most
// maxSkipped are noted.
type disputes map[stream.Slot]*stream.Record

// disputeLog holds the disputes that a node has met while catching up under one key.
type disputeLog struct {
	*view
	hooks *Hooks

	// shown has an entry for each member whose tree the node has been through.
	shown map[quorum.PublicKey]disputes
	// surveyed says that those are enough to have shown it all that a quorum has signed.
	surveyed bool
}

func (dl *disputeLog) reset() { dl.shown, dl.surveyed = map[quorum.PublicKey]disputes{}, false }

// exceeds reports whether a record has mail that a box lacks, or shows more of it to be certified.
func exceeds(record *stream.Record, live *stream.Entry) bool {
	return grows(live, record) || record.Certified.Number > live.Certain().Number
}

// adjoins reports whether an outbox holds the messages up to a record's release, and has room for the rest.
func (v *view) adjoins(live *stream.Entry, record *stream.Record) bool {
	later := record.Box == mail.Outbox && record.Released.Number > live.Released.Number
	return later && v.ledger.Holds(live, record.Released) && (record.Head.Number <= live.Head.Number || record.Head.Number-live.Released.Number <= stream.MaxRun)
}

// leaveOutRelease takes a want's release back to the ledger's, if the messages between are held, and reports whether it
// has.
func (im *importer) leaveOutRelease(w *want) bool {
	live, again := im.live(w), *w.to
	if !im.adjoins(live, w.to) {
		return false
	}
	again.Released = live.Released
	*w = want{slot: w.slot, from: live.Record(), to: &again, next: again.Head, given: w.given}
	return true
}

func (dl *disputeLog) forgot() bool {
	own, _ := dl.hooks.Condition(dl.env.Self.Key)
	return own.Forgot
}

// noteUnverified marks a box's new record if it rests on evidence that has expired. It refuses it if that is a rival of
// an inbox's mail, or if the node is only running anti-entropy.
func (im *importer) noteUnverified(c *Copy, live *stream.Entry, joined *stream.Record) error {
	switch {
	case joined.Attested() == live.Attested():
		joined.Unverified, joined.Verified = live.Unverified, live.Verified
	case c.Purpose != Adopt && im.provisional(joined) && destroys(im.ledger, joined, live.Record()):
		return errLapsed // only a root decides between the two
	case c.Purpose == Adopt || !im.inDoubt(joined, im.env.Now):
	case c.bestEffort():
		return errLapsed // the root may have it as unverified, or the ledger when the copy began, and its source have disowned it since
	case joined.Box == mail.Inbox && destroys(im.ledger, joined, live.Record()):
		return errLapsed
	default:
		joined.Unverified, joined.Verified = true, live.Witnessed()
		if joined.Box == mail.Outbox {
			joined.Doubt = stream.Unconfirmed
		}
	}
	return nil
}

// weighLapsed says what becomes of a record whose evidence has lapsed. Nil means that it is taken all the same.
func (dl *disputeLog) weighLapsed(c *Copy, w *want) error {
	live := dl.live(w)
	switch {
	case c.Purpose != CatchUp || !exceeds(w.to, live) || whollyUnverified(w.to):
		return errLapsed
	case dl.undisputed(c.source().Key, w.to, live):
		return nil
	}
	return errDisputed
}

// undisputed reports whether a member's record of an outbox may be taken, by what the others' trees were last seen to
// hold. All else that they hold is in the ledger by then. One that has forgotten must have seen them all.
func (dl *disputeLog) undisputed(source quorum.PublicKey, record *stream.Record, live *stream.Entry) bool {
	roster, forgot := dl.atlas.Own().Roster, dl.forgot()
	// Unverified mail without a certificate is owed to nobody, so it must not take the place of a chain that the node
	// may have signed for.
	if dl.adjoins(live, record) || !forgot && record.Certified.Number == 0 && dl.ledger.Holds(live, record.Released) {
		return false
	}
	witnesses, opposed, certified := 0, !forgot && !dl.surveyed, uint64(0)
	for _, member := range roster {
		if member == dl.env.Self.Key || slices.Contains(dl.hooks.Without, member) && member != source {
			continue
		}
		shown, seen := dl.shown[member]
		other := shown[record.Slot()]
		if member == source {
			other, seen = record, true
		}
		if other == nil {
			opposed = opposed || forgot && !seen || len(shown) == maxSkipped
			continue
		}
		if other.Witnessed() == record.Released {
			witnesses++
		}
		opposed = opposed || other.Head.Number > live.Head.Number && destroys(dl.ledger, record, other)
		certified = max(certified, other.Certified.Number)
	}
	// Mail without a certificate has been promised to nobody. While the key is live, the next root will settle it.
	if certified <= live.Certain().Number && dl.atlas.Live(dl.atlas.Own().Key) {
		return false
	}
	// Those who signed for a later message hold the node's own, or have seen its receipt.
	opposed = opposed || destroys(dl.ledger, record, live.Record()) && certified <= live.Head.Number || !forgot && certified <= live.Certain().Number
	return witnesses >= roster.Witnesses() || !opposed
}

// mayPassOver reports whether a member that has forgotten may do without the mail of some disputes. While its key is
// live, the others may yet make a root without it. After that it may, once all their trees show no certificate for more
// than it holds. A quorum keeps the certificate of accepted mail, so the senders still have the rest. Taken as
// unverified, it would be owed to nobody either.
func (dl *disputeLog) mayPassOver(left disputes) bool {
	own := dl.atlas.Own()
	if dl.atlas.Live(own.Key) {
		return false
	}
	for _, member := range own.Roster {
		shown, seen := dl.shown[member]
		if !seen && member != dl.env.Self.Key && !slices.Contains(dl.hooks.Without, member) || len(shown) == maxSkipped {
			return false
		}
		for slot, record := range shown {
			if left[slot] != nil && record.Certified.Number > dl.live(&want{slot: slot, to: record}).Certain().Number {
				return false
			}
		}
	}
	return true
}

// conclude ends a copy that has been through all of its tree.
func (cs *Copies) conclude(c *Copy) {
	if c.Purpose == CatchUp {
		cs.disputes.shown[c.source().Key] = c.disputes
		cs.quarantine.question()
	}
	if len(c.disputes) > 0 && cs.disputes.forgot() && !cs.disputes.mayPassOver(c.disputes) {
		cs.fail(c, errDisputed)
	} else {
		cs.end(c, complete)
	}
}

// revisit is for a survey that has copied enough. A member whose disputed mail can be taken now
// counts only once it has been copied again. It still opposes other records, unless the survey would end without it.
func (ss *Surveys) revisit(s *Survey) {
	ss.disputes.surveyed = true
	for _, member := range s.revisited {
		if _, heard := s.heard[member]; !heard {
			delete(ss.disputes.shown, member)
		}
	}
	var again []quorum.PublicKey
	for member := range s.heard {
		for slot, record := range ss.disputes.shown[member] {
			live := ss.live(&want{slot: slot, to: record})
			if exceeds(record, live) && (ss.adjoins(live, record) || ss.disputes.undisputed(member, record, live)) {
				again = append(again, member)
				break
			}
		}
	}
	for _, member := range again {
		ss.copies.Stop(s.copies[member])
		delete(s.heard, member)
		delete(s.copies, member)
	}
	if s.revisited = again; len(again) > 0 && s.Complete() {
		ss.revisit(s)
	}
}
