package client

import (
	"context"
	"errors"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// ErrNoAnswer is returned by FindReply and FindConfirmation if the mailbox has none.
var ErrNoAnswer = errors.New("no answer has come")

// FindReply is AwaitReply for a reply that has come already. If the client has not kept it, that takes a drain of the
// mailbox, which acknowledges nothing, and fails as Drain does.
func (c *Client) FindReply(ctx context.Context, from Identity, id quorum.Hash) (Letter, error) {
	return c.answers().take(ctx, replyTo(from, id), (*answers).find)
}

// FindConfirmation is FindReply for a confirmation.
func (c *Client) FindConfirmation(ctx context.Context, from Identity, id quorum.Hash) (*mail.Confirmation, error) {
	letter, err := c.answers().take(ctx, confirmationOf(from, id), (*answers).find)
	return letter.Confirmation, err
}

// searches are drains for answers. One runs at a time, for all who had asked when it began.
type searches struct {
	turn  chan struct{} // has an element while one runs
	begun uint64        // answers.mu guards this count
	ended uint64        // the last that was complete; the turn guards it
}

func (a *answers) find(ctx context.Context, key clientcore.AnswerKey) (Letter, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if letter, kept, err := a.get(key); kept || err != nil {
		return letter, err
	}
	w, begun := a.join(key), a.searches.begun
	defer a.leave(key)
	a.mu.Unlock()
	err := a.searchAfter(ctx, begun)
	a.mu.Lock()
	switch {
	case w.letter != nil:
		return *w.letter, nil
	case err != nil:
		return Letter{}, err
	}
	return Letter{}, ErrNoAnswer
}

// searchAfter returns once a search is complete that is not among the first so many.
func (a *answers) searchAfter(ctx context.Context, count uint64) error {
	s := &a.searches
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if s.ended > count {
		return nil
	}
	a.mu.Lock()
	s.begun++
	a.mu.Unlock()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(a.c.ctx, func() { cancel(context.Cause(a.c.ctx)) })()
	err := a.searcher.read(ctx, a, true)
	if err == nil {
		s.ended = s.begun
	}
	return err
}
