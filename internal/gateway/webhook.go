package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lanternet/lanternet/client"
)

const (
	// A webhook has webhookTime to answer. After a failure the pause doubles from firstPause up to lastPause.
	webhookTime = 30 * time.Second
	firstPause  = 100 * time.Millisecond
	lastPause   = 30 * time.Second
	// maxHeld bounds the memory of the letters that wait for the webhook. It is the default size of a
	// mailbox, which they are still in, so their senders are refused by the time that it is reached.
	maxHeld = 256 << 20
	// letterOverhead is about what a held letter takes besides its payload.
	letterOverhead = 512
)

// line is one sender's letters that the webhook has yet to take, in order.
type line struct {
	letters []client.Letter
	pause   time.Duration // after the first has failed
	due     time.Time
}

func heldSize(letter *client.Letter) int64 { return int64(len(letter.Payload)) + letterOverhead }

// post passes mail to the webhook until ctx ends.
func (g *Gateway) post(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	arrived, room := make(chan client.Letter), semaphore.NewWeighted(maxHeld)
	group.Go(func() error {
		return g.eachLetter(ctx, func(ctx context.Context, letter *client.Letter) error {
			letter.Message.Payload = nil // the letter has it too, decrypted
			if err := room.Acquire(ctx, heldSize(letter)); err != nil {
				return err
			}
			select {
			case arrived <- *letter:
			case <-ctx.Done():
			}
			return nil
		})
	})
	group.Go(func() error { return g.offer(ctx, arrived, room) })
	return group.Wait()
}

// offer posts each letter until it is taken. One that fails holds up only its own sender, who may be anyone.
func (g *Gateway) offer(ctx context.Context, arrived <-chan client.Letter, room *semaphore.Weighted) error {
	lines := map[client.Identity]*line{}
	var waiting []*line // by when they are due
	for {
		var due <-chan time.Time
		if len(waiting) > 0 {
			due = time.After(time.Until(waiting[0].due))
		}
		var next *line
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-due:
			next, waiting = waiting[0], waiting[1:]
		case letter := <-arrived:
			if held := lines[letter.From]; held != nil {
				held.letters = append(held.letters, letter)
				continue
			}
			next = &line{letters: []client.Letter{letter}}
			lines[letter.From] = next
		}
		letter := next.letters[0]
		if err := callWebhook(ctx, g.config.Webhook, &letter); err != nil {
			next.pause = min(max(2*next.pause, firstPause), lastPause)
			g.log.Warn("the webhook did not take a letter", "id", letter.Position.Hash, "from", letter.From, "reason", err, "retry", next.pause)
		} else if err := g.client.Ack(letter); err != nil {
			return err
		} else {
			room.Release(heldSize(&letter))
			clear(next.letters[:1])
			next.letters, next.pause = next.letters[1:], 0
		}
		if len(next.letters) == 0 {
			delete(lines, letter.From)
			continue
		}
		next.due = time.Now().Add(next.pause)
		place, _ := slices.BinarySearchFunc(waiting, next.due, func(l *line, due time.Time) int { return l.due.Compare(due) })
		waiting = slices.Insert(waiting, place, next)
	}
}

func callWebhook(ctx context.Context, url string, letter *client.Letter) error {
	body, err := encodeLetter(letter)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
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
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("it answered %s", response.Status)
	}
	return nil
}
