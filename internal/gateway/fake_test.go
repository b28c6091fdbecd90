package gateway

import (
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/mail"
)

// fakeMailbox holds the letters of a log in memory, and promises no more than a section does.
// It is for a bubble of package synctest, in which waiting costs nothing.
type fakeMailbox struct {
	ctx     context.Context // ends the letters that are on their way
	mu      sync.Mutex
	rand    *rand.Rand
	limit   int
	closed  bool            // to every sender, as when the section's disks are full
	idle    bool            // and so closed until it is read
	letters []client.Letter // that are not acknowledged
	heads   map[mail.Stream]uint64
	acked   map[mail.Stream]uint64
	sizes   map[client.Identity]int // by sender
	stalls  int                     // of a hundred steps, how many take up to stall
}

const stall = 5 * time.Second

func newFakeMailbox(ctx context.Context, limit int, seed uint64) *fakeMailbox {
	return &fakeMailbox{
		ctx: ctx, limit: limit, rand: rand.New(rand.NewPCG(seed, 0)),
		heads: map[mail.Stream]uint64{}, acked: map[mail.Stream]uint64{}, sizes: map[client.Identity]int{},
	}
}

func (b *fakeMailbox) locked(do func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	do()
}

func (b *fakeMailbox) draw(below int) (n int) {
	b.locked(func() { n = b.rand.IntN(below) })
	return n
}

// senders counts all that have ever written here.
func (b *fakeMailbox) senders() (count int) {
	b.locked(func() { count = len(b.sizes) })
	return count
}

func (b *fakeMailbox) nonce() (nonce [8]byte) {
	binary.BigEndian.PutUint64(nonce[:], uint64(b.draw(1<<62)))
	return nonce
}

// travel takes the time of a step, which now and then is as long as a partition or a pause.
func (b *fakeMailbox) travel(ctx context.Context) error {
	longest := 50 * time.Millisecond
	if b.draw(100) < b.stalls {
		longest = stall
	}
	return pause(ctx, time.Duration(1+b.draw(int(longest))))
}

// newLog returns the log of a gateway that has just started.
func (b *fakeMailbox) newLog() *keyLog {
	l := newKeyLog(slog.New(slog.DiscardHandler))
	l.newReader = func() (pageReader, error) { return &fakeReader{box: b, yielded: map[mail.Stream]uint64{}}, nil }
	l.reader, _ = l.newReader()
	for i := range l.writers {
		l.writers[i] = &fakeWriter{box: b, stream: mail.Stream{Sender: [32]byte{byte(i)}, Nonce: b.nonce()}}
	}
	return l
}

// snapshot returns a copy of the memory of a log that is at rest, with the same term and the same streams.
func (b *fakeMailbox) snapshot(l *keyLog) *keyLog {
	c := b.newLog()
	c.keys = l.keys.Clone()
	c.Replica = keylog.NewReplica(c.keys)
	c.Term, c.Receipts, c.Deletions = l.Term, maps.Clone(l.Receipts), maps.Clone(l.Deletions)
	c.letters, c.heads, c.missed = l.letters, maps.Clone(l.heads), l.missed
	c.letters.all, c.letters.streams = slices.Clone(l.letters.all), maps.Clone(l.letters.streams)
	c.letters.sizes = maps.Clone(l.letters.sizes)
	reader := l.reader.(*fakeReader)
	c.posted, c.reader = l.posted, &fakeReader{box: b, yielded: maps.Clone(reader.yielded), lost: reader.lost}
	for i, w := range l.writers {
		b.locked(func() { c.writers[i] = new(*w.(*fakeWriter)) })
	}
	return c
}

type fakeReader struct {
	box     *fakeMailbox
	yielded map[mail.Stream]uint64
	lost    uint64 // letters before those, that it has never had
}

// Drain yields what was there when it began, a stream at a time, and says nothing of what is acknowledged meanwhile.
func (r *fakeReader) Drain(ctx context.Context) iter.Seq2[client.Letter, error] {
	return func(yield func(client.Letter, error) bool) {
		streams := map[mail.Stream][]client.Letter{}
		r.box.locked(func() {
			r.box.idle = false
			for _, letter := range r.box.letters {
				if stream := letter.Message.Stream; letter.Position.Number > r.yielded[stream] {
					streams[stream] = append(streams[stream], letter)
				}
			}
		})
		for stream, letters := range streams {
			if err := r.box.travel(ctx); err != nil {
				yield(client.Letter{}, err)
				return
			}
			var acked uint64
			r.box.locked(func() { acked = r.box.acked[stream] })
			for _, letter := range letters {
				if number := letter.Position.Number; number > acked {
					r.lost, r.yielded[stream] = r.lost+number-r.yielded[stream]-1, number
					if !yield(letter, nil) {
						return
					}
				}
			}
		}
	}
}

