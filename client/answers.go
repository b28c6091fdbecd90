package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// maxAnswers bounds the bytes of the latest answers that a client keeps, of which each counts answerOverhead more.
	maxAnswers, answerOverhead = 8 << 20, 1 << 10
	// maxForgotten bounds what a look knows of the answers that it has passed, and that are kept no longer.
	maxForgotten = 1 << 16
)

var errIncompleteLetter = errors.New("a file that has not come whole cannot be confirmed")

// Reply posts an answer to a letter.
func (c *Client) Reply(ctx context.Context, to Letter, envelope mail.Envelope, content []byte) (*Sending, error) {
	envelope.Answers = to.ID()
	return c.Post(ctx, to.From, envelope, bytes.NewReader(content))
}

// Confirm sends a letter's sender this identity's signed word that it has had the letter, which the sender can show
// to anyone. Call it for a letter whose Confirm is set, once the letter is safe, and before you acknowledge it.
// Any stranger can set that, so ask Allows, or the user.
func (c *Client) Confirm(ctx context.Context, letter Letter) (*Sending, error) {
	if !letter.isFor(c) {
		return nil, errForeignLetter
	}
	if letter.Incomplete {
		return nil, errIncompleteLetter
	}
	return c.ConfirmID(ctx, letter.From, letter.ID())
}

// ConfirmID is Confirm for a letter that the application no longer has. It takes the sender and the ID on trust.
func (c *Client) ConfirmID(ctx context.Context, from Identity, id quorum.Hash) (*Sending, error) {
	confirmation := wire.Encode(mail.NewConfirmation(c.config.Network, c.config.Secret, id, time.Now()))
	return c.Post(ctx, from, mail.Envelope{Type: mail.ConfirmationType, Answers: id}, bytes.NewReader(confirmation))
}

// checkedConfirmation returns a letter's content, if that is its sender's confirmation of the letter that it answers.
func (l *Letter) checkedConfirmation(network *chain.Network) *mail.Confirmation {
	if l.Type != mail.ConfirmationType {
		return nil
	}
	f := new(mail.Confirmation)
	if wire.Decode(l.Payload, f) != nil || f.Check(network) != nil {
		return nil
	}
	if f.Letter != l.Answers || Identity(f.Recipient) != l.From {
		return nil
	}
	return f
}

// AwaitReply waits for the first reply to a letter that this identity has sent, given its recipient and Delivery.ID.
//
// The reply is ordinary mail too: Receive yields it, and it stays in the mailbox until it is acknowledged there. The
// wait needs no Receive, and holds none up. It misses a reply that only another client has read, and has acknowledged.
// Ack takes the reply only once the application has been given all the mail before it in its stream.
func (c *Client) AwaitReply(ctx context.Context, from Identity, id quorum.Hash) (Letter, error) {
	return c.answers.takeAnswer(ctx, question{from, id, false}, c.answers.awaitAnswer)
}

// AwaitConfirmation is AwaitReply for the confirmation that Envelope.Confirm has asked for. A Dossier can hold it.
// The recipient need not confirm, so give ctx a deadline.
func (c *Client) AwaitConfirmation(ctx context.Context, from Identity, id quorum.Hash) (*mail.Confirmation, error) {
	letter, err := c.answers.takeAnswer(ctx, question{from, id, true}, c.answers.awaitAnswer)
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("no confirmation has been seen, and its recipient need not give one: %w", err)
	}
	return letter.Confirmation, err
}

// answerSource is a way to get an answer.
type answerSource func(context.Context, question) (Letter, error)

// takeAnswer gets an answer, and notes that the application has it.
func (a *answers) takeAnswer(ctx context.Context, q question, get answerSource) (Letter, error) {
	letter, err := get(ctx, q)
	if err == nil {
		err = a.c.config.load(&letter)
	}
	if err == nil {
		a.give(q, &letter)
	}
	return letter, err
}

// letterEnd names a letter by its last message.
type letterEnd struct {
	stream mail.Stream
	number uint64
}

func (l *Letter) end() letterEnd { return letterEnd{l.Message.Stream, l.Position.Number} }

// before returns the number of the message before the letter's first.
func (l *Letter) before() uint64 { return l.Position.Number - uint64(l.Parts()) }

func (a *answers) give(q question, l *Letter) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if _, kept := a.letters[q]; kept {
		a.given[l.end()] = l.before()
	}
}

