package gateway

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

// fakeMailbox holds the letters of a log in memory, up to a limit. It is for a bubble of package synctest, in which waiting costs nothing.
type fakeMailbox struct {
	mu      sync.Mutex
	limit   int
	letters []client.Letter // that are not acknowledged
	acked   map[mail.Stream]uint64
	rand    *rand.Rand
	clock   uint64 // the last stamp
	// ranks counts the streams as they begin. If it is not nil, a drain yields one stream after another, as a section's does.
	ranks map[mail.Stream]int
}

func newFakeMailbox(limit int, seed uint64) *fakeMailbox {
	return &fakeMailbox{limit: limit, acked: map[mail.Stream]uint64{}, rand: rand.New(rand.NewPCG(seed, 0))}
}

// travel takes the time of a call.
func (b *fakeMailbox) travel(ctx context.Context) error {
	b.mu.Lock()
	delay := time.Duration(10e6 + b.rand.IntN(40e6))
	b.mu.Unlock()
	return pause(ctx, delay)
}

func (b *fakeMailbox) stamp() uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.clock++
	return 1<<60 + b.clock
}

// newLog returns the log of a gateway that has just started.
func (b *fakeMailbox) newLog() *keyLog {
	l := newKeyLog(slog.New(slog.DiscardHandler))
	l.beforeHorizon = func(uint64) error { return nil }
	l.open = func() (logClient, error) {
		b.mu.Lock()
		defer b.mu.Unlock()
		c := &fakeClient{box: b, yielded: map[mail.Stream]uint64{}}
		binary.BigEndian.PutUint64(c.stream.Nonce[:], b.rand.Uint64())
		return c, nil
	}
	return l
}

type fakeClient struct {
	box     *fakeMailbox
	stream  mail.Stream
	sent    uint64
	yielded map[mail.Stream]uint64
	unacked []client.Letter
	// silent has it tell of no refusal. Each of the hooks is called once: as a letter sets out, and when a drain has found where it is to end.
	silent            bool
	posting, draining func()
}

func once(hook *func()) {
	if do := *hook; do != nil {
		*hook = nil
		do()
	}
}

func (c *fakeClient) Identity() client.Identity       { return client.Identity{} }
func (c *fakeClient) Close() error                    { return nil }
func (c *fakeClient) Flush(ctx context.Context) error { return c.box.travel(ctx) }

func (c *fakeClient) Drain(ctx context.Context) iter.Seq2[client.Letter, error] {
	return func(yield func(client.Letter, error) bool) {
		if err := c.box.travel(ctx); err != nil {
			yield(client.Letter{}, err)
			return
		}
		c.box.mu.Lock()
		letters := slices.Clone(c.box.letters)
		slices.SortStableFunc(letters, func(a, b client.Letter) int { return c.box.ranks[a.Message.Stream] - c.box.ranks[b.Message.Stream] })
		c.box.mu.Unlock()
		once(&c.draining)
		for _, letter := range letters {
			stream, number := letter.Message.Stream, letter.Position.Number
			c.box.mu.Lock()
			gone := number <= c.box.acked[stream]
			c.box.mu.Unlock()
			if gone || number <= c.yielded[stream] {
				continue
			}
			letter.Missed, c.yielded[stream] = number-c.yielded[stream]-1, number
			if c.unacked = append(c.unacked, letter); !yield(letter, nil) {
				return
			}
		}
	}
}

func (c *fakeClient) Ack(letters ...client.Letter) error {
	c.box.mu.Lock()
	defer c.box.mu.Unlock()
	count := 1 + slices.IndexFunc(c.unacked, func(l client.Letter) bool {
		return l.Message.Stream == letters[0].Message.Stream && l.Position == letters[0].Position
	})
	for _, l := range c.unacked[:count] {
		c.box.acked[l.Message.Stream] = max(c.box.acked[l.Message.Stream], l.Position.Number)
	}
	c.unacked = c.unacked[count:]
	c.box.letters = slices.DeleteFunc(c.box.letters, func(l client.Letter) bool { return l.Position.Number <= c.box.acked[l.Message.Stream] })
	return nil
}

func (c *fakeClient) AckInStream(letters ...client.Letter) error {
	c.box.mu.Lock()
	defer c.box.mu.Unlock()
	for _, l := range letters {
		c.box.acked[l.Message.Stream] = max(c.box.acked[l.Message.Stream], l.Position.Number)
	}
	c.box.letters = slices.DeleteFunc(c.box.letters, func(l client.Letter) bool { return l.Position.Number <= c.box.acked[l.Message.Stream] })
	return nil
}

