package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"sync"
	"time"

	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/mail"
)

// A reader asks a second member now and then, to notice a first that withholds
// mail. It asks less and less often while it finds nothing.
const (
	soonestAudit = 2 * time.Second
	latestAudit  = 16 * time.Second
)

// A drain is slow if readPatience brings less than leastPace bytes, where each
// letter counts letterWeight more than its payload. So a trickle cannot hold it to one member.
const (
	leastPace    = 32 << 10
	letterWeight = 1 << 10
)

var (
	// ErrReading is yielded if Receive or Drain is already running on the same client.
	ErrReading = errors.New("the client is already reading")
	// errStopped says that the loop over the letters has ended.
	errStopped = errors.New("stopped")
)

// Receive yields unacknowledged mail, and then mail as it arrives, until ctx ends.
// An error is the last thing yielded. A Client never yields a letter twice.
func (c *Client) Receive(ctx context.Context) iter.Seq2[Letter, error] {
	return c.read(ctx, (*reader).follow)
}

// Drain is like Receive, but ends once more than a third of the section has nothing more.
func (c *Client) Drain(ctx context.Context) iter.Seq2[Letter, error] {
	return c.read(ctx, (*reader).drain)
}

func (c *Client) read(ctx context.Context, policy func(*reader) error) iter.Seq2[Letter, error] {
	return func(yield func(Letter, error) bool) {
		if !c.inbox.reading.TryLock() {
			yield(Letter{}, ErrReading)
			return
		}
		defer c.inbox.reading.Unlock()
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		defer context.AfterFunc(c.ctx, func() { cancel(context.Cause(c.ctx)) })()
		r := &reader{c: c, ctx: ctx, yield: yield, news: make(chan news)}
		if err := policy(r); err != nil && !errors.Is(err, errStopped) {
			yield(Letter{}, err)
		}
	}
}

// reader merges what several members serve into one sequence of letters.
type reader struct {
	c       *Client
	ctx     context.Context
	yield   func(Letter, error) bool
	news    chan news
	trouble error
}

// subscription is one Read call.
type subscription struct {
	member *member
	hangUp context.CancelFunc
	heard  bool
	served map[mail.Stream]uint64
}

// news is one thing from a subscription: a verified run, CaughtUp, or its end.
type news struct {
	from     *subscription
	stream   mail.Stream
	last     uint64
	letters  []Letter
	caughtUp bool
	err      error
}

// subscribe reads from the best member that is not ruled out, if there is one.
func (r *reader) subscribe(ruledOut func(*member) bool, seen call.Seen) *subscription {
	m, err := r.c.section.pick(r.ctx, ruledOut)
	if err != nil {
		if r.ctx.Err() == nil && !errors.Is(err, errNoMember) {
			r.trouble = err
		}
		return nil
	}
	ctx, hangUp := context.WithCancel(r.ctx)
	s := &subscription{member: m, hangUp: hangUp, served: map[mail.Stream]uint64{}}
	report := func(n news) {
		if n.from = s; ctx.Err() == nil {
			select {
			case r.news <- n:
			case <-ctx.Done():
			}
		}
	}
	go func() { report(news{err: r.listen(ctx, m, seen, report)}) }()
	return s
}

func (r *reader) listen(ctx context.Context, m *member, seen call.Seen, report func(news)) error {
	c, opened := r.c, map[mail.Stream]mail.Position{}
	request := call.Read{Pass: mail.NewPass(c.network, c.config.Secret, m.Key, time.Now()), Seen: seen}
	for event, err := range m.remote().Read(ctx, request) {
		if err != nil {
			return err
		}
		batch, ok := event.(call.Mail)
		if !ok {
			report(news{caughtUp: true})
			continue
		}
		c.inbox.remind(ctx, m, batch.Runs)
		checked := map[certified]bool{}
		for _, run := range batch.Runs {
			stream := run.Attestation.Stream
			letters, err := c.inbox.open(ctx, m, &run, opened[stream], checked)
			if err != nil {
				return err
			}
			if len(letters) > 0 {
				opened[stream] = letters[len(letters)-1].Position
			}
			if len(letters) > 0 || (len(run.Messages) > 0 && c.inbox.cursor(stream) != cursor{}) {
				report(news{stream: stream, last: run.Messages[len(run.Messages)-1].Number(), letters: letters})
			}
		}
	}
	return errMute
}

