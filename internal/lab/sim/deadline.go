package sim

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
)

// This file checks P4. A message has 30 s from its posting, and only the outages that it meets give it more.
// It meets what happens to the sections on its way, which are its sender's, its recipient's, and those that
// relay between the two in either direction.
//
//   - Its time starts again when an outage that takes in a member of such a section begins, and when that ends.
//     In between it runs: a section that still has a quorum must work.
//   - Its time stands still while such a section has no quorum of honest members that are up and hear each
//     other, while two of them are cut off from each other, and while an outage has outlasted the key of one.
//     So it does while members that have restarted must wait for those that are away (doubt.go).
//   - Bad weather is everywhere, and so every message meets it.
//   - A sender that holds no live key of its own section needs the anchors, who may be anywhere and ask
//     anyone. For so long its messages meet every outage.
//   - With the register, a section needs the anchors from its seal to its next key, and once its key has expired.
//     Only for so long do its messages meet the anchors' outages.

const (
	// Deadline is the time that P4 allows, from a message's posting or the last outage that it met.
	Deadline = 30 * time.Second
	// Outages with less than a lull between them count as one, since a renewal may need a few rounds.
	lull = 10 * time.Second
)

// deadlines knows when things were last wrong. Each entry of the ledger has that for its own section.
type deadlines struct {
	w      *World
	calm   time.Duration // anywhere
	stormy time.Duration // with the weather
	// adrift is when each stream's sender last needed the anchors during any outage.
	adrift map[*Stream]time.Duration
	whole  time.Duration // when the audit last found that no fault had been in force for a lull
	// outlasted is the last moment of an outage that was too long to heal by itself, or zero.
	outlasted time.Time
}

// audit checks P4 every second.
func (dl *deadlines) audit() {
	w := dl.w
	w.operator.reassure()
	troubled := dl.survey()
	for _, s := range w.post.streams {
		l := s.overdue()
		if l == nil {
			continue
		}
		if s.from.away || troubled && !s.from.homeLive() {
			dl.adrift[s] = w.now
		}
		if dl.late(l) {
			w.fail(Timely, "message %d of %v, posted at %v, has not arrived, and has met no outage since %v; accepted %d, sections %v to %v",
				l.Number(), s, l.posted, dl.lastMet(s), s.accepted, w.Section(s.from.Address).Ref,
				w.Section(s.to.Address).Ref)
		}
	}
	w.enemy.checkBreaches()
	w.after(time.Second, dl.audit)
}

func (dl *deadlines) late(l *letter) bool {
	return dl.w.now-l.posted > Deadline && dl.w.now-dl.lastMet(l.stream) > Deadline
}

// survey notes what is wrong at this moment, and reports whether anything is.
func (dl *deadlines) survey() (troubled bool) {
	w := dl.w
	excused := w.operator.excused()
	if len(w.outages) == 0 && len(excused) == 0 && w.ledger.stalled() == nil && !dl.awaitsExpiry() {
		if w.now-dl.calm >= lull {
			dl.whole = w.now
		}
		return false
	}
	dl.calm = w.now
	if params := &w.Network.Params; w.now-dl.whole >= params.Lifetime-params.Renewal {
		dl.outlasted = w.Now()
	}
	if w.fabric.weather != (Weather{}) {
		dl.stormy = w.now
	}
	for _, head := range w.ledger.heads {
		lapsed := slices.ContainsFunc(excused, func(l lapse) bool { return l.section.Overlaps(head.Prefix) })
		if side, working := dl.side(head); lapsed || !working || dl.awaitsAnchors(head, side) {
			head.troubled = w.now
		}
	}
	return true
}

// disturb starts the time again for messages that pass through the sections of some nodes.
func (dl *deadlines) disturb(nodes []*Node) {
	w := dl.w
	dl.calm = w.now
	struck := map[*Node]bool{}
	for _, n := range nodes {
		struck[w.byKey[n.Contact.Key]] = true // a twin has its original's seat
	}
	for _, head := range w.ledger.heads {
		seated := func(e *entry) bool { return w.ledger.count(e.Key, func(n *Node) bool { return struck[n] }) > 0 }
		if seated(head) || slices.ContainsFunc(w.ledger.awaited(head), seated) {
			head.troubled = w.now
		}
	}
}

