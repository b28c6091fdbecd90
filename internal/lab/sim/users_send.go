package sim

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
)

var errWithdrawn = errors.New("it was withdrawn")

// sessionSender writes letters and files.
type sessionSender struct {
	s        *session
	streams  []*sessionStream // oldest first
	latest   map[address.Address]*sessionStream
	unsigned map[*user][]*userLetter
	receipts []*userReceipt
}

// sessionStream is the Owner of a stream.
type sessionStream struct {
	core     *clientcore.Stream
	queue    []*queuedPart
	restored bool // it takes nothing new
	resuming bool
	file     *fileSending // that is on its way
}

// queuedPart is a message without a receipt.
type queuedPart struct {
	clientcore.Signed
	letter *userLetter
	index  int
}

// filePlace is where a file's first part is.
type filePlace struct {
	stream mail.Stream
	after  uint64
	first  uint64 // as Stream.Count counts
}

type fileSending struct {
	filePlace
	letter   *userLetter
	bursts   *clientcore.Bursts
	released bool
}

func (sd *sessionSender) open(s *session, restored []*clientcore.Stream) {
	sd.s, sd.latest, sd.unsigned = s, map[address.Address]*sessionStream{}, map[*user][]*userLetter{}
	for _, core := range restored {
		o := sd.add(core)
		o.restored = true
		for _, signed := range core.Pending() {
			part, _ := mail.ParsePart(signed.Message.Payload)
			o.queue = append(o.queue, &queuedPart{signed, s.device.letterIn(&signed.Message), part.Index})
		}
	}
	files := s.disk.store.files
	for _, l := range slices.SortedFunc(maps.Keys(files), func(a, b *userLetter) int { return a.id - b.id }) {
		sd.beginFile(sd.latest[l.to.address], l, files[l])
	}
	sd.checkRestored()
	for _, to := range s.device.all {
		sd.releaseSoon(to)
		s.do(func() { sd.advance(to) })
	}
}

func (sd *sessionSender) add(core *clientcore.Stream) *sessionStream {
	o := &sessionStream{core: core}
	core.Owner, sd.latest[core.Name().Recipient], sd.streams = o, o, append(sd.streams, o)
	return o
}

func (sd *sessionSender) close() {
	closing := clientcore.Close{Identity: &sd.s.identity}
	for _, o := range sd.streams {
		closing.Streams = append(closing.Streams, o.core)
	}
	sd.s.step(closing)
	for _, o := range sd.streams {
		if !o.restored && o == sd.latest[o.core.Name().Recipient] {
			sd.s.step(clientcore.GiveUp{Stream: o.core})
		}
	}
}

// write sends a text, or a letter with an envelope.
func (sd *sessionSender) write(to *user, size int, enveloped bool) {
	var envelope *mail.Envelope
	if enveloped {
		envelope = &mail.Envelope{Name: "file", Size: int64(size)}
	}
	sd.writeLetter(to, size, envelope)
}

func (sd *sessionSender) writeLetter(to *user, size int, e *mail.Envelope) {
	d := sd.s.device
	l := &userLetter{id: len(d.letters), from: d, to: to, envelope: e, size: size, written: d.w.now, follows: d.last[to]}
	d.letters, to.inbound, d.last[to] = append(d.letters, l), append(to.inbound, l), l
	d.w.log.Info("sim: writes", "letter", l)
	d.w.figures.Messages++
	sd.unsigned[to] = append(sd.unsigned[to], l)
	sd.advance(to)
}

// advance signs all that can be signed for a recipient.
func (sd *sessionSender) advance(to *user) {
	s, now := sd.s, sd.s.w.Now()
	if o := sd.latest[to.address]; o != nil && o.file != nil && o.file.released {
		sd.burst(o, o.file)
	}
	for ; len(sd.unsigned[to]) > 0; sd.unsigned[to] = sd.unsigned[to][1:] {
		o, l := sd.latest[to.address], sd.unsigned[to][0]
		if o == nil {
			sd.submitFirst(sd.openAfter(nil, to), l)
			continue
		}
		if o.file != nil || o.resuming {
			return
		}
		fits := o.core.Fits(l.parts())
		if o.restored && fits && !s.device.holds && o.core.Resumable(now) {
			sd.resume(o, to)
			return
		}
		if o.restored || !fits || o.core.Abandoned() {
			o.restored = true
			o = sd.openAfter(o.core, to)
		}
		sd.submitFirst(o, l)
	}
}