// followsUnread reports whether an awaited letter's stream holds earlier mail that the application has not been given,
// by a reading or as other answers.
func (a *answers) followsUnread(l *Letter) bool {
	last := letterEnd{l.Message.Stream, l.before()}
	a.mu.Lock()
	for before, given := a.given[last]; given; before, given = a.given[last] {
		last.number = before
	}
	a.mu.Unlock()
	a.c.driver.mu.Lock()
	defer a.c.driver.mu.Unlock()
	return !a.c.driver.machine.HasYielded(&a.c.identity, last.stream, last.number, l.skips)
}

// question says which answer is wanted.
type question struct {
	from         Identity
	id           quorum.Hash
	confirmation bool
}

// answers are the latest that the client has read, or that its onlooker has. One may come before it is waited for.
type answers struct {
	c *Client

	mu       sync.Mutex
	letters  map[question]Letter
	given    map[letterEnd]uint64 // those that the application has had, each with the number before it
	order    []question
	bytes    int
	waiters  map[question]*answerWait
	look     *look     // nil while nobody waits
	searches *searches // nil until the first
}

type answerWait struct {
	count  int
	letter Letter
	come   chan struct{}
}

// look is one reading of the mailbox from its start, as an onlooker.
type look struct {
	ctx       context.Context
	end       context.CancelCauseFunc
	forgotten map[question]bool // once it has maxForgotten, any answer may be
}

func (l *look) hasForgotten(q question) bool {
	return l.forgotten[q] || len(l.forgotten) == maxForgotten
}

var errLookAgain = errors.New("the mailbox must be read again")

func answerSize(l *Letter) int { return 2*int(l.Size) + answerOverhead }

// add takes a letter, if it is an answer.
func (a *answers) add(l *Letter) {
	if l.Answers == (quorum.Hash{}) || l.Incomplete {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	q := question{l.From, l.Answers, l.Confirmation != nil}
	if _, had := a.letters[q]; had {
		return
	}
	if w := a.waiters[q]; w != nil && w.letter.yieldedBy == nil {
		w.letter = *l
		close(w.come)
	}
	if a.letters == nil {
		a.letters, a.given = map[question]Letter{}, map[letterEnd]uint64{}
	}
	a.letters[q], a.order, a.bytes = *l, append(a.order, q), a.bytes+answerSize(l)
	for a.bytes > maxAnswers && len(a.order) > 1 {
		oldest := a.letters[a.order[0]]
		a.bytes -= answerSize(&oldest)
		delete(a.given, oldest.end())
		delete(a.letters, a.order[0])
		if a.look != nil && len(a.look.forgotten) < maxForgotten {
			a.look.forgotten[a.order[0]] = true
		}
		a.order = a.order[1:]
	}
}

func (a *answers) awaitAnswer(ctx context.Context, q question) (Letter, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if letter, ok := a.letters[q]; ok {
		return letter, nil
	}
	w := a.join(q)
	defer a.leave(q)
	if l := a.look; l != nil && ctx.Err() == nil && l.hasForgotten(q) {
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
		if w.letter.yieldedBy != nil {
			return w.letter, nil
		}
		if err := context.Cause(l.ctx); err != nil && !errors.Is(err, errLookAgain) {
			return Letter{}, err
		}
	}
	return Letter{}, a.c.ended(ctx)
}

func (a *answers) join(q question) *answerWait {
	if a.waiters == nil {
		a.waiters = map[question]*answerWait{}
	}
	if a.waiters[q] == nil {
		a.waiters[q] = &answerWait{come: make(chan struct{})}
	}
	a.waiters[q].count++
	return a.waiters[q]
}

func (a *answers) leave(q question) {
	a.waiters[q].count--
	if a.waiters[q].count == 0 {
		delete(a.waiters, q)
	}
	if len(a.waiters) == 0 && a.look != nil {
		a.look.end(errLookAgain)
		a.look = nil
	}
}

func (a *answers) startLook() *look {
	l := &look{forgotten: map[question]bool{}}
	l.ctx, l.end = context.WithCancelCause(a.c.ctx)
	go func() { l.end(a.lookOn(l.ctx, false)) }()
	return l
}

// lookOn reads the answers in the mailbox, and acknowledges nothing.
func (a *answers) lookOn(ctx context.Context, drain bool) error {
	onlooker, err := Open(Config{
		Network: a.c.config.Network, Secret: a.c.config.Secret, Beside: a.c, Reader: Onlooker,
		FilesOnDisk: true, Log: a.c.config.Log,
	})
	if err != nil {
		return err
	}
	// An answer outlasts the onlooker, and must not keep the room of the other files that the onlooker has read.
	onlooker.spool = a.c.spool
	defer func() { onlooker.incoming = nil }()
	err = onlooker.eachLetter(ctx, drain, func(letter Letter) bool {
		letter.Awaited = true
		a.add(&letter)
		return true
	})
	return cmp.Or(err, onlooker.Close())
}
