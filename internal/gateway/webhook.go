package gateway

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

const (
	// A webhook has webhookTime to answer. After a failure the pause doubles from firstPause up to lastPause.
	webhookTime = 30 * time.Second
	firstPause  = 100 * time.Millisecond
	lastPause   = 30 * time.Second
	// maxHeld bounds the memory of the letters that wait for the webhook. It is the default size of a mailbox, so while they
	// are still in that, their senders are refused by the time that it is reached. After siftTime at it, the section is asked whether they are.
	maxHeld, siftTime = 256 << 20, 10 * time.Second
	// letterOverhead is about what a held letter takes besides its payload.
	letterOverhead = 512
)

// line is one sender's letters that the webhook has yet to take, in order.
type line struct {
	letters []client.Letter
	pause   time.Duration // after the first has failed
	due     time.Time
}

func (l *line) isEmpty() bool { return len(l.letters) == 0 }

func heldSize(letter *client.Letter) int64 { return letter.Content().Size() + letterOverhead }

// post passes mail to the webhook until ctx ends.
func (g *Gateway) post(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	b := newBacklog(maxHeld, g.client.Acknowledged, g.log)
	group.Go(func() error { return g.eachLetter(ctx, b.add) })
	group.Go(func() error {
		hook := &politeWebhook{url: g.config.Webhook}
		return b.offer(ctx, func(letter *client.Letter) (bool, error) {
			if err := hook.call(ctx, letter); err != nil {
				g.log.Warn("the webhook did not take a letter", "id", letter.Position.Hash, "from", letter.From, "reason", err)
				return false, nil
			}
			b.room.Release(heldSize(letter))
			if err := g.confirmer.confirm(letter); err != nil {
				return true, err
			}
			return true, g.client.Ack(*letter)
		})
	})
	return group.Wait()
}

// backlog is the letters on their way to the webhook.
type backlog struct {
	room         *semaphore.Weighted
	arrived      chan client.Letter
	crowded      chan struct{} // says that a letter has waited for room
	acknowledged acknowledged
	log          *slog.Logger
}

// acknowledged is client.Client.Acknowledged.
type acknowledged func(context.Context, []mail.Stream) (map[mail.Stream]uint64, error)

func newBacklog(size int64, ask acknowledged, log *slog.Logger) *backlog {
	return &backlog{semaphore.NewWeighted(size), make(chan client.Letter), make(chan struct{}), ask, log}
}

// add waits for room, and adds a letter.
func (b *backlog) add(ctx context.Context, letter *client.Letter) error {
	letter.Message.Payload = nil // the letter has it too, decrypted
	for ctx.Err() == nil {
		patience, cancel := context.WithTimeout(ctx, siftTime)
		err := b.room.Acquire(patience, heldSize(letter))
		cancel()
		arrived, crowded := b.arrived, b.crowded
		if err == nil {
			crowded = nil
		} else {
			arrived = nil
		}
		select {
		case arrived <- *letter:
			return nil
		case crowded <- struct{}{}:
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// sift lets go of the letters in some lines that have left the mailbox, as those of a sender do that is blocked.
func (b *backlog) sift(ctx context.Context, lines []*line) {
	streams, count := map[mail.Stream]bool{}, 0
	for _, l := range lines {
		for i := range l.letters {
			streams[l.letters[i].Message.Stream] = true
		}
	}
	ctx, cancel := context.WithTimeout(ctx, siftTime)
	defer cancel()
	numbers, _ := b.acknowledged(ctx, slices.Collect(maps.Keys(streams))) // it is asked again about the rest
	for _, l := range lines {
		l.letters = slices.DeleteFunc(l.letters, func(letter client.Letter) bool {
			gone := letter.Position.Number <= numbers[letter.Message.Stream]
			if gone {
				count++
				b.room.Release(heldSize(&letter))
			}
			return gone
		})
	}
	if count > 0 {
		b.log.Warn("letters that the webhook did not take have been discarded or acknowledged elsewhere, and are offered no more", "count", count)
	} else {
		b.log.Warn("the gateway reads no more mail until the webhook takes some, or its senders are blocked")
	}
}

// offer posts each letter until it is taken. One that fails holds up only its own sender, who may be anyone.
// A failure may be slow, so no letter is tried again until the others have had as much time as the last failure took.
func (b *backlog) offer(ctx context.Context, post func(*client.Letter) (taken bool, err error)) error {
	lines := map[client.Identity]*line{}
	var ready, failed []*line // in turn, and by when they are due
	var rested time.Time
	now := make(chan struct{})
	close(now)
	for {
		var turn <-chan struct{}
		if len(ready) > 0 {
			turn = now
		}
		var due <-chan time.Time
		if len(failed) > 0 {
			due = time.After(max(time.Until(failed[0].due), time.Until(rested)))
		}
		var next *line
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-turn:
			next, ready = ready[0], ready[1:]
		case <-due:
			next, failed = failed[0], failed[1:]
		case <-b.crowded:
			b.sift(ctx, failed)
			failed = slices.DeleteFunc(failed, (*line).isEmpty)
			maps.DeleteFunc(lines, func(_ client.Identity, l *line) bool { return l.isEmpty() })
			continue
		case letter := <-b.arrived:
			if lines[letter.From] == nil {
				lines[letter.From] = new(line)
				ready = append(ready, lines[letter.From])
			}
			lines[letter.From].letters = append(lines[letter.From].letters, letter)
			continue
		}
		letter, began := next.letters[0], time.Now()
		taken, err := post(&letter)
		switch {
		case err != nil:
			return err
		case !taken:
			next.pause = min(max(2*next.pause, firstPause), lastPause)
			next.due, rested = time.Now().Add(next.pause), time.Now().Add(time.Since(began))
			place, _ := slices.BinarySearchFunc(failed, next.due, func(l *line, due time.Time) int { return l.due.Compare(due) })
			failed = slices.Insert(failed, place, next)
		case len(next.letters) == 1:
			delete(lines, letter.From)
		default:
			clear(next.letters[:1])
			next.letters, next.pause, ready = next.letters[1:], 0, append(ready, next)
		}
	}
}

func callWebhook(ctx context.Context, url string, letter *client.Letter) error {
	body, size, err := encodeLetter(letter)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, body)
	if err != nil {
		return err
	}
	request.ContentLength = size
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Idempotency-Key", letter.Position.Hash.String())
	// A redirect would turn the POST into a GET, whose success would lose the letter.
	web := http.Client{Timeout: webhookTime, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	response, err := web.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 4096) // so that the connection can be used again
	if until, asked := retryAfter(response, time.Now()); asked {
		return &busyError{response.Status, until}
	}
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("it answered %s", response.Status)
	}
	return nil
}
