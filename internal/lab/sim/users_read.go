package sim

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// sessionReader reads and acknowledges, and is its assembler's host.
type sessionReader struct {
	s         *session
	assembler *clientcore.Assembler
	had       map[*userLetter]bool
	unacked   []unackedLetter // in the order in which they came
	task      *clientcore.Task
	drained   bool  // the latest reading was a drain, and complete
	failure   error // of the latest reading
}

type unackedLetter struct {
	letter *userLetter
	acks   []clientcore.Input
}

// memoryContent is a file's parts.
type memoryContent struct{ parts [][]byte }

func (c *memoryContent) ReadAt(p []byte, at int64) (int, error) {
	return bytes.NewReader(slices.Concat(c.parts...)).ReadAt(p, at)
}

func (c *memoryContent) Add(part []byte) error {
	c.parts = append(c.parts, part)
	return nil
}

func (c *memoryContent) Parts() int { return len(c.parts) }

func (c *memoryContent) Branch() clientcore.Content { return &memoryContent{slices.Clone(c.parts)} }

func (r *sessionReader) NewContent() clientcore.Content { return new(memoryContent) }

func (r *sessionReader) KeepEnding(sequel mail.Stream, e *clientcore.Ending) error {
	r.s.disk.store.endings[sequel.Base.Hash] = wire.Encode(e)
	return nil
}

func (r *sessionReader) EndingAfter(message quorum.Hash) (*clientcore.Ending, error) {
	encoded, kept := r.s.disk.store.endings[message]
	if !kept {
		return nil, nil
	}
	e := new(clientcore.Ending)
	return e, wire.Decode(encoded, e)
}

func (r *sessionReader) Step(input clientcore.Input) { r.s.step(input) }

func (r *sessionReader) HasYielded(stream mail.Stream, number uint64) bool {
	return r.s.machine.HasYielded(&r.s.identity, stream, number, nil)
}

func (*sessionReader) Receiving(quorum.PublicKey, mail.Envelope, int64) {}

func (r *sessionReader) open(s *session) {
	r.s, r.had, r.assembler = s, map[*userLetter]bool{}, clientcore.NewAssembler(s.w.Network, &s.identity, r)
}

func (r *sessionReader) reading() bool { return r.task != nil && !r.task.Owner.(*sessionTask).over }

// read ends the present reading, and starts another that acknowledges a share of its letters.
func (r *sessionReader) read(drain bool, acknowledges float64, pace time.Duration) {
	s, d := r.s, r.s.device
	if r.reading() {
		s.cancel(r.task)
	}
	due := slices.DeleteFunc(slices.Clone(d.inbound), func(l *userLetter) bool { return !l.receipt || !d.owes(l) })
	wasListed := d.listing == listed
	r.drained, r.failure = false, nil
	r.task = s.newTask(map[bool]string{true: "drain", false: "follow"}[drain], func(err error) {
		s.w.log.Info("sim: read to the end", "device", d.name, "error", err)
		r.drained, r.failure = err == nil, err
		s.notePlace(err, wasListed)
		if i := slices.IndexFunc(due, r.lacks); err == nil && i >= 0 {
			s.w.fail(Durable, "a drain of %s was complete without %v, which had a receipt", d.name, due[i])
		}
	})
	t := r.task.Owner.(*sessionTask)
	t.arrived = func(arrived clientcore.Arrived) {
		r.take(arrived, acknowledges)
		s.w.after(pace, func() {
			s.do(func() {
				if !t.over {
					s.step(clientcore.Next{Task: &t.Task})
				}
			})
		})
	}
	s.step(clientcore.Read{Task: r.task, Identity: &s.identity, Drain: drain}, clientcore.Next{Task: r.task})
}

// lacks reports whether a letter that is owed has neither come in this session, nor been acknowledged in any.
func (r *sessionReader) lacks(l *userLetter) bool {
	return !r.had[l] && !r.s.device.acked[l] && r.s.device.owes(l)
}

