package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

// A gateway fetches letters before its program takes them. Sifting lets go of those that have left the mailbox since.

// firstPause follows a failure, and siftTime bounds a question about what can be let go.
const firstPause, siftTime = 100 * time.Millisecond, 10 * time.Second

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

// sift lets go of a sender's letters in the event stream that have been discarded. A work queue hears of discards
// from its client.
func (g *Gateway) sift(ctx context.Context, sender client.Identity) error {
	letters, _ := g.mailbox.after(0)
	streams := map[mail.Stream]bool{}
	for _, l := range letters {
		if l.From == sender {
			streams[l.Message.Stream] = true
		}
	}
	numbers, err := g.client.Acknowledged(ctx, slices.Collect(maps.Keys(streams)))
	g.mailbox.gone.add(numbers)
	g.metrics.held.Sub(float64(g.mailbox.remove(func(l heldLetter) bool { return g.mailbox.gone.has(l.Letter) })))
	return err
}
