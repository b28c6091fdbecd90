package judge

// This file judges what applications read.

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/lanternet/lanternet/tools/audit/spec"
)

const (
	// beforeBackup and afterRestore widen a restore's span by how late the events around it may be noted.
	beforeBackup, afterRestore = 2 * time.Second, time.Second
	// beforeDown is how long after its machine's end a letter may still be noted.
	beforeDown = time.Second
)

// reader is what one reader has had so far.
type reader struct {
	at      map[Label]time.Time // when it last had each letter
	last    Label
	unacked map[Label]bool    // each was its last letter before a kill, and so may come once more
	highest map[string]int    // by sender
	newest  map[string]*Event // by sender: the latest posting of all that it has read
	listed  time.Time
	removed bool
}

// isOwed reports whether a message must reach this device.
func (r *reader) isOwed(m *message) bool {
	posted := m.told[Posted]
	return !r.removed && (posted == nil || !posted.At.Before(r.listed))
}

func newReader() *reader {
	return &reader{
		at: map[Label]time.Time{}, unacked: map[Label]bool{}, highest: map[string]int{}, newest: map[string]*Event{},
	}
}

// MailboxOf returns the name of a reader's mailbox.
func MailboxOf(reader string) string {
	mailbox, _, _ := strings.Cut(reader, "/")
	return mailbox
}

func (v *Verdict) judgeReading(e *Event) {
	switch r := v.readers[e.Actor]; e.What {
	case Wrong, Passed:
		v.hold(Right, e.What == Passed, e, "%s", e.Detail)
	case Restarted:
		r.unacked[r.last] = true
		for _, l := range e.Found {
			r.unacked[l] = true
		}
	case Listed:
		r.listed = e.At
	case Removed:
		r.removed = true
	case Read:
		if l, ok := v.identify(e); ok {
			v.judgeLetter(r, e, l)
		}
	case Drained:
		v.judgeDrain(r, e)
	case Peeked:
		onlooker := newReader()
		for _, l := range e.Found {
			if _, again := onlooker.at[l]; v.hold(Once, !again, e, "%v is in the mailbox twice", l) {
				v.judgeLetter(onlooker, e, l)
			}
		}
		v.judgeDrain(onlooker, e)
	case Incomplete:
		v.hold(Kept, e.Stranded, e, "its mailbox could not be read to the end: %s", e.Detail)
	}
}

// identify returns the label of what was read. Signed bytes must be those of a message that was sent.
func (v *Verdict) identify(e *Event) (Label, bool) {
	if e.Bytes == nil {
		return e.Message, true
	}
	if letter, ok := decode(v, Authentic, e, e.Bytes, (*spec.Decoder).Digested); ok {
		if m := v.source(e, letter); m != nil {
			return m.Label, true
		}
	}
	return Label{}, false
}

// source demands that a letter was sent, and has its sender's signature.
func (v *Verdict) source(e *Event, letter spec.Digested) *message {
	m := v.at(letter.Stream, v.network.Position(letter))
	if !v.hold(Authentic, m != nil && v.network.Authentic(letter), e, "it %s a message that nobody signed", e.What) {
		return nil
	}
	return m
}

func (v *Verdict) judgeLetter(r *reader, e *Event, l Label) {
	before, again := r.at[l]
	wentDown := func(d *Event) bool {
		return d.Machine == e.Machine && d.At.After(before.Add(-beforeDown)) && d.At.Before(e.At)
	}
	v.hold(Once, !again || r.unacked[l] || slices.ContainsFunc(v.of[Down], wentDown), e, "%v was read twice", l)
	if again {
		v.counts["read again"]++
	} else {
		v.judgeNewLetter(r, e, l)
	}
	r.at[l], r.unacked[l], r.last = e.At, false, l
}

