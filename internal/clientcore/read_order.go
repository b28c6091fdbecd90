package clientcore

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A stream with a rank follows others of its sender's, which a member may be keeping back. They all had their receipts
// before it began. So a reader parks it until a drain that started afterwards is complete, and then yields by rank.

const (
	// maxParked bounds the memory of parked letters, which anyone can send. Beyond it those of the highest ranks are dropped, and a further drain fetches them again.
	maxParked = 16 << 20
	// parkedOverhead is about what a letter takes besides its payload.
	parkedOverhead = 512
)

// parked is a stream that waits for those before it.
type parked struct {
	stream  mail.Stream
	rank    uint64
	letters []Signed
	bytes   int
	to      mail.Position // how far it is verified
	aged    bool          // it was parked before the present drain began
	dropped bool          // its letters have been, in the present drain
}

// verifiedTo returns how far a stream has been yielded, parked or passed over.
func (r *reader) verifiedTo(stream mail.Stream) mail.Position {
	if p := r.parked[stream]; p != nil {
		return p.to
	}
	if to, passed := r.haste.passed[stream]; passed {
		return to
	}
	return r.cursors[stream].yielded
}

// early reports whether a letter must wait. One that follows acknowledged mail of its stream has had its turn.
func (r *reader) early(letter *Signed) bool {
	stream := letter.Message.Stream
	return r.parked[stream] != nil || letter.Message.Rank > 0 && r.cursors[stream].yielded.Number == 0 && !r.cleared[stream]
}

// park takes a letter that is early, and reports whether it was new.
func (r *reader) park(letter *Signed) bool {
	stream := letter.Message.Stream
	p := r.parked[stream]
	if p == nil {
		p = &parked{stream: stream, rank: letter.Message.Rank}
		r.parked[stream] = p
	}
	if letter.Position.Number <= p.to.Number {
		return false
	}
	if p.to = letter.Position; !p.dropped {
		size := len(letter.Message.Payload) + parkedOverhead
		p.letters, p.bytes, r.parkedBytes = append(p.letters, *letter), p.bytes+size, r.parkedBytes+size
	}
	if r.parkedBytes > maxParked {
		r.shed()
	}
	return true
}

// shed drops the letters whose turn is furthest off.
func (r *reader) shed() {
	for _, p := range slices.Backward(r.byRank()) {
		if r.parkedBytes > maxParked/2 && p.bytes > 0 {
			r.parkedBytes -= p.bytes
			p.letters, p.bytes, p.dropped = nil, 0, true
		}
	}
}

func (r *reader) byRank() []*parked {
	return slices.SortedFunc(maps.Values(r.parked), func(a, b *parked) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), compareStreams(a.stream, b.stream))
	})
}

// age notes that a drain begins.
func (r *reader) age() {
	r.haste.watch(r.m.now)
	for _, p := range r.parked {
		p.aged = true
	}
}

// unpark is for when that drain is complete and its subscriptions are closed. It yields the streams that were parked before it, and any
// of lower rank, and then goes on. If one has been dropped or passed over, its sender's later ones wait for the drain that brings it again.
func (r *reader) unpark(then func(unfinished bool)) {
	due, stopped := map[quorum.PublicKey]uint64{}, map[quorum.PublicKey]bool{}
	for _, p := range r.parked {
		if p.aged {
			due[p.stream.Sender] = max(due[p.stream.Sender], p.rank)
		}
	}
	for stream := range r.haste.passed {
		stopped[stream.Sender] = true
	}
	r.haste.end(r.m.now)
	r.news = nil // what is left of it may start within a stream that was dropped
	for _, p := range r.byRank() {
		switch sender := p.stream.Sender; {
		case p.rank <= due[sender] && !stopped[sender]:
			delete(r.parked, p.stream)
			r.parkedBytes, r.cleared[p.stream] = r.parkedBytes-p.bytes, true
			r.news = append(r.news, &news{kind: newsUnparked, letters: p.letters})
			if p.dropped {
				stopped[sender] = true
			}
		case p.dropped:
			p.to, p.dropped = mail.Position{}, false
		}
	}
	r.news = append(r.news, &news{kind: newsUnparked, then: func() { then(len(stopped) > 0) }})
	r.m.soon(waiter{scope: &r.task.scope, then: func(error) { r.work() }})
}
