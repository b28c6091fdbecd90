package clientcore

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// A stream says how many messages came before it in its series, and a reader parks its letters until it has yielded those.
// If they do not come, either a member is keeping them back or they were acknowledged elsewhere. They all had receipts before
// the parked stream began. So a drain that starts afterwards brings whatever is left of them, and then the parked letters may go.

// series is how far an identity has come in the streams of one series.
type series struct {
	reached uint64        // the highest serial number yielded
	unacked []mail.Stream // of which more has been yielded than acknowledged, in the order of yielding
}

// parked is verified letters of one stream that wait for those before them.
type parked struct {
	stream  mail.Stream
	letters []Signed
	aged    bool // it was parked before the present drain began
}

// early reports whether a stream's letters must wait.
func (r *reader) early(stream mail.Stream) bool {
	return r.cursors[stream].yielded.Number == 0 && r.series[stream.Series()].reached < stream.Before
}

// verifiedTo returns how far a stream has been yielded or parked.
func (r *reader) verifiedTo(stream mail.Stream) mail.Position {
	if at := r.parkedTo[stream]; at.Number > r.cursors[stream].yielded.Number {
		return at
	}
	return r.cursors[stream].yielded
}

// park takes the letters of a run that is early.
func (r *reader) park(n *news) {
	queue := r.parked[n.stream.Series()]
	i := slices.IndexFunc(queue, func(p *parked) bool { return p.stream == n.stream })
	if i < 0 {
		i, _ = slices.BinarySearchFunc(queue, n.stream.Before, func(p *parked, before uint64) int { return cmp.Compare(p.stream.Before, before) })
		queue = slices.Insert(queue, i, &parked{stream: n.stream})
		r.parked[n.stream.Series()] = queue
	}
	for _, letter := range n.letters {
		if letter.Position.Number > r.parkedTo[n.stream].Number {
			queue[i].letters, r.parkedTo[n.stream] = append(queue[i].letters, letter), letter.Position
			n.fresh, n.bytes = n.fresh+1, n.bytes+len(letter.Message.Payload)
		}
	}
	n.letters = nil
}

// unpark puts the parked streams of a series ahead of all other news, up to the last that is ready.
func (r *reader) unpark(name mail.Stream, ready func(*parked) bool) {
	queue := r.parked[name]
	count := len(queue)
	for count > 0 && !ready(queue[count-1]) {
		count--
	}
	for _, p := range slices.Backward(queue[:count]) {
		r.news = slices.Insert(r.news, 0, &news{kind: newsUnparked, stream: p.stream, letters: p.letters})
	}
	if r.parked[name] = slices.Delete(queue, 0, count); count == len(queue) {
		delete(r.parked, name)
	}
}

// age notes that a drain begins.
func (r *reader) age() {
	for _, queue := range r.parked {
		for _, p := range queue {
			p.aged = true
		}
	}
}

// unparkAged is for when that drain is complete. It goes on once the letters have been yielded.
func (r *reader) unparkAged(then func()) {
	r.news = append(r.news, &news{kind: newsUnparked, then: then})
	byName := func(a, b mail.Stream) int { return bytes.Compare(wire.Encode(&a), wire.Encode(&b)) }
	for _, name := range slices.SortedFunc(maps.Keys(r.parked), byName) {
		r.unpark(name, func(p *parked) bool { return p.aged })
	}
}
