package clientcore

import (
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// maxAnswers bounds the bytes of the latest answers that a client keeps, of which each counts answerOverhead more.
	maxAnswers, answerOverhead = 8 << 20, 1 << 10
	// maxForgotten bounds what a Lookout knows of the answers that it has passed, and that are kept no longer.
	maxForgotten = 1 << 16
	// leastLetters is how many letters an onlooker may read, however empty its mailbox was at first.
	leastLetters = 256
)

// AnswerKey says which answer is wanted: a sender's first reply to a letter, or its first confirmation.
type AnswerKey struct {
	From         quorum.PublicKey
	ID           quorum.Hash
	Confirmation bool
}

// KeptAnswer is a letter of the driver's own type, and where it lies in its stream.
type KeptAnswer[L any] struct {
	Letter       L
	Size         int64
	Stream       mail.Stream
	Before, Last uint64 // the numbers before its first message, and of its last
}

func (a *KeptAnswer[L]) bytes() int64 { return 2*a.Size + answerOverhead }

// answerEnd names an answer by its last message.
type answerEnd struct {
	stream mail.Stream
	number uint64
}

// Answers are the latest that an identity has read, or that its onlookers have. One may come before it is waited for.
// The zero value is ready for use.
type Answers[L any] struct {
	kept  map[AnswerKey]*KeptAnswer[L]
	order []AnswerKey
	bytes int64
	given map[answerEnd]uint64 // those that the application has had, each with the number before it

	// Follower and Searcher belong to the onlooker that waits for answers, and to the one that drains for them.
	Follower, Searcher Lookout
}

// Get returns an answer, if it is kept.
func (a *Answers[L]) Get(key AnswerKey) (letter L, kept bool) {
	if answer := a.kept[key]; answer != nil {
		return answer.Letter, true
	}
	return letter, false
}

// Add keeps an answer, and reports whether it is the first for its key. It forgets the oldest to make room.
func (a *Answers[L]) Add(key AnswerKey, answer KeptAnswer[L]) bool {
	if a.kept[key] != nil {
		return false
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
		a.Follower.forget(key)
		a.Searcher.forget(key)
	}
	return true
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

// Lookout decides when an onlooker must read the mailbox from its start. Otherwise each of its readings goes on from
// the last, so that a wait costs no more for the answers that lie unacknowledged in the mailbox.
type Lookout struct {
	forgotten map[AnswerKey]bool // nil until it begins; once it has maxForgotten, any answer may be
	passed    int                // letters
	most      int                // of those; zero until its first reading has ended
}

// Begin is for a new onlooker.
func (l *Lookout) Begin() { *l = Lookout{forgotten: map[AnswerKey]bool{}} }

// Pass notes a letter that the onlooker has read.
func (l *Lookout) Pass() { l.passed++ }

// Pause notes the end of a reading.
func (l *Lookout) Pause() {
	if l.most == 0 {
		l.most = 2*l.passed + leastLetters
	}
}

// Misses reports whether the onlooker may have passed an answer that is kept no longer.
func (l *Lookout) Misses(key AnswerKey) bool {
	return l.forgotten[key] || len(l.forgotten) == maxForgotten
}

// IsWorn reports whether the onlooker is due to be replaced. It has a cursor for each stream that it has ever met, and
// names them all in each request, though their mail may be long gone. To replace it once it has read as much again as
// at first keeps both that state and the rereading in proportion.
func (l *Lookout) IsWorn() bool { return l.most > 0 && l.passed > l.most }

func (l *Lookout) forget(key AnswerKey) {
	if l.forgotten != nil && len(l.forgotten) < maxForgotten {
		l.forgotten[key] = true
	}
}
