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

// firstPause follows a failure, and siftTime bounds a question about what can be let go, and parts two.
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
	return isAmong(letter, d.numbers)
}

// isAmong reports whether a letter is within some streams' numbers. A late file's last part may have been acknowledged
// before its other parts came.
func isAmong(letter *client.Letter, numbers map[mail.Stream]uint64) bool {
	number, known := numbers[letter.Message.Stream]
	isLateFile := letter.Late && letter.Parts() > 1
	return known && letter.Position.Number <= number && !isLateFile
}

// keepSifting finds the discards that other programs make, until ctx ends.
func keepSifting(ctx context.Context, siftWithin func(context.Context, time.Duration)) error {
	for pause(ctx, siftTime) == nil {
		siftWithin(ctx, siftTime)
	}
	return context.Cause(ctx)
}

func (g *Gateway) siftWithin(ctx context.Context, limit time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	_ = g.sift(ctx) // the next round tries again
}

// sift lets go of the letters in the event stream that have been discarded. A work queue sifts its own.
func (g *Gateway) sift(ctx context.Context) error {
	letters, _ := g.mailbox.after(0)
	streams := map[mail.Stream]bool{}
	for _, l := range letters {
		streams[l.Message.Stream] = true
	}
	numbers, err := g.client.Acknowledged(ctx, slices.Collect(maps.Keys(streams)))
	gone := map[mail.Stream]uint64{} // leaves out most streams, since the gateway never forgets these
	for _, l := range letters {
		if isAmong(l.Letter, numbers) {
			gone[l.Message.Stream] = numbers[l.Message.Stream]
		}
	}
	g.mailbox.gone.add(gone)
	g.metrics.held.Sub(float64(g.mailbox.remove(func(l heldLetter) bool { return g.mailbox.gone.has(l.Letter) })))
	return err
}
