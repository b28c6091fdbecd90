package clientcore

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// maxAnswers bounds the bytes of the latest answers that a client keeps, of which each counts answerOverhead more.
	maxAnswers, answerOverhead = 8 << 20, 1 << 10
	// maxPassed bounds the keys that an onlooker's Lookout knows. That is more than a mailbox holds by default.
	maxPassed = 1 << 20
	// maxYielded bounds those of the application's own reading.
	maxYielded = 1 << 17
	// leastLetters is how many letters an onlooker may read, however empty its mailbox was at first.
	leastLetters = 256
)

// AnswerKey says which answer is wanted: a sender's first reply to a letter, or its first confirmation.
type AnswerKey struct {
	From         quorum.PublicKey
	ID           quorum.Hash
	Confirmation bool
}

// Fingerprint is a short name for the key, which two keys may share.
func (k AnswerKey) Fingerprint() uint64 {
	sum := sha256.Sum256(slices.Concat(k.From[:], k.ID[:]))
	if k.Confirmation {
		return binary.BigEndian.Uint64(sum[8:])
	}
	return binary.BigEndian.Uint64(sum[:])
}

// KeptAnswer is a letter of the driver's own type, and where it lies in its stream.
type KeptAnswer[L any] struct {
	Letter       L
	Size         int64
	Stream       mail.Stream
	Before, Last uint64 // the numbers before its first message, and of its last

	yielded bool // to the application, which may have acknowledged it
}

func (a *KeptAnswer[L]) bytes() int64 { return 2*a.Size + answerOverhead }

// answerEnd names an answer by its last message.
type answerEnd struct {
	stream mail.Stream
	number uint64
}

// Answers are the latest that an identity has read, or that its onlookers have. One may come before it is waited for.
// Each was the first for its key in the reading that brought it. The zero value is ready for use.
type Answers[L any] struct {
	kept  map[AnswerKey]*KeptAnswer[L]
	order []AnswerKey
	bytes int64
	given map[answerEnd]uint64 // those that the application has had, each with the number before it

	// Reader belongs to the application's reading, Follower to the onlooker that waits for answers, and Searcher to the
	// one that drains for them.
	Reader, Follower, Searcher Lookout
}

// Get returns an answer, if it is kept.
func (a *Answers[L]) Get(key AnswerKey) (letter L, kept bool) {
	if answer := a.kept[key]; answer != nil {
		return answer.Letter, true
	}
	return letter, false
}

// Want is for a wait that begins. Each reading that has yet to pass an answer to the key will know the first.
func (a *Answers[L]) Want(key AnswerKey) {
	for _, l := range a.lookouts() {
		l.Want(key)
	}
}

// Unwant is for when nobody waits for a key any more.
func (a *Answers[L]) Unwant(key AnswerKey) {
	for _, l := range a.lookouts() {
		delete(l.wanted, key)
	}
}

func (a *Answers[L]) lookouts() []*Lookout { return []*Lookout{&a.Reader, &a.Follower, &a.Searcher} }

// Add takes an answer from a reading, and reports whether it is that reading's first for its key. Only those are kept.
// Add forgets the oldest to make room, and returns those of them that the mailbox may no longer have.
func (a *Answers[L]) Add(by *Lookout, key AnswerKey, answer KeptAnswer[L]) (first bool, spilled []L) {
	answer.yielded = by == &a.Reader
	if answer.yielded && len(by.keys) == maxYielded {
		by.keys = nil // this reading cannot be replaced, as an onlooker is
	}
	if !by.note(key) {
		return false, nil
	}
	if kept := a.kept[key]; kept != nil {
		kept.yielded = kept.yielded || answer.yielded
		return true, nil
	}
	if a.kept == nil {
		a.kept, a.given = map[AnswerKey]*KeptAnswer[L]{}, map[answerEnd]uint64{}
	}
	a.kept[key], a.order, a.bytes = &answer, append(a.order, key), a.bytes+answer.bytes()
	for a.bytes > maxAnswers && len(a.order) > 1 {
		key, oldest := a.order[0], a.kept[a.order[0]]
		a.order, a.bytes = a.order[1:], a.bytes-oldest.bytes()
		delete(a.kept, key)
		delete(a.given, answerEnd{oldest.Stream, oldest.Last})
		if oldest.yielded {
			spilled = append(spilled, oldest.Letter)
		}
	}
	return true, spilled
}

// Give notes that the application has had an answer.
func (a *Answers[L]) Give(key AnswerKey) {
	if answer := a.kept[key]; answer != nil {
		a.given[answerEnd{answer.Stream, answer.Last}] = answer.Before
	}
}

// LastNotGiven returns the highest number, up to some, of a stream's messages that are in no answer that was given.
func (a *Answers[L]) LastNotGiven(stream mail.Stream, number uint64) uint64 {
	for {
		before, given := a.given[answerEnd{stream, number}]
		if !given {
			return number
		}
		number = before
	}
}

// Lookout knows which answers one reading has passed, so that a later answer is never taken for the first. It also
// decides when an onlooker must read the mailbox from its start. Otherwise each of its readings goes on from the last,
// so that a wait costs no more for the answers that lie unacknowledged in the mailbox.
type Lookout struct {
	keys   map[uint64]bool    // the fingerprints of those; once it has maxPassed, any key may have been passed
	wanted map[AnswerKey]bool // the keys that are waited for, and that it certainly has not passed
	passed int                // letters
	most   int                // of those; zero until its first reading has ended
}

// Begin is for a new onlooker, which must then be told what is wanted.
func (l *Lookout) Begin() { *l = Lookout{} }

// Want keeps the reading from missing a key, unless it does already.
func (l *Lookout) Want(key AnswerKey) {
	if l.wanted == nil {
		l.wanted = map[AnswerKey]bool{}
	}
	if !l.Misses(key) {
		l.wanted[key] = true
	}
}

// note takes an answer, and reports whether it is certainly the first for its key.
func (l *Lookout) note(key AnswerKey) (first bool) {
	first = !l.Misses(key)
	delete(l.wanted, key)
	if l.keys == nil {
		l.keys = map[uint64]bool{}
	}
	if len(l.keys) < maxPassed {
		l.keys[key.Fingerprint()] = true
	}
	return first
}

// Pass notes a letter that the onlooker has read.
func (l *Lookout) Pass() { l.passed++ }

// Pause notes the end of a reading.
func (l *Lookout) Pause() {
	if l.most == 0 {
		l.most = 2*l.passed + leastLetters
	}
}

// Misses reports whether the reading may have passed an answer to a key.
func (l *Lookout) Misses(key AnswerKey) bool {
	return !l.wanted[key] && (len(l.keys) == maxPassed || l.keys[key.Fingerprint()])
}

// IsWorn reports whether the onlooker is due to be replaced. It has a cursor for each stream that it has ever met, and
// names them all in each request, though their mail may be long gone. To replace it once it has read as much again as
// at first keeps both that state and the rereading in proportion.
func (l *Lookout) IsWorn() bool { return l.most > 0 && l.passed > l.most }
