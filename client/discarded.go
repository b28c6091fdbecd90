package client

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// Span is the messages of a stream after one number, and up to another.
type Span struct {
	Stream    mail.Stream
	After, To uint64
}

// MissedOf returns how much of Missed lies in some spans, which have left the mailbox. They may overlap.
func (c *Client) MissedOf(spans []Span) (count uint64) {
	spans = slices.SortedFunc(slices.Values(spans), func(a, b Span) int { return cmp.Compare(a.After, b.After) })
	counted := map[mail.Stream]uint64{}
	c.driver.mu.Lock()
	defer c.driver.mu.Unlock()
	for _, s := range spans {
		count += c.driver.machine.NeverHad(&c.identity, s.Stream, max(s.After, counted[s.Stream]), s.To)
		counted[s.Stream] = max(counted[s.Stream], s.To)
	}
	return count
}

// discarding is where the mail begins that members have listed for one Discard.
type discarding struct {
	mu    sync.Mutex
	after map[mail.Stream]uint64
}

func (d *discarding) note(unread *call.Unread) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if unread.Stream.Unlocks {
		return
	}
	after := unread.Head.Number - unread.Messages
	if lowest, listed := d.after[unread.Stream]; !listed || after < lowest {
		d.after[unread.Stream] = after
	}
}

// report tells the application what has gone. A member may list any head, so a quorum says where that ends.
func (d *discarding) report(ctx context.Context, c *Client) error {
	q := c.working.Load()
	if c.config.Discarded == nil && q == nil {
		return nil
	}
	d.mu.Lock()
	after := maps.Clone(d.after) // the slowest members may still be listing
	d.mu.Unlock()
	ends, err := c.Acknowledged(ctx, slices.Collect(maps.Keys(after)))
	var spans []Span
	for stream, to := range ends {
		if to > after[stream] {
			spans = append(spans, Span{stream, after[stream], to})
		}
	}
	if q != nil {
		q.forget(ends)
	}
	if len(spans) > 0 && c.config.Discarded != nil {
		c.config.Discarded(spans)
	}
	return err
}
