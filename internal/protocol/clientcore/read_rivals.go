package clientcore

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// A reader takes mail on its source's certificate, so it can be up to a window ahead of its inbox. If the source then
// forgets that mail, a copy of the sender can have a rival recorded. The reader goes on in the recorded chain, from the
// last position that the two share. It finds that by a trail of fingerprints.

const (
	// printSize is the bytes of a position's hash that a trail keeps. Only the sender could make two agree.
	printSize = 4
	// maxTrail is the bytes of a trail. It covers a window, and the position before that.
	maxTrail = (mail.Window + 1) * printSize
)

// trail has the fingerprints of a stream's latest positions, up to its cursor. A zero one is unknown.
type trail []byte

// extended returns the trail to a position, given the number at which t ends.
func (t trail) extended(end uint64, to mail.Position) trail {
	t = append(t, make([]byte, min(to.Number-end-1, mail.Window)*printSize)...)
	t = append(t, to.Hash[:printSize]...)
	return t[max(len(t)-maxTrail, 0):]
}

// without returns t but for so many of its last positions.
func (t trail) without(count uint64) trail {
	return slices.Clip(t[:beyond(uint64(len(t)/printSize), count)*printSize])
}

// differs reports whether the reader has verified another message than a position's, at that number.
func (r *reader) differs(stream mail.Stream, p mail.Position) bool {
	for _, flight := range r.parked[stream] {
		if len(flight.letters) == 0 {
			continue
		}
		if i := p.Number - flight.letters[0].Position.Number; i < uint64(len(flight.letters)) {
			parked := flight.letters[i].Position
			return parked.Number == p.Number && parked != p
		}
	}
	at := r.cursors[stream]
	t := at.trail.without(at.yielded.Number - p.Number)
	if p.Number >= at.yielded.Number || len(t) == 0 {
		return p.Number == at.yielded.Number && p != at.yielded
	}
	known := binary.BigEndian.Uint32(t[len(t)-printSize:])
	return known != 0 && known != binary.BigEndian.Uint32(p.Hash[:])
}

// parting returns the first position of a run that differs, and the one before that if the run has it.
func (r *reader) parting(run *call.Run) (shared, rival mail.Position, parts bool) {
	for i := range len(run.Messages) + min(len(run.Messages), 1) {
		switch {
		case i < len(run.Messages):
			rival = run.Messages[i].After
		case len(run.Later) == 0:
			rival = run.Attestation.Position
		default:
			rival = run.Messages[i-1].Position(r.m.network)
		}
		if i == 0 {
			shared = rival
		}
		if r.differs(run.Attestation.Stream, rival) {
			return shared, rival, true
		}
		shared = rival
	}
	return shared, rival, false
}

// followRivals takes back the cursors from which some runs part, if those runs are genuine, and then goes on.
func (s *subscription) followRivals(runs []call.Run, then func()) {
	r := s.r
	for i := range runs {
		run, stream := &runs[i], runs[i].Attestation.Stream
		shared, rival, parts := r.parting(run)
		if !parts {
			continue
		}
		if shared == rival && !excuses(r.m.network, run.Ack, s.recipient, stream, rival) {
			r.readWhole(stream)
			s.fail(invalidRun("is out of order"))
			return
		}
		if _, err := openRun(r.m.network, s.recipient, run, shared); err != nil || !isConsecutive(run.Messages) {
			s.fail(invalidRun("is out of order"))
			return
		}
		r.genuine(&s.scope, s.member, &run.Attestation, map[certified]bool{}, func(err error) {
			if err != nil {
				s.fail(err)
				return
			}
			if r.differs(stream, rival) {
				r.rewind(stream, shared)
			}
			delete(s.opened, stream)
			s.followRivals(runs[i+1:], then)
		})
		return
	}
	then()
}

func isConsecutive(messages []mail.Message) bool {
	for i := range messages {
		if number := messages[i].Number(); number == 0 || number != messages[0].Number()+uint64(i) {
			return false
		}
	}
	return true
}

// readWhole has members serve a stream from its first unacknowledged letter, whatever has been seen of it.
func (in *inbox) readWhole(stream mail.Stream) {
	if at, known := in.cursors[stream]; known || in.reader != nil && in.reader.known[stream] {
		at.contested = true
		in.cursors[stream] = at
	}
}

// rewind forgets all of a stream after a position.
func (r *reader) rewind(stream mail.Stream, to mail.Position) {
	for _, flight := range r.parked[stream] {
		r.parkedBytes -= flight.bytes
	}
	delete(r.parked, stream)
	delete(r.haste.passed, stream)
	delete(r.screen.passed, stream)
	at, c := r.cursors[stream], r.sender(stream)
	if to.Number > at.yielded.Number {
		return
	}
	back := at.yielded.Number - to.Number
	kept := at.trail.without(back)
	at.forsaken, at.parted, at.trail = slices.Concat(at.forsaken, at.trail[len(kept):]), to, nil
	if to.Number > 0 {
		at.trail = kept.without(1).extended(to.Number-1, to)
	}
	for _, p := range []*mail.Position{&at.yielded, &at.acked, &at.elsewhere, &at.checked} {
		if p.Number >= to.Number {
			*p = to
		}
	}
	at.confirmed, c.passed = min(at.confirmed, to.Number), c.passed-back
	c.unacked = slices.DeleteFunc(c.unacked, func(s stretch) bool { return s.stream == stream && s.after >= to.Number })
	for i, s := range c.unacked {
		if s.stream == stream && s.end.Number >= to.Number {
			c.unacked[i].end = to
		}
	}
	r.cursors[stream] = at
	r.setLacking(stream, time.Time{})
	r.saveCursor(stream)
	r.saveTrail(stream)
}

// onChain returns a position, unless a rewind has left it behind. It then returns where the chains have parted.
func (at *cursor) onChain(p mail.Position) mail.Position {
	for fingerprint := range slices.Chunk(at.forsaken, printSize) {
		if [printSize]byte(fingerprint) == [printSize]byte(p.Hash[:]) && p != at.yielded {
			return at.parted
		}
	}
	return p
}

// savedTrail is what outlives the machine of the letters up to a stream's acknowledgement.
type savedTrail struct {
	trail     []byte
	rank, top uint64 // the highest of the stream, and of all its sender's acknowledged letters
}

// Code implements the canonical encoding.
func (s *savedTrail) Code(c *wire.Coder) {
	c.Bytes(&s.trail, maxTrail)
	c.Require(len(s.trail)%printSize == 0, "a fingerprint is cut short")
	c.Uint(&s.rank)
	c.Uint(&s.top)
}

func (in *inbox) saveTrail(stream mail.Stream) {
	if !in.identity.Durable {
		return
	}
	at := in.cursors[stream]
	saved := savedTrail{at.trail.without(at.yielded.Number - at.acked.Number), at.rank, in.sender(stream).ackedTop}
	in.m.save(in.identity, kv.Key(tableTrail, wire.Encode(&stream)), wire.Encode(&saved))
}

func (in *inbox) restoreTrail(r Record) error {
	var stream mail.Stream
	var saved savedTrail
	err := errors.Join(wire.Decode(r.Key[1:], &stream), wire.Decode(r.Value, &saved))
	at, c := in.cursors[stream], in.sender(stream)
	at.trail, at.rank = slices.Clone(saved.trail), saved.rank
	c.top, c.ackedTop = max(c.top, saved.top), max(c.ackedTop, saved.top)
	in.cursors[stream] = at
	return err
}
