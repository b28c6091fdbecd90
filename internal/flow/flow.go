// Package flow lets the small frames of a busy connection go as datagrams.
//
// TCP answers nearly every frame with a packet of its own, since members write to
// each other a few times a second and it waits only 40 ms. Those are half of a node's
// packets. A flow's acknowledgements wait for the next frame the other way.
//
// It leaves everything hard to the connection that it runs beside: keys, large
// frames, congestion and repair. A datagram that is not acknowledged is sent again
// on the connection, and the flow then rests. So a path that drops them costs little.
//
// A Flow does no I/O, and is not safe for concurrent use.
package flow

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"slices"
	"time"
)

// A datagram is its flow's ID and its number, and then sealed: flags, the highest
// number received, a bit for each of the 64 numbers up to that, and perhaps a frame.
const (
	headerBytes = idBytes + 8
	ackBytes    = 1 + 8 + 8
	// Overhead is what a datagram adds to a frame.
	Overhead = headerBytes + ackBytes + 16
	// SecretBytes is how much secret both ends must share.
	SecretBytes = idBytes + 32

	idBytes = 8
	memory  = 64
)

const (
	hasFrame = 1 << iota
	wantsAck
)

const (
	// A loss shows when the next frame arrives, so a flow is used only
	// after lively frames in a row, each within gap of the one before.
	lively = 4
	gap    = 2 * time.Second
	// Beyond window unacknowledged datagrams, frames take the connection, which knows about congestion.
	window = 16
	// When the oldest is askAfter old, the next datagram asks for an answer. At promptAfter
	// one is sent just for that, and at giveUpAfter, which allows for a full machine, they are all lost.
	askAfter, promptAfter, giveUpAfter = time.Second, 2 * time.Second, 4 * time.Second
	// rest is how long a flow is unused after a loss, and between knocks that nobody answers.
	rest = 30 * time.Second
	// headStart keeps datagrams from overtaking a large frame.
	headStart = 250 * time.Millisecond
)

// ID names a flow at both ends.
type ID [idBytes]byte

// Flow is one end of a flow.
type Flow struct {
	id       ID
	aead     cipher.AEAD
	side     byte // keeps the two directions' nonces apart
	maxBytes int

	highest, seen uint64 // received
	number        uint64 // sent
	unacked       []pending
	asked         bool // for an answer, which has not come

	streak int
	last   time.Time // of the frames in the streak
	open   bool      // a knock was answered, and nothing has been lost since
	knock  uint64
	resume time.Time // when to send again if open, and else when to knock
}

type pending struct {
	number   uint64
	at       time.Time
	datagram []byte
}

// Work is what the caller must send.
type Work struct {
	Datagram []byte
	// Lost are earlier datagrams, to go whole on the connection.
	Lost [][]byte
}

// New returns one end of a flow whose datagrams have at most maxBytes. Just one of the two ends is the dialler.
func New(secret [SecretBytes]byte, dialler bool, maxBytes int) *Flow {
	block, _ := aes.NewCipher(secret[idBytes:]) // both fail only for a key of the wrong size
	aead, _ := cipher.NewGCM(block)
	f := &Flow{id: ID(secret[:idBytes]), aead: aead, maxBytes: maxBytes}
	if dialler {
		f.side = 1
	}
	return f
}

// ID returns what the flow's datagrams start with.
func (f *Flow) ID() ID { return f.id }

// Of returns the flow to which a datagram claims to belong.
func Of(datagram []byte) (id ID) {
	copy(id[:], datagram)
	return id
}

// Waiting reports whether the flow needs to be tended.
func (f *Flow) Waiting() bool { return len(f.unacked) > 0 }

