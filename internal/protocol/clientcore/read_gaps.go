package clientcore

import (
	"iter"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/mail"
)

// A section that has lost mail serves the rest of that stream as a sequel (mail/sequel.go), and the lost mail in the
// stream itself if it returns. Each has a cursor. A reader compares those by the sender's numbers: it reports the gap,
// marks what comes out of its turn, and yields only once a letter that two of them hold.

// noteSequel is for a stream that has a cursor, or is about to.
func (in *inbox) noteSequel(stream mail.Stream) {
	if original := stream.Original(); stream.IsSequel() && !slices.Contains(in.sequels[original], stream) {
		in.sequels[original] = append(in.sequels[original], stream)
	}
}

// siblings returns the other names under which a stream's mail has come, and the original's.
func (in *inbox) siblings(stream mail.Stream) iter.Seq[mail.Stream] {
	return func(yield func(mail.Stream) bool) {
		if stream.IsSequel() && !yield(stream.Original()) {
			return
		}
		for _, sequel := range in.sequels[stream.Original()] {
			if sequel != stream && !yield(sequel) {
				return
			}
		}
	}
}

// placement is how a letter stands to those that were yielded before it.
type placement struct {
	lost   uint64 // so many directly before it have not come
	late   bool
	repeat bool
}

// place compares a letter with its stream's siblings, and with its sender's other streams.
func (r *reader) place(letter *Signed) (p placement) {
	stream := letter.Message.Stream
	number, reached := stream.OriginalPosition(letter.Position).Number, uint64(0)
	for other := range r.siblings(stream) {
		had := max(r.cursors[other].yielded.Number, r.recalled[other])
		switch {
		case had == 0:
		case other.Base.Number >= number:
			p.late = true
		default:
			reached = max(reached, other.Base.Number+had)
		}
	}
	if letter.Position.Number == 1 {
		p.lost = beyond(stream.Base.Number, reached)
	}
	p.late, p.repeat = p.late || r.overtaken(letter), reached >= number
	return p
}

// overtaken reports whether a letter was lost for a while, and its sender has gone on in another stream meanwhile.
// Letters that two clients send at once may pass each other too, so a lower rank alone does not show that.
func (r *reader) overtaken(letter *Signed) bool {
	stream := letter.Message.Stream
	rank, top := max(letter.Message.Rank, r.cursors[stream].rank), r.sender(stream).top
	if rank == 0 || rank >= top {
		return false
	}
	const onItsWay = uint64(arrivalTime/time.Millisecond) * mail.RankStep
	loss := timer.Later(r.m.trust.head().Refounded, r.restored)
	return mail.FromClock(rank) && top-rank > onItsWay || rank < mail.RankAt(loss)
}

// ackRepeats acknowledges the letters of a stream and its siblings that were not yielded, once their twins are
// acknowledged.
func (in *inbox) ackRepeats(stream mail.Stream) {
	if len(in.sequels[stream.Original()]) == 0 || in.identity.Acking == AsNobody {
		return
	}
	for _, name := range append(slices.Collect(in.siblings(stream)), stream) {
		for other := range in.siblings(name) {
			at := in.cursors[name]
			from, to := name.Base.Number+at.acked.Number, name.Base.Number+at.yielded.Number
			done := other.Base.Number + in.cursors[other].acked.Number
			if from < to && other.Base.Number <= from && to <= done {
				in.ackStretches(name, at.yielded, func(stretch) bool { return false }, true)
			}
		}
	}
}

// holdSequels puts the flights of each sequel behind those of the mail before it, whatever their ranks.
func (r *reader) holdSequels() {
	for _, p := range r.byRank() {
		for other := range r.siblings(p.stream) {
			if flights := r.parked[other]; len(flights) > 0 && other.Base.Number < p.stream.Base.Number {
				p.place = max(p.place, flights[len(flights)-1].top)
			}
		}
		p.top = max(p.top, p.place)
		if p.due > 0 {
			p.due = max(p.due, p.place)
		}
	}
}
