package client

import (
	"context"
	"time"

	"github.com/lanternet/lanternet/mail"
)

// gatherTime is how long a queue waits for a listing of its backlog, and then for each letter that was listed.
const gatherTime = 5 * time.Second

// gathering is a work queue's wait for a backlog that may have retried jobs, which only then can be put in their places.
// Its zero value waits for nothing.
type gathering struct {
	q      *WorkQueue
	unread map[Identity]uint64 // messages, by sender
	timer  *time.Timer
}

// listBacklog counts the messages that a reading is to yield, by sender.
func listBacklog(ctx context.Context, c *Client) map[Identity]uint64 {
	ctx, cancel := context.WithTimeout(ctx, gatherTime)
	defer cancel()
	box, _ := c.Mailbox(ctx) // without it, jobs go in the order of their arrival
	unread := map[Identity]uint64{}
	for _, u := range box.Unread {
		unread[u.From] = u.Messages
	}
	for _, sender := range box.Blocked {
		delete(unread, sender)
	}
	return unread
}

// begin comes before a queue's first job. A retried job is a letter of the identity's own.
func (g *gathering) begin(q *WorkQueue, unread map[Identity]uint64) {
	if unread[q.c.Identity()] == 0 {
		return
	}
	q.turn(func(time.Time) { q.policy.Gather() })
	*g = gathering{q, unread, time.AfterFunc(gatherTime, func() { q.turn(q.policy.Gathered) })}
}

// count takes a letter that the queue has been given.
func (g *gathering) count(letter *Letter) {
	sender := Identity(letter.Message.Stream.From())
	left, parts := g.unread[sender], uint64(letter.Parts())
	if left == 0 {
		return
	}
	g.timer.Reset(gatherTime)
	if g.unread[sender] = left - min(left, parts); left <= parts {
		delete(g.unread, sender)
	}
	if len(g.unread) == 0 {
		g.end()
	}
}

func (g *gathering) end() {
	if g.q != nil {
		g.timer.Stop()
		g.q.turn(g.q.policy.Gathered)
	}
	*g = gathering{}
}

// sentAt returns when a letter was sent, by its sender's clock, or zero. For a retried job that is the retry.
func (l *Letter) sentAt() time.Time {
	switch rank := l.Message.Rank; {
	case rank >= mail.RankStep && mail.FromClock(rank):
		return time.UnixMilli(int64(rank / mail.RankStep))
	case l.isCopy:
		return time.Time{}
	}
	return l.Sent
}
