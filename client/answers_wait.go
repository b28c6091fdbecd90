package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/quorum"
)

// searchPause is the time before an incomplete search is made again for a wait.
const searchPause = 5 * time.Second

// answers has the application's goroutines wait for answers, and onlookers read the mailbox for them. The follower
// never goes back for a wait, since that would hold up all others. The searcher fetches what the follower has passed.
type answers struct {
	c                  *Client
	follower, searcher onlooker

	mu       sync.Mutex
	kept     clientcore.Answers[Letter]
	shelf    shelf
	waiters  map[clientcore.AnswerKey]*answerWait
	look     *look // nil while nobody waits
	searches searches
}

type answerWait struct {
	count  int
	letter *Letter         // nil until it has come
	come   context.Context // ends then
	arrive context.CancelFunc
	passed chan struct{} // is closed, and replaced, when a reading passes an answer that may not be the first
}

// look is one reading of the follower's.
type look struct {
	ctx context.Context
	end context.CancelCauseFunc
}

var errNobodyWaits = errors.New("nobody waits for an answer")

// answers makes those at their first use, since an idle client must be small.
func (c *Client) answers() *answers {
	if a := c.answering.Load(); a != nil {
		return a
	}
	a := &answers{c: c, waiters: map[clientcore.AnswerKey]*answerWait{}, searches: searches{turn: make(chan struct{}, 1)}}
	a.follower.lookout, a.searcher.lookout = &a.kept.Follower, &a.kept.Searcher
	a.shelf.c = c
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

func (l *Letter) isAnswer() bool {
	return l.Answers != (quorum.Hash{}) && !l.Incomplete && l.Proof == BySection
}

func (l *Letter) answerKey() clientcore.AnswerKey {
	return clientcore.AnswerKey{From: quorum.PublicKey(l.From), ID: l.Answers, Confirmation: l.Confirmation != nil}
}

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

// addYielded takes an answer that the application's own reading yields.
func (a *answers) addYielded(l Letter) { a.add(&a.kept.Reader, l) }

// add takes a letter that is an answer.
func (a *answers) add(by *clientcore.Lookout, l Letter) {
	a.mu.Lock()
	defer a.mu.Unlock()
	key := l.answerKey()
	first, spilled := a.kept.Add(by, key, clientcore.KeptAnswer[Letter]{
		Letter: l, Size: l.Size, Stream: l.Message.Stream, Before: l.before(), Last: l.Position.Number,
	})
	for _, old := range spilled {
		if err := a.shelf.put(old); err != nil {
			a.c.config.Log.Warn("a wait will miss an answer once that is acknowledged", "id", old.ID(), "reason", err)
		}
	}
	if first && l.Confirmation != nil {
		a.c.Records.confirm(l.Confirmation)
	}
	switch w := a.waiters[key]; {
	case w == nil || w.letter != nil:
	case first:
		w.letter = &l
		w.arrive()
	default:
		close(w.passed)
		w.passed = make(chan struct{})
	}
}

// get returns an answer that needs no reading. The shelf has the older ones.
func (a *answers) get(key clientcore.AnswerKey) (letter Letter, kept bool, err error) {
	if letter, kept, err = a.shelf.get(key); !kept && err == nil {
		letter, kept = a.kept.Get(key)
	}
	return letter, kept, err
}

func (a *answers) await(ctx context.Context, key clientcore.AnswerKey) (Letter, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	letter, kept, err := a.get(key)
	if kept || err != nil {
		return letter, err
	}
	w := a.join(key)
	defer a.leave(key)
	for missed := a.kept.Follower.Misses(key); w.letter == nil; {
		if err := cmp.Or(a.c.ended(ctx), err); err != nil {
			return Letter{}, err
		}
		passed := w.passed
		if missed {
			err = a.goBack(ctx, w)
		} else {
			err = a.follow(ctx, w)
		}
		missed = passed != w.passed
	}
	return *w.letter, nil
}

// follow returns once something has happened to a wait, or the follower has failed. It releases the lock meanwhile.
func (a *answers) follow(ctx context.Context, w *answerWait) error {
	if a.look == nil || a.look.ctx.Err() != nil {
		a.look = a.startLook()
	}
	l, passed := a.look, w.passed
	a.mu.Unlock()
	defer a.mu.Lock()
	select {
	case <-w.come.Done():
	case <-passed:
	case <-l.ctx.Done():
	case <-ctx.Done():
	}
	return context.Cause(l.ctx)
}

// goBack searches until an answer has come, or the mailbox is known to have none. It releases the lock meanwhile.
func (a *answers) goBack(ctx context.Context, w *answerWait) error {
	begun := a.searches.begun
	a.mu.Unlock()
	defer a.mu.Lock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(w.come, cancel)()
	for {
		err := a.searchAfter(ctx, begun)
		if !errors.Is(err, ErrIncomplete) || !pause(ctx, searchPause) {
			return err
		}
	}
}

func (a *answers) join(key clientcore.AnswerKey) *answerWait {
	if a.waiters[key] == nil {
		w := &answerWait{passed: make(chan struct{})}
		w.come, w.arrive = context.WithCancel(context.Background())
		a.waiters[key] = w
		a.kept.Want(key)
	}
	a.waiters[key].count++
	return a.waiters[key]
}

func (a *answers) leave(key clientcore.AnswerKey) {
	a.waiters[key].count--
	if a.waiters[key].count == 0 {
		delete(a.waiters, key)
		a.kept.Unwant(key)
	}
	if len(a.waiters) == 0 && a.look != nil {
		a.look.end(errNobodyWaits)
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

// read goes on from the last reading. A drain does so only if that has passed no answer that is wanted.
func (o *onlooker) read(ctx context.Context, a *answers, drain bool) error {
	o.turn.Lock()
	defer o.turn.Unlock()
	if err := context.Cause(ctx); err != nil {
		return err
	}
	if err := o.prepare(a, drain); err != nil {
		return err
	}
	err := o.client.incoming.eachLetter(ctx, drain, func(letter Letter) bool {
		if letter.isAnswer() {
			// A kept answer must not keep its onlooker in memory.
			letter.Awaited, letter.yieldedBy = true, a.c
			a.add(o.lookout, letter)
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
func (o *onlooker) prepare(a *answers, drain bool) (err error) {
	a.mu.Lock()
	anew := o.client == nil || o.client.ctx.Err() != nil || o.lookout.IsWorn()
	for key, w := range a.waiters {
		anew = anew || drain && w.letter == nil && o.lookout.Misses(key)
	}
	if anew {
		o.lookout.Begin()
		for key := range a.waiters {
			o.lookout.Want(key)
		}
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