func (c *fakeClient) Acknowledged(ctx context.Context, streams []mail.Stream) (map[mail.Stream]uint64, error) {
	err := c.box.travel(ctx)
	c.box.mu.Lock()
	defer c.box.mu.Unlock()
	numbers := map[mail.Stream]uint64{}
	for _, stream := range streams {
		numbers[stream] = c.box.acked[stream]
	}
	return numbers, err
}

func (c *fakeClient) post(_ context.Context, payload []byte) (posting, error) {
	once(&c.posting)
	c.sent++
	return &fakePosting{c, client.Letter{Payload: payload, Message: mail.Message{Stream: c.stream}, Position: mail.Position{Number: c.sent}}}, nil
}

// fakePosting is offered for as long as it is waited for.
type fakePosting struct {
	client *fakeClient
	letter client.Letter
}

func (p *fakePosting) Delivered(ctx context.Context) (client.Delivery, error) {
	for refused := false; ; refused = !p.client.silent {
		if err := p.client.box.travel(ctx); err != nil && refused {
			return client.Delivery{}, errors.Join(err, mail.ErrMailboxFull)
		} else if err != nil {
			return client.Delivery{}, err
		}
		if p.client.box.take(p.letter) {
			return client.Delivery{Message: p.letter.Message}, nil
		}
		_ = pause(ctx, time.Second)
	}
}

func (b *fakeMailbox) take(letter client.Letter) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	size := len(letter.Payload) + letterRoom
	for i := range b.letters {
		size += len(b.letters[i].Payload) + letterRoom
	}
	if size <= b.limit {
		b.letters = append(b.letters, letter)
		if b.ranks != nil && letter.Position.Number == 1 {
			b.ranks[letter.Message.Stream] = len(b.ranks)
		}
	}
	return size <= b.limit
}

// settle does with a log what a round of chores does, and fails if that takes an hour. It returns the entries that it has written.
func settle(t *testing.T, l *keyLog, chores func() []entry) (written []entry, err error) {
	ctx, cancel := context.WithTimeoutCause(t.Context(), time.Hour, errors.New("the log has no room, and can make none"))
	defer cancel()
	return settleWithin(ctx, l, chores)
}

func settleWithin(ctx context.Context, l *keyLog, chores func() []entry) (written []entry, err error) {
	for err = errMoved; errors.Is(err, errMoved); {
		if err = l.catchUp(ctx); err == nil {
			err = l.tend(ctx)
		}
		if err == nil {
			written = chores()
			err = l.write(ctx, slices.Clone(written))
		}
	}
	return written, err
}

// longKeys returns some keys that take much room.
func longKeys(name string, count int) (keys []string) {
	for i := range count {
		keys = append(keys, fmt.Sprint(strings.Repeat("k", 190), name, "-", i))
	}
	return keys
}

// uses returns chores that use as many of some keys as a gateway would in one round.
func uses(l *keyLog, keys ...string) func() []entry {
	return func() (entries []entry) {
		room := l.step()
		for _, key := range keys {
			if e, known := l.get(key); known {
				entries = append(entries, e)
			} else if room >= 0 && !l.full.Load() {
				e = entry{Key: key, Use: l.horizon(), Ticket: 1 << 63, Salt: 1 << 63}
				entries, room = append(entries, e), room-e.size()
			}
		}
		return entries
	}
}

// deletes returns chores that delete the keys of some entries.
func (b *fakeMailbox) deletes(used []entry) func() []entry {
	return func() (entries []entry) {
		for _, e := range used {
			entries = append(entries, entry{Key: e.Key, Use: e.Use, Ticket: e.Ticket, Salt: e.Salt, Stage: deleted, Stamp: b.stamp()})
		}
		return entries
	}
}

// holds checks that a gateway without state finds these keys in use, and no others.
func (b *fakeMailbox) holds(t *testing.T, kept []entry) {
	t.Helper()
	l := b.newLog()
	if err := l.catchUp(t.Context()); err != nil {
		t.Fatal(err)
	}
	size := 0
	for _, want := range kept {
		if e, known := l.get(want.Key); !known || e.Stage == deleted {
			t.Fatalf("the key %s is forgotten", want.Key)
		}
		size += want.size()
	}
	if l.live != size {
		t.Errorf("a deleted key is back: the keys take %d bytes, want %d", l.live, size)
	}
}
