// Package lane lets the small frames of a busy connection go as datagrams.
//
// TCP answers nearly every frame with a packet of its own, since members write to
// each other a few times a second and it waits only 40 ms. Those are half of a node's
// packets. A lane's acknowledgements wait for the next frame the other way.
//
// It leaves everything hard to the connection that it runs beside: keys, large
// frames, congestion and repair. A datagram that is not acknowledged is sent again
// on the connection, and the lane then rests. So a path that drops them costs little.
//
// A Lane does no I/O, and is not safe for concurrent use.
package lane

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"slices"
	"time"
)

// A datagram is its lane's ID and its number, and then sealed: flags, the highest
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
	// A loss shows when the next frame arrives, so a lane is used only
	// after lively frames in a row, each within gap of the one before.
	lively = 4
	gap    = 2 * time.Second
	// Beyond window unacknowledged datagrams, frames take the connection, which knows about congestion.
	window = 16
	// When the oldest is askAfter old, the next datagram asks for an answer. At promptAfter
	// one is sent just for that, and at giveUpAfter, which allows for a full machine, they are all lost.
	askAfter, promptAfter, giveUpAfter = time.Second, 2 * time.Second, 4 * time.Second
	// rest is how long a lane is unused after a loss, and between knocks that nobody answers.
	rest = 30 * time.Second
	// headStart keeps datagrams from overtaking a large frame.
	headStart = 250 * time.Millisecond
)

// ID names a lane at both ends.
type ID [idBytes]byte

// Lane is one end of a lane.
type Lane struct {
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

// New returns one end of a lane whose datagrams have at most maxBytes. Just one of the two ends is the dialler.
func New(secret [SecretBytes]byte, dialler bool, maxBytes int) *Lane {
	block, _ := aes.NewCipher(secret[idBytes:]) // both fail only for a key of the wrong size
	aead, _ := cipher.NewGCM(block)
	l := &Lane{id: ID(secret[:idBytes]), aead: aead, maxBytes: maxBytes}
	if dialler {
		l.side = 1
	}
	return l
}

// ID returns what the lane's datagrams start with.
func (l *Lane) ID() ID { return l.id }

// Of returns the lane to which a datagram claims to belong.
func Of(datagram []byte) (id ID) {
	copy(id[:], datagram)
	return id
}

// Waiting reports whether the lane needs to be tended.
func (l *Lane) Waiting() bool { return len(l.unacked) > 0 }

// Send reports whether the lane takes a frame. If it does not, it may still have a knock to send.
func (l *Lane) Send(now time.Time, frame []byte) (w Work, taken bool) {
	if now.Sub(l.last) > gap {
		l.streak = 0
	}
	l.streak, l.last = l.streak+1, now
	switch {
	case len(frame)+Overhead > l.maxBytes:
		if l.open {
			l.resume = now.Add(headStart)
		}
		return w, false
	case l.streak <= lively || now.Before(l.resume) || len(l.unacked) >= window:
		return w, false
	case !l.open:
		w.Datagram = l.seal(wantsAck, nil)
		l.knock, l.resume = l.number, now.Add(rest)
		return w, false
	}
	flags := byte(hasFrame)
	if !l.asked && (len(l.unacked) >= window/2 || l.waited(now) >= askAfter) {
		flags, l.asked = flags|wantsAck, true
	}
	w.Datagram = l.seal(flags, frame)
	l.unacked = append(l.unacked, pending{l.number, now, w.Datagram})
	return w, true
}

func (l *Lane) waited(now time.Time) time.Duration {
	if len(l.unacked) == 0 {
		return 0
	}
	return now.Sub(l.unacked[0].at)
}

// Tend is to be called about once a second while the lane is Waiting.
func (l *Lane) Tend(now time.Time) (w Work) {
	switch waited := l.waited(now); {
	case waited >= giveUpAfter:
		for _, p := range l.unacked {
			w.Lost = append(w.Lost, p.datagram)
		}
		l.unacked, l.asked = nil, false
		l.shut(now)
	case waited >= promptAfter:
		w.Datagram = l.seal(wantsAck, nil)
	}
	return w
}

func (l *Lane) shut(now time.Time) { l.open, l.knock, l.resume = false, 0, now.Add(rest) }

func (l *Lane) seal(flags byte, frame []byte) []byte {
	l.number++
	d := append(make([]byte, 0, Overhead+len(frame)), l.id[:]...)
	d = append(binary.BigEndian.AppendUint64(d, l.number), flags)
	d = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(d, l.highest), l.seen)
	d = append(d, frame...)
	return l.aead.Seal(d[:headerBytes], nonce(l.side, l.number), d[headerBytes:], nil)
}

func nonce(side byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 12), side, 0, 0, 0), number)
}

// Receive takes a datagram, which is resent if it came on the connection. It reports whether that
// is genuine and new. The frame is nil if it has none, and shares no memory with it.
func (l *Lane) Receive(now time.Time, datagram []byte, resent bool) (frame []byte, w Work, ok bool) {
	if len(datagram) < Overhead {
		return nil, w, false
	}
	number := binary.BigEndian.Uint64(datagram[idBytes:])
	// Nobody else can replay one on the connection, so there it is better repeated than lost.
	if forgotten := number <= l.highest && l.highest-number >= memory; has(l.highest, l.seen, number) || forgotten && !resent {
		return nil, w, false
	}
	plain, err := l.aead.Open(nil, nonce(1-l.side, number), datagram[headerBytes:], nil)
	if err != nil {
		return nil, w, false
	}
	missed := number > l.highest+1
	if number > l.highest {
		l.highest, l.seen = number, l.seen<<(number-l.highest)
	}
	l.seen |= 1 << (l.highest - number)
	w.Lost = l.acknowledged(now, binary.BigEndian.Uint64(plain[1:]), binary.BigEndian.Uint64(plain[9:]))
	if !resent && (missed || plain[0]&wantsAck != 0) {
		w.Datagram = l.seal(0, nil)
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
func (l *Lane) acknowledged(now time.Time, highest, seen uint64) (lost [][]byte) {
	if l.knock != 0 && has(highest, seen, l.knock) {
		l.open, l.knock, l.resume = true, 0, time.Time{}
	}
	l.unacked = slices.DeleteFunc(l.unacked, func(p pending) bool {
		if p.number > highest {
			return false
		}
		if l.asked = false; !has(highest, seen, p.number) {
			lost = append(lost, p.datagram)
		}
		return true
	})
	if len(lost) > 0 {
		l.shut(now)
	}
	return lost
}
