package clientcore

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A blocked sender's section accepts mail until it has heard of the block, and accepted mail is delivered. The reader
// verifies that mail and passes over it, so that drains complete. Nothing acknowledges it, and it stays in the mailbox.
//
// Every question before a stream's first letter asks about its sender. A member flags the runs of blocked senders, and
// the reader asks again if a flag differs from what it knows. So no member can hide mail, and no page waits for a
// question unless a rule has changed.

// unblockPoll is how often a reader that holds mail back asks whether its senders are still blocked.
const unblockPoll = 15 * time.Second

// screen is the mail that one reading has passed over.
type screen struct {
	r       *reader
	passed  map[mail.Stream]screened
	polling bool
}

type screened struct {
	to    mail.Position
	count uint64
}

// HeldBack counts the messages of blocked senders that an identity's latest reading has found, and has not yielded.
func (m *Machine) HeldBack(id *Identity) (count uint64) {
	if r := m.inboxOf(id).reader; r != nil {
		for _, s := range r.screen.passed {
			count += s.count
		}
	}
	return count
}

// doubts reports whether a quorum must be asked about a run's sender, though it has been asked about the stream.
func (s *screen) doubts(b *batch, run *call.Run) bool {
	sender := run.Attestation.Stream.Writer()
	return run.Blocked != s.r.rules.blocked[sender] && !b.ruled[sender]
}

// passOver notes a blocked sender's letter, and reports whether it was new.
func (s *screen) passOver(letter *Signed) bool {
	stream := letter.Message.Stream
	if letter.Position.Number <= s.r.verifiedTo(stream).Number {
		return false
	}
	s.passed[stream] = screened{letter.Position, s.passed[stream].count + 1}
	s.pollSoon()
	return true
}

// tally returns one that finds both how far some streams are acknowledged, and which senders are blocked.
func (s *screen) tally(roster quorum.Roster, acked []call.Number) (tally, *ruleTally) {
	recall, blocks := recollection(roster, acked), s.r.m.newRuleTally(roster, call.BlockedSender, len(acked))
	return func(from quorum.PublicKey, word *call.Word) bool {
		recalled, ruled := recall(from, word), blocks.add(from, word)
		return recalled && ruled
	}, blocks
}

// note takes the answer about some streams, and returns the senders that have been blocked or unblocked since the last.
// A block takes a whole quorum. That shares an honest member with any that has undone it, so a drain misses no mail.
func (s *screen) note(streams []mail.Stream, blocks *ruleTally) (changed map[mail.Writer]bool) {
	changed = map[mail.Writer]bool{}
	rules := &s.r.rules
	for i, stream := range streams {
		blocked := blocks.count(i) >= blocks.roster.Quorum()
		if blocked == rules.blocked[stream.Writer()] {
			continue
		}
		changed[stream.Writer()] = true
		if blocked {
			rules.blocked[stream.Writer()] = true
		} else {
			delete(rules.blocked, stream.Writer())
		}
	}
	return changed
}

// pollSoon has the section asked about the mail that is held back. A blocked sender's stream brings no more runs, so
// no flag would tell that the block has been undone.
func (s *screen) pollSoon() {
	if s.polling || len(s.passed) == 0 {
		return
	}
	s.polling = true
	s.r.m.set(new(timer.Timer), &s.r.life, s.r.m.jitter(unblockPoll), func() {
		s.poll(slices.SortedFunc(maps.Keys(s.passed), compareStreams))
	})
}

func (s *screen) poll(left []mail.Stream) {
	if len(left) == 0 {
		s.polling = false
		s.pollSoon()
		return
	}
	r, streams := s.r, left[:min(len(left), call.MaxMarks)]
	q := call.Question{Box: mail.Inbox, Device: r.readingAs(), Streams: streams, Rules: true}
	acked := make([]call.Number, len(streams))
	var blocks *ruleTally
	r.m.quorumRead(&r.life, r.identity, q, func(roster quorum.Roster) (both tally) {
		both, blocks = s.tally(roster, acked)
		return both
	}, func() {
		if len(s.note(streams, blocks)) > 0 {
			r.startOver()
			return
		}
		for i, stream := range streams {
			if uint64(acked[i]) >= s.passed[stream].to.Number { // it has been discarded
				delete(s.passed, stream)
			}
		}
		s.poll(left[len(streams):])
	})
}
