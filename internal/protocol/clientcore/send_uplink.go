package clientcore

import (
	"cmp"
	"slices"
	"time"
)

const (
	// The slowest line that a client allows for takes slowestByte for a byte: 256 kbit/s, less the headers.
	slowestByte = 36 * time.Microsecond
	// A client offers as much as its line carries in uplinkQueue, and at least leastOffered. So its other calls wait no
	// longer behind its mail, and a silent member costs at most twice that, however much mail there is.
	uplinkQueue, leastOffered = 2 * time.Second, 64 << 10
	// A member that says to wait has the whole call, so the rest of the time is the section's. That word is not signed,
	// and so makes the line seem at most waitGain times as fast.
	waitGain = 4
	// A call of under smallCall bytes is not worth counting. It is allowed smallByte for each, as at 8 Mbit/s.
	smallCall, smallByte = 4 << 10, time.Microsecond
	// messageOverhead is about what a message takes besides its payload.
	messageOverhead = 200
	// A stream that finds no room looks again after roomEvery.
	roomEvery = 20 * time.Millisecond
)

// uplink estimates how fast the client's own line takes mail to the members. A call is not late while its bytes may
// still be leaving, and a copy for a further member would only slow them.
type uplink struct {
	perByte time.Duration // at most, by the latest upload that was certified; zero before the first
	uploads []*upload     // that may still be on the line
	wanted  time.Time     // when a stream with no call open last found no room. Such streams go first
}

// upload is the request of a call that is not small.
type upload struct {
	bytes, queued int // its own, and with those before it
	at            time.Time
	allowed       time.Duration
	answered      time.Duration // how long the member took to say to wait, or zero
}

func (u *uplink) byteTime() time.Duration { return cmp.Or(u.perByte, slowestByte) }

// queued counts the bytes that may still be on the line.
func (u *uplink) queued(now time.Time) (bytes int) {
	for _, up := range u.uploads {
		if now.Sub(up.at) < up.allowed {
			bytes += up.bytes
		}
	}
	return bytes
}

// fit returns the start of a batch that there is room for. A call takes half of the room at most, so that the line is
// not idle while the call is certified. A stream with no call open may always make a small one.
// One message that is larger than that half needs only some room, or the estimate could never grow beyond it.
func (u *uplink) fit(now time.Time, batch []queued, idle bool) []queued {
	whole, used := max(int(uplinkQueue/u.byteTime()), leastOffered), u.queued(now)
	yields, bytes := !idle && now.Sub(u.wanted) <= roomEvery, 0
	for i := range batch {
		bytes += sizeOf(batch[i : i+1])
		switch {
		case bytes < smallCall && (idle || used == 0), i == 0 && used < whole && !yields && (used == 0 || bytes > whole/2):
		case yields, used+bytes > whole, i > 0 && bytes > whole/2:
			if !idle && used > 0 && sizeOf(batch[:i]) < smallCall { // or a backlog would leave uncounted
				return nil
			}
			if idle && i == 0 {
				u.wanted = now
			}
			return batch[:i]
		}
	}
	return batch
}

func sizeOf(batch []queued) (bytes int) {
	for i := range batch {
		bytes += len(batch[i].Message.Payload) + messageOverhead
	}
	return bytes
}

// begin notes a call. What it returns says how long the call's bytes are allowed.
func (u *uplink) begin(now time.Time, batch []queued) *upload {
	up := &upload{at: now}
	if bytes := sizeOf(batch); bytes >= smallCall {
		u.uploads = slices.DeleteFunc(u.uploads, func(old *upload) bool { return now.Sub(old.at) >= old.allowed })
		up.bytes, u.uploads = bytes, append(u.uploads, up)
	} else {
		up.allowed = time.Duration(bytes) * smallByte
	}
	up.queued = u.queued(now) + up.bytes
	up.allowed += time.Duration(up.queued) * min(2*u.byteTime(), slowestByte)
	return up
}

// end notes that a call is certified, and so has left.
func (u *uplink) end(up *upload, took time.Duration) {
	if up.bytes > 0 {
		took = max(cmp.Or(up.answered, took), took/waitGain)
		u.perByte, up.bytes = min(max(took/time.Duration(up.queued), 1), slowestByte), 0
	}
}
