package space

import (
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

const (
	// answerFor is how long an answer holds.
	answerFor = 2 * time.Second
	// maxDoubts bounds the senders, and the sections, that are remembered to be short of room. To forget one lets a window of mail through.
	maxDoubts = 1 << 14
)

// Outlook is what a node has heard of the room in other sections' inboxes.
//
// A receipt can only raise a doubt, and mail that is in doubt waits for the answer to an inquiry. Only an answer has
// mail refused, and the next inquiry goes to another member. So no one member of the destination can keep mail out.
type Outlook struct {
	crowded map[address.Prefix]bool
	pairs   map[flow]answer // a zero answer is only a doubt
}

// flow is what an answer holds for. An identity's rules are apart from its mail to itself, which it may have blocked.
type flow struct {
	pair
	rule bool
}

func flowOf(s *mail.Stream) flow { return flow{pairOf(s), s.IsRule()} }

type answer struct {
	room int64
	idle bool // the mailbox has lost its claim
	at   time.Time
}

// NewOutlook returns that of a node which has heard nothing.
func NewOutlook() *Outlook {
	return &Outlook{crowded: map[address.Prefix]bool{}, pairs: map[flow]answer{}}
}

// Note takes what a section has said of a stream.
func (o *Outlook) Note(section address.Prefix, s *mail.Stream, full, crowded bool) {
	if crowded {
		put(o.crowded, section, true)
	} else {
		delete(o.crowded, section)
	}
	if full {
		put(o.pairs, flowOf(s), answer{})
	} else {
		delete(o.pairs, flowOf(s))
	}
}

func put[K comparable, V any](m map[K]V, key K, value V) {
	if len(m) >= maxDoubts {
		clear(m)
	}
	m[key] = value
}

// Answered takes the answer to an inquiry.
func (o *Outlook) Answered(now time.Time, s *mail.Stream, room int64, idle bool) {
	put(o.pairs, flowOf(s), answer{room, idle, now})
}

// Refusal returns the reason to give for a stream's mail that does not Fit.
func (o *Outlook) Refusal(s *mail.Stream) error {
	if o.pairs[flowOf(s)].idle {
		return mail.ErrNotRead
	}
	return mail.ErrMailboxFull
}

// Crowded reports whether a section has said that it is.
func (o *Outlook) Crowded(section address.Prefix) bool { return o.crowded[section] }

func (o *Outlook) answer(now time.Time, s *mail.Stream) (a answer, holds bool) {
	a = o.pairs[flowOf(s)]
	return a, !a.at.IsZero() && now.Sub(a.at) < answerFor
}

// Doubts reports whether to inquire before a stream takes more.
func (o *Outlook) Doubts(now time.Time, section address.Prefix, s *mail.Stream) bool {
	_, short := o.pairs[flowOf(s)]
	_, answered := o.answer(now, s)
	return (short || o.crowded[section]) && !answered
}

// Fit returns how many messages of a run there is room for, as far as an answer says.
func (o *Outlook) Fit(now time.Time, run []mail.Message) int {
	if a, holds := o.answer(now, &run[0].Stream); holds {
		for i := range run {
			if a.room -= int64(stream.Size(&run[i])); a.room < 0 {
				return i
			}
		}
	}
	return len(run)
}

// Took counts some bytes against an answer.
func (o *Outlook) Took(s *mail.Stream, bytes int) {
	if a, ok := o.pairs[flowOf(s)]; ok {
		o.pairs[flowOf(s)] = answer{a.room - int64(bytes), a.idle, a.at}
	}
}