// Send reports whether the flow takes a frame. If it does not, it may still have a knock to send.
func (f *Flow) Send(now time.Time, frame []byte) (w Work, taken bool) {
	if now.Sub(f.last) > gap {
		f.streak = 0
	}
	f.streak, f.last = f.streak+1, now
	switch {
	case len(frame)+Overhead > f.maxBytes:
		if f.open {
			f.resume = now.Add(headStart)
		}
		return w, false
	case f.streak <= lively || now.Before(f.resume) || len(f.unacked) >= window:
		return w, false
	case !f.open:
		w.Datagram = f.seal(wantsAck, nil)
		f.knock, f.resume = f.number, now.Add(rest)
		return w, false
	}
	flags := byte(hasFrame)
	if !f.asked && (len(f.unacked) >= window/2 || f.waited(now) >= askAfter) {
		flags, f.asked = flags|wantsAck, true
	}
	w.Datagram = f.seal(flags, frame)
	f.unacked = append(f.unacked, pending{f.number, now, w.Datagram})
	return w, true
}

func (f *Flow) waited(now time.Time) time.Duration {
	if len(f.unacked) == 0 {
		return 0
	}
	return now.Sub(f.unacked[0].at)
}

// Tend is to be called about once a second while the flow is Waiting.
func (f *Flow) Tend(now time.Time) (w Work) {
	switch waited := f.waited(now); {
	case waited >= giveUpAfter:
		for _, p := range f.unacked {
			w.Lost = append(w.Lost, p.datagram)
		}
		f.unacked, f.asked = nil, false
		f.shut(now)
	case waited >= promptAfter:
		w.Datagram = f.seal(wantsAck, nil)
	}
	return w
}

func (f *Flow) shut(now time.Time) { f.open, f.knock, f.resume = false, 0, now.Add(rest) }

func (f *Flow) seal(flags byte, frame []byte) []byte {
	f.number++
	d := append(make([]byte, 0, Overhead+len(frame)), f.id[:]...)
	d = append(binary.BigEndian.AppendUint64(d, f.number), flags)
	d = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(d, f.highest), f.seen)
	d = append(d, frame...)
	return f.aead.Seal(d[:headerBytes], nonce(f.side, f.number), d[headerBytes:], nil)
}

func nonce(side byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 12), side, 0, 0, 0), number)
}

// Receive takes a datagram, which is resent if it came on the connection. It reports whether that
// is genuine and new. The frame is nil if it has none, and shares no memory with it.
func (f *Flow) Receive(now time.Time, datagram []byte, resent bool) (frame []byte, w Work, ok bool) {
	if len(datagram) < Overhead {
		return nil, w, false
	}
	number := binary.BigEndian.Uint64(datagram[idBytes:])
	// Nobody else can replay one on the connection, so there it is better repeated than lost.
	if forgotten := number <= f.highest && f.highest-number >= memory; has(f.highest, f.seen, number) || forgotten && !resent {
		return nil, w, false
	}
	plain, err := f.aead.Open(nil, nonce(1-f.side, number), datagram[headerBytes:], nil)
	if err != nil {
		return nil, w, false
	}
	missed := number > f.highest+1
	if number > f.highest {
		f.highest, f.seen = number, f.seen<<(number-f.highest)
	}
	f.seen |= 1 << (f.highest - number)
	w.Lost = f.acknowledged(now, binary.BigEndian.Uint64(plain[1:]), binary.BigEndian.Uint64(plain[9:]))
	if !resent && (missed || plain[0]&wantsAck != 0) {
		w.Datagram = f.seal(0, nil)
	}
	if plain[0]&hasFrame != 0 {
		frame = plain[ackBytes:]
	}
	return frame, w, true
}

func has(highest, seen, number uint64) bool {
	return number <= highest && seen>>(highest-number)&1 != 0
}

// acknowledged takes the peer's word on what it has, and returns what it has passed over.
func (f *Flow) acknowledged(now time.Time, highest, seen uint64) (lost [][]byte) {
	if f.knock != 0 && has(highest, seen, f.knock) {
		f.open, f.knock, f.resume = true, 0, time.Time{}
	}
	f.unacked = slices.DeleteFunc(f.unacked, func(p pending) bool {
		if p.number > highest {
			return false
		}
		if f.asked = false; !has(highest, seen, p.number) {
			lost = append(lost, p.datagram)
		}
		return true
	})
	if len(lost) > 0 {
		f.shut(now)
	}
	return lost
}
