package model

import "testing"

// One stream of two messages passes from a source to a destination, and both forget it. Each section moves as a
// quorum does. Any copy of the sender may send either message again at any time, and a liar keeps every certificate,
// and offers it whenever it likes. Certificates expire oldest first. The source may stop for good, and its neighbours
// then certify whatever it had under its last two keys.

const (
	forgetsAlone    flaw = "an inbox forgets on a date"
	closesPending   flaw = "an outbox is closed without its receipts"
	closesOnOldMark flaw = "a mark outlasts a new message"
	noHorizon       flaw = "a closed stream is not refused"
	attestsMark     flaw = "a source attests a stream that is only marked"
	attestsAtOnce   flaw = "a source attests under the key that closed"
	forgetsAtOnce   flaw = "an inbox does not wait for the certificates to expire"
	forgetsUnread   flaw = "an inbox goes with unread mail"

	recordedTwice   = "a message is recorded twice"
	acceptedDropped = "accepted mail is dropped"
)

type closingState struct {
	// The source. Its horizon may pass the stream because it has closed others.
	head, released, accepted uint8
	marked, horizon, fresh   bool
	stopped                  bool
	// Each is the furthest number that certificates cover: under the source's key, under its parent, under any live
	// key, and under a live key that is later than the one that attested the closing.
	current, parent, live, later uint8
	attested, expired            bool
	// The destination. Recorded is the furthest number that it has ever had.
	inbox, acked, recorded uint8
	twice, dropped         bool
}

type closingModel struct{ flaw }

func (closingModel) Finished(s closingState) bool { return s.horizon && s.head == 0 && s.inbox == 0 }

func (closingModel) Owes(s closingState) promise {
	if s.stopped {
		return nothing
	}
	return someRun
}

func (closingModel) Broken(s closingState) string {
	switch {
	case s.twice:
		return recordedTwice
	case s.dropped || s.accepted > max(s.head, s.recorded):
		return acceptedDropped
	}
	return ""
}

func (m closingModel) Moves(s closingState, move mover[closingState]) {
	try := func(name string, fair, enabled bool, change func(*closingState)) {
		if next := s; enabled {
			change(&next)
			move(name, fair, next)
		}
	}
	if !s.stopped {
		m.source(s, try)
	}
	m.destination(s, try)
}

type closingMove func(name string, fair, enabled bool, change func(*closingState))

func (m closingModel) source(s closingState, try closingMove) {
	closed := s.horizon && s.head == 0
	try("send", false, s.head < 2 && (!closed || m.flaw == noHorizon), func(n *closingState) {
		n.head, n.marked = s.head+1, s.marked && m.flaw == closesOnOldMark
	})
	try("certify", true, s.head > 0, func(n *closingState) {
		n.accepted, n.current, n.live = max(s.accepted, s.head), max(s.current, s.head), max(s.live, s.head)
		if s.attested {
			n.later = max(s.later, s.head)
		}
	})
	try("receipt", true, s.head > 0, func(n *closingState) { n.released = max(s.released, min(s.head, s.inbox)) })
	try("mark", true, s.head == s.released || m.flaw == closesPending, func(n *closingState) { n.marked = s.head > 0 })
	handOver := func(n *closingState) {
		n.current, n.parent, n.fresh = 0, s.current, s.marked
		if s.marked {
			n.head, n.released, n.marked, n.horizon = 0, 0, false, true
		}
	}
	try("hand over", true, true, handOver)
	try("close others", true, true, func(n *closingState) { handOver(n); n.horizon = true })
	may := closed && (!s.fresh || m.flaw == attestsAtOnce) || s.marked && m.flaw == attestsMark
	try("attest", true, may, func(n *closingState) { n.attested = true })
	try("stop", false, true, func(n *closingState) { n.stopped = true })
}

func (m closingModel) destination(s closingState, try closingMove) {
	offered := s.live
	if s.stopped {
		offered = max(s.live, s.current, s.parent)
	}
	try("record", true, s.inbox < offered, func(n *closingState) {
		n.inbox, n.recorded, n.twice = s.inbox+1, max(s.recorded, s.inbox+1), s.inbox < s.recorded
	})
	try("acknowledge", true, s.acked < s.inbox, func(n *closingState) { n.acked++ })
	try("expire", true, s.attested && !s.expired, func(n *closingState) { n.expired, n.live = true, s.later })
	ended := s.expired || s.attested && m.flaw == forgetsAtOnce || m.flaw == forgetsAlone
	try("forget", true, ended && (s.acked == s.inbox || m.flaw == forgetsUnread), func(n *closingState) {
		n.inbox, n.acked, n.dropped = 0, 0, s.acked < s.inbox
	})
}

func TestClosingLosesAndRepeatsNothing(t *testing.T) {
	check(t, "sound", closingModel{sound}, "")
	for _, f := range []flaw{forgetsAlone, noHorizon, attestsMark, attestsAtOnce, forgetsAtOnce} {
		check(t, string(f), closingModel{f}, recordedTwice)
	}
	for _, f := range []flaw{closesPending, closesOnOldMark, forgetsUnread} {
		check(t, string(f), closingModel{f}, acceptedDropped)
	}
}
