package clientcore

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/secrecy"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A letter comes before its unlock. So a device's reader holds it, and its sender's later letters behind it. No cursor
// passes a letter that is held, so a new reading is served it again.

const (
	// unlockWait is how long a drain waits for the unlocks of the letters that it has found.
	unlockWait = 10 * time.Second
	// lockedPoll is how often a reader asks whether what it holds has been discarded.
	lockedPoll = 15 * time.Second
)

// LockedError is client.LockedError.
type LockedError struct{ Streams []mail.Stream }

func (e *LockedError) Error() string {
	const text = "%v: in %d of its streams, the sender has not given this identity's devices the key to a letter"
	return fmt.Sprintf(text, ErrIncomplete, len(e.Streams))
}

func (e *LockedError) Unwrap() error { return ErrIncomplete }

// locked is the mail that one reading holds.
type locked struct {
	r       *reader
	lines   map[mail.Writer]*lockedLine
	to      map[mail.Stream]mail.Position // how far each stream is held
	bytes   int
	stirred []mail.Writer // whose first letters may be open now
	poll    timer.Timer
}

// lockedLine is one sender's letters, in the order of their yielding. Beyond maxParked they are dropped but for the
// head of the first, and the reading starts over once that is open.
type lockedLine struct {
	letters []Signed
	dropped bool
}

// lockedDrain is a drain that has been complete but for letters that were held. It outlasts its readers.
type lockedDrain struct {
	task  *Task
	due   map[mail.Stream]mail.Position
	began time.Time
	asked bool
}

// isShut reports whether a letter cannot be yielded yet. An unlock waits for a fetching of the lists.
func (h *locked) isShut(letter *Signed) bool {
	l, m := h.r.locks, &letter.Message
	if m.Stream.Unlocks {
		return l.ring.Lacks(m) && letter.Position.Number > l.settled[m.Stream]
	}
	_, encrypted := nameOfSecret(m)
	return encrypted && l.secretFor(m) == nil
}

// holds reports whether a letter has to wait, or follows one that does.
func (h *locked) holds(letter *Signed) bool {
	if h.r.locks == nil || letter.Position.Number <= h.r.cursors[letter.Message.Stream].yielded.Number {
		return false
	}
	return h.lines[letter.Message.Stream.Writer()] != nil || h.isShut(letter)
}

// hold takes such a letter, and reports whether it was new.
func (h *locked) hold(letter *Signed) bool {
	name := letter.Message.Stream
	if letter.Position.Number <= h.to[name].Number {
		return false
	}
	if h.lines == nil {
		h.lines, h.to = map[mail.Writer]*lockedLine{}, map[mail.Stream]mail.Position{}
	}
	line := h.lines[name.Writer()]
	if line == nil {
		line = new(lockedLine)
		h.lines[name.Writer()] = line
	}
	if h.to[name] = letter.Position; !line.dropped {
		line.letters, h.bytes = append(line.letters, *letter), h.bytes+heldSize(letter)
	}
	if h.bytes > maxParked && !line.dropped {
		h.shed(line)
	}
	if name.Unlocks && h.isShut(letter) {
		h.r.locks.settle(name, letter.Position.Number)
	}
	h.pollSoon()
	return true
}

func heldSize(letter *Signed) int { return len(letter.Message.Payload) + parkedOverhead }

func (h *locked) shed(line *lockedLine) {
	const head = 64 // has the key that names a secret or a lock
	for i := range line.letters {
		h.bytes -= heldSize(&line.letters[i])
	}
	first := line.letters[0]
	first.Message.Payload = slices.Clone(first.Message.Payload[:min(len(first.Message.Payload), head)])
	line.letters, line.dropped = []Signed{first}, true
}

// stirLocked has all the first letters looked at again.
func stirLocked(r *reader) {
	if r == nil || len(r.locked.lines) == 0 {
		return
	}
	byKey := func(a, b mail.Writer) int { return slices.Compare(a[:], b[:]) }
	r.locked.stirred = slices.SortedFunc(maps.Keys(r.locked.lines), byKey)
	r.m.soon(waiter{scope: &r.life, then: func(error) { r.work() }})
}