func (r *sessionReader) take(arrived clientcore.Arrived, acknowledges float64) {
	s, d := r.s, r.s.device
	opened := clientcore.Letter{Arrived: arrived, Payload: arrived.Message.Payload}
	if !must(r.assembler.Open(&opened)) {
		return
	}
	l := d.letterIn(&opened.Message)
	s.w.log.Info("sim: read", "device", d.name, "letter", l, "stream", opened.Message.Stream.Nonce[6:],
		"number", opened.Position.Number, "unchecked", opened.Unchecked, "missed", opened.Missed, "lost", opened.Lost,
		"late", opened.Late, "incomplete", opened.Incomplete)
	if complaint := r.judge(l, &opened); complaint != "" {
		s.w.fail(Durable, "%s read %v %s", d.name, l, complaint)
	}
	r.had[l], l.hash = r.had[l] || !opened.Incomplete, opened.Position.Hash
	s.w.figures.Reads++
	ack := clientcore.Ack{Identity: &s.identity, Stream: opened.Message.Stream, Position: opened.Position}
	ack.Skips = opened.Skips
	acks := []clientcore.Input{ack}
	for _, end := range opened.BeforeGaps {
		acks = append(acks, clientcore.Ack{Identity: &s.identity, Stream: end.Stream, Position: end.Position})
	}
	if s.queue != nil {
		s.queue.add(unackedLetter{l, acks}, &opened)
		return
	}
	r.unacked = append(r.unacked, unackedLetter{l, acks})
	if d.dice.chance(acknowledges) {
		r.ack(len(r.unacked) - 1)
	}
}

// judge says what is wrong with a letter's coming.
func (r *sessionReader) judge(l *userLetter, opened *clientcore.Letter) string {
	d, content := r.s.device, opened.Payload
	if opened.Content != nil {
		content = must(io.ReadAll(io.NewSectionReader(opened.Content, 0, opened.Envelope.Size)))
	}
	switch {
	case l.to != d.user:
		return "of another's"
	case !l.released:
		return "though it was never released"
	case opened.Incomplete && d.owes(l) && !d.acked[l]:
		return "without its content"
	case !opened.Incomplete && !bytes.Equal(content, l.content()):
		return "with other content"
	case r.had[l] && !opened.Incomplete, l.hash != quorum.Hash{} && l.hash != opened.Position.Hash:
		return "twice"
	case r.s.disk.store.acked[l] && l.spared():
		return "again, after its acknowledgement was saved"
	case opened.Lost > 0 && d.disasters == 0:
		return "as if its section had lost mail"
	}
	for before := l.follows; before != nil && !opened.Unchecked && !l.from.restored; before = before.follows {
		if before.saved && before.given == nil && r.lacks(before) {
			return "before " + before.String()
		}
	}
	return ""
}

// ack acknowledges one of the letters that have come, and so all before it from its sender.
func (r *sessionReader) ack(i int) {
	s, sender := r.s, r.unacked[i].letter.from.user
	s.step(r.unacked[i].acks...)
	covered := map[*userLetter]bool{}
	for ; i >= 0; i-- {
		if l := r.unacked[i].letter; l.from.user == sender {
			s.w.log.Info("sim: acknowledged", "device", s.device.name, "letter", l.id)
			covered[l], r.unacked = true, slices.Delete(r.unacked, i, i+1)
		}
	}
	maps.Copy(s.device.acked, covered)
	s.disk.attached = append(s.disk.attached, func(store *clientStore) { maps.Copy(store.acked, covered) })
	s.save(func() {})
}

// notePlace takes what a task has said of the device's place. A user adds a device that is refused.
func (s *session) notePlace(err error, wasListed bool) {
	d := s.device
	switch {
	case err == nil:
		d.noteListed()
		single := !d.edited && !d.unsettled && d.numbered == 0
		if single && d.disasters == 0 && d.count(listed) > 1 {
			s.w.fail(Durable, "%s has become a second first reader", d.name)
		}
	case !errors.Is(err, clientcore.ErrUnlisted):
	case wasListed && d.listing == listed && d.disasters == 0:
		s.w.fail(Durable, "%s was refused, though it is listed: %v", d.name, err)
	case d.listing == unlisted || d.disasters > 0:
		d.listing = unlisted
		s.addDevice()
	}
}

func (u *user) count(state listing) (devices int) {
	for _, d := range u.devices {
		if d.listing == state {
			devices++
		}
	}
	return devices
}