func (sd *sessionSender) resume(o *sessionStream, to *user) {
	o.resuming = true
	sd.s.step(clientcore.Resume{Stream: o.core, Task: sd.s.newTask("resume", func(err error) {
		if o.resuming, o.restored = false, err != nil; err == nil {
			sd.s.w.note("stream resumed", "device", sd.s.device.name)
		}
		sd.advance(to)
	})})
}

func (sd *sessionSender) openAfter(last *clientcore.Stream, to *user) *sessionStream {
	s, nonce := sd.s, sd.s.device.dice.seed()
	name := mail.Stream{Sender: s.device.secret.Public(), Recipient: to.address}
	name.Nonce = mail.Dated([8]byte(nonce[:]), mail.EpochAt(s.w.Network, s.w.Now()))
	return sd.add(s.machine.OpenStream(&s.identity, name, last))
}

// submit signs a part. Only a first one can move.
func (sd *sessionSender) submit(o *sessionStream, l *userLetter, index int) {
	s, q, payload := sd.s, &queuedPart{letter: l, index: index}, l.plaintext(index)
	sign := func(name mail.Stream, after mail.Position) clientcore.Signed {
		q.Message = mail.Message{Stream: name, After: after, Salt: uint64(l.id), Payload: payload}
		q.Position = q.Message.Sign(s.w.Network, s.device.secret)
		s.w.log.Debug("sim: signs", "letter", l.id, "part", index, "stream", name.Nonce[6:], "number", q.Position.Number)
		return q.Signed
	}
	submit := clientcore.Submit{Stream: o.core, Signed: sign(o.core.Name(), o.core.Tail()), Hold: index > 0}
	if index == 0 {
		submit.Rewrite = sign
	}
	o.queue = append(o.queue, q)
	s.step(submit)
}

func (sd *sessionSender) submitFirst(o *sessionStream, l *userLetter) {
	if l.parts() > 1 {
		sd.beginFile(o, l, filePlace{o.core.Name(), o.core.Tail().Number, o.core.Count() + 1})
		sd.savePlace(o.file)
	}
	sd.recordBegin(o, l)
	sd.submit(o, l, 0)
	l.released = !sd.s.device.holds
	sd.s.save(func() {
		l.saved = true
		sd.releaseSoon(l.to)
	})
}

func (sd *sessionSender) beginFile(o *sessionStream, l *userLetter, at filePlace) {
	bursts := o.core.Reserve(at.first, at.first+uint64(l.parts())-1)
	o.file = &fileSending{filePlace: at, letter: l, bursts: bursts, released: !sd.s.device.holds}
}

func (sd *sessionSender) savePlace(f *fileSending) {
	l, at := f.letter, f.filePlace
	sd.s.disk.attached = append(sd.s.disk.attached, func(store *clientStore) { store.files[l] = at })
}

func (sd *sessionSender) burst(o *sessionStream, f *fileSending) {
	from, to := f.bursts.Next(sd.s.w.Now())
	if from >= to {
		return
	}
	if o.core.Abandoned() || o.core.Name() != f.stream || o.core.Tail().Number != f.after+uint64(from) {
		sd.end(o, f.letter, mail.ErrConflict) // another copy of the directory has gone on in the stream
		sd.s.step()
		return
	}
	for index := from; index < to; index++ {
		sd.submit(o, f.letter, index)
	}
	sd.s.step(f.bursts)
}

// releaseSoon has an application that holds its letters let those to a recipient go, or else take some back.
func (sd *sessionSender) releaseSoon(to *user) {
	s, dice := sd.s, sd.s.device.dice
	if !s.device.holds {
		sd.regretSoon(to)
		return
	}
	s.w.after(dice.between(0, 300*time.Millisecond), func() {
		s.do(func() {
			streams := slices.DeleteFunc(slices.Clone(sd.streams), func(o *sessionStream) bool {
				return o.core.Name().Recipient != to.address || o.core.Held() == 0 && (o.file == nil || o.file.released)
			})
			if len(streams) > 0 && dice.chance(0.1) {
				sd.withdraw(streams[dice.IntN(len(streams)):], to)
			}
			for _, o := range streams {
				sd.release(o)
			}
			sd.advance(to)
		})
	})
}

