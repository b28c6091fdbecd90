package clientcore

import (
	"cmp"
	"math"
	"time"
)

// A file goes in bursts, each once the one before has its receipts. A burst of w parts takes b + w·c, where b is a
// small message's time, and holds other mail up by w·c. If it takes at most 4/3 of a single part's time, w·c ≤ b.
// Parts that overlapped would wait for each other's rounds, which cannot be told from a queue.
// While its two sections have no other mail, there is nothing to hold up, and a burst may fill the stream's window.

const (
	// Sections are idle firstQuiet after other mail from before a file, and laterQuiet after any that came beside it.
	firstQuiet, laterQuiet = time.Second, 30 * time.Second
	// idleParts bounds a burst in idle sections, to mail.WindowBytes.
	idleParts = 64
	// Such a burst should take at most idleBurst, or idleFactor single parts' time. Mail that comes then waits for it.
	idleBurst, idleFactor = time.Second, 4

	// maxParts bounds a burst, to half of mail.WindowBytes.
	maxParts = 32
	// After a slow burst, the next rest/w² have no more parts. The rest doubles each time, up to longestRest.
	firstRest, longestRest = 8, 256
)

// sharedParts is the number by which a file must end, if it follows other letters in a stream. Members can recount
// only a stream's last 256 messages to an old copy of the sender, and parts must not use those up.
const sharedParts = 32

// Fits reports whether a letter of so many parts may begin in the stream.
func (s *Stream) Fits(parts int) bool {
	tail := s.Tail().Number
	return parts == 1 || tail == 0 || tail+uint64(parts) <= sharedParts
}

// Bursts says when to sign a file's parts after the first. The driver submits each burst with Hold, and then gives the
// Bursts as an input, which lets those parts go together. The stream may be a restored one, which takes nothing
// else: every copy of the sender signs the same bytes for each part.
type Bursts struct {
	stream *Stream
	file   span
	pace   pace
	began  time.Time // the first burst
	setOut time.Time // the last burst, until it has its receipts
}

// Next takes the next burst, as the indexes of its first part and of the one after its last. It is empty until due.
func (b *Bursts) Next(now time.Time) (from, to int) {
	if len(b.stream.queue) > 0 {
		return 0, 0
	}
	if !b.setOut.IsZero() {
		quiet := time.Duration(b.stream.quiet) * quietTick
		b.pace.step(now.Sub(b.setOut), isIdle(quiet, b.setOut.Sub(b.began)))
		b.setOut = time.Time{}
	}
	from = int(b.stream.Count() + 1 - b.file.first)
	return from, min(from+b.pace.parts(), int(b.file.last+1-b.file.first))
}

func (b *Bursts) apply(m *Machine) {
	if b.setOut = m.now; b.began.IsZero() {
		b.began = m.now
	}
	Release{Stream: b.stream}.apply(m)
}

// quietTicks is the time since other mail, rounded up. It has one byte, since a gateway keeps thousands of streams.
type quietTicks uint8

const quietTick = 250 * time.Millisecond

func ticksOf(milliseconds uint32) quietTicks {
	return quietTicks(min((time.Duration(milliseconds)*time.Millisecond+quietTick-1)/quietTick, math.MaxUint8))
}

// isIdle takes the time since other mail, as a burst's receipt has it, and the file's age when that burst left.
func isIdle(quiet, age time.Duration) bool {
	if quiet < age {
		return quiet >= laterQuiet
	}
	return quiet >= firstQuiet
}

// pace says how many parts the next burst has.
type pace struct {
	idle    int           // the parts of a burst while the sections are idle, and else zero
	window  int           // and beside other mail
	single  time.Duration // a moving average, since receipts differ by a third anyway
	rest    int           // zero until a burst has been slow
	resting int           // bursts
}

// newPace begins with three single parts.
func newPace() pace { return pace{window: 1, resting: 2} }

func (p *pace) parts() int { return cmp.Or(p.idle, p.window) }

// step takes the time of a burst of p.parts(), and whether the sections were idle.
func (p *pace) step(took time.Duration, idle bool) {
	sent := p.parts()
	if p.idle == 0 {
		p.burstTook(took)
	}
	if p.idle = 0; idle {
		fitting := time.Duration(sent) * max(idleBurst, idleFactor*p.single) / max(took, 1)
		p.idle = int(min(max(fitting, 1), time.Duration(idleFactor*sent), idleParts))
	}
}

func (p *pace) burstTook(took time.Duration) {
	if p.single == 0 || 3*took < 2*p.single { // that was timed in a bad moment
		p.single = took
	} else if p.window == 1 {
		p.single += (took - p.single) / 3
	}
	switch {
	case p.window > 1 && 3*took > 4*p.single:
		p.window, p.rest = p.window*2/3, min(max(2*p.rest, firstRest), longestRest)
		p.resting = p.rest / (p.window * p.window)
	case p.resting > 0:
		p.resting--
	case p.rest == 0:
		p.window = min(p.window+(p.window+1)/2, maxParts)
	default:
		p.window = min(p.window+1, maxParts)
	}
}
