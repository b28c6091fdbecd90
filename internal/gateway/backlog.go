package gateway

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

const (
	// After a failure the pause doubles from firstPause up to lastPause.
	firstPause = 100 * time.Millisecond
	lastPause  = 30 * time.Second
	// maxHeld bounds the memory of the letters that wait for the program. It is the default size of a mailbox, so while they
	// are still in that, their senders are refused by the time that it is reached. After siftTime at it, the section is asked whether they are.
	maxHeld, siftTime = 256 << 20, 10 * time.Second
	// letterOverhead is about what a held letter takes besides its payload.
	letterOverhead = 512
)

// line is one sender's letters that the program has yet to take, in order.
type line struct {
	letters []client.Letter
	pause   time.Duration // after the first has failed
	spent   time.Duration // on the calls in which it has
	due     time.Time
	// withdraw ends the offer of the first letter. It is nil unless that is on offer.
	withdraw context.CancelFunc
}

func (l *line) isEmpty() bool { return len(l.letters) == 0 }

func heldSize(letter *client.Letter) int64 { return letter.Content().Size() + letterOverhead }

// handOver gives the program a letter. If the program takes it, handOver calls take.
type handOver func(ctx context.Context, letter *client.Letter, take func() error) error

// distribute passes mail to the program until ctx ends, for so many senders at once.
func (g *Gateway) distribute(ctx context.Context, workers int, hand handOver) error {
	group, ctx := errgroup.WithContext(ctx)
	b := g.backlog
	defer b.posts.Wait()
	b.workers, b.held = workers, g.metrics.held
	group.Go(func() error { return g.eachLetter(ctx, b.add) })
	group.Go(func() error { return b.keepSifting(ctx) })
	group.Go(func() error {
		return b.offer(ctx, func(offered context.Context, letter *client.Letter) (taken bool, err error) {
			err = hand(offered, letter, func() error {
				taken = true
				b.room.Release(heldSize(letter))
				g.metrics.countTaken(1)
				if err := g.confirmer.confirmTaken(ctx, letter); err != nil {
					return err
				}
				g.keys.awaitMark(letter, g.keys.scope)
				return g.client.Ack(*letter)
			})
			if taken {
				return true, err
			}
			if offered.Err() != nil {
				return false, nil
			}
			g.metrics.failed.Inc()
			g.log.Warn("the program did not take a message", "id", letter.Position.Hash, "from", letter.From, "reason", err)
			return false, nil
		})
	})
	return group.Wait()
}

// backlog is the letters on their way to a webhook, or to workers with leases.
type backlog struct {
	room         *semaphore.Weighted
	arrived      chan client.Letter
	visits       chan visit
	gone         discards
	acknowledged acknowledged
	log          *slog.Logger
	workers      int // how many letters may be with the program at once, if more than one
	held         prometheus.Gauge
	posts        sync.WaitGroup
}

// acknowledged is client.Client.Acknowledged.
type acknowledged func(context.Context, []mail.Stream) (map[mail.Stream]uint64, error)

func newBacklog(size int64, ask acknowledged, log *slog.Logger) *backlog {
	return &backlog{
		room: semaphore.NewWeighted(size), arrived: make(chan client.Letter), visits: make(chan visit),
		acknowledged: ask, log: log, held: prometheus.NewGauge(prometheus.GaugeOpts{}),
	}
}

// add waits for room, and adds a letter.
func (b *backlog) add(ctx context.Context, letter *client.Letter) error {
	letter.Message.Payload = nil // the letter has it too, decrypted
	for ctx.Err() == nil {
		patience, cancel := context.WithTimeout(ctx, siftTime)
		err := b.room.Acquire(patience, heldSize(letter))
		cancel()
		if err != nil && ctx.Err() == nil {
			b.log.Warn("the gateway reads no more mail until the program takes some, or its senders are blocked")
			_ = b.sift(ctx, func(l *line) bool { return l.pause > 0 }) // the next round tries again
		}
		if err != nil {
			continue
		}
		select {
		case b.arrived <- *letter:
			return nil
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// letGo frees the room of a letter that has left the mailbox.
func (b *backlog) letGo(letter *client.Letter) {
	b.room.Release(heldSize(letter))
	b.held.Dec()
}

// offering is the end of one offer of a line's first letter.
type offering struct {
	line  *line
	began time.Time
	taken bool
	err   error
}

// offer posts each letter until it is taken, and only then its sender's next. One that fails holds up only its own
// sender, who may be anyone. A failure may be slow, so letters that have failed get at most half of the workers.
// A single worker tries no slow one again until the others have had as much time as the last failure took.
func (b *backlog) offer(ctx context.Context, post func(context.Context, *client.Letter) (taken bool, err error)) error {
	lines := map[client.Identity]*line{}
	var ready []*line // in turn; a line that is with a worker is neither ready nor failed
	var failed retries
	workers, busy, retrying := max(b.workers, 1), 0, 0
	ended := make(chan offering, workers)
	start := func(l *line) {
		busy++
		letter, o := l.letters[0], offering{line: l, began: time.Now()}
		offered, withdraw := context.WithCancel(ctx)
		l.withdraw = withdraw
		b.posts.Go(func() {
			defer withdraw()
			o.taken, o.err = post(offered, &letter)
			ended <- o
		})
	}
	now := make(chan struct{})
	close(now)
	for {
		var turn <-chan struct{}
		if len(ready) > 0 && busy < workers {
			turn = now
		}
		var o offering
		var due <-chan time.Time
		if !failed.isEmpty() && busy < workers && retrying < max(workers/2, 1) {
			_, wait := failed.next()
			due = time.After(wait)
		}
		select {
		case <-ctx.Done():
			b.posts.Wait()
			return context.Cause(ctx)
		case <-turn:
			start(ready[0])
			ready = ready[1:]
			continue
		case <-due:
			start(failed.take())
			retrying++
			continue
		case o = <-ended:
		case v := <-b.visits:
			for _, l := range lines {
				v.do(l)
			}
			close(v.done)
			ready = slices.DeleteFunc(ready, (*line).isEmpty)
			failed.dropEmpty()
			maps.DeleteFunc(lines, func(_ client.Identity, l *line) bool { return l.isEmpty() })
			continue
		case letter := <-b.arrived:
			if b.gone.has(&letter) { // it may have waited for room
				b.letGo(&letter)
				continue
			}
			if lines[letter.From] == nil {
				lines[letter.From] = new(line)
				ready = append(ready, lines[letter.From])
			}
			lines[letter.From].letters = append(lines[letter.From].letters, letter)
			continue
		}
		next := o.line
		busy--
		if next.pause > 0 {
			retrying--
		}
		next.withdraw = nil
		withdrawn := !o.taken && b.gone.has(&next.letters[0])
		if withdrawn {
			b.letGo(&next.letters[0])
		}
		switch {
		case o.err != nil:
			return o.err
		case !o.taken && !withdrawn:
			took := min(time.Since(o.began), lastPause) // it may have waited for a Retry-After
			failed.add(next, took)
			if workers == 1 {
				failed.rest(took)
			}
		case len(next.letters) == 1:
			delete(lines, next.letters[0].From)
		default:
			clear(next.letters[:1])
			next.letters, next.pause, next.spent, ready = next.letters[1:], 0, 0, append(ready, next)
		}
	}
}
