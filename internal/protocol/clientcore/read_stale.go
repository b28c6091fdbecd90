package clientcore

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// An application may take days over the letters that its reader has in hand, and another program may discard those
// meanwhile. No member tells of that, so the reader asks.

// staleTime is how often a reader asks whether the letters that it has in hand are still in the mailbox.
const staleTime = 10 * time.Second

// recheck has a reading start over once mail that it has yet to yield has left the mailbox.
type recheck struct {
	r       *reader
	polling bool
}

func (c *recheck) pollSoon() {
	r := c.r
	if c.polling || len(r.news) == 0 || !r.identity.Recall {
		return
	}
	c.polling = true
	r.m.set(new(timer.Timer), &r.life, staleTime, func() { c.poll(c.streamsInHand()) })
}

func (c *recheck) streamsInHand() []mail.Stream {
	streams := map[mail.Stream]bool{}
	for _, n := range c.r.news {
		if n.kind == newsRun { // more of its stream may be on the line
			streams[n.stream] = true
		} else if len(n.letters) > 0 {
			streams[n.letters[0].Message.Stream] = true
		}
	}
	maps.DeleteFunc(streams, func(s mail.Stream, _ bool) bool { return s.Unlocks })
	return slices.SortedFunc(maps.Keys(streams), compareStreams)
}

func (c *recheck) poll(left []mail.Stream) {
	if len(left) == 0 {
		c.polling = false
		c.pollSoon()
		return
	}
	r, streams := c.r, left[:min(len(left), call.MaxMarks)]
	q, acked := call.Question{Box: mail.Inbox, Device: r.readingAs(), Streams: streams}, make([]call.Number, len(streams))
	r.m.quorumRead(&r.life, r.identity, q, func(roster quorum.Roster) tally { return recollection(roster, acked) }, func() {
		for i, stream := range streams {
			if uint64(acked[i]) > max(r.cursors[stream].yielded.Number, r.recalled[stream]) {
				r.startOver()
				return
			}
		}
		c.poll(left[len(streams):])
	})
}