func (r *fakeReader) Missed(ctx context.Context) (uint64, error) {
	missed := r.lost
	r.box.locked(func() {
		for stream, acked := range r.box.acked {
			missed += acked - min(acked, r.yielded[stream])
		}
	})
	return missed, r.box.travel(ctx)
}

func (r *fakeReader) HasMore(ctx context.Context, known map[mail.Stream]uint64) (more bool, err error) {
	r.box.locked(func() {
		for stream, head := range r.box.heads {
			more = more || head > max(known[stream], r.box.acked[stream])
		}
	})
	return more, r.box.travel(ctx)
}

// AckInStream has each stream's letters go at a time of their own.
func (r *fakeReader) AckInStream(letters ...client.Letter) error {
	b := r.box
	for _, last := range letters {
		if stream := last.Message.Stream; b.travel(b.ctx) == nil {
			b.locked(func() {
				b.acked[stream] = max(b.acked[stream], last.Position.Number)
				b.letters = slices.DeleteFunc(b.letters, func(l client.Letter) bool {
					gone := l.Message.Stream == stream && l.Position.Number <= last.Position.Number
					if gone {
						b.sizes[l.From] -= len(l.Payload) + letterRoom
					}
					return gone
				})
			})
		}
	}
	return nil
}

func (r *fakeReader) Flush(ctx context.Context) error { return r.box.travel(ctx) }

// fakeWriter's letters arrive in order, even after it has been killed. The mailbox's lock guards it.
type fakeWriter struct {
	box    *fakeMailbox
	stream mail.Stream
	sent   uint64
	last   *fakePosting
}

type fakePosting struct {
	box      *fakeMailbox
	ended    chan struct{}
	refused  bool
	delivery client.Delivery
	err      error
}

func (w *fakeWriter) Identity() (id client.Identity) {
	w.box.locked(func() { id = client.Identity(w.stream.Sender) })
	return id
}

func (w *fakeWriter) post(_ context.Context, payload []byte) (posting, error) {
	b, before := w.box, w.last
	p := &fakePosting{box: b, ended: make(chan struct{})}
	w.last = p
	go func() {
		defer close(p.ended)
		if before != nil {
			select {
			case <-before.ended:
			default:
				if <-before.ended; before.err != nil {
					p.err = before.err
					return
				}
			}
		}
		for p.err = b.travel(b.ctx); p.err == nil && !w.offer(p, payload); {
			p.err = pause(b.ctx, time.Second)
		}
	}()
	return p, nil
}

// offer reports whether a letter has ended. If a copy has taken its place, it moves to a new stream or is given up.
func (w *fakeWriter) offer(p *fakePosting, payload []byte) bool {
	b, nonce := w.box, w.box.nonce()
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.heads[w.stream] != w.sent {
		if w.stream.Nonce, w.sent = nonce, 0; b.rand.IntN(4) == 0 {
			p.err = mail.ErrConflict
			return true
		}
	}
	from, total, senders := client.Identity(w.stream.Sender), 0, 0
	for _, size := range b.sizes {
		total, senders = total+size, senders+min(size, 1)
	}
	if p.refused = b.closed || b.idle || total >= b.limit && b.sizes[from] >= b.limit/senders; p.refused {
		return false
	}
	p.delivery.Message = mail.Message{Stream: w.stream, After: mail.Position{Number: w.sent}, Payload: payload}
	w.sent++
	b.heads[w.stream] = w.sent
	letter := client.Letter{From: from, Payload: payload, Message: p.delivery.Message}
	letter.Position.Number = w.sent
	b.letters, b.sizes[from] = append(b.letters, letter), b.sizes[from]+len(payload)+letterRoom
	return true
}

func (p *fakePosting) Delivered(ctx context.Context) (client.Delivery, error) {
	select {
	case <-p.ended:
		return p.delivery, p.err
	case <-ctx.Done():
	}
	err := context.Cause(ctx)
	p.box.locked(func() {
		if p.refused && p.box.idle {
			err = errors.Join(err, mail.ErrNotRead)
		} else if p.refused {
			err = errors.Join(err, mail.ErrMailboxFull)
		}
	})
	return client.Delivery{}, err
}
