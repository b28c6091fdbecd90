package clientcore

import (
	"bytes"
	"errors"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Each stream costs two sections a head, so a client that closes gives its idle streams up for the next to go on in.
// That one's records may be a copy. So it signs nothing there until a quorum has said that the stream ends where
// the records do, and has granted it the next number. model/resuming_test.go searches these rules.

// resumeTime is how long a quorum has for that. The application's message is not saved meanwhile.
const resumeTime = 2 * time.Second

var errNotResumed = errors.New("no quorum has granted the stream")

// GiveUp notes that the driver will submit no more to a stream that it has written in. It does nothing if the stream
// has messages without a receipt, or has a lift, of which the next client would not know.
type GiveUp struct{ Stream *Stream }

func (in GiveUp) apply(m *Machine) {
	if s := in.Stream; len(s.queue) == 0 && s.receipted().number > 0 && !s.abandoned && s.guessing < hasLifted {
		m.save(s.identity, givenUpKey(s.name), s.head())
	}
}

func givenUpKey(name mail.Stream) []byte { return kv.Key(tableGivenUp, name.Recipient[:]) }

func (s *Stream) head() []byte { return wire.Encode(wire.Func(s.codeHead)) }

// restoreGivenUp finds the streams that are as they were when they were given up.
func restoreGivenUp(streams []*Stream, saved []Record) {
	heads := map[string][]byte{}
	for r := range inTable(saved, tableGivenUp) {
		heads[string(r.Key)] = r.Value
	}
	for _, s := range streams {
		s.givenUp = len(s.queue) == 0 && bytes.Equal(heads[string(givenUpKey(s.name))], s.head())
	}
}

// Resumable reports whether a restored stream is worth a Resume.
func (s *Stream) Resumable(now time.Time) bool {
	own := s.givenUp && s.name.Grant == s.identity.Grant // a device may have been granted again
	return own && s.name.Epoch() > 0 && s.name.Writable(s.m.network, now)
}

// Resume is finished without an error if messages may be submitted to a Resumable stream. It is tried only once.
type Resume struct {
	Task   *Task
	Stream *Stream
}

func (in Resume) apply(m *Machine) {
	t, s := in.Task, in.Stream
	s.givenUp = false
	m.set(new(timer.Timer), &t.scope, resumeTime, func() { m.finish(t, errNotResumed) })
	m.section.whenReady(&t.scope, func(err error) {
		if err != nil {
			m.finish(t, err)
		} else {
			s.claim(t)
		}
	})
}

// claim asks for the stream's next number. The same question gives the ranks that its message must follow.
func (s *Stream) claim(t *Task) {
	m, history := s.m, &s.identity.history
	question := outboxQuestion(s.receipted())
	question.Claims, question.Floor = true, history.tick(m.now)
	outcome := errNotResumed
	m.quorumRead(&t.scope, s.identity, question, func(roster quorum.Roster) tally {
		learn := m.historyTally(s.identity, roster, question.Floor)
		var granting, refusing quorum.Seats
		return func(from quorum.PublicKey, word *call.Word) bool {
			known := learn(from, word)
			reached := len(word.Heads) == 1 && word.Heads[0] == question.Reached[0]
			if reached && !word.Past.Own && len(word.Pending) == 0 {
				granting = granting.With(roster.Seat(from))
			} else {
				refusing = refusing.With(roster.Seat(from))
			}
			if known && granting.Len() >= roster.Quorum() {
				outcome = nil
			}
			return outcome == nil || refusing.Len() > len(roster)-roster.Quorum()
		}
	}, func() { m.finish(t, outcome) })
}
