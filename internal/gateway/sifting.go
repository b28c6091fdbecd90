package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

// A gateway fetches letters before its program takes them. Sifting lets go of those that have left the mailbox since.

// discards says up to which number some streams have left the mailbox. Its zero value is ready for use.
type discards struct {
	mu      sync.Mutex
	numbers map[mail.Stream]uint64
}

func (d *discards) add(numbers map[mail.Stream]uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.numbers == nil {
		d.numbers = map[mail.Stream]uint64{}
	}
	for stream, number := range numbers {
		if number > d.numbers[stream] {
			d.numbers[stream] = number
		}
	}
}

// note takes the gateway's own discards, which may be of letters that its client has yet to yield.
func (d *discards) note(spans []client.Span) {
	for _, span := range spans {
		d.add(map[mail.Stream]uint64{span.Stream: span.To})
	}
}

func (d *discards) has(letter *client.Letter) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	number, known := d.numbers[letter.Message.Stream]
	return known && letter.Position.Number <= number
}

// sift lets go of a sender's letters that have been discarded.
func (g *Gateway) sift(ctx context.Context, sender client.Identity) error {
	if g.config.distributes() {
		return g.backlog.sift(ctx, func(l *line) bool { return l.letters[0].From == sender })
	}
	letters, _ := g.mailbox.after(0)
	streams := map[mail.Stream]bool{}
	for _, l := range letters {
		if l.From == sender {
			streams[l.Message.Stream] = true
		}
	}
	err := g.backlog.learn(ctx, streams)
	g.metrics.held.Sub(float64(g.mailbox.remove(func(l heldLetter) bool { return g.mailbox.gone.has(l.Letter) })))
	return err
}

// learn asks the section how far some streams have left the mailbox.
func (b *backlog) learn(ctx context.Context, streams map[mail.Stream]bool) error {
	if len(streams) == 0 {
		return nil
	}
	numbers, err := b.acknowledged(ctx, slices.Collect(maps.Keys(streams)))
	b.gone.add(numbers)
	return err
}

// visit has the goroutine of offer do something with each line.
func (b *backlog) visit(ctx context.Context, do func(*line)) error {
	v := visit{do, make(chan struct{})}
	select {
	case b.visits <- v:
		<-v.done
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

type visit struct {
	do   func(*line)
	done chan struct{}
}

// sift lets go of the letters in some lines that have left the mailbox. Offers go on while the section is asked.
func (b *backlog) sift(ctx context.Context, chosen func(*line) bool) error {
	streams := map[mail.Stream]bool{}
	err := b.visit(ctx, func(l *line) {
		for i := 0; i < len(l.letters) && chosen(l); i++ {
			streams[l.letters[i].Message.Stream] = true
		}
	})
	if err != nil || len(streams) == 0 {
		return err
	}
	asking, cancel := context.WithTimeout(ctx, siftTime)
	defer cancel()
	unanswered := b.learn(asking, streams)
	if err := b.visit(ctx, b.dropGone); err != nil {
		return err
	}
	return unanswered
}

// dropGone takes those letters from a line. One that is on offer has its offer ended, and stays until then.
func (b *backlog) dropGone(l *line) {
	offered := 0
	if l.withdraw != nil {
		offered = 1
		if b.gone.has(&l.letters[0]) {
			l.withdraw()
		}
	}
	left := slices.DeleteFunc(l.letters[offered:], func(letter client.Letter) bool {
		gone := b.gone.has(&letter)
		if gone {
			b.room.Release(heldSize(&letter))
		}
		return gone
	})
	if count := len(l.letters) - offered - len(left); count > 0 {
		l.letters = l.letters[:offered+len(left)]
		b.held.Sub(float64(count))
		b.log.Warn("messages that the program did not take were discarded or acknowledged elsewhere", "count", count)
	}
}

// keepSifting finds the discards that are made elsewhere, among letters that keep failing.
func (b *backlog) keepSifting(ctx context.Context) error {
	for pause(ctx, lastPause) == nil {
		_ = b.sift(ctx, func(l *line) bool { return l.pause == lastPause }) // the next round tries again
	}
	return context.Cause(ctx)
}
