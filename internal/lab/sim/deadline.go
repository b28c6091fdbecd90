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

const (
	// Deadline is the time that P4 allows, from a message's posting or the last outage that it met.
	Deadline = 30 * time.Second
	// Outages with less than a lull between them count as one, since a renewal may need a few rounds.
	lull = 10 * time.Second
)

// troubles is when things were last wrong. Each entry of the ledger has that for its own section.
type troubles struct {
	calm   time.Duration // anywhere
	stormy time.Duration // with the weather
	// adrift is when each stream's sender last needed the anchors during any outage.
	adrift map[*Stream]time.Duration
	whole  time.Duration // when the audit last found that no fault had been in force for a lull
	// outlasted is the last moment of an outage that was too long to heal by itself, or zero.
	outlasted time.Time
}

// audit checks P4 every second.
func (w *World) audit() {
	w.reassure()
	troubled := w.survey()
	for _, s := range w.post.streams {
		l := s.overdue()
		if l == nil {
			continue
		}
		if s.from.away || troubled && !s.from.homeLive() {
			w.adrift[s] = w.now
		}
		if w.late(l) {
			w.fail(Timely, "message %d of %v, posted at %v, has not arrived, and has met no outage since %v; accepted %d, sections %v to %v",
				l.Number(), s, l.posted, w.lastMet(s), s.accepted, w.Section(s.from.Address).Ref, w.Section(s.to.Address).Ref)
		}
	}
	w.checkBreaches()
	w.after(time.Second, w.audit)
}

func (w *World) late(l *letter) bool {
	return w.now-l.posted > Deadline && w.now-w.lastMet(l.stream) > Deadline
}

// survey notes what is wrong at this moment, and reports whether anything is.
func (w *World) survey() (troubled bool) {
	excused := w.excused()
	if len(w.outages) == 0 && len(excused) == 0 && w.stalled() == nil {
		if w.now-w.calm >= lull {
			w.whole = w.now
		}
		return false
	}
	w.calm = w.now
	if params := &w.Network.Params; w.now-w.whole >= params.Lifetime-params.Renewal {
		w.outlasted = w.Now()
	}
	if w.weather != (Weather{}) {
		w.stormy = w.now
	}
	for _, head := range w.ledger.heads {
		lapsed := slices.ContainsFunc(excused, func(l lapse) bool { return l.section.Overlaps(head.Prefix) })
		if _, working := w.side(head); lapsed || !working {
			head.troubled = w.now
		}
	}
	return true
}

// disturb starts the time again for messages that pass through the sections of some nodes.
func (w *World) disturb(nodes []*Node) {
	w.calm = w.now
	struck := map[*Node]bool{}
	for _, n := range nodes {
		struck[w.byKey[n.Contact.Key]] = true // a twin has its original's seat
	}
	for _, head := range w.ledger.heads {
		seated := func(e *entry) bool { return w.count(e.Key, func(n *Node) bool { return struck[n] }) > 0 }
		if seated(head) || slices.ContainsFunc(w.awaited(head), seated) {
			head.troubled = w.now
		}
	}
}

// lastMet returns the last moment of the outages that a stream's messages meet.
func (w *World) lastMet(s *Stream) time.Duration {
	last := max(w.stormy, w.adrift[s])
	sections := slices.Concat(w.way(s.from.Address, s.to.Address), w.way(s.to.Address, s.from.Address))
	for _, section := range sections {
		last = max(last, section.troubled)
	}
	if w.now-last <= Deadline || len(w.cuts) == 0 {
		return last
	}
	first, _ := w.side(sections[0])
	for _, section := range sections[1:] {
		if side, _ := w.side(section); side != first {
			return w.now
		}
	}
	return last
}

// way returns the sections that relay from one address to another, both ends included,
// and those on whom any of them depends in a merge.
func (w *World) way(from, to address.Address) (sections []*entry) {
	target := to.Prefix(address.MaxLen)
	sections = append(sections, w.ledger.keys[w.Section(from).Ref.ID], w.ledger.keys[w.Section(to).Ref.ID])
	for i := 0; i < len(sections); i++ {
		for _, next := range w.nextHops(sections[i].Prefix, target) {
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
func (w *World) nextHops(from, target address.Prefix) (hops []*entry) {
	nearest := from.Distance(target)
	for _, other := range w.ledger.heads {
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

// awaited returns the parents of a key that has yet to take over from them.
func (w *World) awaited(head *entry) []*entry {
	if !head.active && len(head.parents) > 0 {
		head.active = 3*w.count(head.Key, func(n *Node) bool { return n.serves(head) }) > len(head.Roster)
	}
	if head.active {
		return nil
	}
	return head.parents
}

// side names the part of the network in which a section has a quorum at work, and reports whether it has one.
func (w *World) side(head *entry) (side string, working bool) {
	side, working = w.quorumSide(head, false)
	for _, parent := range head.parents {
		if head.active {
			break
		}
		if theirs, ok := w.quorumSide(parent, true); (!ok || theirs != side) && w.awaited(head) != nil {
			return "", false
		}
	}
	return side, working
}

// quorumSide counts the members of a key that are fit for work by the cuts that they are inside.
func (w *World) quorumSide(e *entry, parent bool) (side string, ok bool) {
	fit := map[string][]*Node{}
	excused := 0
	for _, n := range w.members(e.Key) {
		switch {
		case !n.counts(e, parent):
		case n.gone:
			excused++ // it left in good order
		case n.fit():
			inside := make([]byte, len(w.cuts))
			for i, c := range w.cuts {
				if c.inside[n] {
					inside[i] = 1
				}
			}
			if fit[string(inside)] = append(fit[string(inside)], n); len(fit[string(inside)]) > len(fit[side]) {
				side = string(inside)
			}
		}
	}
	return side, 3*(len(fit[side])+excused) > 2*len(e.Roster) && (parent || !mayWait(e.Roster, fit[side]))
}