func (v *Verdict) judgeNewLetter(r *reader, e *Event, l Label) {
	told := cmp.Or(v.messages[l], &message{}).told
	if unsent := told[Unsent]; unsent != nil {
		v.hold(Authentic, false, e, "%v was read, though it was said to be not sent: %s", l, unsent.Detail)
	} else if v.hold(Authentic, told[Posted] != nil && l.To == MailboxOf(e.Actor), e, "%v was never sent to it", l) {
		inOrder := l.Number > r.highest[l.From] || v.forgotten(told[Posted])
		v.hold(Ordered, inOrder, e, "%v was read after number %d", l, r.highest[l.From])
		v.judgeTurns(r, e, v.messages[l])
	}
	r.highest[l.From] = max(r.highest[l.From], l.Number)
	if receipt := told[Receipted]; e.Following && receipt != nil {
		wait := v.wait(v.messages[l], receipt.At, e)
		v.hold(InTime, wait <= Deadline, e, "%v was read %.1f s after its receipt", l, wait.Seconds())
	}
}

// judgeTurns demands that a new letter comes before all that another device of its sender posted after its receipt.
func (v *Verdict) judgeTurns(r *reader, e *Event, m *message) {
	posted, receipt := m.told[Posted], m.told[Receipted]
	for from, other := range r.newest {
		sibling := from != m.From && MailboxOf(from) == MailboxOf(m.From)
		if sibling && receipt != nil {
			const format = "%v was read after %v, which was posted after its receipt"
			v.hold(Ordered, !receipt.At.Before(other.At), e, format, m, other.Message)
		}
	}
	if newest := r.newest[m.From]; newest == nil || posted.At.After(newest.At) {
		r.newest[m.From] = posted
	}
}

func (v *Verdict) judgeDrain(r *reader, drain *Event) {
	if drain.Stranded {
		v.hold(Kept, false, drain, "a drain was complete, though its section had no quorum")
		return
	}
	var missing []Label
	for _, m := range v.boxes[MailboxOf(drain.Actor)] {
		receipt := m.told[Receipted]
		due := receipt != nil && receipt.At.Before(drain.Since) && !v.reportedLost(receipt)
		if _, had := r.at[m.Label]; due && !had && r.isOwed(m) {
			missing = append(missing, m.Label)
		}
	}
	v.hold(Complete, len(missing) == 0, drain, "a complete drain lacks letters that had receipts: %v", missing)
}

// judgeUnread demands that each reader has had all its mail, but for what a restored sender had only saved.
func (v *Verdict) judgeUnread() {
	for name, r := range v.readers {
		for _, m := range v.boxes[MailboxOf(name)] {
			_, had := r.at[m.Label]
			receipt, promise := m.told[Receipted], m.told[Promised]
			switch {
			case !r.isOwed(m):
				v.hold(Kept, receipt == nil || v.anyDeviceHas(m), receipt, "%v was delivered, and no device has read it", m)
			case m.swept: // Its reader may have stopped early, but must have left no gap.
				v.hold(Ordered, had || m.Number > r.highest[m.From], m.told[Posted], "%s skipped %v", name, m)
			case receipt != nil:
				v.hold(Kept, had || v.reportedLost(receipt), receipt, "%v was delivered, and never read by %s", m, name)
			case promise != nil && !v.forgotten(promise):
				v.hold(NeverDropped, had || v.reportedLost(promise), promise, "%v was never read by %s", m, name)
			}
		}
	}
}

func (v *Verdict) anyDeviceHas(m *message) bool {
	for _, r := range v.readers {
		if _, had := r.at[m.Label]; had {
			return true
		}
	}
	return false
}

func undoes(restore, e *Event) bool {
	return e.At.After(restore.Since.Add(-beforeBackup)) && e.At.Before(restore.At.Add(afterRestore))
}

// forgotten reports whether a sender was later put back to before an event about a message.
func (v *Verdict) forgotten(e *Event) bool {
	if v.messages[e.Message].told[Forgotten] != nil {
		return true
	}
	return slices.ContainsFunc(v.of[Restored], func(r *Event) bool { return r.Machine == e.Machine && undoes(r, e) })
}

// reportedLost reports whether every node was put back to before a promise, and the sender has been told of that.
func (v *Verdict) reportedLost(promise *Event) bool {
	return slices.ContainsFunc(v.of[RolledBack], func(r *Event) bool {
		return undoes(r, promise) && slices.ContainsFunc(v.of[Reported], func(report *Event) bool {
			return report.Actor == promise.Message.From && report.At.After(r.At)
		})
	})
}
