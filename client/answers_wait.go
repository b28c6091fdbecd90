package client

import (
	"context"
	"errors"
	"sync"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/quorum"
)

// answers has the application's goroutines wait for answers, and onlookers read the mailbox for them.
type answers struct {
	c                  *Client
	follower, searcher onlooker

	mu       sync.Mutex
	kept     clientcore.Answers[Letter]
	waiters  map[clientcore.AnswerKey]*answerWait
	look     *look // nil while nobody waits
	searches searches
}

type answerWait struct {
	count  int
	letter *Letter // nil until it has come
	come   chan struct{}
}

// look is one reading of the follower's.
type look struct {
	ctx context.Context
	end context.CancelCauseFunc
}

var errLookAgain = errors.New("the mailbox must be read again")

// answers makes those at their first use, since an idle client must be small.
func (c *Client) answers() *answers {
	if a := c.answering.Load(); a != nil {
		return a
	}
	a := &answers{c: c, waiters: map[clientcore.AnswerKey]*answerWait{}, searches: searches{turn: make(chan struct{}, 1)}}
	a.follower.lookout, a.searcher.lookout = &a.kept.Follower, &a.kept.Searcher
	c.answering.CompareAndSwap(nil, a)
	return c.answering.Load()
}

// answerSource is a way to get an answer.
type answerSource func(*answers, context.Context, clientcore.AnswerKey) (Letter, error)

// take gets an answer, and notes that the application has it.
func (a *answers) take(ctx context.Context, key clientcore.AnswerKey, get answerSource) (Letter, error) {
	letter, err := get(a, ctx, key)
	if err == nil {
		err = a.c.config.load(&letter)
	}
	if err == nil && letter.Confirmation != nil { // it may have come before the receipt
		a.c.Records.confirm(letter.Confirmation)
	}
	if err == nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.kept.Give(key)
	}
	return letter, err
}

// before returns the number of the message before the letter's first.
func (l *Letter) before() uint64 { return l.Position.Number - uint64(l.Parts()) }

func (l *Letter) isAnswer() bool { return l.Answers != (quorum.Hash{}) && !l.Incomplete }

// followsUnread reports whether an awaited letter's stream holds earlier mail that the application has not been given,
// by a reading or as other answers.
func (a *answers) followsUnread(l *Letter) bool {
	a.mu.Lock()
	last := a.kept.LastNotGiven(l.Message.Stream, l.before())
	a.mu.Unlock()
	a.c.driver.mu.Lock()
	defer a.c.driver.mu.Unlock()
	return !a.c.driver.machine.HasYielded(&a.c.identity, l.Message.Stream, last, l.skips)
}

// add takes a letter that is an answer.
func (a *answers) add(l Letter) {
	a.mu.Lock()
	defer a.mu.Unlock()
	key := clientcore.AnswerKey{From: quorum.PublicKey(l.From), ID: l.Answers, Confirmation: l.Confirmation != nil}
	first := a.kept.Add(key, clientcore.KeptAnswer[Letter]{
		Letter: l, Size: l.Size, Stream: l.Message.Stream, Before: l.before(), Last: l.Position.Number,
	})
	if first && l.Confirmation != nil {
		a.c.Records.confirm(l.Confirmation)
	}
	if w := a.waiters[key]; first && w != nil && w.letter == nil {
		w.letter = &l
		close(w.come)
	}
}

func (a *answers) await(ctx context.Context, key clientcore.AnswerKey) (Letter, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if letter, kept := a.kept.Get(key); kept {
		return letter, nil
	}
	w := a.join(key)
	defer a.leave(key)
	if l := a.look; l != nil && ctx.Err() == nil && a.kept.Follower.Misses(key) {
		l.end(errLookAgain)
	}
	for a.c.ended(ctx) == nil {
		if a.look == nil || a.look.ctx.Err() != nil {
			a.look = a.startLook()
		}
		l := a.look
		a.mu.Unlock()
		select {
		case <-w.come:
		case <-l.ctx.Done():
		case <-ctx.Done():
		}
		a.mu.Lock()
		if w.letter != nil {
			return *w.letter, nil
		}
		if err := context.Cause(l.ctx); err != nil && !errors.Is(err, errLookAgain) {
			return Letter{}, err
		}
	}
	return Letter{}, a.c.ended(ctx)
}

func (a *answers) join(key clientcore.AnswerKey) *answerWait {
	if a.waiters[key] == nil {
		a.waiters[key] = &answerWait{come: make(chan struct{})}
	}
	a.waiters[key].count++
	return a.waiters[key]
}

func (a *answers) leave(key clientcore.AnswerKey) {
	a.waiters[key].count--
	if a.waiters[key].count == 0 {
		delete(a.waiters, key)
	}
	if len(a.waiters) == 0 && a.look != nil {
		a.look.end(errLookAgain)
		a.look = nil
	}
}

func (a *answers) startLook() *look {
	l := new(look)
	l.ctx, l.end = context.WithCancelCause(a.c.ctx)
	go func() { l.end(a.follower.read(l.ctx, a, false)) }()
	return l
}

// onlooker reads the answers in the mailbox, and acknowledges nothing. It ends with the client that it is beside.
type onlooker struct {
	turn    sync.Mutex          // is held for a reading, and guards the client
	client  *Client             // nil until the first
	lookout *clientcore.Lookout // answers.mu guards it
}

// read goes on from the last reading, unless that has passed an answer that is wanted.
func (o *onlooker) read(ctx context.Context, a *answers, drain bool) error {
	o.turn.Lock()
	defer o.turn.Unlock()
	if err := context.Cause(ctx); err != nil {
		return err
	}
	if err := o.prepare(a); err != nil {
		return err
	}
	err := o.client.incoming.eachLetter(ctx, drain, func(letter Letter) bool {
		if letter.isAnswer() {
			// A kept answer must not keep its onlooker in memory.
			letter.Awaited, letter.yieldedBy = true, a.c
			a.add(letter)
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		o.lookout.Pass()
		return true
	})
	a.mu.Lock()
	defer a.mu.Unlock()
	o.lookout.Pause()
	return err
}

// prepare opens a new client if the onlooker must begin at the mailbox's start.
func (o *onlooker) prepare(a *answers) (err error) {
	a.mu.Lock()
	anew := o.client == nil || o.client.ctx.Err() != nil || o.lookout.IsWorn()
	for key, w := range a.waiters {
		anew = anew || w.letter == nil && o.lookout.Misses(key)
	}
	if anew {
		o.lookout.Begin()
	}
	a.mu.Unlock()
	if !anew {
		return nil
	}
	if o.client != nil {
		_ = o.client.Close() // it has no store
	}
	config := &a.c.config
	o.client, err = Open(Config{
		Network: config.Network, Secret: config.Secret, Grant: config.Grant, Beside: a.c, Reader: Onlooker,
		FilesOnDisk: true, Log: config.Log,
	})
	if err == nil {
		o.client.incoming.spool = a.c.incoming.spool // an answer may outlast the onlooker
	}
	return err
}