// next waits for news, or returns none if the timer fires first. It yields the
// letters that are still new, and leaves only those in what it returns.
func (r *reader) next(timer *time.Timer) (n news, err error) {
	select {
	case <-r.ctx.Done():
		return n, mention(context.Cause(r.ctx), r.trouble)
	case <-timer.C:
		return n, nil
	case n = <-r.news:
	}
	if n.err != nil {
		r.drop(n.from, n.err)
		return n, nil
	}
	r.trouble, n.from.heard, n.from.served[n.stream] = nil, true, n.last
	fresh := n.letters[:0]
	for _, letter := range n.letters {
		if r.c.inbox.advance(&letter) {
			if !r.yield(letter, nil) {
				return n, errStopped
			}
			fresh = append(fresh, letter)
		}
	}
	n.letters = fresh
	return n, nil
}

func (r *reader) drop(s *subscription, err error) {
	s.hangUp()
	r.trouble = fmt.Errorf("%s: %w", s.member.API, err)
	r.c.section.fault(s.member, err)
}

// follow reads from one member for as long as it serves well.
func (r *reader) follow() error {
	for failures := 0; ; {
		start := time.Now()
		if s := r.subscribe(nil, nil); s != nil {
			if err := r.followOne(s); err != nil {
				return err
			}
		}
		if failures++; time.Since(start) > soonestAudit {
			failures = 1
		}
		if !sleep(r.ctx, backoff(failures)) {
			return mention(context.Cause(r.ctx), r.trouble)
		}
	}
}

// followOne returns nil once the member has failed, or kept back mail that another one served.
func (r *reader) followOne(primary *subscription) error {
	var auditor *subscription
	endAudit := func() {
		if auditor != nil {
			auditor.hangUp()
			auditor = nil
		}
	}
	defer endAudit()
	var owed news // the first mail that an auditor had before the primary
	audited := map[*member]bool{primary.member: true}
	interval := soonestAudit
	for timer := time.NewTimer(interval); ; {
		n, err := r.next(timer)
		switch {
		case err != nil || (n.from == primary && n.err != nil):
			return err
		case n.from == nil:
			if !primary.heard || primary.served[owed.stream] < owed.last {
				r.drop(primary, errMute)
				return nil
			}
			endAudit()
			if auditor = r.subscribe(func(m *member) bool { return audited[m] }, nil); auditor != nil {
				audited[auditor.member] = true
			} else {
				audited = map[*member]bool{primary.member: true}
			}
			owed, interval = news{}, min(2*interval, latestAudit)
			timer.Reset(jitter(interval))
		case n.from != auditor:
		case n.caughtUp || n.err != nil:
			endAudit()
		case len(n.letters) > 0 && owed.from == nil:
			owed = n
			timer.Reset(soonestAudit)
		}
	}
}

// drain reads from one member, and then has enough of them to include an honest one say whether
// there is more. It adds another for each that fails, and more whenever those that it has are slow.
func (r *reader) drain() error {
	done, asked := map[*member]bool{}, map[*member]bool{}
	open, served := map[*subscription]bool{}, map[mail.Stream]bool{}
	timer := time.NewTimer(readPatience)
	for spare, paced := 0, 0; ; {
		needed := r.c.section.witnesses()
		for m := range done {
			if r.c.section.has(m) {
				needed--
			}
		}
		if needed <= 0 {
			return nil
		}
		if len(done) == 0 {
			needed = 1
		}
		seen := sync.OnceValue(func() call.Seen { return r.c.inbox.seen(served) })
		for len(open) < needed+spare {
			s := r.subscribe(func(m *member) bool { return asked[m] }, seen())
			if s == nil {
				break
			}
			open[s], asked[s.member] = true, true
		}
		n, err := r.next(timer)
		switch {
		case err != nil:
			return err
		case n.from == nil:
			spare += max(needed, len(open))
			asked = maps.Clone(done)
			for s := range open {
				asked[s.member] = true
			}
			timer.Reset(readPatience)
		case n.caughtUp:
			if len(done) == 0 {
				timer.Reset(readPatience)
			}
			done[n.from.member] = true
			n.from.hangUp()
			delete(open, n.from)
		case n.err != nil:
			delete(open, n.from)
		default:
			served[n.stream] = true
			for i := range n.letters {
				paced += letterWeight + len(n.letters[i].Message.Payload)
			}
			if paced >= leastPace {
				paced = 0
				timer.Reset(readPatience)
			}
		}
	}
}
