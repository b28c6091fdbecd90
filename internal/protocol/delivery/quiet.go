package delivery

import (
	"time"

	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
)

// Quiet knows for how long a section has had mail of only one stream. A file's sender paces itself by that.
type Quiet struct {
	stream        mail.Stream // of the latest message
	latest, other time.Time   // when that came, and the latest of any other stream
}

// Note takes a message that this member has stored, in an outbox or an inbox. A file's own unlocks are no other mail.
func (q *Quiet) Note(now time.Time, stream mail.Stream) {
	if stream.Unlocks && stream == q.stream.Unlocking(stream.Nonce) {
		return
	}
	if stream != q.stream {
		q.stream, q.other = stream, q.latest
	}
	q.latest = now
}

// Beside returns how long ago the last message of any other stream came, in milliseconds, up to peer.MaxQuiet.
func (q *Quiet) Beside(now time.Time, stream mail.Stream) (milliseconds uint32) {
	last := q.latest
	if stream == q.stream {
		last = q.other
	}
	return uint32(min(max(now.Sub(last).Milliseconds(), 0), peer.MaxQuiet))
}