// lastMet returns the last moment of the outages that a stream's messages meet.
func (dl *deadlines) lastMet(s *Stream) time.Duration {
	last := max(dl.stormy, dl.adrift[s])
	sections := slices.Concat(dl.way(s.from.Address, s.to.Address), dl.way(s.to.Address, s.from.Address))
	for _, section := range sections {
		last = max(last, section.troubled)
	}
	if dl.w.now-last <= Deadline || len(dl.w.fabric.cuts) == 0 {
		return last
	}
	first, _ := dl.side(sections[0])
	for _, section := range sections[1:] {
		if side, _ := dl.side(section); side != first {
			return dl.w.now
		}
	}
	return last
}

// way returns the sections that relay from one address to another, both ends included,
// and those on whom any of them depends in a merge.
func (dl *deadlines) way(from, to address.Address) (sections []*entry) {
	w := dl.w
	target := to.Prefix(address.MaxLen)
	sections = append(sections, w.ledger.keys[w.Section(from).Ref.ID], w.ledger.keys[w.Section(to).Ref.ID])
	for i := 0; i < len(sections); i++ {
		for _, next := range dl.nextHops(sections[i].Prefix, target) {
			if !slices.Contains(sections, next) {
				sections = append(sections, next)
			}
		}
	}
	for _, section := range sections {
		if !section.atRiskFromSibling() {
			continue
		}
		for _, other := range w.ledger.heads {
			if other.Prefix.Overlaps(section.Prefix.Sibling()) {
				sections = append(sections, other)
			}
		}
	}
	return sections
}

// nextHops returns the neighbours of a section that are nearest to a target, if they are nearer than itself.
func (dl *deadlines) nextHops(from, target address.Prefix) (hops []*entry) {
	nearest := from.Distance(target)
	for _, other := range dl.w.ledger.heads {
		switch distance := other.Prefix.Distance(target); {
		case !other.Prefix.Neighbours(from):
		case distance < nearest:
			hops, nearest = []*entry{other}, distance
		case distance == nearest && len(hops) > 0:
			hops = append(hops, other)
		}
	}
	return hops
}

// atRiskFromSibling reports whether a section may rightly stop because its sibling has. A merge can block, as any atomic commit can,
// but only the section that has asked for it.
func (e *entry) atRiskFromSibling() bool { return e.Asking() }

// side names the part of the network in which a section has a quorum at work, and reports whether it has one.
func (dl *deadlines) side(head *entry) (side string, working bool) {
	side, working = dl.quorumSide(head, false)
	for _, parent := range head.parents {
		if head.active {
			break
		}
		if theirs, ok := dl.quorumSide(parent, true); (!ok || theirs != side) && dl.w.ledger.awaited(head) != nil {
			return "", false
		}
	}
	return side, working
}

// sideOf names the part of the network that a node is in, by the cuts that it is inside.
func (dl *deadlines) sideOf(n *Node) string {
	inside := make([]byte, len(dl.w.fabric.cuts))
	for i, c := range dl.w.fabric.cuts {
		if c.inside[n] {
			inside[i] = 1
		}
	}
	return string(inside)
}

// quorumSide counts the members of a key that are fit for work by the cuts that they are inside.
func (dl *deadlines) quorumSide(e *entry, parent bool) (side string, ok bool) {
	fit := map[string][]*Node{}
	excused := 0
	for _, n := range dl.w.ledger.members(e.Key) {
		switch {
		case !n.counts(e, parent):
		case n.gone:
			excused++ // it left in good order
		case n.fit():
			inside := dl.sideOf(n)
			if fit[inside] = append(fit[inside], n); len(fit[inside]) > len(fit[side]) {
				side = inside
			}
		}
	}
	return side, 3*(len(fit[side])+excused) > 2*len(e.Roster) && (parent || !mayWait(e.Roster, fit[side]))
}
