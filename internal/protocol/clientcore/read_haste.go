package clientcore

import (
	"time"

	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A drain goes no faster than the application, so anyone who sends faster than that could keep it from ever being complete, and
// all parked streams from their turns. Once a sender has waited for long, the drain therefore yields no more. It passes over the
// letters that are due, at the network's pace, and the next drain fetches them again. Only their own senders' streams stay parked.

// haste is a reader's state for that.
type haste struct {
	since   time.Time                 // the start of the present watch or of the passing, and zero between drains
	fed     map[quorum.PublicKey]bool // senders of whom a letter was yielded in that watch
	passing bool
	passed  map[mail.Stream]mail.Position // how far each is verified
	took    time.Duration                 // the last passing. A watch is no shorter, so the application has at least half the time.
}

// watch starts to note which senders are served.
func (h *haste) watch(now time.Time) {
	if !h.passing {
		h.since = now
		clear(h.fed)
	}
}

func (h *haste) feed(sender quorum.PublicKey) {
	if !h.since.IsZero() {
		h.fed[sender] = true
	}
}

// end is for when a drain's subscriptions are closed.
func (h *haste) end(now time.Time) {
	if h.passing {
		h.took = now.Sub(h.since)
	}
	h.since, h.passing = time.Time{}, false
	clear(h.passed)
}

// hurried reports whether the drain passes over the letters that are due.
func (r *reader) hurried() bool {
	h := &r.haste
	if !h.passing && !h.since.IsZero() && !r.unchecked && r.m.now.Sub(h.since) >= max(longestTurn, h.took) {
		for stream := range r.parked {
			h.passing = h.passing || !h.fed[stream.Sender]
		}
		h.since = r.m.now
		clear(h.fed)
	}
	return h.passing
}

// passOver notes a letter that the next drain is to yield, and reports whether it was new.
func (r *reader) passOver(letter *Signed) bool {
	fresh := letter.Position.Number > r.verifiedTo(letter.Message.Stream).Number
	if fresh {
		r.haste.passed[letter.Message.Stream] = letter.Position
	}
	return fresh
}
