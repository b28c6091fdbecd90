package round

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A megabyte for each member fills a home line for twenty seconds, and the node's votes wait behind it. Whoever then
// takes its place must not fill its own line too. So only a first attempt sends a long run unasked, and only as far as the line has
// room. Otherwise a member gets one piece each time that it says how far it has come, which also leaves out what others
// have brought it meanwhile.
//
// Nothing is withheld or divided under a throttle, which is given back only what has come in the proposal that a member votes on.

const (
	// firstPiece is the size of the first piece, and of the longest run that is sent unasked. Each piece that is taken within a timeout doubles it.
	firstPiece = 32 << 10
	// leastRoom is what a line is thought to take of long runs before it has shown more.
	leastRoom = 70 << 10
	// While a round is overdue the line may be full, so further pieces wait while mostUnanswered bytes of them are on it.
	mostUnanswered = 512 << 10
	// A piece is taken to be on its way for at most a timeout and longestWay, since any frame may be lost.
	longestWay = 10 * time.Second
)

// line bounds the long runs that first attempts have under way at once, since a coordinator does not know its line's speed.
type line struct {
	used int // bytes of such runs in open rounds
	room int // twice the most that were under way as one ended within a timeout, since one last took longer
}

// takes counts a round's run, and reports whether it may be sent unasked.
func (l *line) takes(round *round, run int) bool {
	if run <= firstPiece {
		return true
	}
	l.used, round.long = l.used+run, round.long+run
	return l.used <= max(l.room, leastRoom)
}

// release takes a round that has ended off the line.
func (l *line) release(round *round, prompt bool) {
	if round.long == 0 {
		return
	}
	if l.room = max(l.room, 2*l.used); !prompt {
		l.room = 0
	}
	l.used, round.long = l.used-round.long, 0
}

// lack names a box that a member is being sent in pieces.
type lack struct {
	member quorum.PublicKey
	slot   stream.Slot
}

// piece is the latest of those.
type piece struct {
	round      *round
	last       uint64 // the number of its last message
	size       int
	unanswered int // its bytes, until the member asks for the next
	sent       time.Time
	until      time.Time // answers to earlier proposals may come for so long
}

// pieces are those that a coordinator has sent, and the members that wait for its line, oldest first.
type pieces struct {
	sent    map[lack]piece
	waiting []laggard
}

// laggard is a member that has said that it is behind.
type laggard struct {
	round      *round
	seat       int
	objections []peer.Objection
}

// fillLine reports whether too many bytes have yet to be answered.
func (ps *pieces) fillLine(now time.Time) bool {
	bytes := 0
	for name, p := range ps.sent {
		if voted := p.round.heard.Has(p.round.section.Roster.Seat(name.member)); !voted && now.Before(p.until) {
			bytes += p.unanswered
		}
	}
	return bytes >= mostUnanswered
}

// wait queues a member, or renews its objections.
func (ps *pieces) wait(l laggard) {
	i := slices.IndexFunc(ps.waiting, func(old laggard) bool { return old.round == l.round && old.seat == l.seat })
	if i < 0 {
		ps.waiting = append(ps.waiting, l)
	} else {
		ps.waiting[i] = l
	}
}

// next takes the member that has waited longest, if the line has room.
func (ps *pieces) next(now time.Time) (l laggard, ok bool) {
	ps.waiting = slices.DeleteFunc(ps.waiting, func(l laggard) bool { return l.round.heard.Has(l.seat) })
	if len(ps.waiting) == 0 || ps.fillLine(now) {
		return l, false
	}
	l, ps.waiting = ps.waiting[0], ps.waiting[1:]
	return l, true
}

// forgetRound follows a round's end.
func (ps *pieces) forgetRound(ended *round) {
	maps.DeleteFunc(ps.sent, func(_ lack, p piece) bool { return p.round == ended })
	ps.waiting = slices.DeleteFunc(ps.waiting, func(l laggard) bool { return l.round == ended })
}

// forgetMember follows the loss of a connection.
func (ps *pieces) forgetMember(member quorum.PublicKey) {
	maps.DeleteFunc(ps.sent, func(name lack, _ piece) bool { return name.member == member })
	ps.waiting = slices.DeleteFunc(ps.waiting, func(l laggard) bool { return l.round.section.Roster[l.seat] == member })
}

func (round *round) lack(seat, item int) lack {
	return lack{round.section.Roster[seat], round.items[item].Slot()}
}

// withhold takes an item's messages out of it, if their size makes them a long run.
func (r *Rounds) withhold(round *round, item *peer.Item, size int) {
	if size > firstPiece && !r.book.Throttle.Imposed() {
		item.Messages, round.divided = nil, true
	}
}

// fillPiece is fill for a member that has said that it is behind.
func (r *Rounds) fillPiece(round *round, seat int, item *peer.Item, o peer.Objection) int {
	now, name := r.env.Now, round.lack(seat, o.Item)
	old, begun := r.pieces.sent[name]
	// A frame takes no longer than the round has so far, unless the lines are getting slower.
	way := r.env.Timeout() + min(2*now.Sub(round.since), longestWay)
	next := piece{round: round, size: max(old.size/2, firstPiece), sent: now, until: now.Add(way)}
	switch {
	case o.Head < old.last: // the last did not help. If all of the run does not either, the objection must count
		next.size, next.until = maxHeldBytes, now
	case item.Box == mail.Inbox, item.Kept, r.book.Throttle.Imposed(): // a certificate is good only for a run that reaches it
		next.size = maxHeldBytes
	case begun && now.Sub(old.sent) < r.env.Timeout():
		next.size = min(2*old.size, maxHeldBytes)
	}
	size := r.fill(item, r.ledger.Get(item.Box, item.Stream), o.Head, next.size)
	if delete(r.pieces.sent, name); size >= firstPiece {
		next.last, next.unanswered = item.Messages[len(item.Messages)-1].Number(), size
		r.pieces.sent[name], round.divided = next, true
	}
	return size
}

// current returns a member's objections, without those that it has made before a piece could reach it.
func (r *Rounds) current(round *round, seat int, objections []peer.Objection) []peer.Objection {
	return slices.DeleteFunc(slices.Clone(objections), func(o peer.Objection) bool {
		name := round.lack(seat, o.Item)
		if o.Ground != peer.Behind {
			delete(r.pieces.sent, name) // it may have been refused
		}
		p, sent := r.pieces.sent[name]
		if sent && o.Head >= p.last {
			p.unanswered = 0
			r.pieces.sent[name] = p
		}
		return o.Head < p.last && r.env.Now.Before(p.until)
	})
}

// tookPiece reports whether a member that is behind has all that it was last sent, and so asks for the next.
func (r *Rounds) tookPiece(round *round, seat int, o peer.Objection) bool {
	p, ok := r.pieces.sent[round.lack(seat, o.Item)]
	return ok && o.Head >= p.last
}

// dismiss tells the members without which a round was won that they get no more pieces. They fetch the rest of an inbox, for their readers.
func (r *Rounds) dismiss(round *round) {
	if round.divided && slices.ContainsFunc(round.items, func(item peer.Item) bool { return item.Box == mail.Inbox }) {
		r.env.SendAll(round.members(round.asked&^round.tally.Seats()), round.again(0))
	}
}