// stirFor follows a message that has come in a stream that Unlocks. The unlock is nil if that opens nothing.
func (h *locked) stirFor(unlock *secrecy.Unlock) {
	if unlock != nil {
		h.stirred = append(h.stirred, unlock.Stream.Writer())
	}
	h.pollSoon()
}

// next yields the first letter of a line that has been stirred, or else leaves that line.
func (h *locked) next() {
	sender := h.stirred[0]
	line := h.lines[sender]
	if line == nil || h.isShut(&line.letters[0]) {
		h.stirred = h.stirred[1:]
		return
	}
	if line.dropped {
		h.stirred, h.r.ending = nil, nil
		h.r.startOver()
		return
	}
	letter := line.letters[0]
	line.letters[0], line.letters, h.bytes = Signed{}, line.letters[1:], h.bytes-heldSize(&letter)
	if name := letter.Message.Stream; h.to[name] == letter.Position {
		delete(h.to, name)
	}
	if len(line.letters) == 0 {
		delete(h.lines, sender)
	}
	if !handoutOf(h.r).hasRecalled(&letter) {
		handoutOf(h.r).yield(&letter)
	}
}

// pollSoon keeps asking while a letter or an unlock waits. Any unlock that waits may hide one whose letters have gone.
func (h *locked) pollSoon() {
	r := h.r
	if r.locks == nil || len(h.to)+len(r.locks.needed) == 0 || h.poll.Running() {
		return
	}
	r.m.set(&h.poll, &r.life, r.m.jitter(lockedPoll), func() { h.recall(h.doubtful(), h.pollSoon) })
}

// doubtful returns the streams that may have left the mailbox, though the device still waits for some of their mail.
func (h *locked) doubtful() []mail.Stream {
	streams := slices.AppendSeq(h.r.locks.unmet(), maps.Keys(h.to))
	slices.SortFunc(streams, compareStreams)
	return slices.Compact(streams)
}

// recall asks a quorum how far those are acknowledged. The reading starts over if it holds mail that has gone.
func (h *locked) recall(left []mail.Stream, then func()) {
	if len(left) == 0 {
		then()
		return
	}
	r, streams := h.r, left[:min(len(left), call.MaxMarks)]
	q, acked := call.Question{Box: mail.Inbox, Device: r.readingAs(), Streams: streams}, make([]call.Number, len(streams))
	r.m.quorumRead(&r.life, r.identity, q, func(roster quorum.Roster) tally { return recollection(roster, acked) }, func() {
		recalled := map[mail.Stream]uint64{}
		for i, name := range streams {
			recalled[name] = uint64(acked[i])
		}
		maps.Copy(r.locks.recalled, recalled)
		for _, name := range streams {
			r.locks.acknowledged(name)
		}
		for _, line := range h.lines {
			if first := &line.letters[0]; first.Position.Number <= recalled[first.Message.Stream] {
				r.startOver()
				return
			}
		}
		h.recall(left[len(streams):], then)
	})
}

// putsOffEnd is for a drain that is complete but for what is held. It has the drain go on, and reports true, while the
// letters that were held at its first completion may yet be unlocked. After that the drain ends with a LockedError.
func (h *locked) putsOffEnd() bool {
	r := h.r
	if r.locks == nil || r.ending.Err != nil {
		return false
	}
	d := &r.locks.drain
	if d.task != r.task {
		*d = lockedDrain{task: r.task, due: maps.Clone(h.to), began: r.m.now}
	}
	maps.DeleteFunc(d.due, func(name mail.Stream, to mail.Position) bool {
		return h.to[name].Number == 0 || r.cursors[name].yielded.Number >= to.Number
	})
	switch waited, unmet := r.m.now.Sub(d.began), r.locks.unmet(); {
	case len(d.due) > 0 && waited < unlockWait:
		r.ending = nil
		r.m.set(new(timer.Timer), &r.life, max(waited/2, unlockWait/100), r.startOver)
	case len(unmet) > 0 && !d.asked:
		ending := r.ending
		r.ending, d.asked = nil, true
		h.recall(unmet, func() { r.end(ending.Err) })
	case len(d.due) > 0:
		r.ending.Err = &LockedError{slices.SortedFunc(maps.Keys(d.due), compareStreams)}
		return false
	default:
		return false
	}
	return true
}
