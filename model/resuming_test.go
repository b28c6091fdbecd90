package model

import "testing"

// A client has sent one message in a stream. Its directory is copied at any time, and the original and the copy each
// start, send, crash and close, in any order. Neither is a copy of the other's memory. The section moves as a quorum
// does. Two that sign for one number could fork the stream, or leave a saved message without a place.

const (
	resumesUnclosed  flaw = "resuming a stream that was not given up"
	resumesUnasked   flaw = "resuming without asking a quorum"
	resumesUnclaimed flaw = "members grant a stream to all who ask"
	handsOnRestored  flaw = "giving up a stream that was only restored"

	signedRivals = "two messages are signed for one number"

	resumedMessages = 3
)

type resumer struct {
	stopped  bool
	restored bool  // it runs, and may not write in the stream
	tail     uint8 // how many further messages its directory has
	givenUp  bool  // the directory says that the stream was, at that tail
}

type resumingState struct {
	clients [2]resumer
	copied  bool
	head    uint8 // at the section
	claimed uint8 // the latest number that has been granted
	signed  uint8 // by anyone
	rivals  bool
}

type resumingModel struct{ flaw }

func (resumingModel) Finished(resumingState) bool { return true }
func (resumingModel) Owes(resumingState) promise  { return nothing }

func (resumingModel) Broken(s resumingState) string {
	if s.rivals {
		return signedRivals
	}
	return ""
}

func (m resumingModel) Moves(s resumingState, move mover[resumingState]) {
	for i, c := range s.clients {
		try := func(name string, enabled bool, change func(*resumingState, *resumer)) {
			if next := s; enabled && (i == 0 || s.copied) {
				change(&next, &next.clients[i])
				move(name, false, next)
			}
		}
		idle, writes := c.tail <= s.head, !c.stopped && !c.restored
		try("copy", true, func(n *resumingState, _ *resumer) {
			n.clients[1-i], n.copied = resumer{stopped: true, tail: c.tail, givenUp: c.givenUp}, true
		})
		try("start", c.stopped, func(_ *resumingState, n *resumer) { n.stopped, n.restored = false, true })
		try("crash", !c.stopped, func(_ *resumingState, n *resumer) { n.stopped = true })
		try("close", !c.stopped, func(_ *resumingState, n *resumer) {
			n.stopped, n.givenUp = true, c.givenUp || idle && (writes || m.flaw == handsOnRestored)
		})
		granted := c.tail == s.head && (s.claimed <= c.tail || m.flaw == resumesUnclaimed) || m.flaw == resumesUnasked
		may := !c.stopped && c.restored && (c.givenUp || m.flaw == resumesUnclosed)
		try("resume", may && granted, func(all *resumingState, n *resumer) { n.restored, all.claimed = false, c.tail+1 })
		try("sign", writes && c.tail < resumedMessages, func(all *resumingState, n *resumer) {
			n.tail, n.givenUp = c.tail+1, false
			all.signed, all.rivals = max(s.signed, n.tail), n.tail <= s.signed
		})
		try("deliver", !c.stopped && !idle, func(all *resumingState, _ *resumer) { all.head++ })
	}
}

func TestNoTwoCopiesResumeOneStream(t *testing.T) {
	check(t, "sound", resumingModel{sound}, "")
	for _, f := range []flaw{resumesUnclosed, resumesUnasked, resumesUnclaimed, handsOnRestored} {
		check(t, string(f), resumingModel{f}, signedRivals)
	}
}
