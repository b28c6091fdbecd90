package clientcore

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A letter with a rank starts a flight of its stream, and follows mail in others of its sender's, which a member may be keeping back.
// All that had its receipts before the flight began. So a reader parks the flight until a drain that started afterwards is complete,
// and then yields by rank.

const (
	// maxParked bounds the memory of parked letters, which anyone can send. Beyond it those of the highest ranks are dropped, and a further drain fetches them again.
	maxParked = 16 << 20
	// parkedOverhead is about what a letter takes besides its payload.
	parkedOverhead = 512
)

// parked is a flight that waits for the mail before it: a letter with a rank, and those that follow it in its stream.
type parked struct {
	stream mail.Stream
	// place is twice the rank, and one more for a stream's first flight. A stream that begins with the rank of another's later flight has come after that.
	place    uint64
	first    uint64 // the number of its first letter
	letters  []Signed
	bytes    int
	from, to mail.Position // how far the stream was verified before it, and is with it
	aged     bool          // it was parked before the present drain began
	dropped  bool          // its letters have been, in the present drain. It is then its stream's last, and takes in any later flights
}

// verifiedTo returns how far a stream has been yielded, parked or passed over.
func (r *reader) verifiedTo(stream mail.Stream) mail.Position {
	if flights := r.parked[stream]; len(flights) > 0 {
		return flights[len(flights)-1].to
	}
	if to, passed := r.haste.passed[stream]; passed {
		return to
	}
	return r.cursors[stream].yielded
}

// early reports whether a letter must wait. One that follows acknowledged mail of its flight has had its wait.
// One that follows mail which was passed over is passed over too, or that would not be served again.
func (r *reader) early(letter *Signed) bool {
	stream, number := letter.Message.Stream, letter.Position.Number
	if flights := r.parked[stream]; len(flights) > 0 {
		return number >= flights[0].first
	}
	_, passed := r.haste.passed[stream]
	return letter.Message.Rank > 0 && !passed && number > max(r.cursors[stream].yielded.Number, r.cleared[stream])
}

// park takes a letter that is early, and reports whether it was new.
func (r *reader) park(letter *Signed) bool {
	if letter.Position.Number <= r.verifiedTo(letter.Message.Stream).Number {
		return false
	}
	p := r.flightOf(letter)
	if p.to = letter.Position; !p.dropped {
		size := len(letter.Message.Payload) + parkedOverhead
		p.letters, p.bytes, r.parkedBytes = append(p.letters, *letter), p.bytes+size, r.parkedBytes+size
	}
	if r.parkedBytes > maxParked {
		r.shed()
	}
	return true
}

// flightOf returns the flight of a new letter, which it starts if need be. A stream's flights keep their order, whatever their ranks.
func (r *reader) flightOf(letter *Signed) *parked {
	stream, place := letter.Message.Stream, 2*letter.Message.Rank
	if letter.Position.Number == 1 {
		place++
	}
	if flights := r.parked[stream]; len(flights) > 0 {
		if last := flights[len(flights)-1]; last.dropped || place <= last.place {
			return last
		}
	}
	p := &parked{stream: stream, place: place, first: letter.Position.Number, from: r.verifiedTo(stream)}
	r.parked[stream] = append(r.parked[stream], p)
	return p
}

// shed drops the letters whose turn is furthest off.
func (r *reader) shed() {
	for _, p := range slices.Backward(r.byRank()) {
		if r.parkedBytes > maxParked/2 && p.bytes > 0 {
			r.parkedBytes -= p.bytes
			p.letters, p.bytes, p.dropped, p.to = nil, 0, true, r.verifiedTo(p.stream)
			flights := r.parked[p.stream]
			for flights[len(flights)-1] != p {
				flights = flights[:len(flights)-1]
			}
			r.parked[p.stream] = flights
		}
	}
}

func (r *reader) byRank() []*parked {
	all := slices.Concat(slices.Collect(maps.Values(r.parked))...)
	slices.SortFunc(all, func(a, b *parked) int {
		return cmp.Or(cmp.Compare(a.place, b.place), compareStreams(a.stream, b.stream))
	})
	return all
}

// age notes that a drain begins.
func (r *reader) age() {
	r.haste.watch(r.m.now)
	for _, p := range r.byRank() {
		p.aged = true
	}
}

// unpark is for when that drain is complete and its subscriptions are closed. It yields the flights that were parked before it, and any
// of lower rank, and then goes on. If one has been dropped or passed over, its sender's later ones wait for the drain that brings it again.
func (r *reader) unpark(then func(unfinished bool)) {
	due, stopped := map[quorum.PublicKey]uint64{}, map[quorum.PublicKey]bool{}
	all := r.byRank()
	for _, p := range all {
		if p.aged {
			due[p.stream.Sender] = p.place
		}
	}
	for stream := range r.haste.passed {
		stopped[stream.Sender] = true
	}
	// Flights may be hidden in what was dropped or passed over, so those that the next drain meets need not be new.
	r.swept = r.swept && len(stopped) == 0 && !slices.ContainsFunc(all, func(p *parked) bool { return p.dropped })
	r.haste.end(r.m.now)
	r.news = nil // what is left of it may start within a stream that was dropped
	for _, p := range all {
		switch sender := p.stream.Sender; {
		case p.place <= due[sender] && !stopped[sender]:
			if r.parked[p.stream] = r.parked[p.stream][1:]; len(r.parked[p.stream]) == 0 {
				delete(r.parked, p.stream)
			}
			r.parkedBytes, r.cleared[p.stream] = r.parkedBytes-p.bytes, p.to.Number
			r.news = append(r.news, &news{kind: newsUnparked, letters: p.letters})
			if p.dropped {
				r.cleared[p.stream] = p.first
				stopped[sender] = true
			}
		case p.dropped:
			p.to, p.dropped = p.from, false
		}
	}
	r.news = append(r.news, &news{kind: newsUnparked, then: func() { then(len(stopped) > 0) }})
	r.m.soon(waiter{scope: &r.task.scope, then: func(error) { r.work() }})
}