func (sd *sessionSender) release(o *sessionStream) {
	for _, q := range o.queue {
		q.letter.released = true
	}
	if o.file != nil {
		o.file.released = true
	}
	sd.s.step(clientcore.Release{Stream: o.core})
}

// withdraw takes back what is held in the last streams to a recipient, unless one has a file that has begun to leave.
func (sd *sessionSender) withdraw(streams []*sessionStream, to *user) {
	first := streams[0]
	begun := func(o *sessionStream) bool { return o.file != nil && (o.file.released || o.core.Held() == 0) }
	if slices.ContainsFunc(streams, begun) {
		return
	}
	sd.s.w.note("letters withdrawn", "device", sd.s.device.name)
	count := first.core.Held()
	for _, o := range streams {
		kept := len(o.queue) - o.core.Held()
		for _, q := range o.queue[kept:] {
			sd.end(o, q.letter, errWithdrawn)
		}
		o.queue, o.restored = o.queue[:kept], true
	}
	sd.latest[to.address] = first
	sd.s.step(clientcore.Withdraw{Stream: first.core, Count: count})
}

// end tells the application that a letter has its receipt, or has failed.
func (sd *sessionSender) end(o *sessionStream, l *userLetter, err error) {
	s, d := sd.s, sd.s.device
	s.w.log.Info("sim: ended", "letter", l, "error", err)
	if o.file != nil && o.file.letter == l {
		o.file = nil
		s.disk.attached = append(s.disk.attached, func(store *clientStore) { delete(store.files, l) })
	}
	sd.recordFailure(l, err)
	l.receipt, l.given = l.receipt || err == nil, cmp.Or(l.given, err)
	switch {
	case err == nil:
		s.w.figures.Receipts++
	case !errors.Is(err, errWithdrawn) && !d.restored && d.disasters == 0:
		s.w.fail(Durable, "%v was given up, though its sender was never an old copy: %v", l, err)
	}
	s.do(func() { sd.advance(l.to) })
}

func (sd *sessionSender) hear(result clientcore.Result) {
	switch r := result.(type) {
	case clientcore.Delivered:
		o := r.Stream.Owner.(*sessionStream)
		count := int(r.Attestation.Position.Number-o.queue[0].Position.Number) + 1 - len(r.Beyond)
		if last := o.queue[count-1]; len(r.Beyond) == 0 {
			sd.keepReceipt(last, &r)
		}
		sd.recordReceipts(o.queue[:count], &r)
		sd.forget(o, count, nil)
	case clientcore.Passed:
		sd.forget(r.Stream.Owner.(*sessionStream), r.Count, nil)
	case clientcore.Abandoned:
		o := r.Stream.Owner.(*sessionStream)
		sd.forget(o, len(o.queue)-r.Moved, r.Reason)
	}
}

// forget ends a stream's first messages.
func (sd *sessionSender) forget(o *sessionStream, count int, err error) {
	for _, q := range o.queue[:count] {
		l, f := q.letter, o.file
		switch {
		case l.parts() > 1 && (f == nil || f.letter != l): // an earlier part has failed
		case err != nil || q.index == l.parts()-1:
			sd.end(o, l, err)
		default:
			if q.index == 0 {
				f.stream, f.after = q.Message.Stream, q.Message.After.Number
				sd.savePlace(f)
			}
			sd.s.do(func() { sd.advance(l.to) })
		}
	}
	o.queue = o.queue[count:]
}

// pending returns a letter that has not ended, or nil.
func (sd *sessionSender) pending() *userLetter {
	for _, o := range sd.streams {
		if len(o.queue) > 0 {
			return o.queue[0].letter
		} else if o.file != nil {
			return o.file.letter
		}
	}
	for _, to := range sd.s.device.all {
		if len(sd.unsigned[to]) > 0 {
			return sd.unsigned[to][0]
		}
	}
	return nil
}
