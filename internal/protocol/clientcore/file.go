package clientcore

import "github.com/lanternet/lanternet/mail"

// A file's parts follow each other in one stream, and every copy of the sender signs the same bytes for each. The
// receipt of the last part proves them all. So an old copy needs no recount for the others: it passes those that the
// stream has left behind, however far that is. If the stream has other messages there, the last part gets no receipt.

// span is the first and the last of some messages, as Stream.Count counts.
type span struct{ first, last uint64 }

// Passed says that the stream's first Count messages are forgotten. They are parts of a file, and not its last, and
// another copy of the sender has had a later message delivered.
type Passed struct {
	Stream *Stream
	Count  int
}

func (Passed) result() {}

// Reserve says which messages are a file's parts, as Count counts. Those that are not submitted yet will be next.
func (s *Stream) Reserve(first, last uint64) *Bursts {
	s.file, s.givenUp = span{first, last}, false
	return &Bursts{stream: s, file: s.file, pace: newPace()}
}

// midFile reports whether some of a file's parts are yet to be submitted.
func (s *Stream) midFile() bool { return s.Count() < s.file.last }

// AwaitsParts reports whether the stream can go on, and some of a file's parts are yet to be submitted to it.
func (s *Stream) AwaitsParts() bool { return s.midFile() && !s.abandoned }

// OpenBehindFile is OpenStream while last has a file. The new stream leaves the file its numbers, and waits for its end.
func (m *Machine) OpenBehindFile(id *Identity, name mail.Stream, last *Stream) *Stream {
	s := m.OpenStream(id, name, last)
	s.base = max(s.base, last.file.last)
	return s
}

// holdsUp reports whether a later stream must wait for this one.
func (s *Stream) holdsUp(later *Stream) bool {
	return len(s.queue) > 0 || s.AwaitsParts() && s.Count() < later.base
}

// EndFile says that no more parts of a stream's file will be submitted.
type EndFile struct{ Stream *Stream }

func (in EndFile) apply(*Machine) {
	in.Stream.file = span{}
	in.Stream.giveWay()
}

// passable counts the first messages that a receipt for a number would pass. A part that can move needs its recount.
func (s *Stream) passable(number uint64) (count int) {
	for _, q := range s.queue {
		at := s.base + q.Position.Number
		inner := s.file.first <= at && at < s.file.last
		if !inner || q.rewrite != nil || q.Position.Number >= number {
			break
		}
		count++
	}
	return count
}

// passParts takes in a verified receipt for a position that is not the stream's own, and reports whether it has
// passed any parts. If the other copy has made a lift, that would leave out this copy's later guesses.
func (s *Stream) passParts(receipt *mail.Attestation) bool {
	count := s.passable(receipt.Position.Number)
	if count > 0 {
		if receipt.Lift.Number > 0 {
			s.guessing = hasLifted
		}
		if asksForUnlock(s.m.network, s.name, receipt) { // the file's last part waits for these too
			s.oweUnlocks(receipt.Lock, s.queue[:count])
		}
		s.goOnAfter(count)
		s.m.report(Passed{s, count})
	}
	return count > 0
}

// goOnAfter forgets the first messages, beyond which another copy of the sender has gone. The stream stays.
func (s *Stream) goOnAfter(count int) {
	s.delivered, s.doubted = s.queue[count-1].Position, false
	s.accepted, s.refusal, s.trouble = max(s.accepted, s.delivered.Number), nil, nil
	s.drop(count)
	s.saveHead()
	s.restart()
}

// leaveUncounted ends the messages of which no member can give a recount. A restored file behind them goes on.
func (s *Stream) leaveUncounted() {
	ended := s.base + s.delivered.Number
	letters := int(max(s.file.first, ended+1) - ended - 1)
	if letters == 0 || letters >= len(s.queue) || s.queue[letters].rewrite != nil {
		s.abandon(s.conflict())
		return
	}
	s.goOnAfter(letters)
	s.m.report(Abandoned{s, s.conflict(), len(s.queue)})
}
