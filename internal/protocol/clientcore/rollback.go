package clientcore

import (
	"cmp"
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A receipt shows that a quorum had a message in its outbox, and any later quorum shares an honest member with that one.
// So if a quorum now says that the outbox ends before it, the section has been rolled back. No third can say so alone.
// The stream can then never go on, since its next message follows a gap that the client cannot fill.

// ErrRolledBack ends a message that a node may have seen, and whose stream its section has lost since.
var ErrRolledBack error = rolledBack{}

type rolledBack struct{}

func (rolledBack) Error() string {
	return "a section has been rolled back, and has lost the message's stream"
}

// Unwrap makes it a conflict too, which applications already take as "may have arrived".
func (rolledBack) Unwrap() error { return mail.ErrConflict }

// RolledBack says that a quorum lacks the messages First to Last of a stream, which a quorum once had.
type RolledBack struct {
	Identity    *Identity
	Box         mail.Box
	Stream      mail.Stream
	First, Last uint64
	Base        uint64 // of an outbox's stream, as Stream.Base has it
	AtRecipient bool   // the stream is the identity's own, and its recipient's section lacks them
}

func (RolledBack) result() {}

// heads is how far the members say that the boxes of one question reach.
type heads struct {
	roster quorum.Roster
	boxes  int
	said   map[quorum.PublicKey][]call.Number
}

func newHeads(roster quorum.Roster, boxes int) *heads {
	return &heads{roster, boxes, map[quorum.PublicKey][]call.Number{}}
}

func (h *heads) add(from quorum.PublicKey, word *call.Word) {
	if len(word.Heads) == h.boxes {
		h.said[from] = word.Heads
	}
}

// below returns the heads of one box that are short of a number, lowest first.
func (h *heads) below(box int, number uint64) (short []uint64) {
	for _, said := range h.said {
		if uint64(said[box]) < number {
			short = append(short, uint64(said[box]))
		}
	}
	slices.Sort(short)
	return short
}

// lost reports whether a quorum is short of a number. An honest member then lacks all that follows the head.
func (h *heads) lost(box int, number uint64) (head uint64, lost bool) {
	short := h.below(box, number)
	if len(short) < h.roster.Quorum() {
		return 0, false
	}
	return short[h.roster.Witnesses()-1], true
}

// settled reports whether further members could not change what lost says.
func (h *heads) settled(box int, number uint64) bool {
	short := len(h.below(box, number))
	return short >= h.roster.Quorum() || len(h.said)-short > len(h.roster)-h.roster.Quorum()
}

// receipted is how far one of an identity's streams has receipts.
type receipted struct {
	name         mail.Stream
	base, number uint64
}

// Code implements the canonical encoding.
func (r *receipted) Code(c *wire.Coder) {
	r.name.Code(c)
	c.Uint(&r.base)
	c.Uint(&r.number)
}

func earlierKey(name mail.Stream) []byte { return kv.Key(tableEarlier, name.Recipient[:]) }

// restoreEarlier has the first stream to each recipient that is yet to ask for its rank ask about the earlier one too.
func restoreEarlier(streams []*Stream, saved []Record) error {
	earlier := map[address.Address]*receipted{}
	for record := range inTable(saved, tableEarlier) {
		r := new(receipted)
		if err := wire.Decode(record.Value, r); err != nil {
			return err
		}
		earlier[r.name.Recipient] = r
	}
	for _, s := range streams {
		if r := earlier[s.name.Recipient]; r != nil && s.unranked {
			s.earlier = cmp.Or(s.earlier, r)
			delete(earlier, s.name.Recipient)
		}
	}
	return nil
}

// receipted counts nothing of a stream that was abandoned, whose position has no hash.
func (s *Stream) receipted() receipted {
	if s.delivered.Hash == (quorum.Hash{}) {
		return receipted{name: s.name}
	}
	return receipted{s.name, s.base, s.delivered.Number}
}

// outboxQuestion asks about some of an identity's streams to one recipient.
func outboxQuestion(streams ...receipted) call.Question {
	q := call.Question{Box: mail.Outbox}
	for _, r := range streams {
		q.Streams, q.Reached = append(q.Streams, r.name), append(q.Reached, call.Number(r.number))
	}
	return q
}

// reportLoss tells the application if a quorum lacks some of a stream's messages that have receipts, and reports whether.
func (s *Stream) reportLoss(said *heads, box int, r receipted) bool {
	head, lost := said.lost(box, r.number)
	if lost {
		s.m.rollbacks++
		s.m.report(RolledBack{s.identity, mail.Outbox, r.name, head + 1, r.number, r.base, false})
	}
	return lost
}

// showable returns the last message that nodes may see. Once another stream has been found rolled back, a stream keeps
// back the messages that can still move, until a receipt or a quorum shows that the stream is whole.
func (k *courier) showable() uint64 {
	if k.outlasted >= k.m.rollbacks || k.receipted().number == 0 {
		return k.released()
	}
	return min(k.released(), k.delivered.Number+uint64(k.doubtful()))
}

// mayMend reports whether a doubtful message is yet to be offered again. Members that refuse it for a gap ask the
// recipient's section, which mends an outbox that alone has forgotten.
func (k *courier) mayMend() bool { return k.settled() < k.delivered.Number+uint64(k.doubtful()) }

// checkHead asks whether the stream has been rolled back, if over a third have refused it for a gap, or if it keeps
// messages back. The courier goes on meanwhile.
func (k *courier) checkHead() {
	own := k.receipted()
	if k.askingHead || own.number == 0 {
		return
	}
	refused := len(k.gaps) > 0 && len(k.gaps) >= k.m.section.witnesses()
	mending := k.lacked == own.number && k.mayMend()
	if refused {
		k.gaps = nil
	} else if mending || k.showable() == k.released() {
		return
	}
	k.askingHead = true
	rollbacks := k.m.rollbacks
	var said *heads
	k.m.quorumRead(&k.scope, k.identity, outboxQuestion(own), func(roster quorum.Roster) tally {
		said = newHeads(roster, 1)
		return func(from quorum.PublicKey, word *call.Word) bool {
			said.add(from, word)
			return said.settled(0, own.number)
		}
	}, func() {
		k.askingHead = false
		k.nudge()
		_, lost := said.lost(0, own.number)
		switch {
		case !lost || k.receipted() != own:
			k.outlasted, k.lacked = max(k.outlasted, rollbacks), 0
		case !refused && k.mayMend():
			k.lacked = own.number
		default:
			k.reportLoss(said, 0, own)
			k.leaveLost()
		}
	})
}

// doubtful counts the first messages that must not be signed again. A node may have seen them, so they may have been read
// before the rollback. Or they were restored, and cannot be.
func (s *Stream) doubtful() int {
	movable := func(q queued) bool { return q.Position.Number > s.shown && q.rewrite != nil }
	if i := slices.IndexFunc(s.queue, movable); i >= 0 {
		return i
	}
	return len(s.queue)
}

// reportGap tells the application, once, of a gap that a receipt names.
func (s *Stream) reportGap(gap mail.Gap) {
	if gap.Last <= s.m.toldGaps[s.name] {
		return
	}
	if s.m.toldGaps == nil {
		s.m.toldGaps = map[mail.Stream]uint64{}
	}
	s.m.toldGaps[s.name] = gap.Last
	s.m.report(RolledBack{s.identity, mail.Outbox, s.name, gap.First, gap.Last, s.base, true})
}

// leaveGivenUp follows the word of the recipient's section that it has lost the stream's messages from a number on.
func (s *Stream) leaveGivenUp(first uint64) {
	if last := s.delivered.Number; first <= last {
		s.m.report(RolledBack{s.identity, mail.Outbox, s.name, first, last, s.base, true})
	}
	s.leaveLost()
}

// leaveLost ends the doubtful messages of a stream that has been rolled back, and moves the rest to a new stream.
func (s *Stream) leaveLost() {
	doubtful := s.doubtful()
	if doubtful == len(s.queue) {
		s.abandon(ErrRolledBack)
		return
	}
	if doubtful > 0 {
		s.delivered = s.queue[doubtful-1].Position // so that the count goes on
		s.drop(doubtful)
		s.m.report(Abandoned{s, ErrRolledBack, len(s.queue)})
	}
	s.move()
}
