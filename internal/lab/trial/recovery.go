package trial

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/quorum"
)

// A run that has failed must still show whether mail with a receipt was safe. So its faults are lifted, the network
// drains with no sender left, and the mailboxes are read again. Whatever was wrong before stays in the record.

// Recovery bounds that. Half of it may go on draining. A lone host finishes a reading that is making progress.
const Recovery = 4 * time.Minute

// GaveUp reports whether any message has no receipt.
func (l *Load) GaveUp() bool {
	return slices.ContainsFunc(l.Streams, func(s *Stream) bool {
		return slices.ContainsFunc(s.Messages, func(m *Message) bool { return m.Receipt == nil })
	})
}

// Whole reports whether a mailbox has been read to its end, and had as many letters as the plan has for it.
func (r *Reader) Whole() bool {
	return r.Mailbox.Trouble() == "" && len(r.Mailbox.Read) >= len(r.Expected)
}

// Short returns the readers that have read less than the plan has for them.
func Short(readers []*Reader) []*Reader {
	return slices.DeleteFunc(slices.Clone(readers), func(r *Reader) bool { return len(r.Mailbox.Read) >= len(r.Expected) })
}

// TimeUp ends the timely reading. What the readers lack now fails the run, even if it comes later.
func TimeUp(readers []*Reader) {
	for _, r := range readers {
		r.timely, r.before = true, len(r.Mailbox.Read)
	}
}

// Reopen returns the readers that are to read after the faults are lifted, the fullest first. Each keeps its trouble
// so far as a setback.
func (l *Load) Reopen() []*Reader {
	readers := slices.DeleteFunc(l.Fullest(), func(r *Reader) bool { return r.timely && r.Whole() })
	for _, r := range readers {
		r.Mailbox.Setback, r.reopened = r.Mailbox.Trouble(), true
		if !r.timely {
			r.Mailbox.Problem = "it was never read"
		}
	}
	return readers
}

// Succeeded notes that a drain has ended without an error. That clears an earlier one only if Reopen has kept it.
func (r *Reader) Succeeded() {
	if r.reopened {
		r.Mailbox.Problem = ""
	}
}

// Failed notes why a drain has not ended. With the faults lifted, that does not undo an earlier one that did.
func (r *Reader) Failed(problem string) {
	if !r.reopened || r.Mailbox.Trouble() != "" {
		r.Mailbox.Problem = problem
	}
}

// Owed returns those of some readers that could not read to the end, or lack mail that may yet come.
// A message that one of the load's own senders never had accepted is not waited for.
func (l *Load) Owed(readers []*Reader) []*Reader {
	unaccepted := map[int]bool{}
	for _, s := range l.Streams {
		for _, m := range s.Messages {
			if m.Receipt == nil && m.Accepted.IsZero() {
				unaccepted[m.Index] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(readers), func(r *Reader) bool {
		read := map[quorum.PublicKey]int{}
		for _, letter := range r.Mailbox.Read {
			read[letter.Sender]++
		}
		for _, m := range r.Expected {
			read[m.From]--
			if read[m.From] < 0 && !unaccepted[m.Index] {
				return false
			}
		}
		return r.Mailbox.Trouble() == ""
	})
}
